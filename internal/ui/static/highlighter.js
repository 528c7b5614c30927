import { createElement } from "./dom.js";
import { findLineFilters } from "./logql.js";

const maxPendingCount = 5000;
const workerPath = "static/highlight_worker.js";
const workerPolicy = globalThis.trustedTypes?.createPolicy("worker", { createScriptURL: () => workerPath });

/**
 * Marks the matches of a query's line filters. A worker finds them, because a JavaScript regular expression, unlike
 * the server's, can take exponential time. That then costs the highlights, but does not block the page.
 */
export class Highlighter {
  #filters;
  #worker;
  /** The elements that await a reply, in the order of the requests. */
  #pending = [];

  constructor(query, signal) {
    this.#filters = findLineFilters(query);
    if (this.#filters.length === 0) return;
    this.#worker = new Worker(workerPolicy?.createScriptURL("") ?? workerPath);
    this.#worker.addEventListener("message", ({ data }) => markRanges(this.#pending.shift(), data));
    signal.addEventListener("abort", () => this.#worker.terminate());
  }

  markMatches(element) {
    if (!this.#worker || this.#pending.length >= maxPendingCount) return;
    this.#pending.push(element);
    this.#worker.postMessage({ filters: this.#filters, line: element.textContent });
  }
}

function markRanges(element, ranges) {
  const line = element.textContent;
  const parts = [];
  let offset = 0;
  for (const [start, end] of ranges) {
    parts.push(line.slice(offset, start), createElement("mark", {}, line.slice(start, end)));
    offset = end;
  }
  element.replaceChildren(...parts, line.slice(offset));
}
