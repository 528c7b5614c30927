// The ring view: the nodes, their load, and the replicas of each partition.

import { createElement, createSvgElement, getElement, reportFailure } from "./dom.js";
import { formatBytes, formatCount, formatNumber } from "./format.js";
import { getPaletteColor } from "./series.js";

const refreshInterval = 3000;
/** A node waits up to 3 seconds for the bucket and its peers. */
const requestTimeout = 8000;
/** The radius of the circle for each replica rank. */
const radii = [132, 118, 104];
const errorElement = getElement("ring-error");
const ringElement = getElement("ring");

function createSummary({ nodes, partitions, version, controller }) {
  const formatShare = (items, predicate) => `${items.filter(predicate).length} of ${items.length}`;
  const members = nodes.filter((node) => node.state !== "removed");
  const values = {
    "Nodes ready": formatShare(members, (node) => node.ready),
    "Partitions with a quorum": formatShare(partitions, (partition) => partition.has_quorum),
    "Partitions draining": formatNumber(partitions.filter((partition) => partition.draining).length),
    "Ring version": formatNumber(version),
    Controller: controller || "none",
  };
  const createCard = ([name, value]) =>
    createElement("div", { class: "panel" }, createElement("dt", {}, name), createElement("dd", {}, value));
  return createElement("dl", { class: "summary" }, Object.entries(values).map(createCard));
}

/** Draws each partition as three arcs, in the colors of its replicas' nodes. */
function createDiagram({ partitions }, nodeColors) {
  const active = partitions.filter((partition) => !partition.draining);
  const length = 1 / active.length;
  const drawnLength = length - Math.min(0.006, length / 4);
  const arcs = active.flatMap((partition, index) => {
    return partition.replicas.map((nodeId, rank) => {
      const isReady = partition.ready[rank];
      const attributes = {
        class: `arc color-${nodeColors.get(nodeId)}`,
        r: radii[rank],
        opacity: isReady ? 0.9 : 0.2,
        pathLength: 1,
        "stroke-dasharray": `${drawnLength} ${1 - drawnLength}`,
        transform: `rotate(${index * length * 360 - 90})`,
      };
      const description = `Partition ${partition.id} on ${nodeId}${isReady ? "" : ", not ready"}`;
      return createSvgElement("circle", attributes, createSvgElement("title", {}, description));
    });
  });
  const svg = createSvgElement(
    "svg",
    { viewBox: "-140 -140 280 280", role: "img", "aria-label": "The replicas of each partition" },
    arcs,
    createSvgElement("text", { class: "caption", "text-anchor": "middle" }, formatCount(active.length, "partition")),
    createSvgElement("text", { y: 20, "text-anchor": "middle" }, "replicas colored by node"),
  );
  return createElement("div", { class: "panel diagram" }, svg);
}

function createStateBadge(node) {
  let [text, color] = [node.state, node.state === "active" ? "info" : "unknown"];
  if (node.state === "active" && !node.reachable) [text, color] = ["unreachable", "error"];
  else if (node.state === "active" && !node.ready) [text, color] = ["not ready", "warn"];
  return createElement("span", { class: `badge color-${color}`, title: node.not_ready_reason ?? "" }, text);
}

function createMeter(fraction, text) {
  const bar = createElement("span");
  bar.style.width = `${Math.min(fraction, 1) * 100}%`;
  return [createElement("span", { class: `meter color-${fraction > 0.85 ? "error" : "debug"}` }, bar), text];
}

function createNodeRow(node, color) {
  const load = [
    createMeter(node.cpu_load, `${Math.round(node.cpu_load * 100)}% of ${formatCount(node.cpu_count, "core")}`),
    createMeter(node.memory_bytes / node.memory_limit_bytes, formatBytes(node.memory_bytes)),
    formatBytes(node.backlog_bytes),
  ];
  const cells = [
    createElement("span", { class: `swatch color-${color}`, title: node.http_address }, node.id),
    node.zone,
    node.roles,
    createStateBadge(node),
    formatNumber(node.replica_count),
    ...load.map((content) => (node.reachable ? content : "–")),
  ];
  return createElement(
    "tr",
    {},
    cells.map((content) => createElement("td", {}, content)),
  );
}

function createNodeTable({ nodes }, nodeColors) {
  const titles = ["Node", "Zone", "Roles", "State", "Replicas", "CPU", "Memory", "Unflushed"];
  const header = createElement(
    "tr",
    {},
    titles.map((title) => createElement("th", {}, title)),
  );
  const rows = nodes.map((node) => createNodeRow(node, nodeColors.get(node.id)));
  const table = createElement("table", {}, createElement("thead", {}, header), createElement("tbody", {}, rows));
  return createElement("div", { class: "panel table" }, table);
}

/** Shows the ring, and refreshes it while the page is visible, until api.signal is aborted. An old ring is removed. */
export async function followRing(api) {
  const showRing = async () => {
    const ring = await api.fetchJson("admin/ring", { timeout: requestTimeout }).catch((error) => {
      if (!api.signal.aborted) ringElement.replaceChildren();
      throw error;
    });
    const nodeColors = new Map(ring.nodes.map((node, index) => [node.id, getPaletteColor(index)]));
    errorElement.textContent = "";
    ringElement.replaceChildren(
      createSummary(ring),
      createDiagram(ring, nodeColors),
      createNodeTable(ring, nodeColors),
    );
  };
  ringElement.replaceChildren();
  while (!api.signal.aborted) {
    if (document.hidden) ringElement.replaceChildren();
    else await reportFailure(errorElement, showRing);
    await new Promise((resolve) => setTimeout(resolve, refreshInterval));
  }
}
