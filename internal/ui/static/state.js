// The page's state, which is exactly what its URL holds. The token is not part of it.
//
// A state is {view, tenant, query, isLive, breakdown, line, since, start, end}. The time range is the last `since`
// seconds or, if `since` is 0, from `start` to `end` in Unix milliseconds. `line` is the ID of a row to open. `query` is
// LogQL or text, as it was typed. readState adds `error`, which describes an invalid range and is otherwise empty.
// `breakdown` is one of breakdowns, or undefined.

export const views = ["logs", "alerts", "usage", "ring"];
export const breakdowns = ["patterns", "fields"];
const defaultSince = 900;

const timePattern = /^\d{4}-\d\d-\d\d([T ]\d\d:\d\d(:\d\d(\.\d{1,3}0*)?)?(Z|[+-]\d\d:\d\d)?)?$/i;

/** Returns NaN unless text is a time in whole milliseconds. */
function parseTime(text) {
  // A query string decodes the unescaped + of an offset as a space.
  const restored = text?.replace(/(:[\d.]+) (\d\d:\d\d)$/, "$1+$2");
  if (!timePattern.test(restored)) return Number.NaN;
  // Date.parse moves February 30 into March.
  const date = restored.slice(0, 10);
  return new Date(date).toJSON()?.startsWith(date) ? Date.parse(restored) : Number.NaN;
}

export function readState() {
  const parameters = new URLSearchParams(location.search);
  const [start, end] = [parseTime(parameters.get("start")), parseTime(parameters.get("end"))];
  const since = Math.floor(Number(parameters.get("since")));
  const isSinceValid = since > 0 && since < Date.now() / 1000;
  const isFixed = !Number.isNaN(start) && !Number.isNaN(end);
  let error = "";
  if (!isFixed && (parameters.has("start") || parameters.has("end"))) {
    error = "start and end in the URL must both be times such as 2027-01-07T13:04:05.678Z, in whole milliseconds.";
  } else if (!isFixed && parameters.has("since") && !isSinceValid) {
    error = "since in the URL must be a positive number of seconds.";
  }
  const relativeSince = isSinceValid ? since : defaultSince;
  return {
    view: views.find((view) => view === parameters.get("view")) ?? "logs",
    tenant: parameters.get("tenant") ?? "",
    query: parameters.get("query") ?? "",
    isLive: parameters.has("live"),
    breakdown: breakdowns.find((name) => parameters.has(name)),
    line: parameters.get("line"),
    since: isFixed ? 0 : relativeSince,
    start,
    end,
    error,
  };
}

/** Returns a relative URL. */
export function formatStateUrl(state) {
  const parameters = {
    view: state.view !== "logs" && state.view,
    tenant: state.tenant,
    query: state.query,
    live: state.isLive && "1",
    since: state.since,
    start: !state.since && new Date(state.start).toISOString(),
    end: !state.since && new Date(state.end).toISOString(),
    [state.breakdown]: state.breakdown && "1",
    line: state.line,
  };
  return `?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value))}`;
}

/** Adds a history entry without a position. It replaces the current one if the URL already holds state. */
export function writeState(state, { replacesEntry = false } = {}) {
  const search = formatStateUrl(state);
  history[replacesEntry || search === location.search ? "replaceState" : "pushState"](null, "", search);
}

/** Returns the time range of state at this moment, as {start, end}. */
export function resolveRange(state) {
  if (!state.since) return { start: state.start, end: state.end };
  // A later end would give lines to a download or a link that the list did not have.
  const end = Date.now() + 1;
  return { start: end - state.since * 1000, end };
}
