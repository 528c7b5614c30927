// Saves the result of a search as a file.

import { createButton, createElement, getElement, reportFailure } from "./dom.js";
import { formatCount, toMilliseconds } from "./format.js";
import { formatLabels } from "./logql.js";
import { fetchRemainingEntries } from "./pages.js";

const maxLineCount = 100_000;
const urlLifetime = 60_000;
const statusElement = getElement("action-status");

function saveFile(rows, { api, range }, extension) {
  const parts = rows.map((row) => `${row}\n`);
  const href = URL.createObjectURL(new Blob(parts, { type: "application/octet-stream" }));
  const time = new Date(range.end).toISOString().replace(/[-:]|\.\d+/g, "");
  createElement("a", {
    href,
    download: `ringlog-${time}${api.hasPartialResult ? "-partial" : ""}.${extension}`,
  }).click();
  setTimeout(URL.revokeObjectURL, urlLifetime, href);
}

/** Returns a row of `ringlog query --output json`. */
function formatJsonRow({ timestamp, labels, line, categorizedFields }) {
  const nanoseconds = String(timestamp % 1_000_000n).padStart(6, "0");
  const time = new Date(toMilliseconds(timestamp)).toISOString().replace("Z", `${nanoseconds}Z`);
  return JSON.stringify({ timestamp: time, labels, line, ...categorizedFields });
}

/** A download continues list, which is {entries, lastPage}, so it has the same lines although others have arrived since. */
export function createLogDownloadButtons(search, list) {
  const createDownloadButton = (text, extension, formatRow) =>
    createButton(text, async ({ currentTarget: button }) => {
      button.disabled = true;
      statusElement.textContent = "Downloading…";
      await reportFailure(statusElement, async () => {
        const entries = await fetchRemainingEntries(
          search.api,
          { ...list, entries: [...list.entries] },
          maxLineCount + 1,
        );
        saveFile(entries.slice(0, maxLineCount).reverse().map(formatRow), search, extension);
        statusElement.textContent =
          entries.length > maxLineCount
            ? `Saved only the newest ${formatCount(maxLineCount, "line")}. The command "ringlog export" saves any number.`
            : `Saved ${formatCount(entries.length, "line")}.`;
      });
      button.disabled = false;
    });
  return [
    createDownloadButton("Download text", "log", (entry) => entry.line),
    createDownloadButton("Download JSON", "jsonl", formatJsonRow),
  ];
}

export function createMetricDownloadButton(search, matrix) {
  const formatRows = ({ metric, values }) => {
    const labels = `"${formatLabels(metric).replaceAll('"', '""')}"`;
    return values.map(([seconds, value]) => `${new Date(Math.round(seconds * 1000)).toISOString()},${labels},${value}`);
  };
  return createButton("Download CSV", () =>
    saveFile(["timestamp,labels,value", ...matrix.flatMap(formatRows)], search, "csv"),
  );
}
