// What Back and Forward restore. A position is {range, rowCount, openIds, scrollY}, and is the state of a history entry.

import { getElement } from "./dom.js";

const saveDelay = 200;
const listRows = () => [...getElement("entries").children];

/** Keeps the position in the current history entry until signal is aborted. Returns a function that saves it at once. */
export function trackPosition(range, signal) {
  let timer;
  const savePosition = () => {
    if (signal.aborted) return;
    const openIds = listRows().flatMap((row) => (row.open ? [`${row.dataset.id}.${getOccurrence(row)}`] : []));
    history.replaceState({ range, rowCount: listRows().length, openIds, scrollY }, "");
  };
  const saveLater = () => {
    clearTimeout(timer);
    timer = setTimeout(savePosition, saveDelay);
  };
  for (const type of ["scroll", "toggle"]) addEventListener(type, saveLater, { signal, capture: true });
  return savePosition;
}

/** reference is the start of a row's ID, optionally with "." and the number of earlier rows that have it too. */
export function findRow(reference) {
  const [id, occurrence = 0] = reference.split(".");
  return listRows().filter((row) => `${row.dataset.id}-`.startsWith(`${id}-`))[occurrence];
}

/** Returns the number of earlier rows with the ID of row. */
export const getOccurrence = (row) =>
  listRows()
    .filter((other) => other.dataset.id === row.dataset.id)
    .indexOf(row);

/** Resolves when row has its details. */
export function openRow(row) {
  if (row.open) return;
  row.open = true;
  return new Promise((resolve) => row.addEventListener("toggle", resolve, { once: true }));
}

export async function restorePosition({ openIds, scrollY }) {
  await Promise.all(openIds.map(findRow).filter(Boolean).map(openRow));
  scrollTo(0, scrollY);
}
