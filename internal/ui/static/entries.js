// The rows of a log query's result.

import { listEntries } from "./api.js";
import { showContext } from "./context.js";
import { createElement, reportFailure } from "./dom.js";
import { Highlighter } from "./highlighter.js";
import { getLevel } from "./levels.js";
import { createLineCells } from "./line.js";
import { appendLabelFilter, appendLineFilter, appendStage, hasStage, setMatchers } from "./logql.js";

/** Bounds the lines that are read to find one, all of which have its stream, timestamp and beginning. */
const maxCandidateCount = 1000;

function createLabelGroup(title, labels, selectLabel) {
  const buttons = Object.entries(labels).map(([name, value]) =>
    createElement(
      "button",
      { type: "button", class: "chip", title: "Add to the query", click: () => selectLabel(name, value) },
      createElement("span", { class: "muted" }, `${name}=`),
      value,
    ),
  );
  return buttons.length === 0 ? [] : [createElement("dt", {}, title), createElement("dd", {}, buttons)];
}

/** Returns the fields that parsedQuery adds to entry. The server parses the line, so a filter accepts these names. */
async function fetchParsedFields(api, parsedQuery, entry) {
  const [asciiPrefix] = /^[ -~]{0,200}/.exec(entry.line);
  const { result } = await api.fetchData("query_range", {
    query: appendLineFilter(setMatchers(parsedQuery, entry.labels), asciiPrefix),
    start: entry.timestamp,
    end: entry.timestamp + 1n,
    limit: maxCandidateCount,
  });
  const fields = listEntries(result).find(({ line }) => line === entry.line)?.fields ?? {};
  const isAdded = ([name]) => !Object.hasOwn(entry.fields, name) && !name.startsWith("__error");
  return Object.fromEntries(Object.entries(fields).filter(isAdded));
}

function createDetails({ query, api, navigate }, entry) {
  const filterBy = (filteredQuery) => (name, value) =>
    navigate({ query: appendLabelFilter(filteredQuery, name, value) });
  const placeholder = createElement("dd", { class: "muted wide" });
  reportFailure(placeholder, async () => {
    const parser = entry.line.trimStart().startsWith("{") ? "json" : "logfmt";
    const parsedQuery = appendStage(query, parser);
    const fields = hasStage(query, parser) ? {} : await fetchParsedFields(api, parsedQuery, entry);
    placeholder.replaceWith(...createLabelGroup(parser, fields, filterBy(parsedQuery)));
  });
  return createElement(
    "dl",
    {},
    createLabelGroup("Labels", entry.labels, (name, value) =>
      navigate({ query: setMatchers(query, { [name]: value }) }),
    ),
    createLabelGroup("Fields", entry.fields, filterBy(query)),
    placeholder,
    createElement("dt", {}, "Unix ns"),
    createElement(
      "dd",
      {},
      String(entry.timestamp),
      createElement(
        "button",
        { type: "button", class: "action", click: () => showContext(api, entry) },
        "Show context",
      ),
    ),
  );
}

/** Keeps a click that selects text from toggling its row. The second click of a double click undoes the first. */
function ignoreSelectingClick(event) {
  if (event.detail > 0 && event.detail !== 2 && !getSelection().isCollapsed) event.preventDefault();
}

/** Returns a function that turns an entry of search.query into an expandable row. */
export function createRowFactory(search) {
  const highlighter = new Highlighter(search.query, search.api.signal);
  return (entry) => {
    const summary = createElement("summary", { click: ignoreSelectingClick }, createLineCells(entry));
    highlighter.markMatches(summary.querySelector(".line"));
    const row = createElement("details", { class: `entry color-${getLevel(entry.fields)}` }, summary);
    row.addEventListener("toggle", () => row.append(createDetails(search, entry)), { once: true });
    return row;
  };
}
