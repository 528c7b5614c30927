// The patterns of a log query's lines.

import { encodeRange } from "./api.js";
import { createButton, createElement, createMeter, createTable } from "./dom.js";
import { formatCompactNumber } from "./format.js";
import { getLevel } from "./levels.js";
import { appendLineFilter, appendStage } from "./logql.js";
import { removeTerminalSequences } from "./row.js";

const sumNumbers = (numbers) => numbers.reduce((total, number) => total + number, 0);

const listDistinct = (estimates, name) => [...new Set(estimates.map((estimate) => estimate[name]))];

/** Splits a pattern into words and delimiters, as the server does. */
const splitPattern = (text) => text.match(/[^\s=:,;"'(){}[\]|&?]+|[\s=:,;"'(){}[\]|&?]+/g) ?? [];

/** Reports whether some line has both patterns. It fills each placeholder of one with the word of the other. */
function hasOverlap(first, second) {
  if (first.matcher.test(second.pattern) || second.matcher.test(first.pattern)) return true;
  const [shorter, longer] = [first.parts, second.parts].sort((x, y) => x.length - y.length);
  const line = longer.map((part, index) => (part === "<_>" ? (shorter[index] ?? part) : part)).join("");
  return first.matcher.test(line) && second.matcher.test(line);
}

/** A filter selects by text. So patterns that overlap share a row, whatever their levels. */
function groupByPattern(estimates) {
  let groups = [];
  for (const estimate of estimates) {
    const added = { ...estimate, matcher: new RegExp(estimate.regexp), parts: splitPattern(estimate.pattern) };
    const joined = groups.filter((members) => members.some((member) => hasOverlap(member, added)));
    groups = [...groups.filter((members) => !joined.includes(members)), [...joined.flat(), added]];
  }
  const rows = groups.map((members) => ({
    texts: listDistinct(members, "pattern"),
    regexp: listDistinct(members, "regexp").join("|"),
    levels: listDistinct(members, "level"),
    count: sumNumbers(members.flatMap(({ samples }) => samples.map(([, count]) => count))),
  }));
  return rows.sort((first, second) => second.count - first.count);
}

/** Returns the patterns and their query. Placeholders would split the color codes, so those are removed first. */
async function fetchEstimates({ api, query, range }) {
  const fetchPatterns = async (text) => ({
    query: text,
    estimates: await api.fetchData("patterns", { query: text, ...encodeRange(range) }),
  });
  const result = await fetchPatterns(query);
  const hasColorCode = result.estimates.some(({ pattern }) => pattern.includes("\x1b["));
  return hasColorCode ? fetchPatterns(appendStage(query, "decolorize")) : result;
}

/** A placeholder is no part of a terminal sequence. */
const formatPattern = (text) => text.split("<_>").map(removeTerminalSequences).join("<_>");

export async function fetchPatternTable(search) {
  const { query, estimates } = await fetchEstimates(search);
  if (estimates.some(({ regexp }) => !regexp)) {
    throw new Error("A node of the previous release has answered. Patterns need an upgraded node; try again.");
  }
  const patterns = groupByPattern(estimates);
  const totalCount = sumNumbers(patterns.map(({ count }) => count));
  const createLevel = (level) =>
    createElement("div", { class: `level color-${getLevel({ detected_level: level })}` }, level);
  const rows = patterns.map(({ texts, regexp, levels, count }) => {
    const addFilter = (operator, showsPatterns) => () =>
      search.navigate({ query: appendLineFilter(query, operator, regexp), showsPatterns });
    return [
      createMeter(count / totalCount, formatCompactNumber(count), "debug"),
      levels.map(createLevel),
      texts.map((text) => createElement("div", {}, createElement("code", {}, formatPattern(text)))),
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
