// The pages of a log query.

import { isTooLarge } from "./api.js";

const pageSize = 200;
const conflictStatus = 409;

/**
 * Returns the data of query_range for one page, with its parameters and limit. The page is smaller if the node has no
 * memory for a whole one.
 */
export async function fetchPage(api, parameters) {
  for (let limit = pageSize; ; limit = Math.ceil(limit / 4)) {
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
export async function fetchNextPage(api, { parameters, cursor }) {
  if (!cursor) throw new Error("The last response lacks the header X-Ringlog-Cursor. A proxy must pass it on.");
  try {
    return await fetchPage(api, { ...parameters, cursor, rewind: false });
  } catch (error) {
    if (error.status !== conflictStatus) throw error;
    return fetchPage(api, { ...parameters, cursor, rewind: true });
  }
}
