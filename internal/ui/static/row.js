// The time, level and text of an entry.

import { createElement } from "./dom.js";
import { formatPreciseTime, toMilliseconds } from "./format.js";
import { getLevel } from "./levels.js";

// biome-ignore lint/suspicious/noControlCharactersInRegex: it matches the CSI, OSC and charset sequences of terminals
const terminalSequencePattern = /\x1b(\[[0-?]*[ -/]*[@-~]|\][^\x07\x1b]*(\x07|\x1b\\)|\([0-B])/g;

const idPrefixLength = 10_000;

export const removeTerminalSequences = (text) => text.replace(terminalSequencePattern, "");

/** Returns the parts of text that have no terminal sequence, control character or invalid byte. */
export const splitPlainTexts = (text) => text.replace(terminalSequencePattern, "\n").split(/[\p{Cc}\ufffd]/u);

/** Returns the FNV-1a hash of text. */
function hashText(text) {
  let hash = 0x811c9dc5;
  for (let index = 0; index < text.length; index++) hash = Math.imul(hash ^ text.charCodeAt(index), 0x01000193);
  return (hash >>> 0).toString(36);
}

export const formatMetadata = (entry) => JSON.stringify(entry.categorizedFields.structuredMetadata ?? {});

/** Returns the timestamp, and hashes of the labels with the start of the line, of the metadata, and of any rest of the line. */
export function getEntryId(entry) {
  const { timestamp, labels, line } = entry;
  const texts = [JSON.stringify(labels) + line.length + line.slice(0, idPrefixLength), formatMetadata(entry)];
  // The hash of the rest is last, so that the links of earlier releases are prefixes of the ID.
  if (line.length > idPrefixLength) texts.push(line.slice(idPrefixLength));
  return [timestamp, ...texts.map(hashText)].join("-");
}

/** The last cell is the line, which ends after maxLength characters. */
export function createRowCells(entry, maxLength) {
  const level = getLevel({ ...entry.labels, ...entry.fields });
  const service = entry.labels.service_name ?? "";
  const cells = [
    createElement("time", {}, formatPreciseTime(toMilliseconds(entry.timestamp))),
    createElement("span", { class: "level" }, level === "unknown" ? "" : level),
    createElement("span", { class: "service", title: service }, service),
    createElement("span", { class: "line" }, removeTerminalSequences(entry.line).slice(0, maxLength)),
  ];
  return { className: `color-${level}`, cells };
}
