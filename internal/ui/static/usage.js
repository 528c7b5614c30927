// The usage view: the tenant's limits, and its bytes on each day.

import { createElement, createMeter, createSummary, createTable } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";
import { pollView } from "./poll.js";

const refreshInterval = 300_000;

const createSize = (byteCount) =>
  createElement("span", { title: formatCount(byteCount, "byte") }, formatBytes(byteCount));

function describeDay({ stale, final }) {
  if (stale) return "counted on a later day";
  return final ? "final" : "open";
}

function createContent({ limits, days }) {
  const maxIngestedBytes = Math.max(1, ...days.map((day) => day.ingested_bytes));
  const formatTotal = (name) => formatBytes(days.reduce((total, day) => total + day[name], 0));
  const dayRows = days
    .toReversed()
    .map((day) => [
      day.day,
      createMeter(day.ingested_bytes / maxIngestedBytes, createSize(day.ingested_bytes), "debug"),
      ...[day.stored_bytes, day.scanned_bytes, day.refused_bytes].map(createSize),
      describeDay(day),
    ]);
  const ruleRows = days
    .toReversed()
    .flatMap(({ day, ingestion_rules: effects = {} }) =>
      Object.entries(effects).map(([name, { lines, bytes }]) => [
        day,
        name,
        formatCount(lines, "line"),
        createSize(bytes),
      ]),
    );
  const limitRows = Object.entries(limits).map(([name, value]) => [
    name,
    createElement("code", {}, typeof value === "string" ? value : JSON.stringify(value)),
  ]);
  return [
    createSummary({
      "Ingested in 31 days": formatTotal("ingested_bytes"),
      "Refused in 31 days": formatTotal("refused_bytes"),
      Baseline: `${formatBytes(limits.baseline_bytes_per_second)}/s`,
      Retention: limits.retention,
    }),
    createTable(["Day (UTC)", "Ingested", "Stored", "Scanned", "Refused", "State"], dayRows),
    createElement("p", { class: "status" }, "Lines count once they are published, by default within 30 minutes."),
    ruleRows.length > 0 ? createTable(["Day (UTC)", "Ingestion rule", "Dropped or redacted", "Size"], ruleRows) : "",
    createTable(["Limit", "Value"], limitRows),
  ];
}

export const followUsage = (api) =>
  pollView("usage", refreshInterval, api.signal, async () => createContent(await api.fetchJson("loki/api/v1/usage")));
