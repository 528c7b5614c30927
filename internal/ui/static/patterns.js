// The patterns of a log query's lines.

import { encodeRange } from "./api.js";
import { createButton, createElement, createMeter, createTable } from "./dom.js";
import { formatCompactNumber } from "./format.js";
import { getLevel } from "./levels.js";
import { appendLineFilter } from "./logql.js";
import { removeTerminalSequences } from "./row.js";

const sumNumbers = (numbers) => numbers.reduce((total, number) => total + number, 0);

export async function fetchPatternTable({ api, query, range, navigate }) {
  const patterns = await api.fetchData("patterns", { query, ...encodeRange(range) });
  const counts = patterns.map(({ samples }) => sumNumbers(samples.map(([, count]) => count)));
  const totalCount = sumNumbers(counts);
  const rows = patterns.map(({ pattern, level }, index) => {
    const addFilter = (operator, showsPatterns) => () =>
      navigate({ query: appendLineFilter(query, operator, pattern), showsPatterns });
    return [
      createMeter(counts[index] / totalCount, formatCompactNumber(counts[index]), "debug"),
      createElement("span", { class: `level color-${getLevel({ detected_level: level })}` }, level),
      createElement("code", {}, removeTerminalSequences(pattern)),
      createElement(
        "span",
        { class: "actions" },
        createButton("Show", addFilter("|>", false)),
        createButton("Exclude", addFilter("!>", true)),
      ),
    ];
  });
  return createTable(["Lines (estimated)", "Level", "Pattern", ""], rows);
}
