// The pages of a log query.

import { decodeEntries, isTooLarge } from "./api.js";

const pageSize = 200;
const bulkPageSize = 10_000;
export const maxTieCount = 50_000;
const conflictStatus = 409;

/**
 * Returns the data of query_range for one page, with its parameters and limit. The page is smaller if the node has no
 * memory for a whole one.
 */
export async function fetchPage(api, parameters, maxSize = pageSize) {
  for (let limit = maxSize; ; limit = Math.ceil(limit / 4)) {
    try {
      return { ...(await api.fetchRange({ ...parameters, limit })), parameters, limit };
    } catch (error) {
      if (limit === 1 || !isTooLarge(error)) throw error;
    }
  }
}

/**
 * Returns the page that follows a full page. If a push has changed the entries with the last timestamp of that page,
 * the result has parameters.rewind, and replaces all entries with that timestamp.
 */
export async function fetchNextPage(api, { parameters, cursor }, maxSize) {
  if (!cursor) throw new Error("The last response lacks the header X-Ringlog-Cursor. A proxy must pass it on.");
  try {
    return await fetchPage(api, { ...parameters, cursor, rewind: false }, maxSize);
  } catch (error) {
    if (error.status !== conflictStatus) throw error;
    return fetchPage(api, { ...parameters, cursor, rewind: true }, maxSize);
  }
}

/** Returns how many of the entries of the earlier pages stay valid beside page. */
export const countKeptEntries = (entries, page) =>
  page.parameters.rewind ? entries.findIndex((entry) => entry.timestamp === entries.at(-1).timestamp) : entries.length;

export const isLastPage = (page) => page.result.reduce((count, { values }) => count + values.length, 0) < page.limit;

/** Returns entries, whose last page is lastPage, with those of the following pages, up to maxCount in all. */
export async function fetchRemainingEntries(api, { entries, lastPage }, maxCount) {
  let [all, page] = [entries, lastPage];
  while (!isLastPage(page) && all.length < maxCount) {
    page = await fetchNextPage(api, page, Math.min(maxCount, bulkPageSize));
    all = all.slice(0, countKeptEntries(all, page)).concat(decodeEntries(page.result, page.parameters.direction));
  }
  return all.slice(0, maxCount);
}

/** Returns the first maxCount entries of a log query. */
export async function fetchEntries(api, parameters, maxCount) {
  const lastPage = await fetchPage(api, parameters, Math.min(maxCount, bulkPageSize));
  const entries = decodeEntries(lastPage.result, parameters.direction);
  return fetchRemainingEntries(api, { entries, lastPage }, maxCount);
}

/** Returns up to maxTieCount entries of query with timestamp, backward. */
export const fetchTies = (api, query, timestamp) =>
  fetchEntries(api, { query, start: timestamp, end: timestamp + 1n }, maxTieCount);
