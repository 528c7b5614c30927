// The page's state, which is exactly what its URL holds. The token is not part of it.
//
// A state is {view, tenant, query, direction, step, isLive, since, start, end}. The time range is the last `since` seconds
// or, if `since` is 0, from `start` to `end` in Unix milliseconds. Both are whole seconds. `step` is in seconds, or 0.

const defaultSince = 900;

function parseTime(text) {
  return Math.floor(Date.parse(text) / 1000) * 1000;
}

export function readState() {
  const parameters = new URLSearchParams(location.search);
  const [start, end] = [parseTime(parameters.get("start")), parseTime(parameters.get("end"))];
  const since = Math.floor(Number(parameters.get("since")));
  const step = Number(parameters.get("step"));
  const relativeSince = since > 0 && since < Date.now() / 1000 ? since : defaultSince;
  return {
    view: parameters.get("view") === "ring" ? "ring" : "logs",
    tenant: parameters.get("tenant") ?? "",
    query: parameters.get("query") ?? "",
    direction: parameters.get("direction") === "forward" ? "forward" : "backward",
    step: Number.isSafeInteger(step) && step > 0 ? step : 0,
    isLive: parameters.has("live"),
    since: Number.isNaN(start) || Number.isNaN(end) ? relativeSince : 0,
    start,
    end,
  };
}

/** Returns the URL query of state, with its question mark. */
export function encodeState(state) {
  const parameters = {
    view: state.view === "ring" && "ring",
    tenant: state.tenant,
    query: state.query,
    direction: state.direction === "forward" && "forward",
    step: state.step,
    live: state.isLive && "1",
    since: state.since,
    start: !state.since && new Date(state.start).toISOString(),
    end: !state.since && new Date(state.end).toISOString(),
  };
  return `?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value))}`;
}

/** Adds a history entry, unless the URL already holds state. The entry that is left keeps position. */
export function writeState(state, position) {
  const search = encodeState(state);
  if (search === location.search) return;
  history.replaceState(position, "");
  history.pushState(null, "", search);
}

/** Returns the time range of state at this moment, as {start, end}. */
export function resolveRange(state) {
  if (!state.since) return { start: state.start, end: state.end };
  const end = Math.ceil((Date.now() + 1) / 1000) * 1000;
  return { start: end - state.since * 1000, end };
}
