// The results of the query box. A search is {api, query, range, isLive, navigate}.

import { decodeEntries, encodeRange, hasPartialAnswer } from "./api.js";
import { showChart } from "./chart.js";
import { createElement, getElement, reportFailure } from "./dom.js";
import { createRowFactory } from "./entries.js";
import { formatBytes, formatCount, formatNumber } from "./format.js";
import { fetchNextPage, fetchPage } from "./pages.js";
import { buildMetricChart, chooseSteps, fetchMatrix, fetchVolumeChart, maxSeriesCount } from "./series.js";
import { followTail } from "./tail.js";

const slowAnswerDelay = 10_000;
const chartElement = getElement("chart");
const errorElement = getElement("search-error");
const warningElement = getElement("search-warning");
const partialButton = getElement("allow-partial");
const statusElement = getElement("search-status");
const noticeElement = getElement("search-notice");
const entriesElement = getElement("entries");
const loadMoreButton = getElement("load-more");

function showNotice(title, text) {
  noticeElement.replaceChildren(createElement("h2", {}, title), createElement("p", {}, text));
}

function showZoomableChart({ api, navigate }, chart) {
  showChart(chartElement, { ...chart, selectRange: (range) => navigate({ since: 0, ...range }) }, api.signal);
}

function formatStatistics({ summary }) {
  return `${formatBytes(summary.totalBytesProcessed)} scanned in ${formatNumber(Math.ceil(summary.execTime * 1000))} ms`;
}

function showMetricResult(search, { result, stats }, steps) {
  const limitText = result.length > maxSeriesCount ? `, of which the first ${maxSeriesCount} are drawn` : "";
  statusElement.textContent = `${formatNumber(result.length)} series${limitText} · ${formatStatistics(stats)}`;
  showZoomableChart(search, buildMetricChart(result, search.range, steps));
}

async function showLogResult(search, firstPage) {
  const { api } = search;
  const createRow = createRowFactory(search);
  const timestamps = [];
  let lastPage;
  const appendPage = (page) => {
    lastPage = page;
    if (page.parameters.rewind) {
      const removedCount = timestamps.splice(timestamps.indexOf(timestamps.at(-1))).length;
      for (let index = 0; index < removedCount; index++) entriesElement.lastElementChild.remove();
    }
    const entries = decodeEntries(page.result);
    timestamps.push(...entries.map((entry) => entry.timestamp));
    entriesElement.append(...entries.map(createRow));
    loadMoreButton.hidden = entries.length < page.limit;
    const lineCount = formatCount(entriesElement.childElementCount, "line");
    statusElement.textContent = `${loadMoreButton.hidden ? "" : "Newest "}${lineCount} · ${formatStatistics(page.stats)}`;
  };
  let isLoading = false;
  const loadNextPage = async () => {
    if (isLoading) return;
    isLoading = true;
    errorElement.textContent = "";
    await reportFailure(errorElement, async () => appendPage(await fetchNextPage(api, lastPage)));
    isLoading = false;
  };
  loadMoreButton.addEventListener("click", loadNextPage, { signal: api.signal });
  appendPage(firstPage);

  // The placeholder has the chart's height, so that the rows do not move when it arrives.
  chartElement.replaceChildren(createElement("p", { class: "placeholder" }, "Counting lines…"));
  await reportFailure(chartElement, async () => showZoomableChart(search, await fetchVolumeChart(search)));
}

/** Returns the result of the promise answer, and shows meanwhile that the page is waiting. */
async function waitForAnswer(answer, signal) {
  statusElement.textContent = "Searching…";
  const timer = setTimeout(() => {
    statusElement.textContent = `Searching… The node has given no answer for over ${slowAnswerDelay / 1000} s.`;
  }, slowAnswerDelay);
  try {
    return await answer;
  } catch (error) {
    partialButton.hidden = !hasPartialAnswer(error);
    throw error;
  } finally {
    clearTimeout(timer);
    if (!signal.aborted) statusElement.textContent = "";
  }
}

async function runSearch(search) {
  const { api, query, range, isLive } = search;
  if (range.end <= range.start) throw new Error("The end of the time range must be after its start.");
  const defaultSteps = chooseSteps(search);
  // A tail starts with a query too, because a browser hides the reason for a refused WebSocket.
  const answer =
    isLive || Number.isFinite(defaultSteps.window)
      ? fetchMatrix(search)
      : fetchPage(api, { query, ...encodeRange(defaultSteps), step: `${defaultSteps.step}ms` });
  const data = await waitForAnswer(answer, api.signal);
  const steps = data.steps ?? defaultSteps;
  const isLogQuery = data.resultType === "streams";
  if (isLive && !isLogQuery) throw new Error("Live mode needs a log query, not a metric query.");
  if (isLive) return followTail(search, entriesElement, statusElement, errorElement);
  if (steps.step > steps.window) {
    showNotice(
      "The steps skip lines",
      `The step of ${formatNumber(steps.step / 1000)} s exceeds the window of ${formatNumber(steps.window / 1000)} s, so lines between the windows are not counted. Use a longer window or a shorter time range.`,
    );
  } else if (data.result.length === 0) showNotice("No results", "Nothing matches the query in this time range.");
  if (data.result.length === 0) return;
  if (isLogQuery) await showLogResult(search, data);
  else showMetricResult(search, data, steps);
}

export function showWarning(warning) {
  warningElement.textContent = `This is a ${warning}.`;
}

/** Returns when nothing more will be shown for search. urlError, unless it is empty, is shown in its place. */
export async function showSearch(search, urlError) {
  for (const element of [chartElement, errorElement, warningElement, statusElement, noticeElement, entriesElement]) {
    element.replaceChildren();
  }
  loadMoreButton.hidden = true;
  partialButton.hidden = true;
  if (urlError) errorElement.textContent = urlError;
  else if (search.query.trim() === "")
    showNotice("Search your logs", "Select a label value, or type a LogQL query and press Enter.");
  else await reportFailure(errorElement, () => runSearch(search));
}
