// The page's state, which is exactly what its URL holds. The token is not part of it.
//
// A state is {view, tenant, query, isLive, since, start, end}. The time range is the last `since` seconds or, if
// `since` is 0, from `start` to `end` in Unix milliseconds. Both are whole seconds.

const defaultSince = 900;

function parseTime(text) {
  return Math.floor(Date.parse(text) / 1000) * 1000;
}

export function readState() {
  const parameters = new URLSearchParams(location.search);
  const [start, end] = [parseTime(parameters.get("start")), parseTime(parameters.get("end"))];
  const since = Math.floor(Number(parameters.get("since")));
  const relativeSince = since > 0 && since < Date.now() / 1000 ? since : defaultSince;
  return {
    view: parameters.get("view") === "ring" ? "ring" : "logs",
    tenant: parameters.get("tenant") ?? "",
    query: parameters.get("query") ?? "",
    isLive: parameters.has("live"),
    since: Number.isNaN(start) || Number.isNaN(end) ? relativeSince : 0,
    start,
    end,
  };
}

/** Adds a history entry, unless the URL already holds state. */
export function writeState(state) {
  const parameters = {
    view: state.view === "ring" && "ring",
    tenant: state.tenant,
    query: state.query,
    live: state.isLive && "1",
    since: state.since,
    start: !state.since && new Date(state.start).toISOString(),
    end: !state.since && new Date(state.end).toISOString(),
  };
  const search = `?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value))}`;
  if (search !== location.search) history.pushState(null, "", search);
}

/** Returns the time range of state at this moment, as {start, end}. */
export function resolveRange(state) {
  if (!state.since) return { start: state.start, end: state.end };
  const end = Math.ceil((Date.now() + 1) / 1000) * 1000;
  return { start: end - state.since * 1000, end };
}
