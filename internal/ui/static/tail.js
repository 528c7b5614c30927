import { decodeEntries } from "./api.js";
import { createRowFactory } from "./entries.js";
import { formatCount, formatNumber, toNanoseconds } from "./format.js";

const initialRowCount = 100;
const maxRowCount = 1000;

/** Puts the new entries of search at the top of entriesElement. Rejects when the connection closes. */
export function followTail(search, entriesElement, statusElement) {
  const { api, query, range } = search;
  const createRow = createRowFactory(search);
  const socket = api.openTail({ query, start: toNanoseconds(range.start), limit: initialRowCount });
  let receivedCount = 0;
  let droppedCount = 0;
  const showStatus = () => {
    const parts = ["Live", `${formatCount(receivedCount, "line")} received`];
    if (receivedCount > maxRowCount) parts.push(`the last ${formatNumber(maxRowCount)} are shown`);
    if (droppedCount > 0) parts.push(`at least ${formatCount(droppedCount, "line")} dropped by the server`);
    statusElement.textContent = parts.join(" · ");
  };
  socket.addEventListener("open", showStatus);
  socket.addEventListener("message", ({ data }) => {
    const frame = JSON.parse(data);
    // A frame lists each stream oldest first.
    const entries = decodeEntries(frame.streams.map((stream) => ({ ...stream, values: stream.values.toReversed() })));
    receivedCount += entries.length;
    droppedCount += frame.dropped_entries?.length ?? 0;
    entriesElement.prepend(...entries.slice(0, maxRowCount).map(createRow));
    while (entriesElement.childElementCount > maxRowCount) entriesElement.lastElementChild.remove();
    showStatus();
  });
  return new Promise((_, reject) => {
    socket.addEventListener("close", ({ reason }) => {
      if (api.signal.aborted) return reject(api.signal.reason);
      statusElement.textContent = "";
      reject(new Error(`The live tail ended: ${reason || "the connection was closed"}. Press Run to reconnect.`));
    });
  });
}
