// The lines around an entry in its stream.

import { isTooLong } from "./api.js";
import { formatNumber } from "./format.js";
import { findChangingStage, formatLabels } from "./logql.js";
import { fetchEntries, fetchTies, maxTieCount } from "./pages.js";
import { formatMetadata, removeTerminalSequences } from "./row.js";

const minuteNanoseconds = 60_000_000_000n;
const maxDistanceMinutes = 1440;

/** Returns the range around timestamp that max_query_length allows, and the label names of the streams of labels in it. */
async function fetchLabelNames(api, { timestamp, labels }) {
  for (let minutes = maxDistanceMinutes; ; minutes = Math.floor(minutes / 2)) {
    const distance = BigInt(minutes) * minuteNanoseconds;
    const range = { start: timestamp - distance, end: timestamp + distance };
    try {
      return { ...range, minutes, names: await api.fetchData("labels", { query: formatLabels(labels), ...range }) };
    } catch (error) {
      if (minutes === 1 || !isTooLong(error)) throw error;
    }
  }
}

/**
 * Returns up to count entries on each side of entry in its stream, newest first, its match among those, and a note that is
 * empty unless a side has fewer.
 */
export async function fetchContext({ api, query }, entry, occurrence, count) {
  const stage = findChangingStage(query);
  if (stage) throw new Error(`Context needs the stored line and labels. Remove the stage ${stage} from the query.`);
  const { timestamp, labels } = entry;
  const { start, end, minutes, names } = await fetchLabelNames(api, entry);
  // Empty values exclude the streams that have further labels.
  const selector = formatLabels({ ...Object.fromEntries(names.map((name) => [name, ""])), ...labels });
  const [later, ties, earlier] = await Promise.all([
    fetchEntries(api, { query: selector, start: timestamp + 1n, end, direction: "forward" }, count),
    fetchTies(api, selector, timestamp),
    fetchEntries(api, { query: selector, start, end: timestamp }, count),
  ]);
  const hasMetadata = (tie) => formatMetadata(tie) === formatMetadata(entry);
  const equalTies = ties.filter((tie) => tie.line === entry.line && hasMetadata(tie));
  // The query may have decolorized the line.
  const hasText = (tie) => removeTerminalSequences(tie.line) === removeTerminalSequences(entry.line);
  const match = (/\bdecolorize\b/i.test(query) ? ties.filter((tie) => hasText(tie) && hasMetadata(tie)) : equalTies)[
    occurrence
  ];
  if (!match && ties.length === maxTieCount) {
    throw new Error(
      `Context reads only ${formatNumber(maxTieCount)} lines with this timestamp, and the line is not among them.`,
    );
  }
  if (!match) throw new Error("The line was not found again. It may have expired, or been deleted.");
  const entries = [...later.reverse(), ...ties, ...(ties.length < maxTieCount ? earlier : [])];
  const index = entries.indexOf(match);
  const shown = entries.slice(Math.max(index - count, 0), index + count + 1);
  const distance = minutes % 60 === 0 ? `${minutes / 60} hours` : `${formatNumber(minutes)} minutes`;
  return { match, entries: shown, note: shown.length > 2 * count ? "" : `Context reaches ${distance} from the line.` };
}
