// Connects the controls to the state. Every change goes through navigate, and showState renders the result.

import { ApiClient } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { formatExactTime } from "./format.js";
import { showLabels } from "./labels.js";
import { setMatcher } from "./logql.js";
import { followRing } from "./ring.js";
import { showSearch, showWarning } from "./search.js";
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
    tenant: tenantInput.value.trim(),
    query: queryInput.value.trim(),
    since: Number(sinceSelect.value),
    start: readTime(startInput),
    end: readTime(endInput),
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
  showTime(startInput, range.start);
  showTime(endInput, range.end);
  getElement("custom-range").hidden = state.since > 0;
  liveButton.setAttribute("aria-pressed", state.isLive);
  for (const view of views) {
    getElement(`${view}-tab`).setAttribute("aria-current", view === state.view);
    getElement(`${view}-view`).hidden = view !== state.view;
  }
}

/** allowsPartial is not part of the state, so that no link and no later search gets a partial answer unasked. */
function showState({ allowsPartial = false } = {}) {
  abortController.abort();
  abortController = new AbortController();
  const state = readState();
  const range = resolveRange(state);
  const api = new ApiClient(state.tenant, tokenInput.value.trim(), abortController.signal);
  if (allowsPartial) api.reportPartialAnswer = showWarning;
  showControls(state, range);
  if (state.view === "ring") {
    followRing(api);
    return;
  }
  const search = { api, query: state.query, range, isLive: state.isLive, navigate };
  showSearch(search, state.error).then(() => {
    if (!state.isLive || state.query === "" || state.error || api.signal.aborted) return;
    // The tail has ended, or could not start.
    writeState({ ...state, isLive: false }, { replacesEntry: true });
    liveButton.setAttribute("aria-pressed", false);
  });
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
getElement("allow-partial").addEventListener("click", () => showState({ allowsPartial: true }));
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
addEventListener("popstate", () => showState());

tokenInput.value = sessionStorage.getItem(tokenStorageKey) ?? "";
showState();
