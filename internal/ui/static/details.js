// What an opened row shows: its labels and fields, the lines around it, and a link to it.

import { decodeEntries } from "./api.js";
import { createButton, createElement, endsSelection, reportFailure } from "./dom.js";
import { toMilliseconds } from "./format.js";
import { appendLabelFilter, appendLineFilter, appendStage, changesLabels, formatLabels, setMatcher } from "./logql.js";
import { fetchEntries } from "./pages.js";
import { createRowCells, getEntryId } from "./row.js";
import { formatStateUrl } from "./state.js";

const contextCount = 10;
const maxTieCount = 50_000;
const contextNanoseconds = 86_400_000_000_000n;
const linkRangeMilliseconds = 900_000;

function createLabelGroup(title, labels, selectLabel, className = "chip") {
  const buttons = Object.entries(labels).map(([name, value]) => {
    const click = (event) => endsSelection(event) || selectLabel(name, value);
    const attributes = { type: "button", class: className, title: "Add to the query", click };
    return createElement("button", attributes, createElement("span", { class: "muted" }, `${name}=`), value);
  });
  return buttons.length === 0 ? [] : [createElement("dt", {}, title), createElement("dd", {}, buttons)];
}

const narrowToStream = (query, entry) =>
  Object.entries(entry.labels).reduce((narrowed, [name, value]) => setMatcher(narrowed, name, value), query);

/** The server parses the line, so that each name and value is the one that a filter will see. */
async function fetchParsedGroup({ api, query, navigate }, entry) {
  const parser = /^\W*\{\s*"/.test(entry.line) ? "json" : /\w"?=/.test(entry.line) && "logfmt";
  if (!parser) return [];
  const parsingQuery = appendStage(query, parser);
  const { result } = await api.fetchRange({
    query: appendLineFilter(narrowToStream(parsingQuery, entry), "|=", /[ -~]{1,2000}/.exec(entry.line)[0]),
    start: entry.timestamp,
    end: entry.timestamp + 1n,
  });
  const { fields = {} } = decodeEntries(result).find(({ line }) => line === entry.line) ?? {};
  const added = Object.entries(fields).filter(
    ([name]) => !Object.hasOwn(entry.fields, name) && !name.startsWith("__error"),
  );
  const selectField = (name, value) => navigate({ query: appendLabelFilter(parsingQuery, name, value) });
  return createLabelGroup(parser === "json" ? "JSON" : parser, Object.fromEntries(added), selectField, "parsed-field");
}

/** Returns up to count entries on each side of entry in its stream, newest first, and its match among those. */
async function fetchContext({ api, query }, entry, occurrence, count) {
  const { timestamp, labels } = entry;
  const [start, end] = [timestamp - contextNanoseconds, timestamp + contextNanoseconds];
  // Empty values exclude the streams that have further labels.
  const names = changesLabels(query) ? [] : await api.fetchData("labels", { query: formatLabels(labels), start, end });
  const selector = formatLabels({ ...Object.fromEntries(names.map((name) => [name, ""])), ...labels });
  const [later, ties, earlier] = await Promise.all([
    fetchEntries(api, { query: selector, start: timestamp + 1n, end, direction: "forward" }, count),
    fetchEntries(api, { query: selector, start: timestamp, end: timestamp + 1n }, maxTieCount),
    fetchEntries(api, { query: selector, start, end: timestamp }, count),
  ]);
  const entries = [...later.reverse(), ...ties, ...(ties.length < maxTieCount ? earlier : [])];
  const match = ties.length === 1 ? ties[0] : ties.filter(({ line }) => line === entry.line)[occurrence];
  const index = entries.indexOf(match);
  return {
    match,
    entries: match ? entries.slice(Math.max(index - count, 0), index + count + 1) : entries.slice(0, 3 * count),
  };
}

async function showContext(container, search, entry, occurrence, count) {
  const { entries, match } = await fetchContext(search, entry, occurrence, count);
  const rows = entries.map((neighbor) => {
    const { className, cells } = createRowCells(neighbor);
    return createElement("div", { class: `neighbor ${className}`, "aria-current": neighbor === match }, cells);
  });
  const showMore = () => reportFailure(container, () => showContext(container, search, entry, occurrence, 4 * count));
  container.replaceChildren(...rows, entries.length > count ? createButton("More context", showMore) : "");
  rows[entries.indexOf(match)]?.scrollIntoView({ block: "center" });
}

/** occurrence is the number of newer rows with the same timestamp, labels and line. */
export function createDetails(search, entry, occurrence) {
  const { query, navigate } = search;
  const end = toMilliseconds(entry.timestamp) + 1;
  const linked = { query: narrowToStream(query, entry), start: end - linkRangeMilliseconds, end };
  const href = formatStateUrl({ ...linked, tenant: search.getTenant(), line: getEntryId(entry) });
  const context = createElement("div", { class: "context panel" });
  const toggleContext = ({ currentTarget: button }) => {
    context.hidden = button.ariaExpanded === "true";
    button.ariaExpanded = !context.hidden;
    if (context.hidden) return;
    context.textContent = "Loading…";
    reportFailure(context, () => showContext(context, search, entry, occurrence, contextCount));
  };
  const parsedGroup = createElement("div", { class: "pending" });
  reportFailure(parsedGroup, async () => parsedGroup.replaceWith(...(await fetchParsedGroup(search, entry))));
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
    ),
    createLabelGroup("Labels", entry.labels, (name, value) => navigate({ query: setMatcher(query, name, value) })),
    createLabelGroup("Fields", entry.fields, (name, value) =>
      navigate({ query: appendLabelFilter(query, name, value) }),
    ),
    parsedGroup,
  );
  return [list, context];
}
