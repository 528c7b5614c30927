// The dialog with the lines before and after one entry in its stream, oldest first and unfiltered.

import { decodeEntries } from "./api.js";
import { createElement, getElement, reportFailure } from "./dom.js";
import { getLevel } from "./levels.js";
import { createLineCells } from "./line.js";
import { formatLabels } from "./logql.js";

const initialLineCount = 25;
const maxLineCount = 1600;
const maxEqualTimestampCount = 50_000;
const maxDistanceNanoseconds = 86_400n * 1_000_000_000n;
const dialog = getElement("context");
const errorElement = getElement("context-error");
const entriesElement = getElement("context-entries");
const moreButton = getElement("context-more");

/** Returns a selector of the stream of entry that excludes the streams with further labels. */
async function fetchExactSelector(api, entry, range) {
  const names = await api.fetchData("labels", { query: formatLabels(entry.labels), ...range });
  return formatLabels({ ...Object.fromEntries(names.map((name) => [name, ""])), ...entry.labels });
}

/** Returns {before, center, after}: entry as it is stored, and up to lineCount entries on each side. */
async function fetchContext(api, entry, lineCount) {
  const { timestamp } = entry;
  const range = { start: timestamp - maxDistanceNanoseconds, end: timestamp + maxDistanceNanoseconds };
  const query = await fetchExactSelector(api, entry, range);
  const fetchEntries = async (start, end, direction, limit) =>
    decodeEntries((await api.fetchData("query_range", { query, start, end, direction, limit })).result, direction);
  const [earlier, simultaneous, later] = await Promise.all([
    fetchEntries(range.start, timestamp, "backward", lineCount),
    fetchEntries(timestamp, timestamp + 1n, "forward", maxEqualTimestampCount),
    fetchEntries(timestamp + 1n, range.end, "forward", lineCount),
  ]);
  if (simultaneous.length === 0)
    throw new Error("The line's stream was not found. Remove the stages that change labels.");
  // After line_format, no stored line is equal.
  const index = Math.max(
    simultaneous.findIndex(({ line }) => line === entry.line),
    0,
  );
  return {
    before: [...earlier.reverse(), ...simultaneous.slice(0, index)].slice(-lineCount),
    center: simultaneous[index],
    after: [...simultaneous.slice(index + 1), ...later].slice(0, lineCount),
  };
}

const createRow = (entry) =>
  createElement("div", { class: `entry color-${getLevel(entry.fields)}` }, createLineCells(entry));

export function showContext(searchApi, entry) {
  const abortController = new AbortController();
  const api = searchApi.withSignal(abortController.signal);
  let lineCount = initialLineCount;
  const loadRows = () =>
    reportFailure(errorElement, async () => {
      errorElement.textContent = "";
      moreButton.hidden = true;
      const { before, center, after } = await fetchContext(api, entry, lineCount);
      const centerRow = createRow(center);
      centerRow.setAttribute("aria-current", true);
      entriesElement.replaceChildren(...before.map(createRow), centerRow, ...after.map(createRow));
      centerRow.scrollIntoView({ block: "center" });
      moreButton.hidden = lineCount >= maxLineCount || Math.max(before.length, after.length) < lineCount;
      lineCount *= 4;
    });
  moreButton.addEventListener("click", loadRows, { signal: api.signal });
  dialog.addEventListener("close", () => abortController.abort(), { signal: api.signal });
  api.signal.addEventListener("abort", () => dialog.close());
  getElement("context-title").textContent = formatLabels(entry.labels);
  entriesElement.replaceChildren();
  dialog.showModal();
  return loadRows();
}
