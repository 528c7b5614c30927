// The results of the query box. A search is {api, query, range, direction, step, isLive, position, navigate}. Its
// position, if any, is {rowCount, scrollY} from the time when the user left it.

import { encodeRange } from "./api.js";
import { showChart } from "./chart.js";
import { createElement, getElement, reportFailure } from "./dom.js";
import { formatNumber, formatSeconds, formatStatistics } from "./format.js";
import { appendLabelFilter, findShortestWindow } from "./logql.js";
import { clearPages, getFirstPageSize, showPages } from "./pages.js";
import { buildMetricChart, chooseSteps, fetchVolumeChart, maxSeriesCount } from "./series.js";
import { followTail } from "./tail.js";

const chartElement = getElement("chart");
const errorElement = getElement("search-error");
const statusElement = getElement("search-status");
const noticeElement = getElement("search-notice");

function showNotice(title, text) {
  noticeElement.replaceChildren(createElement("h2", {}, title), createElement("p", {}, text));
}

const showEmptyResult = () => showNotice("No results", "Nothing matches the query in this time range.");

function showZoomableChart({ api, navigate }, chart) {
  showChart(chartElement, { ...chart, selectRange: (range) => navigate({ since: 0, ...range }) }, api.signal);
}

function showMetricResult(search, steps, { result, stats }) {
  const window = findShortestWindow(search.query);
  const parts = [`${formatNumber(result.length)} series`, `step ${formatSeconds(steps.step)}`, formatStatistics(stats)];
  if (result.length > maxSeriesCount) parts[0] += `, of which the first ${maxSeriesCount} are drawn`;
  if (steps.step > window) parts[1] += `, of which a window covers only ${formatSeconds(window)}`;
  statusElement.textContent = parts.join(" · ");
  if (result.length > 0) showZoomableChart(search, buildMetricChart(result, search.range, steps));
  else if (steps.step > window) showNotice("No results", "The steps skip part of the time. Use a longer window.");
  else showEmptyResult();
}

async function showLogResult(search, firstPage) {
  showPages(search, firstPage);
  // The placeholder has the chart's height, so that the rows do not move when it arrives.
  chartElement.replaceChildren(createElement("p", { class: "placeholder" }, "Counting lines…"));
  if (search.position) scrollTo(0, search.position.scrollY);
  const selectSeries = (level) => search.navigate({ query: appendLabelFilter(search.query, "detected_level", level) });
  await reportFailure(chartElement, async () =>
    showZoomableChart(search, { ...(await fetchVolumeChart(search)), selectSeries }),
  );
}

async function runSearch(search) {
  const { api, query, range, direction, isLive } = search;
  if (range.end <= range.start) throw new Error("The end of the time range must be after its start.");
  statusElement.textContent = "Searching…";
  const steps = chooseSteps(search);
  // A tail starts with a query too, because a browser hides the reason for a refused WebSocket.
  const limit = isLive ? 1 : getFirstPageSize(search);
  const parameters = { query, ...encodeRange(steps), step: `${steps.step}ms`, direction, limit };
  const data = await api.fetchData("query_range", parameters).finally(() => {
    if (!api.signal.aborted) statusElement.textContent = "";
  });
  const isLogQuery = data.resultType === "streams";
  if (isLive && !isLogQuery) throw new Error("Live mode needs a log query, not a metric query.");
  if (isLive) await followTail(search, getElement("entries"), statusElement);
  else if (!isLogQuery) showMetricResult(search, steps, data);
  else if (data.result.length > 0) await showLogResult(search, data);
  else showEmptyResult();
}

export async function showSearch(search) {
  for (const element of [chartElement, errorElement, statusElement, noticeElement]) element.replaceChildren();
  clearPages();
  if (search.query.trim() === "")
    showNotice("Search your logs", "Select a label value, or type a text or a LogQL query and press Enter.");
  else await reportFailure(errorElement, () => runSearch(search));
}
