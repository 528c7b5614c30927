// The rows of a log query's result.

import { createElement } from "./dom.js";
import { formatPreciseTime, toMilliseconds } from "./format.js";
import { Highlighter } from "./highlighter.js";
import { getLevel } from "./levels.js";
import { appendLabelFilter, setMatcher } from "./logql.js";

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

/** Returns a function that turns an entry of search.query into an expandable row. */
export function createRowFactory({ query, api, navigate }) {
  const highlighter = new Highlighter(query, api.signal);
  const createDetails = (entry) =>
    createElement(
      "dl",
      {},
      createLabelGroup("Labels", entry.labels, (name, value) => navigate({ query: setMatcher(query, name, value) })),
      createLabelGroup("Fields", entry.fields, (name, value) =>
        navigate({ query: appendLabelFilter(query, name, value) }),
      ),
      createElement("dt", {}, "Unix ns"),
      createElement("dd", {}, String(entry.timestamp)),
    );
  return (entry) => {
    const level = getLevel({ ...entry.labels, ...entry.fields });
    const line = createElement("span", { class: "line" }, entry.line);
    highlighter.markMatches(line);
    const summary = createElement(
      "summary",
      {},
      createElement("time", {}, formatPreciseTime(toMilliseconds(entry.timestamp))),
      createElement("span", { class: "level" }, level === "unknown" ? "" : level),
      line,
    );
    const row = createElement("details", { class: `entry color-${level}` }, summary);
    row.addEventListener("toggle", () => row.append(createDetails(entry)), { once: true });
    return row;
  };
}
