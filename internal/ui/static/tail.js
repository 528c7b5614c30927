// The rows and the status of a live tail.

import { getElement } from "./dom.js";
import { createRowFactory } from "./entries.js";
import { formatCount, formatNumber, toNanoseconds } from "./format.js";
import { runTail } from "./tail_connection.js";

const initialRowCount = 100;
const maxRowCount = 1000;
const liveButton = getElement("live");

/** Puts the new entries of search at the top of entriesElement, except while a row is open, until the search is aborted. */
export async function followTail(search, entriesElement, statusElement) {
  const { api, query, range } = search;
  const createRow = createRowFactory(search);
  /** The entries that have no row yet, newest first. */
  let pendingEntries = [];
  let receivedCount = 0;
  let droppedCount = 0;
  let interruption = "";
  const render = () => {
    const isPaused = entriesElement.querySelector(".entry[open]") !== null;
    if (!isPaused) {
      entriesElement.prepend(...pendingEntries.splice(0).map(createRow));
      while (entriesElement.childElementCount > maxRowCount) entriesElement.lastElementChild.remove();
    }
    const parts = [isPaused ? "Paused while a line is open" : "Live", `${formatCount(receivedCount, "line")} received`];
    if (interruption) parts[0] = `Stale, reconnecting: ${interruption}`;
    if (receivedCount > maxRowCount) parts.push(`the last ${formatNumber(maxRowCount)} are shown`);
    if (droppedCount > 0) parts.push(`at least ${formatCount(droppedCount, "line")} dropped by the server`);
    statusElement.textContent = parts.join(" · ");
    liveButton.classList.toggle("receiving", !interruption && !isPaused);
  };
  // The event toggle does not bubble.
  entriesElement.addEventListener("toggle", render, { capture: true, signal: api.signal });
  api.signal.addEventListener("abort", () => liveButton.classList.remove("receiving"));
  await runTail(api, { query, start: toNanoseconds(range.start), limit: initialRowCount }, (message) => {
    pendingEntries = [...message.entries, ...pendingEntries].slice(0, maxRowCount);
    receivedCount += message.entries.length;
    droppedCount += message.droppedCount;
    interruption = message.interruption;
    render();
  });
}
