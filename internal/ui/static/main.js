// Connects the controls to the state. Every change goes through navigate, and showState renders the result.

import { ApiClient } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { formatTime } from "./format.js";
import { showLabels } from "./labels.js";
import { setMatcher } from "./logql.js";
import { followRing } from "./ring.js";
import { showSearch } from "./search.js";
import { readState, resolveRange, writeState } from "./state.js";

const tokenStorageKey = "ringlog.token";
const views = ["logs", "ring"];
const searchForm = getElement("search-form");
const queryInput = getElement("query");
const sinceSelect = getElement("since");
const startInput = getElement("start");
const endInput = getElement("end");
const tenantInput = getElement("tenant");
const tokenInput = getElement("token");
const liveButton = getElement("live");

/** Cancels the requests, timers and workers of the state that is shown. */
let abortController = new AbortController();

function readControls() {
  const { start, end } = resolveRange(readState());
  return {
    tenant: tenantInput.value.trim(),
    query: queryInput.value.trim(),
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
  liveButton.setAttribute("aria-pressed", state.isLive);
  for (const view of views) {
    getElement(`${view}-tab`).setAttribute("aria-current", view === state.view);
    getElement(`${view}-view`).hidden = view !== state.view;
  }
}

function showState() {
  abortController.abort();
  abortController = new AbortController();
  const state = readState();
  const range = resolveRange(state);
  const api = new ApiClient(state.tenant, tokenInput.value.trim(), abortController.signal);
  showControls(state, range);
  if (state.view === "ring") {
    followRing(api);
    return;
  }
  const search = { api, query: state.query, range, isLive: state.isLive, navigate };
  showSearch(search);
  showLabels(search, (name, value) => {
    navigate({ query: setMatcher(queryInput.value, name, value) });
    queryInput.focus();
  });
}

/** Applies the controls' values, and then changes, to the state. */
function navigate(changes = {}) {
  writeState({ ...readState(), ...readControls(), ...changes });
  showState();
}

for (const view of views) getElement(`${view}-tab`).addEventListener("click", () => navigate({ view }));
liveButton.addEventListener("click", () => navigate({ isLive: !readState().isLive }));
sinceSelect.addEventListener("change", () => navigate());
tenantInput.addEventListener("change", () => navigate());
tokenInput.addEventListener("change", () => {
  sessionStorage.setItem(tokenStorageKey, tokenInput.value);
  navigate();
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
addEventListener("popstate", showState);

tokenInput.value = sessionStorage.getItem(tokenStorageKey) ?? "";
showState();
