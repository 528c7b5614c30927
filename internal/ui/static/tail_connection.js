// The WebSocket connections of a live tail. A message is {entries, droppedCount, interruption}, with the entries newest first.

import { listEntries, sortEntries } from "./api.js";
import { sleep } from "./dom.js";

/** The server sends a frame with its position every 3 seconds. A script cannot observe its pings. */
const silenceTimeout = 10_000;
const reconnectDelay = 1000;
const emptyMessage = { entries: [], droppedCount: 0, interruption: "" };

/** The server sends every entry that arrived since a position, so a new connection repeats some that were delivered. */
class TailPosition {
  arrival = 0;
  #delivered = [];
  /** How often the current connection has yet to repeat each key. */
  #repeatCounts = new Map();

  /** Returns the entries of frame that were not delivered before, in the frame's order. */
  advance(frame) {
    const entries = listEntries(frame.streams).filter((entry, index) => {
      const key = JSON.stringify([String(entry.timestamp), entry.labels, entry.fields, entry.line]);
      const repeatCount = this.#repeatCounts.get(key) ?? 0;
      if (repeatCount > 0) this.#repeatCounts.set(key, repeatCount - 1);
      else this.#delivered.push({ key, arrival: frame.arrivals[index] });
      return repeatCount === 0;
    });
    this.arrival = Math.max(this.arrival, frame.position ?? 0);
    this.#delivered = this.#delivered.filter(({ arrival }) => arrival >= this.arrival);
    return entries;
  }

  prepareResume() {
    this.#repeatCounts.clear();
    for (const { key } of this.#delivered) this.#repeatCounts.set(key, (this.#repeatCounts.get(key) ?? 0) + 1);
  }
}

/** Calls visitFrame until the connection ends, and resolves with the cause. */
function readConnection(api, parameters, visitFrame) {
  const socket = api.openTail(parameters);
  const { promise, resolve } = Promise.withResolvers();
  let silenceTimer;
  const restartSilenceTimer = () => {
    clearTimeout(silenceTimer);
    silenceTimer = setTimeout(resolve, silenceTimeout, `the server was silent for ${silenceTimeout / 1000} seconds`);
  };
  restartSilenceTimer();
  api.signal.addEventListener("abort", resolve);
  socket.addEventListener("open", () => visitFrame({ streams: [] }));
  socket.addEventListener("close", ({ reason }) => resolve(reason || "the connection was closed"));
  socket.addEventListener("message", ({ data }) => {
    restartSilenceTimer();
    visitFrame(JSON.parse(data));
  });
  return promise.finally(() => {
    clearTimeout(silenceTimer);
    api.signal.removeEventListener("abort", resolve);
    socket.close();
  });
}

/** Calls visitMessage, and reconnects without a gap or a repeat. Rejects when api.signal is aborted. */
export async function runTail(api, parameters, visitMessage) {
  const position = new TailPosition();
  const visitFrame = (frame) =>
    visitMessage({
      ...emptyMessage,
      // A frame lists each stream oldest first.
      entries: sortEntries(position.advance(frame), "forward").reverse(),
      droppedCount: frame.dropped_entries?.length ?? 0,
    });
  for (;;) {
    const interruption = await readConnection(api, { ...parameters, resume_from: position.arrival }, visitFrame);
    api.signal.throwIfAborted();
    visitMessage({ ...emptyMessage, interruption });
    position.prepareResume();
    await sleep(reconnectDelay);
    api.signal.throwIfAborted();
  }
}
