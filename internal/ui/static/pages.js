// The rows of a log query, page by page.

import { decodeEntries, encodeRange } from "./api.js";
import { getElement, reportFailure } from "./dom.js";
import { createRowFactory } from "./entries.js";
import { formatCount, formatStatistics } from "./format.js";

const pageSize = 200;
const maxRestoredRowCount = 5000;
const statusElement = getElement("search-status");
const entriesElement = getElement("entries");
const errorElement = getElement("page-error");
const loadMoreButton = getElement("load-more");

/** The first page has all the rows that the user had loaded before leaving this search. */
export const getFirstPageSize = ({ position }) =>
  Math.min(Math.max(position?.rowCount ?? 0, pageSize), maxRestoredRowCount);

export function clearPages() {
  entriesElement.replaceChildren();
  errorElement.replaceChildren();
  loadMoreButton.hidden = true;
}

export function showPages(search, firstPage) {
  const { api, query, range, direction } = search;
  const isForward = direction === "forward";
  const createRow = createRowFactory(search);
  // The next page starts after the skipCount entries with lastTimestamp that are already shown.
  let lastTimestamp;
  let skipCount = 0;
  const appendPage = ({ result, stats }, limit) => {
    const entries = decodeEntries(result, direction);
    for (const entry of entries) {
      skipCount = entry.timestamp === lastTimestamp ? skipCount + 1 : 1;
      lastTimestamp = entry.timestamp;
    }
    entriesElement.append(...entries.map(createRow));
    loadMoreButton.hidden = entries.length < limit;
    const lineCount = formatCount(entriesElement.childElementCount, "line");
    const prefix = isForward ? "Oldest " : "Newest ";
    statusElement.textContent = `${loadMoreButton.hidden ? "" : prefix}${lineCount} · ${formatStatistics(stats)}`;
  };
  let isLoading = false;
  const loadNextPage = async () => {
    if (isLoading) return;
    isLoading = true;
    errorElement.textContent = "";
    const bound = isForward ? { start: lastTimestamp } : { end: lastTimestamp + 1n };
    const parameters = { query, ...encodeRange(range), ...bound, direction, skip: skipCount, limit: pageSize };
    await reportFailure(errorElement, async () => appendPage(await api.fetchData("query_range", parameters), pageSize));
    isLoading = false;
  };
  loadMoreButton.addEventListener("click", loadNextPage, { signal: api.signal });
  appendPage(firstPage, getFirstPageSize(search));
}
