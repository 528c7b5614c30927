// The results of the query box. A search is {api, query, range, isLive, navigate}.

import { decodeEntries, encodeRange } from "./api.js";
import { showChart } from "./chart.js";
import { createElement, getElement, reportFailure } from "./dom.js";
import { createRowFactory } from "./entries.js";
import { formatBytes, formatCount, formatNumber } from "./format.js";
import { buildMetricChart, chooseStep, fetchVolumeChart, maxSeriesCount } from "./series.js";
import { followTail } from "./tail.js";

const pageSize = 200;
const chartElement = getElement("chart");
const errorElement = getElement("search-error");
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

function showMetricResult(search, { result, stats }) {
  const limitText = result.length > maxSeriesCount ? `, of which the first ${maxSeriesCount} are drawn` : "";
  statusElement.textContent = `${formatNumber(result.length)} series${limitText} · ${formatStatistics(stats)}`;
  showZoomableChart(search, buildMetricChart(result, search.range));
}

async function showLogResult(search, firstPage) {
  const { api, query, range } = search;
  const createRow = createRowFactory(search);
  // The next page starts after the skipCount entries with lastTimestamp that are already shown.
  let lastTimestamp;
  let skipCount = 0;
  const appendPage = ({ result, stats }) => {
    const entries = decodeEntries(result);
    for (const entry of entries) {
      skipCount = entry.timestamp === lastTimestamp ? skipCount + 1 : 1;
      lastTimestamp = entry.timestamp;
    }
    entriesElement.append(...entries.map(createRow));
    loadMoreButton.hidden = entries.length < pageSize;
    const lineCount = formatCount(entriesElement.childElementCount, "line");
    statusElement.textContent = `${loadMoreButton.hidden ? "" : "Newest "}${lineCount} · ${formatStatistics(stats)}`;
  };
  let isLoading = false;
  const loadNextPage = async () => {
    if (isLoading) return;
    isLoading = true;
    errorElement.textContent = "";
    const parameters = { query, ...encodeRange(range), end: lastTimestamp + 1n, skip: skipCount, limit: pageSize };
    await reportFailure(errorElement, async () => appendPage(await api.fetchData("query_range", parameters)));
    isLoading = false;
  };
  loadMoreButton.addEventListener("click", loadNextPage, { signal: api.signal });
  appendPage(firstPage);

  // The placeholder has the chart's height, so that the rows do not move when it arrives.
  chartElement.replaceChildren(createElement("p", { class: "placeholder" }, "Counting lines…"));
  await reportFailure(chartElement, async () => showZoomableChart(search, await fetchVolumeChart(search)));
}

async function runSearch(search) {
  const { api, query, range, isLive } = search;
  if (range.end <= range.start) throw new Error("The end of the time range must be after its start.");
  statusElement.textContent = "Searching…";
  // A tail starts with a query too, because a browser hides the reason for a refused WebSocket.
  const parameters = { query, ...encodeRange(range), step: `${chooseStep(range)}ms`, limit: isLive ? 1 : pageSize };
  const data = await api.fetchData("query_range", parameters).finally(() => {
    if (!api.signal.aborted) statusElement.textContent = "";
  });
  const isLogQuery = data.resultType === "streams";
  if (isLive && !isLogQuery) throw new Error("Live mode needs a log query, not a metric query.");
  if (isLive) await followTail(search, entriesElement, statusElement);
  else if (data.result.length === 0) showNotice("No results", "Nothing matches the query in this time range.");
  else if (isLogQuery) await showLogResult(search, data);
  else showMetricResult(search, data);
}

export async function showSearch(search) {
  for (const element of [chartElement, errorElement, statusElement, noticeElement, entriesElement]) {
    element.replaceChildren();
  }
  loadMoreButton.hidden = true;
  if (search.query.trim() === "")
    showNotice("Search your logs", "Select a label value, or type a LogQL query and press Enter.");
  else await reportFailure(errorElement, () => runSearch(search));
}
