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
