// Extends a search for text to metadata and labels.
//
// LogQL has no fast filter for "the line or any metadata". So the page first finds the names that have the text, and
// then builds one query for them and the line, which paging, charts, downloads and links use like any other.

import { decodeEntries, encodeRange } from "./api.js";
import { fetchGroupCounts } from "./comparison.js";
import { fetchDetectedFields } from "./fields.js";
import { allStreams, appendStage, escapeRegex, formatExactMatcher, temporaryLabel } from "./logql.js";
import { fetchPage, isLastPage } from "./pages.js";

/** A template reads all metadata of each line, which takes several microseconds of CPU time. */
const maxFullSearchLineCount = 500_000;
/** An ID is first searched under these names, and under the sampled ones that have the most values. */
const commonIdNames = ["trace_id", "span_id"];
const maxIdNameCount = 6;

export const isId = (text) => /^[\w.:@/+=-]{6,200}$/.test(text) && /\d/.test(text);

const formatContainsFilter = (name, text) => `${name}=~${JSON.stringify(`(?is).*${escapeRegex(text)}.*`)}`;

/** Returns a query for the lines that have text in any label or metadata. */
export function buildFullMetadataSearch(text) {
  const filter = formatContainsFilter(temporaryLabel, text);
  return `${allStreams} | label_format ${temporaryLabel}="{{.}}" | ${filter} | drop ${temporaryLabel}`;
}

async function listIdNames({ api, range }) {
  const sampledNames = (await fetchDetectedFields(api, allStreams, range))
    .filter(({ parsers, label }) => !parsers && label !== "detected_level")
    .sort((first, second) => second.cardinality - first.cardinality)
    .map(({ label }) => label);
  return [...new Set([...commonIdNames, ...sampledNames])].slice(0, maxIdNameCount);
}

/** Returns {pages, names}: lines with text in metadata, and the searched names if the range is too large for all. */
async function fetchMatches(search, text) {
  const { api, range } = search;
  const fetchFirstPage = (query) => fetchPage(api, { query, ...encodeRange(range) });
  const [[{ count = 0 } = {}], names] = await Promise.all([
    fetchGroupCounts(api, allStreams, "", range),
    isId(text) ? listIdNames(search) : [],
  ]);
  // The sketches of blocks rule out an equality under one name, but not a disjunction of several names.
  const values = JSON.stringify([...new Set([text, text.toLowerCase()])].map(escapeRegex).join("|"));
  const pages = await Promise.all(names.map((name) => fetchFirstPage(appendStage(allStreams, `${name}=~${values}`))));
  if (count > maxFullSearchLineCount) return { pages, names };
  const isFound = pages.some(({ result }) => result.length > 0);
  return { pages: isFound ? pages : [await fetchFirstPage(buildFullMetadataSearch(text))] };
}

/** Returns a label filter for each name under which one of entries has text. */
function listFilters(entries, text) {
  const valuesByName = new Map();
  for (const [name, value] of entries.flatMap(({ labels, fields }) => Object.entries({ ...labels, ...fields }))) {
    if (!value.toLowerCase().includes(text.toLowerCase())) continue;
    valuesByName.set(name, (valuesByName.get(name) ?? new Set()).add(value));
  }
  return Array.from(valuesByName, ([name, [value, other]]) =>
    other === undefined && value.length === text.length
      ? formatExactMatcher(name, value)
      : formatContainsFilter(name, text),
  );
}

/** Returns a selector for the streams of entries, and few others. */
function buildSelector(entries) {
  const names = new Set(entries.flatMap(({ labels }) => Object.keys(labels)));
  const formatValues = (name) => [...new Set(entries.map(({ labels }) => escapeRegex(labels[name] ?? "")))].join("|");
  const selector = `{${Array.from(names, (name) => `${name}=~${JSON.stringify(formatValues(name))}`).join(", ")}}`;
  return selector.length < 4000 ? selector : allStreams;
}

/**
 * textPage is the first page of the lines with search.typedQuery. Returns {query, names}: a query for those lines
 * and for the lines with that text in metadata, unless there are none, and the names of fetchMatches.
 */
export async function searchMetadata(search, textPage) {
  const text = search.typedQuery.trim();
  const { pages, names } = await fetchMatches(search, text);
  const textEntries = decodeEntries(textPage.result);
  const entries = [...pages.flatMap(({ result }) => decodeEntries(result)), ...textEntries];
  const filters = listFilters(entries, text).join(" or ");
  if (entries.length === textEntries.length || filters === "") return { names };
  const hasAllText = !search.isLive && isLastPage(textPage);
  if (hasAllText && textEntries.every((entry) => listFilters([entry], text).length > 0)) {
    return { names, query: appendStage(allStreams, filters) };
  }
  // The parser runs on every line of the selector, so that is narrowed if all matches are known.
  const selector = hasAllText && pages.every(isLastPage) ? buildSelector(entries) : allStreams;
  const parser = `regexp ${JSON.stringify(`(?i)(?P<${temporaryLabel}>${escapeRegex(text)})`)}`;
  return { names, query: `${selector} | ${parser} | ${temporaryLabel}!="" or ${filters} | drop ${temporaryLabel}` };
}
