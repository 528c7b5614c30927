// The results of the query box. A search is a state with {api, range, position, navigate, getTenant},
// whose query is LogQL, and whose typedQuery may be text.

import { decodeEntries, encodeRange, hasPartialAnswer } from "./api.js";
import { showChart } from "./chart.js";
import { createButton, createElement, createNotice, getElement, reportFailure } from "./dom.js";
import { createLogDownloadButtons, createMetricDownloadButton } from "./download.js";
import { createRowFactory } from "./entries.js";
import { fetchFieldList } from "./fields.js";
import { formatBytes, formatCount, formatNumber, toMilliseconds } from "./format.js";
import { appendStage, buildTextSearch, splitLevelFilter } from "./logql.js";
import { buildFullMetadataSearch, isId, searchMetadata } from "./metadata_search.js";
import { countKeptEntries, fetchNextPage, fetchPage } from "./pages.js";
import { fetchPatternTable } from "./patterns.js";
import { findRow, openRow, restorePosition } from "./position.js";
import { buildMetricChart, chooseSteps, fetchMatrix, fetchVolumeChart, maxSeriesCount } from "./series.js";
import { fetchServices, showServices } from "./services.js";
import { formatStateUrl } from "./state.js";
import { followTail } from "./tail.js";

const slowAnswerDelay = 10_000;
const maxAgentDelay = 10_000;
const chartElement = getElement("chart");
const errorElement = getElement("search-error");
const warningElement = getElement("search-warning");
const partialButton = getElement("allow-partial");
const statusElement = getElement("search-status");
const noticeElement = getElement("search-notice");
const entriesElement = getElement("entries");
const loadMoreButton = getElement("load-more");
const pageErrorElement = getElement("load-more-error");
const actionsElement = getElement("search-actions");
const actionStatusElement = getElement("action-status");
const breakdownViews = {
  patterns: { title: "Patterns", placeholder: "Detecting patterns…", fetchContent: fetchPatternTable },
  fields: { title: "Fields", placeholder: "Detecting fields…", fetchContent: fetchFieldList },
};

function showNotice(title, text, className = "notice") {
  noticeElement.className = className;
  noticeElement.replaceChildren(...createNotice(title, text));
}

/** Lines that are still on their way would enter the end of a recent range, so its link ends with the newest listed line. */
function getLinkRange({ since, range }, { resultType, result }) {
  if (!since || resultType !== "streams" || result.length === 0) return range;
  const end = toMilliseconds(decodeEntries(result)[0].timestamp) + 1;
  return range.end - end < maxAgentDelay ? { start: range.start, end } : range;
}

/** The clipboard needs HTTPS and a permission, so the link is also shown. */
async function copyLink(search, range) {
  const state = { ...search, ...range, query: search.typedQuery, since: 0, tenant: search.getTenant() };
  const { href } = new URL(formatStateUrl(state), location.href);
  const field = createElement("input", { readonly: "", value: href, "aria-label": "Link with a fixed range" });
  actionStatusElement.replaceChildren(field);
  field.select();
  await navigator.clipboard?.writeText(href).then(
    () => field.after("Copied"),
    () => {},
  );
}

function showZoomableChart({ api, navigate }, chart) {
  showChart(chartElement, { ...chart, selectRange: (range) => navigate({ since: 0, ...range }) }, api.signal);
}

function formatStatistics({ summary }) {
  const duration = `${formatNumber(Math.ceil(summary.execTime * 1000))} ms`;
  // A response under a label policy reports no bytes.
  return summary.totalBytesProcessed ? `${formatBytes(summary.totalBytesProcessed)} scanned in ${duration}` : duration;
}

function showMetricResult(search, { result, stats }, steps) {
  const limitText =
    result.length > maxSeriesCount ? `, of which the ${maxSeriesCount} with the highest peaks are drawn` : "";
  statusElement.textContent = `${formatNumber(result.length)} series${limitText} · ${formatStatistics(stats)}`;
  actionsElement.append(createMetricDownloadButton(search, result));
  const hasValue = (suffix) => result.some(({ values }) => values.some(([, text]) => text.endsWith(suffix)));
  const kinds = [hasValue("Inf") && "infinite", hasValue("NaN") && "not a number"].filter(Boolean).join(" or ");
  if (noticeElement.childElementCount === 0 && kinds) {
    showNotice(`Some values are ${kinds}`, "They are not drawn. The tooltip and the download have them.", "warning");
  }
  showZoomableChart(search, buildMetricChart(result, search.range, steps));
  if (search.position) restorePosition(search.position);
}

async function showVolumeChart(search) {
  // The placeholder has the chart's height, so that the rows do not move when it arrives.
  chartElement.replaceChildren(createElement("p", { class: "placeholder" }, "Counting lines…"));
  const chart = await fetchVolumeChart(search);
  const { filter, unfiltered } = splitLevelFilter(search.query);
  const selectedName = filter && chart.series.length === 1 ? chart.series[0].name : undefined;
  const selectSeries = (item) =>
    reportFailure(errorElement, async () => {
      const query = item.name === selectedName ? unfiltered : appendStage(search.query, await item.fetchFilter());
      search.navigate({ query });
    });
  showZoomableChart(search, { ...chart, selectedName, selectSeries });
}

/** Keeps list, which is {entries, lastPage}, equal to the rows. */
async function showLines(search, list) {
  const { api, position, line } = search;
  const createRow = createRowFactory(search);
  const { entries } = list;
  const appendPage = (page) => {
    list.lastPage = page;
    entries.length = countKeptEntries(entries, page);
    while (entriesElement.childElementCount > entries.length) entriesElement.lastElementChild.remove();
    const added = decodeEntries(page.result);
    entries.push(...added);
    entriesElement.append(...added.map(createRow));
    const hasOtherService = ({ labels }) => labels.service_name !== entries[0].labels.service_name;
    entriesElement.classList.toggle("has-services", entries.some(hasOtherService));
    loadMoreButton.hidden = added.length < page.limit;
    const lineCount = formatCount(entries.length, "line");
    statusElement.textContent = `${loadMoreButton.hidden ? "" : "Newest "}${lineCount} · ${formatStatistics(page.stats)}`;
  };
  let isLoading = false;
  const loadPagesWhile = async (needsMore) => {
    if (isLoading) return;
    isLoading = true;
    pageErrorElement.textContent = "";
    await reportFailure(pageErrorElement, async () => {
      while (!loadMoreButton.hidden && needsMore())
        appendPage(await offerPartialAnswer(fetchNextPage(api, list.lastPage)));
    });
    if (pageErrorElement.textContent) loadMoreButton.scrollIntoView({ block: "nearest" });
    isLoading = false;
  };
  const loadNextPage = () => {
    const previousPage = list.lastPage;
    loadPagesWhile(() => list.lastPage === previousPage);
  };
  loadMoreButton.addEventListener("click", loadNextPage, { signal: api.signal });
  entries.length = 0;
  appendPage(list.lastPage);
  // A search that failed, as for a missing token, leaves a position without rows.
  if (position?.rowCount) {
    await loadPagesWhile(() => entries.length < position.rowCount);
    if (!api.signal.aborted) await restorePosition(position);
  } else if (line) {
    // The range of a link ends with the millisecond of its line.
    await loadPagesWhile(() => !findRow(line) && toMilliseconds(entries.at(-1).timestamp) === search.range.end - 1);
    if (!api.signal.aborted) await showLinkedRow(findRow(line));
  }
}

async function showLinkedRow(row) {
  if (!row) return showNotice("The linked line is missing", "It may have expired, or been deleted.", "warning");
  row.classList.add("linked");
  await openRow(row);
  row.scrollIntoView({ block: "nearest" });
}

async function showBreakdown(search) {
  const container = getElement(search.breakdown);
  const { placeholder, fetchContent } = breakdownViews[search.breakdown];
  container.replaceChildren(createElement("p", { class: "placeholder panel" }, placeholder));
  await reportFailure(container, async () => {
    container.replaceChildren(...(await fetchContent(search)));
    if (search.position) await restorePosition(search.position);
  });
}

async function showLogResult(search, firstPage) {
  const { breakdown, navigate } = search;
  const createToggle = ([name, { title }]) =>
    createButton(title, () => navigate({ breakdown: name === breakdown ? undefined : name }), {
      "aria-pressed": name === breakdown,
    });
  actionsElement.prepend(...Object.entries(breakdownViews).map(createToggle));
  const list = { entries: decodeEntries(firstPage.result), lastPage: firstPage };
  actionsElement.append(...createLogDownloadButtons(search, list));
  await Promise.all([
    reportFailure(chartElement, () => showVolumeChart(search)),
    breakdown && showBreakdown(search),
    showLines(search, list),
  ]);
}

/** Returns the result of the promise answer. If that fails for lack of replicas, the user may ask for a partial answer. */
async function offerPartialAnswer(answer) {
  try {
    return await answer;
  } catch (error) {
    partialButton.hidden = !hasPartialAnswer(error);
    throw error;
  }
}

/** Returns the result of the promise answer, and shows meanwhile that the page is waiting. */
async function waitForAnswer(answer, { api: { signal }, query, navigate }) {
  statusElement.textContent = "Searching…";
  const timer = setTimeout(() => {
    statusElement.textContent = `Searching… The node has given no answer for over ${slowAnswerDelay / 1000} s.`;
  }, slowAnswerDelay);
  try {
    return await offerPartialAnswer(answer);
  } catch (error) {
    if (error.message.includes("parse error")) {
      actionsElement.append(createButton("Search for this text", () => navigate({ query: buildTextSearch(query) })));
    }
    throw error;
  } finally {
    clearTimeout(timer);
    if (!signal.aborted) statusElement.textContent = "";
  }
}

const isTextSearch = ({ query, typedQuery }) => !query.endsWith(typedQuery.trim()) && query !== typedQuery;

/** Text that finds nothing may be a query with a mistake, so the notice has its parse error. */
async function showEmptyResult(search) {
  const { api, typedQuery } = search;
  if (!isTextSearch(search)) return showNotice("No results", "Nothing matches the query in this time range.");
  let cause = "";
  if (/[{}|=([]/.test(typedQuery)) {
    await api.fetchData("format_query", { query: typedQuery }).catch((error) => {
      api.signal.throwIfAborted();
      if (error.message.includes("parse error")) cause = error.message;
    });
  }
  if (cause) showNotice("No line contains this text, and it is not valid LogQL", cause, "warning");
  else showNotice("No results", "No line in this time range contains this text.");
}

/** Extends search, whose first page is textPage, to the lines with its text in metadata. Returns the new first page. */
async function includeMetadata(search, textPage) {
  const { api, query: textQuery, range, navigate } = search;
  const { query, names } = await searchMetadata(search, textPage).catch((error) => {
    api.signal.throwIfAborted();
    const cause = `the search in metadata failed: ${error.message}`;
    warningElement.textContent = `Only the text of lines was searched, since ${cause}`;
    return {};
  });
  if (names) {
    const searched = names.length > 0 ? `the lines and the metadata ${names.join(", ")}` : "the lines";
    const searchAll = () => navigate({ query: buildFullMetadataSearch(search.typedQuery.trim()) });
    actionStatusElement.append(
      `This range is large, so only ${searched} were searched.`,
      createButton("Search all metadata (slow)", searchAll),
    );
  }
  if (!query) return textPage;
  Object.assign(search, { query, highlightedQuery: textQuery });
  return fetchPage(api, { query, ...encodeRange(range) });
}

async function showStartPage(search) {
  const result = await waitForAnswer(fetchServices(search), search);
  if (result.services.length === 0) {
    return showNotice("No logs in this time range", "Choose a longer range, or push lines to /loki/api/v1/push.");
  }
  const serviceCount = formatCount(result.services.length, "service");
  statusElement.textContent = `${serviceCount} · Changes are from the preceding period of the same length`;
  await showServices(search, result, chartElement, getElement("services"));
  if (search.position) await restorePosition(search.position);
}

async function runSearch(search) {
  const { api, query, range, isLive } = search;
  if (range.end <= range.start) throw new Error("The end of the time range must be after its start.");
  if (query.trim() === "") return showStartPage(search);
  const defaultSteps = chooseSteps(search);
  // A tail starts with a query too, because a browser hides the reason for a refused WebSocket.
  const answer =
    (isLive && !isTextSearch(search)) || Number.isFinite(defaultSteps.window)
      ? fetchMatrix(search)
      : fetchPage(api, { query, ...encodeRange(defaultSteps), step: `${defaultSteps.step}ms` });
  let data = await waitForAnswer(answer, search);
  if (isTextSearch(search) && (isId(search.typedQuery.trim()) || data.result.length === 0)) {
    data = await waitForAnswer(includeMetadata(search, data), search);
  }
  const steps = data.steps ?? defaultSteps;
  const isLogQuery = data.resultType === "streams";
  if (isLive && !isLogQuery) throw new Error("Live mode needs a log query, not a metric query.");
  if (isLive) return followTail(search, entriesElement, statusElement, errorElement);
  actionsElement.append(createButton("Copy link", () => copyLink(search, getLinkRange(search, data))));
  if (steps.step > steps.window) {
    showNotice(
      "The steps skip lines",
      `The step of ${formatNumber(steps.step / 1000)} s exceeds the window of ${formatNumber(steps.window / 1000)} s, so lines between the windows are not counted. Use a longer window or a shorter time range.`,
      "warning",
    );
  } else if (data.result.length === 0) await showEmptyResult(search);
  if (data.result.length === 0) return;
  if (isLogQuery) await showLogResult(search, data);
  else showMetricResult(search, data, steps);
}

export function showWarning(warning) {
  warningElement.textContent = `This is a ${warning}.`;
}

/** Returns when nothing more will be shown for search. urlError, unless it is empty, is shown in its place. */
export async function showSearch(search, urlError) {
  for (const element of document.querySelectorAll("[data-result]")) element.replaceChildren();
  entriesElement.classList.remove("has-services");
  loadMoreButton.hidden = true;
  partialButton.hidden = true;
  if (urlError) errorElement.textContent = urlError;
  else await reportFailure(errorElement, () => runSearch(search));
}
