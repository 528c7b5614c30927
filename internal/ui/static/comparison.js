// Line counts beside those of the preceding period, which has the length of the range and ends at its start.

import { createElement } from "./dom.js";
import { formatCompactNumber, formatNumber, toNanoseconds } from "./format.js";
import { buildVolumeQuery } from "./logql.js";

/** A smaller relative change is not colored. */
const minNotableChange = 0.25;

/**
 * Calls fetchPeriod for range and for the preceding period. Returns {current, preceding, note}. The older lines may be
 * unreadable, as in an outage of the bucket. preceding is then undefined, and the element note has the cause.
 */
export async function fetchBothPeriods(range, fetchPeriod) {
  const note = createElement("p", { class: "warning" });
  const precedingRange = { start: Math.max(2 * range.start - range.end, 0), end: range.start };
  const keepCause = (error) => {
    if (error.name === "AbortError") throw error;
    note.textContent = `The change is unknown, since the query of the preceding period failed: ${error.message}`;
  };
  const [current, preceding] = await Promise.all([
    fetchPeriod(range),
    range.start > 0 ? fetchPeriod(precedingRange).catch(keepCause) : undefined,
  ]);
  return { current, preceding, note };
}

/** Returns {labels, count} for each group of the lines of query in range, or for the largest maxCount groups. */
export async function fetchGroupCounts(api, query, grouping, range, maxCount) {
  const counts = buildVolumeQuery(query, range.end - range.start, grouping);
  // A window includes its end and a log query excludes it.
  const time = toNanoseconds(range.end) - 1n;
  const { result } = await api.fetchData("query", { query: maxCount ? `topk(${maxCount}, ${counts})` : counts, time });
  return result.map(({ metric, value }) => ({ labels: metric, count: Number(value[1]) }));
}

/** Returns the lines that {count, precedingCount} has gained. An unknown precedingCount counts as 0. */
export const getIncrease = ({ count, precedingCount = 0 }) => count - precedingCount;

function formatRatio(ratio) {
  if (ratio === Number.POSITIVE_INFINITY) return "new";
  if (ratio >= 2) return `×${formatCompactNumber(Math.round(ratio * 10) / 10)}`;
  const percent = Math.round((ratio - 1) * 100);
  return percent > 0 ? `+${percent}%` : `${percent + 0}%`.replace("-", "−");
}

/** Returns the cell for a change. An undefined precedingCount is unknown. A difference within noise is gray. */
export function createChange({ count, precedingCount, noise = 0 }) {
  if (precedingCount === undefined || count + precedingCount === 0)
    return createElement("span", { class: "muted" }, "–");
  const [ratio, difference] = [count / precedingCount, count - precedingCount];
  const isNotable = Math.abs(ratio - 1) >= minNotableChange && Math.abs(difference) > noise;
  const color = isNotable ? (ratio > 1 ? "warn" : "debug") : "unknown";
  return createElement(
    "span",
    { class: "change", title: `${formatNumber(precedingCount)} in the preceding period` },
    createElement("span", { class: `badge color-${color}` }, formatRatio(ratio)),
    createElement("small", {}, ` ${difference < 0 ? "−" : "+"}${formatCompactNumber(Math.abs(difference))}`),
  );
}
