// The ring view: the nodes, their load, and the replicas of each partition.

import { createBadge, createElement, createMeter, createSummary, createSvgElement, createTable } from "./dom.js";
import { formatBytes, formatCount, formatNumber } from "./format.js";
import { pollView } from "./poll.js";
import { getPaletteColor } from "./series.js";

const refreshInterval = 3000;
/** A node waits up to 3 seconds for the bucket and its peers. */
const requestTimeout = 8000;
/** The radius of the circle for each replica rank. */
const radii = [132, 118, 104];

function createRingSummary({ nodes, partitions, version, controller }) {
  const formatShare = (items, predicate) => `${items.filter(predicate).length} of ${items.length}`;
  const members = nodes.filter((node) => node.state !== "removed");
  return createSummary({
    "Nodes ready": formatShare(members, (node) => node.ready),
    "Partitions with a quorum": formatShare(partitions, (partition) => partition.has_quorum),
    "Partitions draining": formatNumber(partitions.filter((partition) => partition.draining).length),
    "Ring version": formatNumber(version),
    Controller: controller || "none",
  });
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
  return createBadge(text, color, node.not_ready_reason);
}

const createLoadMeter = (fraction, text) => createMeter(fraction, text, fraction > 0.85 ? "error" : "debug");

/** Returns the cell for the rate of the counter name. It has no value at the first poll, or after a restart. */
function createRate(node, previous, name) {
  const rate = previous?.reachable ? (1000 * (node[name] - previous[name])) / (node.time - previous.time) : Number.NaN;
  if (!(rate >= 0)) return "–";
  const text = `${formatBytes(rate)}/s`;
  return rate > 0 && name === "refused_bytes" ? createBadge(text, "error") : text;
}

function createNodeCells(node, previous, color) {
  const load = [
    createLoadMeter(node.cpu_load, `${Math.round(node.cpu_load * 100)}% of ${formatCount(node.cpu_count, "core")}`),
    createLoadMeter(
      node.memory_bytes / node.memory_limit_bytes,
      `${formatBytes(node.memory_bytes)} of ${formatBytes(node.memory_limit_bytes)}`,
    ),
    formatBytes(node.backlog_bytes),
    ...["accepted_bytes", "refused_bytes"].map((name) => createRate(node, previous, name)),
  ];
  return [
    createElement("span", { class: `swatch color-${color}`, title: node.http_address }, node.id),
    node.zone,
    node.roles,
    createStateBadge(node),
    formatNumber(node.replica_count),
    ...load.map((content) => (node.reachable ? content : "–")),
  ];
}

function createWarning({ bucket_error: bucketError, partitions }) {
  const lostCount = partitions.filter((partition) => !partition.has_quorum).length;
  const warnings = [
    bucketError &&
      `This node cannot read the bucket, so the ring may be out of date, and flushes and searches of older lines may fail. Cause: ${bucketError}`,
    lostCount > 0 && `${formatCount(lostCount, "partition")} without a quorum: pushes and searches may fail.`,
  ];
  return createElement("p", { class: "error", role: "alert" }, warnings.filter(Boolean).join("\n"));
}

function createContent(ring, previousNodes) {
  const nodeColors = new Map(ring.nodes.map((node, index) => [node.id, getPaletteColor(index)]));
  const titles = ["Node", "Zone", "Roles", "State", "Replicas", "CPU", "Memory", "Unflushed", "Accepted", "Refused"];
  const rows = ring.nodes.map((node) => createNodeCells(node, previousNodes.get(node.id), nodeColors.get(node.id)));
  return [createWarning(ring), createRingSummary(ring), createDiagram(ring, nodeColors), createTable(titles, rows)];
}

export function followRing(api) {
  let previousNodes = new Map();
  return pollView("ring", refreshInterval, api.signal, async () => {
    const time = performance.now();
    const ring = await api.fetchJson("admin/ring", { timeout: requestTimeout });
    for (const node of ring.nodes) node.time = time;
    const content = createContent(ring, previousNodes);
    previousNodes = new Map(ring.nodes.map((node) => [node.id, node]));
    return content;
  });
}
