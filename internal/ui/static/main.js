// Connects the controls to the state. Every change goes through navigate, and showState renders the result.

import { followAlerts } from "./alerts.js";
import { ApiClient } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { formatExactTime } from "./format.js";
import { showLabels } from "./labels.js";
import { allStreams, convertToLogql, setMatcher } from "./logql.js";
import { trackPosition } from "./position.js";
import { followRing } from "./ring.js";
import { showSearch, showWarning } from "./search.js";
import { getSessionToken, startSignIn } from "./sign_in.js";
import { readState, resolveRange, views, writeState } from "./state.js";
import { followUsage } from "./usage.js";

const tokenStorageKey = "ringlog.token";
const viewFollowers = { alerts: followAlerts, usage: followUsage, ring: followRing };
const searchForm = getElement("search-form");
const queryInput = getElement("query");
const sinceSelect = getElement("since");
const startInput = getElement("start");
const endInput = getElement("end");
const tenantInput = getElement("tenant");
const tokenInput = getElement("token");
const liveButton = getElement("live");
const narrowScreen = matchMedia("(max-width: 800px)");

/** Cancels the requests, timers and workers of the state that is shown. */
let abortController = new AbortController();

/** The client of the state that is shown. */
let shownApi;

let savePosition;
/** Maps each token that has been accepted for reads to its tenant. */
const tokenTenants = new Map();

/** Maps each time input to the {time, text} that it was given. A local time is ambiguous when the clocks go back. */
const shownTimes = new Map();

function showTime(input, time) {
  input.step = time % 1000 === 0 ? 1 : 0.001;
  input.value = formatExactTime(time);
  shownTimes.set(input, { time, text: input.value });
}

function readTime(input) {
  const { time, text } = shownTimes.get(input);
  return input.value && input.value !== text ? Date.parse(input.value) : time;
}

function readControls() {
  return {
    tenant: tenantInput.readOnly ? "" : tenantInput.value.trim(),
    query: queryInput.value.trim(),
    since: Number(sinceSelect.value),
    start: readTime(startInput),
    end: readTime(endInput),
  };
}

/** A tenant's token determines the tenant, and cannot read the ring. */
function showTenant({ tenant, token }) {
  const tokenTenant = tokenTenants.get(token);
  tenantInput.value = tenant || (tokenTenant ?? "");
  tenantInput.placeholder = token ? "" : "default";
  tenantInput.readOnly = tenantInput.value === tokenTenant;
  getElement("ring-tab").hidden = tokenTenant !== undefined;
}

async function identifyTenant(api) {
  if (!api.token || tokenTenants.has(api.token)) return;
  // The view reports a refused token itself.
  const { tenant } = await api.fetchJson("loki/api/v1/drilldown-limits").catch(() => ({}));
  if (!tenant) return;
  tokenTenants.set(api.token, tenant);
  showTenant(api);
}

function showControls(state, range) {
  queryInput.value = state.query;
  const since = String(state.since || "");
  if (![...sinceSelect.options].some((option) => option.value === since)) {
    sinceSelect.prepend(createElement("option", { value: since }, `Last ${since} seconds`));
  }
  sinceSelect.value = since;
  showTime(startInput, range.start);
  showTime(endInput, range.end);
  getElement("custom-range").hidden = state.since > 0;
  liveButton.setAttribute("aria-pressed", state.isLive);
  const isStartPage = state.view === "logs" && state.query.trim() === "";
  getElement("home").setAttribute("aria-current", isStartPage);
  for (const view of views) {
    getElement(`${view}-tab`).setAttribute("aria-current", view === state.view && !isStartPage);
    getElement(`${view}-view`).hidden = view !== state.view;
  }
}

function collapseLabelsIfNarrow() {
  getElement("label-browser").open = !narrowScreen.matches;
}

/** allowsPartial is not part of the state, so that no link and no later search gets a partial answer unasked. */
function showState({ allowsPartial = false, position } = {}) {
  abortController.abort();
  abortController = new AbortController();
  const state = readState();
  const range = position && !state.isLive ? position.range : resolveRange(state);
  savePosition = trackPosition(range, abortController.signal);
  const api = new ApiClient(state.tenant, getSessionToken() ?? tokenInput.value.trim(), abortController.signal);
  shownApi = api;
  if (allowsPartial) api.reportPartialAnswer = showWarning;
  showControls(state, range);
  showTenant(api);
  identifyTenant(api);
  if (state.view !== "logs") {
    viewFollowers[state.view](api);
    return;
  }
  const search = {
    ...state,
    query: convertToLogql(state.query),
    typedQuery: state.query,
    api,
    range,
    position,
    navigate,
    getTenant: () => api.tenant || tokenTenants.get(api.token),
  };
  showSearch(search, state.error).then(() => {
    if (!state.isLive || state.query === "" || state.error || api.signal.aborted) return;
    // The tail has ended, or could not start.
    writeState({ ...state, isLive: false }, { replacesEntry: true });
    liveButton.setAttribute("aria-pressed", false);
  });
  showLabels(search, (name, value) => {
    // search.query also has the filters of a search in metadata.
    const { query } = readControls();
    navigate({ query: setMatcher(query === state.query ? search.query : convertToLogql(query), name, value) });
    collapseLabelsIfNarrow();
    queryInput.focus();
  });
}

/** Applies the controls' values, and then changes, to the state. */
function navigate(changes = {}) {
  savePosition();
  writeState({ ...readState(), ...readControls(), line: null, ...changes });
  const focused = document.activeElement;
  showState();
  // The keyboard would otherwise start again at the header.
  if (!focused.isConnected) getElement("search-status").focus({ preventScroll: true });
}

getElement("home").addEventListener("click", () =>
  navigate({ view: "logs", query: "", isLive: false, breakdown: undefined }),
);
for (const view of views) {
  // Without a query, the view "logs" would be the start page.
  const listsAllLines = () => view === "logs" && queryInput.value.trim() === "";
  getElement(`${view}-tab`).addEventListener("click", () =>
    navigate({ view, ...(listsAllLines() && { query: allStreams }) }),
  );
}
liveButton.addEventListener("click", () => navigate({ isLive: !readState().isLive }));
getElement("allow-partial").addEventListener("click", () => showState({ allowsPartial: true }));
sinceSelect.addEventListener("change", () => navigate());
tenantInput.addEventListener("change", () => navigate());
tokenInput.addEventListener("change", () => {
  sessionStorage.setItem(tokenStorageKey, tokenInput.value);
  navigate({ line: readState().line });
});
searchForm.addEventListener("submit", (event) => {
  event.preventDefault();
  navigate();
});
queryInput.addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  searchForm.requestSubmit();
});
addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target.matches("input, textarea, select")) return;
  event.preventDefault();
  queryInput.focus();
});
addEventListener("popstate", (event) => showState({ position: event.state }));
narrowScreen.addEventListener("change", collapseLabelsIfNarrow);

history.scrollRestoration = "manual";
collapseLabelsIfNarrow();
tokenInput.value = sessionStorage.getItem(tokenStorageKey) ?? "";
await startSignIn({
  hasPastedToken: tokenInput.value !== "",
  useToken: (token) => {
    if (tokenTenants.has(shownApi.token)) tokenTenants.set(token, tokenTenants.get(shownApi.token));
    shownApi.token = token;
  },
  showSignedOut: showState,
});
showState();
