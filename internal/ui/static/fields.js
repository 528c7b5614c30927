// The most frequent values of the labels and fields of a log query's lines.

import { encodeRange } from "./api.js";
import { createChange, fetchBothPeriods, fetchGroupCounts } from "./comparison.js";
import { createButton, createElement, createMeter, createTable, reportFailure } from "./dom.js";
import { formatCompactNumber, formatNumber } from "./format.js";
import { appendLabelFilter, appendStage, findSelector } from "./logql.js";

const shownValueCount = 10;
/** A value that is not among this many of the preceding period has an unknown change. */
const comparedValueCount = 1000;
const sampleLineCount = 1000;
/** A field with more values in the sample is probably an ID. Its count has a series for each value, so it is slow. */
const maxCardinality = 200;
const maxValueLength = 300;
/** The names of the expanded fields, which stay expanded from one search to the next. */
const expandedNames = new Set();

/** Returns the result of detected_fields. It describes the newest lines. */
export async function fetchDetectedFields(api, query, range) {
  return (await api.fetchBody("detected_fields", { query, ...encodeRange(range), line_limit: sampleLineCount })).fields;
}

/** query has the parser that extracts name. The counts are exact. */
async function fetchValueTable({ api, range, navigate }, query, name) {
  // Without the parentheses, a name such as json would be a parser, followed by a line filter.
  const filtered = appendStage(query, `(${name}!="")`);
  const fetchPeriod = (period) =>
    fetchGroupCounts(api, filtered, name, period, period === range ? shownValueCount : comparedValueCount);
  const { current, preceding, note } = await fetchBothPeriods(range, fetchPeriod);
  const precedingCounts = new Map(preceding?.map(({ labels, count }) => [labels[name], count]));
  const absentCount = preceding?.length < comparedValueCount ? 0 : undefined;
  current.sort((first, second) => second.count - first.count);
  const rows = current.map(({ labels: { [name]: value }, count }) => [
    createButton(
      value.length > maxValueLength ? `${value.slice(0, maxValueLength)}…` : value,
      () => navigate({ query: appendLabelFilter(query, name, value) }),
      { class: "value", title: "Add to the query" },
    ),
    createMeter(count / current[0].count, formatCompactNumber(count), "debug"),
    createChange({ count, precedingCount: precedingCounts.get(value) ?? absentCount }),
  ]);
  return [note, rows.length > 0 ? createTable(["Value", "Lines", "Change"], rows) : "No line has this field."];
}

function createField(search, { label: name, parsers, cardinality, kind = parsers?.join(", ") ?? "metadata" }) {
  const query = (parsers ?? []).reduce(appendStage, search.query);
  const content = createElement("div");
  const summary = createElement("summary", {}, name, createElement("small", { class: "muted" }, ` ${kind}`));
  const field = createElement("details", { class: "field panel" }, summary, content);
  const showValues = () => {
    content.textContent = "Counting values…";
    reportFailure(content, async () => content.replaceChildren(...(await fetchValueTable(search, query, name))));
  };
  if (cardinality > maxCardinality) {
    const warning = `The newest lines have ${formatNumber(cardinality)} different values, so counting can be slow. `;
    content.append(warning, createButton("Count values", showValues));
  } else field.addEventListener("toggle", showValues, { once: true });
  field.addEventListener("toggle", () => (field.open ? expandedNames.add(name) : expandedNames.delete(name)));
  field.open = expandedNames.has(name);
  return field;
}

/** Counting the values of a field reads it in every line, so a field is counted only when it is expanded. */
export async function fetchFieldList(search) {
  const { api, query, range } = search;
  const [fields, labelNames] = await Promise.all([
    fetchDetectedFields(api, query, range),
    api.fetchData("labels", { query: findSelector(query), ...encodeRange(range) }),
  ]);
  const labels = labelNames.map((label) => ({ label, kind: "label" }));
  const listed = [...fields.filter(({ label }) => !labelNames.includes(label)), ...labels];
  listed.sort((first, second) => (first.label > second.label ? 1 : -1));
  return [createElement("div", { class: "fields" }, ...listed.map((field) => createField(search, field)))];
}
