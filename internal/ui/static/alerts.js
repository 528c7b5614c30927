// The alerts view: the tenant's pending and firing alerts, and the state of each rule.

import { createBadge, createElement, createNotice, createSummary, createTable } from "./dom.js";
import { formatNumber, formatRoundedNumber, formatTime, parseSampleValue } from "./format.js";
import { formatLabels } from "./logql.js";
import { pollView } from "./poll.js";
import { formatStateUrl } from "./state.js";

const refreshInterval = 10_000;
/** In the order in which the view lists them. */
const stateColors = {
  firing: "error",
  failing: "critical",
  pending: "warn",
  unknown: "unknown",
  inactive: "info",
  recording: "info",
};
const states = Object.keys(stateColors);

const sortByState = (items) =>
  items.sort((first, second) => states.indexOf(first.state) - states.indexOf(second.state));
const createStateBadge = ({ state }) => createBadge(state, stateColors[state]);
const createText = (text) => createElement("p", {}, text);
/** An annotation that is an HTTP URL, such as that of a runbook, is a link. */
const createAnnotation = (text) =>
  createText(/^https?:\/\/\S+$/.test(text) ? createElement("a", { href: text, target: "_blank" }, text) : text);

function getRuleState({ health, state = "recording" }) {
  if (health === "ok") return state;
  return health === "err" ? "failing" : "unknown";
}

function createContent(groups, tenant) {
  const rules = groups.flatMap(({ file, name, rules }) =>
    rules.map((rule) => ({ ...rule, group: `${file} / ${name}`, state: getRuleState(rule) })),
  );
  if (rules.length === 0) {
    const notice = createNotice("No rules", "Post a rule group to /loki/api/v1/rules/NAMESPACE.");
    return [createElement("div", { class: "notice" }, notice)];
  }
  const alerts = rules.flatMap((rule) => (rule.alerts ?? []).map((alert) => ({ ...alert, rule })));
  const countState = (items, state) => formatNumber(items.filter((item) => item.state === state).length);
  const createChartLink = ({ name, query }) =>
    createElement("a", { href: formatStateUrl({ tenant, query, since: 3600 }) }, name);
  const alertRows = sortByState(alerts).map(({ labels: { alertname, ...labels }, ...alert }) => [
    createStateBadge(alert),
    createChartLink(alert.rule),
    [createElement("code", {}, formatLabels(labels)), ...Object.values(alert.annotations ?? {}).map(createAnnotation)],
    formatRoundedNumber(parseSampleValue(alert.value)),
    formatTime(Date.parse(alert.activeAt)),
  ]);
  const ruleRows = sortByState(rules).map((rule) => [
    createStateBadge(rule),
    createChartLink(rule),
    [createElement("code", {}, rule.query), createText(rule.lastError)],
    rule.group,
    Date.parse(rule.lastEvaluation) > 0 ? formatTime(Date.parse(rule.lastEvaluation)) : "–",
  ]);
  return [
    createSummary({
      "Firing alerts": countState(alerts, "firing"),
      "Pending alerts": countState(alerts, "pending"),
      "Failing rules": countState(rules, "failing"),
    }),
    alerts.length > 0 ? createTable(["State", "Alert", "Labels and annotations", "Value", "Since"], alertRows) : "",
    createTable(["State", "Rule", "Query", "Group", "Last evaluation"], ruleRows),
  ];
}

export const followAlerts = (api) =>
  pollView("alerts", refreshInterval, api.signal, async () =>
    createContent((await api.fetchJson("prometheus/api/v1/rules")).data.groups, api.tenant),
  );
