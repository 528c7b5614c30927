// The patterns of a log query's lines.

import { encodeRange } from "./api.js";
import { createButton, createElement, createMeter, createTable } from "./dom.js";
import { formatCompactNumber } from "./format.js";
import { getLevel } from "./levels.js";
import { appendLineFilter } from "./logql.js";
import { removeTerminalSequences } from "./row.js";

const sumNumbers = (numbers) => numbers.reduce((total, number) => total + number, 0);

/** A filter selects by text, so a pattern has one row for all its levels. */
function groupByPattern(estimates) {
  const groups = [...Map.groupBy(estimates, ({ regexp }) => regexp).values()].map((members) => ({
    ...members[0],
    levels: members.map(({ level }) => level),
    count: sumNumbers(members.flatMap(({ samples }) => samples.map(([, count]) => count))),
  }));
  return groups.sort((first, second) => second.count - first.count);
}

export async function fetchPatternTable({ api, query, range, navigate }) {
  const patterns = groupByPattern(await api.fetchData("patterns", { query, ...encodeRange(range) }));
  const totalCount = sumNumbers(patterns.map(({ count }) => count));
  const createLevel = (level) =>
    createElement("div", { class: `level color-${getLevel({ detected_level: level })}` }, level);
  const rows = patterns.map(({ pattern, regexp, levels, count }) => {
    const addFilter = (operator, showsPatterns) => () =>
      navigate({ query: appendLineFilter(query, operator, regexp), showsPatterns });
    return [
      createMeter(count / totalCount, formatCompactNumber(count), "debug"),
      levels.map(createLevel),
      createElement("code", {}, removeTerminalSequences(pattern)),
      createElement(
        "span",
        { class: "actions" },
        createButton("Show", addFilter("|~", false)),
        createButton("Exclude", addFilter("!~", true)),
      ),
    ];
  });
  return createTable(["Lines (estimated)", "Level", "Pattern", ""], rows);
}
