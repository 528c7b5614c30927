// What an opened row shows: its labels and fields, the lines around it, and a link to it.

import { fetchContext } from "./context.js";
import { createButton, createElement, createLink, endsSelection, reportFailure } from "./dom.js";
import { toMilliseconds } from "./format.js";
import {
  appendLabelFilter,
  appendLineFilter,
  appendStage,
  findChangingStage,
  findLongestText,
  setMatcher,
} from "./logql.js";
import { isId } from "./metadata_search.js";
import { fetchTies } from "./pages.js";
import { createRowCells, getEntryId, removeTerminalSequences, splitPlainTexts } from "./row.js";
import { formatStateUrl } from "./state.js";

const contextCount = 10;
const maxFilterLength = 2000;
const linkRangeMilliseconds = 900_000;
const traceNamePattern = /trace_?id(_extracted)?$/i;

/** Shows a link in container, unless fields have no trace ID. It searches all services, before and after entry. */
function showTraceLink(container, search, entry, fields) {
  const isTraceId = ([name, value]) => traceNamePattern.test(name) && isId(value) && /[^0]/.test(value);
  const [, query] = Object.entries(fields).find(isTraceId) ?? [];
  if (!query) return;
  const time = toMilliseconds(entry.timestamp);
  const range = { since: 0, start: time - linkRangeMilliseconds, end: time + linkRangeMilliseconds };
  const changes = { query, ...range, breakdown: undefined, isLive: false };
  const href = formatStateUrl({ ...changes, tenant: search.getTenant() });
  container.replaceChildren(createLink("Show whole trace", href, () => search.navigate(changes)));
}

function createLabelGroup(title, labels, selectLabel, className = "chip") {
  const buttons = Object.entries(labels).map(([name, value]) => {
    const click = (event) => endsSelection(event) || selectLabel(name, value);
    const attributes = { type: "button", class: className, title: "Add to the query", click };
    return createElement("button", attributes, createElement("span", { class: "muted" }, `${name}=`), value);
  });
  return buttons.length === 0 ? [] : [createElement("dt", {}, title), createElement("dd", {}, buttons)];
}

/** After a stage that changes them, the labels of entry may select no stream. */
const narrowToStream = (query, entry) =>
  Object.entries(findChangingStage(query) ? {} : entry.labels).reduce(
    (narrowed, [name, value]) => setMatcher(narrowed, name, value),
    query,
  );

/** The server parses the line, so that each name and value is the one that a filter will see. */
async function fetchParsedGroup(search, entry, traceLink) {
  const { api, query, navigate } = search;
  const text = removeTerminalSequences(entry.line);
  const parser = /^\W*\{\s*"/.test(text) ? "json" : /\w"?=/.test(text) && "logfmt";
  if (!parser) return [];
  const parsingQuery = appendStage(text === entry.line ? query : appendStage(query, "decolorize"), parser);
  const filter = [...findLongestText(splitPlainTexts(entry.line))].slice(0, maxFilterLength).join("");
  const ties = await fetchTies(
    api,
    appendLineFilter(narrowToStream(parsingQuery, entry), "|=", filter),
    entry.timestamp,
  );
  const { fields } = ties.find(({ line }) => removeTerminalSequences(line) === text) ?? {};
  if (!fields) throw new Error("The fields are unknown, because the line was not found again.");
  showTraceLink(traceLink, search, entry, fields);
  const added = Object.entries(fields).filter(
    ([name]) => !Object.hasOwn(entry.fields, name) && !name.startsWith("__error"),
  );
  const selectField = (name, value) => navigate({ query: appendLabelFilter(parsingQuery, name, value) });
  return createLabelGroup(parser === "json" ? "JSON" : parser, Object.fromEntries(added), selectField, "parsed-field");
}

async function showContext(container, search, entry, occurrence, count) {
  const { entries, match, note } = await fetchContext(search, entry, occurrence, count);
  const rows = entries.map((neighbor) => {
    const { className, cells } = createRowCells(neighbor);
    return createElement("div", { class: `neighbor ${className}`, "aria-current": neighbor === match }, cells);
  });
  const showMore = () => reportFailure(container, () => showContext(container, search, entry, occurrence, 4 * count));
  container.replaceChildren(
    ...rows,
    note && createElement("p", { class: "muted" }, note),
    entries.length > count ? createButton("More context", showMore) : "",
  );
  rows[entries.indexOf(match)]?.scrollIntoView({ block: "center" });
}

/** occurrence is the number of newer rows with the same timestamp, labels, line and metadata. */
export function createDetails(search, entry, occurrence) {
  const { query, navigate } = search;
  const end = toMilliseconds(entry.timestamp) + 1;
  const linked = { query: narrowToStream(query, entry), start: end - linkRangeMilliseconds, end };
  const href = formatStateUrl({ ...linked, tenant: search.getTenant(), line: `${getEntryId(entry)}.${occurrence}` });
  const context = createElement("div", { class: "context panel" });
  const toggleContext = ({ currentTarget: button }) => {
    context.hidden = button.ariaExpanded === "true";
    button.ariaExpanded = !context.hidden;
    if (context.hidden) return;
    context.textContent = "Loading…";
    reportFailure(context, () => showContext(context, search, entry, occurrence, contextCount));
  };
  const traceLink = createElement("span");
  showTraceLink(traceLink, search, entry, entry.fields);
  const parsedGroup = createElement("div", { class: "pending" });
  reportFailure(parsedGroup, async () =>
    parsedGroup.replaceWith(...(await fetchParsedGroup(search, entry, traceLink))),
  );
  const list = createElement(
    "dl",
    {},
    createElement("dt", {}, "Unix ns"),
    createElement(
      "dd",
      { class: "actions" },
      createElement("span", {}, String(entry.timestamp)),
      createButton("Context", toggleContext, { "aria-expanded": false }),
      createElement("a", { href }, "Link to this line"),
      traceLink,
    ),
    createLabelGroup("Labels", entry.labels, (name, value) => navigate({ query: setMatcher(query, name, value) })),
    createLabelGroup("Fields", entry.fields, (name, value) =>
      navigate({ query: appendLabelFilter(query, name, value) }),
    ),
    parsedGroup,
  );
  return [list, context];
}
