// Connects the controls to the state. Every change goes through navigate, and showState renders the result.

import { ApiClient } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { formatTime } from "./format.js";
import { clearLabels, showLabels } from "./labels.js";
import { convertToQuery, findShortestWindow, setMatchers } from "./logql.js";
import { followRing } from "./ring.js";
import { showSearch } from "./search.js";
import { encodeState, readState, resolveRange, writeState } from "./state.js";

const tokenStorageKey = "ringlog.token";
const views = ["logs", "ring"];
const searchForm = getElement("search-form");
const queryInput = getElement("query");
const sinceSelect = getElement("since");
const startInput = getElement("start");
const endInput = getElement("end");
const directionSelect = getElement("direction");
const stepInput = getElement("step");
const tenantInput = getElement("tenant");
const tokenInput = getElement("token");
const liveButton = getElement("live");

/** Cancels the requests, timers and workers of the state that is shown. */
let abortController = new AbortController();
let shownRange;
/** The tenant that the server named in its last response, which a token determines. */
let shownTenant = "";

function showTenant(tenant) {
  shownTenant = tenant;
  tenantInput.placeholder = tenant;
}

function readControls() {
  const { start, end } = resolveRange(readState());
  return {
    tenant: tenantInput.value.trim(),
    query: convertToQuery(queryInput.value.trim(), readState().query),
    direction: directionSelect.value,
    step: Number(stepInput.value),
    since: Number(sinceSelect.value),
    start: startInput.value ? Date.parse(startInput.value) : start,
    end: endInput.value ? Date.parse(endInput.value) : end,
  };
}

function showControls(state, range) {
  tenantInput.value = state.tenant;
  queryInput.value = state.query;
  const since = String(state.since || "");
  if (![...sinceSelect.options].some((option) => option.value === since)) {
    sinceSelect.prepend(createElement("option", { value: since }, `Last ${since} seconds`));
  }
  sinceSelect.value = since;
  startInput.value = formatTime(range.start);
  endInput.value = formatTime(range.end);
  getElement("custom-range").hidden = state.since > 0;
  const isMetricQuery = Number.isFinite(findShortestWindow(state.query));
  directionSelect.value = state.direction;
  directionSelect.hidden = isMetricQuery || state.isLive;
  stepInput.value = state.step || "";
  stepInput.parentElement.hidden = !isMetricQuery;
  getElement("fixed-link").href = encodeState({ ...state, ...range, since: 0, isLive: false });
  liveButton.setAttribute("aria-pressed", state.isLive);
  for (const view of views) {
    getElement(`${view}-tab`).setAttribute("aria-current", view === state.view);
    getElement(`${view}-view`).hidden = view !== state.view;
  }
}

/** position is what navigate saved in the history entry, or undefined. */
function showState(position) {
  abortController.abort();
  abortController = new AbortController();
  const state = readState();
  const range = position?.range ?? resolveRange(state);
  const api = new ApiClient(state.tenant, tokenInput.value.trim(), abortController.signal, showTenant);
  if (state.tenant !== tenantInput.value.trim()) clearLabels();
  shownRange = range;
  showControls(state, range);
  if (state.view === "ring") {
    followRing(api);
    return;
  }
  const search = { ...state, api, range, position, navigate };
  showSearch(search);
  showLabels(search, (name, value) => {
    navigate({ query: setMatchers(readControls().query, { [name]: value }) });
    queryInput.focus();
  });
}

/** Applies the controls' values, and then changes, to the state. */
function navigate(changes = {}) {
  const position = { range: shownRange, rowCount: getElement("entries").childElementCount, scrollY };
  writeState({ ...readState(), ...readControls(), ...changes }, position);
  showState();
}

/** Removes what belongs to the tenant that is shown. The query of a link stays while its token is entered. */
function switchTenant(changes = {}) {
  const hadTenant = shownTenant !== "";
  showTenant("");
  clearLabels();
  navigate(hadTenant ? { query: "", isLive: false, ...changes } : {});
}

for (const view of views) getElement(`${view}-tab`).addEventListener("click", () => navigate({ view }));
liveButton.addEventListener("click", () => navigate({ isLive: !readState().isLive }));
for (const select of [sinceSelect, directionSelect]) select.addEventListener("change", () => navigate());
tenantInput.addEventListener("change", () => switchTenant());
tokenInput.addEventListener("change", () => {
  sessionStorage.setItem(tokenStorageKey, tokenInput.value);
  switchTenant({ tenant: "" });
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
history.scrollRestoration = "manual";
addEventListener("popstate", ({ state }) => showState(state));

tokenInput.value = sessionStorage.getItem(tokenStorageKey) ?? "";
showState();
