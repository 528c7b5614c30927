// The pages of a log query.

import { decodeEntries, encodeRange, isTooLarge } from "./api.js";
import { readsClock } from "./logql.js";

const pageSize = 200;

/**
 * Returns the data of query_range for repeatCount entries and a page of further ones, and the limit that it used. The
 * page is smaller if the node has no memory for a whole one.
 */
export async function fetchPage(api, parameters, repeatCount = 0) {
  for (let size = pageSize; ; size = Math.ceil(size / 4)) {
    const limit = repeatCount + size;
    try {
      return { ...(await api.fetchData("query_range", { ...parameters, limit })), limit };
    } catch (error) {
      if (size === 1 || !isTooLarge(error)) throw error;
    }
  }
}

const getContentKey = ({ labels, line, fields }) => JSON.stringify([labels, line, fields]);
const getStreamKey = ({ labels }) => JSON.stringify(labels);

/**
 * Each page begins again with the first entry of the last timestamp that was read, because a push with that timestamp
 * would shift an offset.
 */
export class PageReader {
  /** The entries that were read and have the last timestamp. */
  #lastEntries = [];
  hasMore = true;

  constructor(search) {
    this.search = search;
  }

  /** Returns the entries of page that no earlier page had. */
  takeNewEntries(page) {
    const entries = decodeEntries(page.result);
    // The content of an entry that has the current time differs between pages, so only its position in its stream identifies it.
    const getEntryKey = readsClock(this.search.query) ? getStreamKey : getContentKey;
    const repeatCounts = new Map();
    for (const key of this.#lastEntries.map(getEntryKey)) repeatCounts.set(key, (repeatCounts.get(key) ?? 0) + 1);
    const newEntries = entries.filter((entry) => {
      const key = entry.timestamp === this.#lastEntries[0]?.timestamp && getEntryKey(entry);
      if (!repeatCounts.get(key)) return true;
      repeatCounts.set(key, repeatCounts.get(key) - 1);
      return false;
    });
    const lastTimestamp = entries.at(-1)?.timestamp;
    this.#lastEntries = [...this.#lastEntries, ...newEntries].filter((entry) => entry.timestamp === lastTimestamp);
    this.hasMore = entries.length === page.limit;
    return newEntries;
  }

  fetchNextPage() {
    const { api, query, range } = this.search;
    const parameters = { query, ...encodeRange(range), end: this.#lastEntries[0].timestamp + 1n };
    return fetchPage(api, parameters, this.#lastEntries.length);
  }
}
