import { decodeEntries } from "./api.js";
import { getElement } from "./dom.js";
import { createRowFactory } from "./entries.js";
import { formatCount, formatNumber, toNanoseconds } from "./format.js";

const initialRowCount = 100;
const maxRowCount = 1000;
/** A page cannot see pings, but with resume_from the server sends its position every 10 seconds. */
const silenceTimeout = 15_000;
const liveButton = getElement("live");

/** Puts the new entries of search at the top of entriesElement. Rejects when the connection closes. */
export function followTail(search, entriesElement, statusElement, errorElement) {
  const { api, query, range } = search;
  const createRow = createRowFactory(search);
  const socket = api.openTail({ query, start: toNanoseconds(range.start), limit: initialRowCount, resume_from: 0 });
  let receivedCount = 0;
  let droppedCount = 0;
  let silenceTimer;
  const showDisconnected = () => {
    clearTimeout(silenceTimer);
    liveButton.classList.remove("connected");
    statusElement.textContent = "";
  };
  const restartSilenceTimer = () => {
    clearTimeout(silenceTimer);
    silenceTimer = setTimeout(() => {
      showDisconnected();
      errorElement.textContent = `The node has sent nothing for ${silenceTimeout / 1000} s, so new lines may be missing. Press Run to reconnect.`;
    }, silenceTimeout);
  };
  restartSilenceTimer();
  api.signal.addEventListener("abort", showDisconnected);
  const showStatus = () => {
    restartSilenceTimer();
    liveButton.classList.add("connected");
    errorElement.textContent = "";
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
      showDisconnected();
      reject(new Error(`The live tail ended: ${reason || "the connection was closed"}. Select Live to reconnect.`));
    });
  });
}
