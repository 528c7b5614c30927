// The label browser.

import { encodeRange } from "./api.js";
import { createElement, getElement, reportFailure } from "./dom.js";
import { formatNumber } from "./format.js";

const maxShownValueCount = 100;
const minFilteredValueCount = 15;
const labelsElement = getElement("labels");
/** The names of the expanded labels, which stay expanded from one search to the next. */
const expandedNames = new Set(["service_name"]);

const createMessage = (text) => createElement("p", { class: "muted" }, text);

function createValueList(name, values, selectLabel) {
  const list = createElement("div", { class: "values" });
  const showValues = (filterText) => {
    const matching = values.filter((value) => value.toLowerCase().includes(filterText.toLowerCase()));
    const createButton = (value) =>
      createElement("button", { type: "button", title: value, click: () => selectLabel(name, value) }, value);
    list.replaceChildren(...matching.slice(0, maxShownValueCount).map(createButton));
    if (matching.length === 0) list.append(createMessage("No values"));
    if (matching.length > maxShownValueCount)
      list.append(createMessage(`${formatNumber(matching.length - maxShownValueCount)} more`));
  };
  showValues("");
  if (values.length < minFilteredValueCount) return [list];
  const attributes = { type: "search", placeholder: "Filter", "aria-label": `Filter the values of ${name}` };
  return [createElement("input", { ...attributes, input: (event) => showValues(event.target.value) }), list];
}

function createLabel(name, { api, range }, selectLabel) {
  const content = createElement("div", { class: "muted" }, "Loading…");
  const label = createElement("details", {}, createElement("summary", {}, name), content);
  const loadValues = async () => {
    const values = await api.fetchData(`label/${encodeURIComponent(name)}/values`, encodeRange(range));
    content.replaceWith(...createValueList(name, values, selectLabel));
  };
  label.addEventListener("toggle", () => reportFailure(content, loadValues), { once: true });
  label.addEventListener("toggle", () => (label.open ? expandedNames.add(name) : expandedNames.delete(name)));
  label.open = expandedNames.has(name);
  return label;
}

/** Lists the labels in search.range. A click on a value calls selectLabel(name, value). */
export function showLabels(search, selectLabel) {
  // The labels that are shown may be those of another tenant.
  labelsElement.replaceChildren(createMessage("Loading…"));
  return reportFailure(labelsElement, async () => {
    const names = await search.api.fetchData("labels", encodeRange(search.range));
    labelsElement.replaceChildren(...names.map((name) => createLabel(name, search, selectLabel)));
    if (names.length === 0) labelsElement.append(createMessage("This tenant has no logs in the time range."));
  });
}
