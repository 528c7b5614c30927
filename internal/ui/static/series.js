// Turns the results of metric queries into charts.

import { toNanoseconds } from "./format.js";
import { getLevel, levels } from "./levels.js";
import { buildVolumeQuery, formatLabels } from "./logql.js";

const maxPointCount = 250;
const paletteSize = 8;
export const maxSeriesCount = 100;

/** Returns the suffix of a CSS class color-*. */
export const getPaletteColor = (index) => index % paletteSize;

/** Returns the step of a metric query in milliseconds. */
export const chooseStep = ({ start, end }) => Math.ceil((end - start) / maxPointCount / 1000) * 1000;

const listTimes = (start, step, length) => Array.from({ length }, (_, index) => start + index * step);

const getPointIndex = (seconds, start, step) => Math.round((seconds * 1000 - start) / step);

/** Returns the line chart of a matrix result. The legend shows the last value of each series. */
export function buildMetricChart(matrix, range) {
  const step = chooseStep(range);
  const series = matrix.slice(0, maxSeriesCount).map(({ metric, values: samples }, seriesIndex) => {
    const values = [];
    for (const [seconds, text] of samples) {
      values[getPointIndex(seconds, range.start, step)] = Number(text.replace("Inf", "Infinity"));
    }
    return { name: formatLabels(metric), color: getPaletteColor(seriesIndex), values, summary: values.at(-1) };
  });
  const times = listTimes(range.start, step, Math.floor((range.end - range.start) / step) + 1);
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
