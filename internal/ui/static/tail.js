import { decodeEntries } from "./api.js";
import { getElement, hasSelection } from "./dom.js";
import { createRowFactory } from "./entries.js";
import { formatCount, formatNumber, toNanoseconds } from "./format.js";

const initialRowCount = 100;
const maxRowCount = 1000;
/** A page cannot see pings, but with resume_from the server sends a frame every 10 seconds. */
const silenceWarningDelay = 15_000;
/** The server gives a frame a minute too, so a longer silence is no slow download. */
const silenceTimeout = 60_000;
const minReconnectDelay = 250;
const maxReconnectDelay = 4000;
const identityBytes = 8;
/** The least number of entries before the position that a history remembers. A resent push arrives again. */
const minHistorySize = 100_000;
const liveButton = getElement("live");
const resumeButton = getElement("resume");

/** Recognizes the entries that earlier connections have delivered. A new one repeats about the last minute. */
class TailHistory {
  /** Maps identities to arrivals, oldest first. */
  #arrivals = new Map();
  #maxSize = 2 * minHistorySize;
  /** The identities that were reported as dropped and have not arrived since, and the number of forgotten ones. */
  #dropped = new Set();
  #forgottenDropCount = 0;

  get droppedCount() {
    return this.#dropped.size + this.#forgottenDropCount;
  }

  /** Returns the new entries of frame, newest first. */
  selectNew(frame) {
    const identities = atob(frame.identities);
    let index = 0;
    const addNextEntry = () => {
      const identity = identities.slice(index * identityBytes, (index + 1) * identityBytes);
      const isNew = !this.#arrivals.has(identity);
      this.#arrivals.set(identity, frame.arrivals[index++]);
      this.#dropped.delete(identity);
      return isNew;
    };
    // A frame lists each stream oldest first.
    const streams = frame.streams.map(({ stream, values }) => ({
      stream,
      values: values.filter(addNextEntry).reverse(),
    }));
    for (const identity of (frame.dropped_entries ?? []).map((entry) => atob(entry.identity))) {
      if (this.#arrivals.has(identity) || this.#dropped.has(identity)) continue;
      this.#dropped.add(identity);
      if (this.#dropped.size <= minHistorySize) continue;
      this.#dropped.delete(this.#dropped.values().next().value);
      this.#forgottenDropCount++;
    }
    if (this.#arrivals.size > this.#maxSize) this.#evictBefore(frame.position);
    return decodeEntries(streams);
  }

  #evictBefore(position) {
    for (const [identity, arrival] of this.#arrivals) {
      if (arrival < position && this.#arrivals.size > minHistorySize) this.#arrivals.delete(identity);
    }
    this.#maxSize = 2 * this.#arrivals.size;
  }
}

/** Passes the frames of one connection to showFrame. Resolves with {wasOpen, reason} when it has ended. */
function readConnection(api, parameters, showFrame, showSilence) {
  const { promise, resolve } = Promise.withResolvers();
  const socket = api.openTail(parameters);
  let wasOpen = false;
  let timers = [];
  const endConnection = ({ reason }) => {
    timers.forEach(clearTimeout);
    api.signal.removeEventListener("abort", endConnection);
    socket.close();
    resolve({ wasOpen, reason: reason || "the connection was closed" });
  };
  const restartTimers = () => {
    timers.forEach(clearTimeout);
    timers = [
      setTimeout(showSilence, silenceWarningDelay),
      setTimeout(endConnection, silenceTimeout, { reason: `the node has sent nothing for ${silenceTimeout / 1000} s` }),
    ];
  };
  restartTimers();
  api.signal.addEventListener("abort", endConnection);
  socket.addEventListener("close", endConnection);
  socket.addEventListener("open", () => {
    wasOpen = true;
  });
  socket.addEventListener("message", ({ data }) => {
    restartTimers();
    showFrame(JSON.parse(data));
  });
  return promise;
}

/**
 * Returns why a handshake has failed, or throws that if a retry cannot succeed. A browser hides the cause, but the same request
 * without an upgrade gets it. The server names the missing upgrade only if it has no other objection.
 */
async function findRefusalCause(api, parameters) {
  const path = `loki/api/v1/tail?${new URLSearchParams(parameters)}`;
  const { message = "" } = await api.fetchJson(path, { timeout: silenceWarningDelay }).catch((error) => error);
  if (message.includes("is a WebSocket endpoint")) return "the WebSocket handshake has failed";
  if (/^A token is required|\(HTTP 40[013]\)$/.test(message)) throw new Error(`The live tail ended: ${message}`);
  return message;
}

/** Puts the new entries of search at the top of entriesElement, and reconnects as needed. Rejects when it cannot continue. */
export async function followTail(search, entriesElement, statusElement, errorElement) {
  const { api, query, range } = search;
  const createRow = createRowFactory(search);
  const parameters = { query, start: toNanoseconds(range.start), limit: initialRowCount, resume_from: 0 };
  const history = new TailHistory();
  let receivedCount = 0;
  let reconnectDelay = minReconnectDelay;
  let shown = {};
  /** The entries that have arrived while a row was open or selected, newest first. */
  let heldEntries = [];
  let heldCount = 0;
  const isPaused = () => entriesElement.querySelector("[open]") !== null || hasSelection(entriesElement);
  const showState = (state, warning = "") => {
    shown = { state, warning };
    liveButton.classList.toggle("connected", state === "Live");
    errorElement.textContent = warning;
    resumeButton.hidden = !isPaused();
    resumeButton.textContent = `Resume (${formatCount(heldCount, "new line")})`;
    const parts = [state === "Live" && isPaused() ? "Paused" : state, `${formatCount(receivedCount, "line")} received`];
    if (receivedCount > maxRowCount) parts.push(`the last ${formatNumber(maxRowCount)} are shown`);
    const { droppedCount } = history;
    if (droppedCount > 0) parts.push(`at least ${formatCount(droppedCount, "line")} dropped by the server`);
    statusElement.textContent = parts.join(" · ");
  };
  const clearState = () => {
    liveButton.classList.remove("connected");
    statusElement.textContent = "";
    resumeButton.hidden = true;
    shown = {};
  };
  const showHeldEntries = () => {
    if (!isPaused()) {
      entriesElement.prepend(...heldEntries.splice(0).map(createRow));
      while (entriesElement.childElementCount > maxRowCount) entriesElement.lastElementChild.remove();
      heldCount = 0;
    }
    if (shown.state) showState(shown.state, shown.warning);
  };
  const resumeTail = () => {
    getSelection().removeAllRanges();
    for (const row of entriesElement.children) row.open = false;
  };
  const { signal } = api;
  resumeButton.addEventListener("click", resumeTail, { signal });
  entriesElement.addEventListener("toggle", showHeldEntries, { signal, capture: true });
  const followSelection = () => resumeButton.hidden === isPaused() && showHeldEntries();
  document.addEventListener("selectionchange", followSelection, { signal });
  const showSilence = () =>
    showState("Waiting", `The node has sent nothing for ${silenceWarningDelay / 1000} s, so new lines may be missing.`);
  const showFrame = (frame) => {
    const added = history.selectNew(frame);
    parameters.resume_from = frame.cursor;
    receivedCount += added.length;
    heldEntries = added.concat(heldEntries).slice(0, maxRowCount);
    heldCount += added.length;
    shown = { state: "Live" };
    showHeldEntries();
  };
  api.signal.addEventListener("abort", clearState);
  showState("Connecting");
  for (;;) {
    api.signal.throwIfAborted();
    const connectTime = performance.now();
    const { wasOpen, reason } = await readConnection(api, parameters, showFrame, showSilence);
    if (performance.now() - connectTime > maxReconnectDelay) reconnectDelay = minReconnectDelay;
    let cause = reason;
    try {
      if (!wasOpen) cause = await findRefusalCause(api, parameters);
    } finally {
      if (!api.signal.aborted) clearState();
    }
    api.signal.throwIfAborted();
    showState("Reconnecting", `The live tail is interrupted, and will show the missed lines. Cause: ${cause}`);
    await new Promise((resolve) => setTimeout(resolve, reconnectDelay));
    reconnectDelay = Math.min(2 * reconnectDelay, maxReconnectDelay);
  }
}
