import { createElement } from "./dom.js";
import { formatPreciseTime, toMilliseconds } from "./format.js";
import { getLevel } from "./levels.js";

/** The control sequences of ECMA-48, with which programs color their output. */
// biome-ignore lint/suspicious/noControlCharactersInRegex: a sequence begins with ESC
const controlSequencePattern = /\x1b\[[0-?]*[ -/]*[@-~]/g;

/** Returns the elements with the time, the level and the text of entry. */
export function createLineCells(entry) {
  const level = getLevel(entry.fields);
  return [
    createElement("time", {}, formatPreciseTime(toMilliseconds(entry.timestamp))),
    createElement("span", { class: "level" }, level === "unknown" ? "" : level),
    createElement("span", { class: "line" }, entry.line.replace(controlSequencePattern, "")),
  ];
}
