// The patterns of a log query's lines.

import { encodeRange } from "./api.js";
import { createChange, fetchBothPeriods, getIncrease } from "./comparison.js";
import { createButton, createElement, createMeter, createTable } from "./dom.js";
import { formatCompactNumber } from "./format.js";
import { getLevel } from "./levels.js";
import { appendLineFilter, appendStage } from "./logql.js";
import { removeTerminalSequences } from "./row.js";

/** The server samples about sampleSize lines, and returns the maxPatternCount most frequent patterns. */
const [sampleSize, maxPatternCount] = [5000, 300];
/** A pattern is new only if the sample of the preceding period should have had this many of its lines. */
const minExpectedSampleCount = 5;

const sumNumbers = (numbers) => numbers.reduce((total, number) => total + number, 0);

const listDistinct = (estimates, name) => [...new Set(estimates.map((estimate) => estimate[name]))];

/** Splits a pattern into words and delimiters, as the server does. */
const splitPattern = (text) => text.match(/[^\s=:,;"'(){}[\]|&?]+|[\s=:,;"'(){}[\]|&?]+/g) ?? [];

function parseEstimate(estimate) {
  const { pattern, regexp, samples } = estimate;
  const count = sumNumbers(samples.map(([, stepCount]) => stepCount));
  return { ...estimate, matcher: new RegExp(regexp), parts: splitPattern(pattern), count };
}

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
  for (const added of estimates) {
    const joined = groups.filter((members) => members.some((member) => hasOverlap(member, added)));
    groups = [...groups.filter((members) => !joined.includes(members)), [...joined.flat(), added]];
  }
  const rows = groups.map((members) => ({
    members,
    texts: listDistinct(members, "pattern"),
    regexp: listDistinct(members, "regexp").join("|"),
    levels: listDistinct(members, "level"),
    count: sumNumbers(members.map(({ count }) => count)),
  }));
  return rows.sort((first, second) => second.count - first.count);
}

/** Sets precedingCount and noise of rows. The two periods may have generalized the same lines to different patterns. */
function addPrecedingCounts(rows, estimates) {
  for (const row of rows) row.precedingCount = 0;
  for (const estimate of estimates) {
    const row =
      rows.find(({ texts }) => texts.includes(estimate.pattern)) ??
      rows.find(({ members }) => members.some((member) => hasOverlap(member, estimate)));
    if (row) row.precedingCount += estimate.count;
  }
  const linesPerSample = sumNumbers(estimates.map(({ count }) => count)) / sampleSize;
  // A pattern of up to this many lines can be missing from estimates.
  const maxMissingCount = Math.max(linesPerSample > 1 ? linesPerSample : 0, estimates[maxPatternCount - 1]?.count ?? 0);
  for (const row of rows) {
    // Three standard errors of the difference, if the sampled lines were independent.
    if (linesPerSample > 1) row.noise = 3 * Math.sqrt((row.count + row.precedingCount) * linesPerSample);
    if (row.precedingCount === 0 && row.count < minExpectedSampleCount * maxMissingCount)
      row.precedingCount = undefined;
  }
}

/** Returns the result of fetchBothPeriods and its query. Placeholders would split color codes, so those are removed. */
async function fetchEstimates({ api, query, range }) {
  const fetchPeriods = async (text) => {
    const fetchPeriod = async (period) => {
      const estimates = await api.fetchData("patterns", { query: text, ...encodeRange(period) });
      if (estimates.every(({ regexp }) => regexp)) return estimates.map(parseEstimate);
      throw new Error("A node of the previous release has answered. Patterns need an upgraded node; try again.");
    };
    return { query: text, ...(await fetchBothPeriods(range, fetchPeriod)) };
  };
  const result = await fetchPeriods(query);
  const hasColorCode = result.current.some(({ pattern }) => pattern.includes("\x1b["));
  return hasColorCode ? fetchPeriods(appendStage(query, "decolorize")) : result;
}

/** Reports whether the filter |> with pattern, whose placeholders stand for any text, can select a line of other. */
function matchesLoosely(pattern, other) {
  const [first, ...constants] = pattern.split("<_>");
  let offset = other.startsWith(first) ? first.length : -1;
  for (const constant of constants) {
    const index = offset < 0 ? -1 : other.indexOf(constant, offset + 1);
    offset = index < 0 ? -1 : index + constant.length;
  }
  return offset >= 0 && other.endsWith(constants.at(-1) ?? first);
}

/** Returns query for the lines of row: with its readable pattern, unless that also selects the lines of another row. */
function selectRow(query, row, rows) {
  const [text, furtherText] = row.texts;
  const isAmbiguous = rows.some((other) => other !== row && other.texts.some((line) => matchesLoosely(text, line)));
  return isAmbiguous || furtherText ? appendLineFilter(query, "|~", row.regexp) : appendLineFilter(query, "|>", text);
}

/** A placeholder is no part of a terminal sequence. It is pale, so that the constant words stand out. */
function createPatternText(text) {
  const createPlaceholder = () => createElement("span", { class: "muted" }, "<_>");
  const parts = text.split("<_>").flatMap((constant) => [createPlaceholder(), removeTerminalSequences(constant)]);
  return createElement("div", {}, createElement("code", {}, parts.slice(1)));
}

/** Appends the ingestion rule that drops the lines of query to the cell of a pattern, as a field to copy from. */
function showDropRule(cell, query) {
  const value = `{action: drop, query: '${query.replaceAll("'", "''")}'}`;
  const field = createElement("input", { readonly: "", value, class: "drop-rule", "aria-label": "Ingestion rule" });
  const help = "Test it with ringlog preview-ingestion. An operator then adds it to the tenant's ingestion_rules.";
  cell.querySelector(".status")?.remove();
  cell.append(createElement("div", { class: "status" }, field, help));
  field.select();
}

/** Lists the patterns that have gained the most lines first. */
export async function fetchPatternTable(search) {
  const { query, current, preceding, note } = await fetchEstimates(search);
  const rows = groupByPattern(current);
  if (preceding) addPrecedingCounts(rows, preceding);
  rows.sort((first, second) => getIncrease(second) - getIncrease(first));
  const totalCount = sumNumbers(rows.map(({ count }) => count));
  const createLevel = (level) =>
    createElement("div", { class: `level color-${getLevel({ detected_level: level })}` }, level);
  const createDropButton = (row) => {
    const button = createButton("Drop rule", () =>
      showDropRule(button.closest("td").previousElementSibling, appendLineFilter(query, "|~", row.regexp)),
    );
    return button;
  };
  const createCells = (row) => [
    createMeter(row.count / totalCount, formatCompactNumber(row.count), "debug"),
    createChange(row),
    row.levels.map(createLevel),
    row.texts.map(createPatternText),
    createElement(
      "span",
      { class: "actions" },
      createButton("Show", () => search.navigate({ query: selectRow(query, row, rows), breakdown: undefined })),
      // An unsampled line must not be hidden because it begins like the pattern, so this filter is always strict.
      createButton("Exclude", () => search.navigate({ query: appendLineFilter(query, "!~", row.regexp) })),
      // The query of a rule cannot remove color codes.
      query === search.query ? createDropButton(row) : "",
    ),
  ];
  const sampleNote = "Patterns come from a sample of the lines, so counts are estimates, and rare ones may be missing.";
  return [
    note,
    createTable(["Lines", "Change", "Level", "Pattern", ""], rows.map(createCells)),
    totalCount > sampleSize ? createElement("p", { class: "status" }, sampleNote) : "",
  ];
}
