// Turns the results of metric queries into charts.

import { toNanoseconds } from "./format.js";
import { getLevel, levels } from "./levels.js";
import { buildVolumeQuery, findShortestWindow, formatLabels } from "./logql.js";

const defaultStepCount = 250;
/** The server refuses more than 11,000 evaluations. */
const maxStepCount = 10_999;
const paletteSize = 8;
export const maxSeriesCount = 100;

/** Returns the suffix of a CSS class color-*. */
export const getPaletteColor = (index) => index % paletteSize;

/**
 * Returns the evaluation times of search as {start, end, step}, in milliseconds. Unless search has a step, that is at most
 * the query's shortest window, so that no time is skipped. The last evaluation is at the end of the range.
 */
export function chooseSteps({ query, range, step: requestedStep }) {
  const duration = range.end - range.start;
  const divideRange = (count) => Math.ceil(duration / count / 1000) * 1000;
  const window = findShortestWindow(query);
  if (window === Number.POSITIVE_INFINITY) return { ...range, step: divideRange(defaultStepCount) };
  const step =
    requestedStep * 1000 ||
    Math.max(Math.min(divideRange(defaultStepCount), Math.floor(window)), divideRange(maxStepCount));
  return { start: range.start + (duration % step), end: range.end, step };
}

const listTimes = (start, step, length) => Array.from({ length }, (_, index) => start + index * step);

const getPointIndex = (seconds, start, step) => Math.round((seconds * 1000 - start) / step);

/** Returns the line chart of a matrix result. The legend shows the last value of each series, and its time if it is old. */
export function buildMetricChart(matrix, range, { start, end, step }) {
  const times = listTimes(start, step, Math.floor((end - start) / step) + 1);
  const series = matrix.slice(0, maxSeriesCount).map(({ metric, values: samples }, seriesIndex) => {
    const values = [];
    for (const [seconds, text] of samples) {
      values[getPointIndex(seconds, start, step)] = Number(text.replace("Inf", "Infinity"));
    }
    const summaryTime = values.length < times.length ? times[values.length - 1] : undefined;
    return {
      name: formatLabels(metric),
      color: getPaletteColor(seriesIndex),
      values,
      summary: values.at(-1),
      summaryTime,
    };
  });
  return { range, series, times, isStacked: false };
}

/** Returns the histogram of a log query by level. Its bars cover exactly the range, so its totals are exact. */
export async function fetchVolumeChart({ api, query, range }) {
  const duration = range.end - range.start;
  const barCount = duration % 60 === 0 ? 60 : 50;
  const step = duration / barCount;
  // A window includes its end and a log query excludes it, so each evaluation is one nanosecond early.
  const { result } = await api.fetchData("query_range", {
    query: buildVolumeQuery(query, step),
    start: toNanoseconds(range.start + step) - 1n,
    end: toNanoseconds(range.end) - 1n,
    step: `${step}ms`,
  });
  const series = levels.map((level) => ({ name: level, color: level, values: [], summary: 0 }));
  for (const { metric, values: samples } of result) {
    const item = series[levels.indexOf(getLevel(metric))];
    for (const [seconds, text] of samples) {
      const index = getPointIndex(seconds, range.start + step, step);
      item.values[index] = (item.values[index] ?? 0) + Number(text);
      item.summary += Number(text);
    }
  }
  const times = listTimes(range.start, step, barCount);
  return { range, series: series.filter((item) => item.summary > 0), times, isStacked: true };
}
