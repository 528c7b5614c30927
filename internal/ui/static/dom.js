// Element construction. String children become text nodes, so no data is ever parsed as HTML.

export const getElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  for (const child of children.flat()) element.append(child);
  return element;
}

/** Returns an HTML element. An attribute whose value is a function is a listener for the event of that name. */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Runs task, and shows its failure in errorElement unless the task was aborted. */
export async function reportFailure(errorElement, task) {
  try {
    await task();
  } catch (error) {
    if (error.name !== "AbortError") errorElement.textContent = error.message;
  }
}

export const hasSelection = (element) => !getSelection().isCollapsed && getSelection().containsNode(element, true);

let pressedSelection = "";
addEventListener("pointerdown", () => {
  pressedSelection = String(getSelection());
});

/** Reports whether a click has ended a drag that selected text in its target. */
export const endsSelection = ({ detail, currentTarget }) =>
  detail === 1 && hasSelection(currentTarget) && String(getSelection()) !== pressedSelection;

export const createButton = (text, click, attributes) =>
  createElement("button", { type: "button", click, ...attributes }, text);

/** Returns a link whose plain click calls navigate instead of loading href. */
export function createLink(text, href, navigate, attributes) {
  const click = (event) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    navigate();
  };
  return createElement("a", { href, click, ...attributes }, text);
}

export const createBadge = (text, color, title = "") =>
  createElement("span", { class: `badge color-${color}`, title }, text);

export const createNotice = (title, text) => [createElement("h2", {}, title), createElement("p", {}, text)];

export function createMeter(fraction, text, color) {
  const bar = createElement("span");
  bar.style.width = `${Math.min(fraction, 1) * 100}%`;
  return [createElement("span", { class: `meter color-${color}` }, bar), text];
}

/** Returns a card for each property of values. */
export function createSummary(values) {
  const createCard = ([name, value]) =>
    createElement("div", { class: "panel" }, createElement("dt", {}, name), createElement("dd", {}, value));
  return createElement("dl", { class: "summary" }, Object.entries(values).map(createCard));
}

/** Each of rows is an array with the content of each cell. */
export function createTable(titles, rows) {
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((content) => createElement(tag, {}, content)),
    );
  const body = createElement(
    "tbody",
    {},
    rows.map((cells) => createRow("td", cells)),
  );
  const table = createElement("table", {}, createElement("thead", {}, createRow("th", titles)), body);
  return createElement("div", { class: "panel table" }, table);
}
