// The rows of a log query's result.

import { createDetails } from "./details.js";
import { createElement, endsSelection } from "./dom.js";
import { Highlighter } from "./highlighter.js";
import { getOccurrence } from "./position.js";
import { createRowCells, getEntryId, removeTerminalSequences } from "./row.js";

/** A closed row shows four lines of text, but the browser would lay out all of its text. */
const closedRowLength = 2000;

/** Selecting text leaves a row as it was. The second click of a double click toggles it, to undo the first. */
function preventToggleBySelection(event) {
  if (event.detail > 2 || endsSelection(event)) event.preventDefault();
}

/** Returns a function that turns an entry of search.query into an expandable row. */
export function createRowFactory(search) {
  const highlighter = new Highlighter(search.highlightedQuery ?? search.query, search.api.signal);
  return (entry) => {
    const { className, cells } = createRowCells(entry, closedRowLength);
    highlighter.markMatches(cells.at(-1));
    const summary = createElement("summary", { click: preventToggleBySelection }, cells);
    const row = createElement("details", { class: `entry ${className}`, "data-id": getEntryId(entry) }, summary);
    const appendDetails = () => {
      if (entry.line.length > closedRowLength) {
        const line = createElement("span", { class: "line" }, removeTerminalSequences(entry.line));
        cells.at(-1).replaceWith(line);
        highlighter.markMatches(line);
      }
      row.append(...createDetails(search, entry, getOccurrence(row)));
    };
    row.addEventListener("toggle", appendDetails, { once: true });
    return row;
  };
}
