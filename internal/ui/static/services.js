// The start page: the services by their lines and by their change. It counts only by service and level, which the
// summaries of objects answer without reading a line.

import { showChart } from "./chart.js";
import { createChange, fetchBothPeriods, fetchGroupCounts, getIncrease } from "./comparison.js";
import { createButton, createElement, createLink, createMeter, createTable, reportFailure } from "./dom.js";
import { formatCompactNumber, formatCount, formatNumber } from "./format.js";
import { getLevel } from "./levels.js";
import { allStreams, buildVolumeQuery, escapeRegex, formatExactMatcher } from "./logql.js";
import { coloredSeriesCount, getPointIndex, planBars } from "./series.js";
import { formatStateUrl } from "./state.js";

const pageRowCount = 50;
const errorLevels = ["error", "critical", "fatal"];
/** Maps the title of each sortable column to the value by which it sorts, largest first. */
const sortKeys = {
  Lines: ({ lines }) => lines.count,
  Change: ({ lines }) => getIncrease(lines),
  Errors: ({ errors }) => errors.count,
  "Change in errors": ({ errors }) => getIncrease(errors),
};
/** It stays from one visit of the start page to the next. */
let sortTitle = "Change";

/** Returns {services, note}. A service is {name, lines, errors}, of which the last two are {count, precedingCount}. */
export async function fetchServices({ api, range }) {
  const fetchPeriod = (period) => fetchGroupCounts(api, allStreams, "service_name, detected_level", period);
  const { current, preceding, note } = await fetchBothPeriods(range, fetchPeriod);
  const services = new Map();
  const createCounts = () => ({ count: 0, precedingCount: preceding && 0 });
  for (const [key, groups] of Object.entries({ count: current, precedingCount: preceding ?? [] })) {
    for (const { labels, count } of groups) {
      const name = labels.service_name;
      if (!services.has(name)) services.set(name, { name, lines: createCounts(), errors: createCounts() });
      services.get(name).lines[key] += count;
      if (errorLevels.includes(getLevel(labels))) services.get(name).errors[key] += count;
    }
  }
  return { services: [...services.values()], note };
}

const sortServices = (services, getKey) =>
  services.toSorted((first, second) => getKey(second) - getKey(first) || (first.name > second.name ? 1 : -1));

const getServiceState = (name, filter = "") => ({
  query: `{${formatExactMatcher("service_name", name)}}${filter}`,
  breakdown: "patterns",
});

/** The chart has the services that grew most and the largest ones, and one series for all others. */
async function fetchServiceChart({ api, range }, services) {
  const active = services.filter(({ lines }) => lines.count > 0);
  const grown = sortServices(active, sortKeys.Change).slice(0, coloredSeriesCount / 2);
  const names = [...new Set([...grown, ...sortServices(active, sortKeys.Lines)])]
    .slice(0, coloredSeriesCount)
    .map(({ name }) => name);
  const { step, steps, times } = planBars(range);
  const expression = JSON.stringify(names.map(escapeRegex).join("|"));
  const counts = [buildVolumeQuery(`{service_name=~${expression}}`, step, "service_name")];
  if (active.length > names.length) {
    counts.push(buildVolumeQuery(`{service_name!="", service_name!~${expression}}`, step, ""));
  }
  const { result } = await api.fetchData("query_range", { query: counts.join(" or "), ...steps });
  const series = result.map(({ metric: { service_name: service }, values: samples }) => {
    const values = [];
    for (const [seconds, text] of samples) values[getPointIndex(seconds, range.start + step, step)] = Number(text);
    const color = service === undefined ? coloredSeriesCount : names.indexOf(service);
    const summary = values.reduce((sum, value) => sum + value, 0);
    return { name: service ?? "other services", color, values, summary };
  });
  // The service that grew most is on top, where it does not move the bars of the others.
  return { range, series: series.sort((first, second) => second.color - first.color), times, isStacked: true };
}

function showServiceTable(container, search, services, rowCount) {
  const maxCount = services.reduce((largest, { lines }) => Math.max(largest, lines.count), 1);
  const createStateLink = (content, changes, attributes) =>
    createLink(content, formatStateUrl({ ...search, ...changes }), () => search.navigate(changes), attributes);
  const createRow = ({ name, lines, errors }) => {
    const errorState = getServiceState(name, ` | detected_level=~"(?i)${errorLevels.join("|")}"`);
    const errorAttributes = { "aria-label": `${formatCount(errors.count, "error")} of ${name}` };
    const lineCount = createElement("span", { title: formatNumber(lines.count) }, formatCompactNumber(lines.count));
    return [
      createStateLink(name, getServiceState(name), { class: "service-name" }),
      createMeter(lines.count / maxCount, lineCount, "debug"),
      createChange(lines),
      errors.count > 0 ? createStateLink(formatCompactNumber(errors.count), errorState, errorAttributes) : "0",
      createChange(errors),
    ];
  };
  const createSortButton = (title) => {
    const sortRows = () => {
      sortTitle = title;
      showServiceTable(container, search, services, rowCount);
      container.querySelector("[aria-pressed=true]").focus();
    };
    return createButton(title, sortRows, { "aria-pressed": title === sortTitle, title: "Sort by this column" });
  };
  const showMore = () => {
    showServiceTable(container, search, services, 4 * rowCount);
    container.querySelectorAll(".service-name")[rowCount].focus();
  };
  const rows = sortServices(services, sortKeys[sortTitle]).slice(0, rowCount).map(createRow);
  container.replaceChildren(
    createTable(["Service", ...Object.keys(sortKeys).map(createSortButton)], rows),
    services.length > rowCount ? createButton("More services", showMore, { class: "more" }) : "",
  );
}

/** Shows the result of fetchServices. */
export async function showServices(search, { services, note }, chartElement, container) {
  const { api, navigate } = search;
  const table = createElement("div", { class: "stack" });
  container.replaceChildren(note, table);
  showServiceTable(table, search, services, pageRowCount);
  if (!services.some(({ lines }) => lines.count > 0)) return;
  chartElement.replaceChildren(createElement("p", { class: "placeholder" }, "Counting lines…"));
  await reportFailure(chartElement, async () => {
    const chart = await fetchServiceChart(search, services);
    showChart(chartElement, { ...chart, selectRange: (range) => navigate({ since: 0, ...range }) }, api.signal);
  });
}
