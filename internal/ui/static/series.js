// Turns the results of metric queries into charts.

import { encodeRange, isTooLarge } from "./api.js";
import { parseSampleValue, toNanoseconds } from "./format.js";
import { buildLevelFilter, getLevel, hasCustomLevel, levels } from "./levels.js";
import { buildVolumeQuery, findShortestWindow, formatLabels } from "./logql.js";

const defaultStepCount = 250;
/** The limit of the server. */
const maxRequestStepCount = 11_000;
const maxStepCount = 4 * maxRequestStepCount;
const paletteSize = 8;
/** The last color of the palette is gray, and stands for all further series. */
export const coloredSeriesCount = paletteSize - 1;
export const maxSeriesCount = 100;

/** Returns the suffix of a CSS class color-*. */
export const getPaletteColor = (index) => index % paletteSize;

/**
 * Returns the evaluation times of a query as {start, end, step, window}, in milliseconds. The last is at the end of the
 * range. The step is at most the query's shortest window, if stepLimit allows that, so that each line is in a window.
 */
export function chooseSteps({ query, range }, stepLimit = maxStepCount) {
  const duration = range.end - range.start;
  const window = findShortestWindow(query);
  let step = Math.ceil(duration / defaultStepCount / 1000) * 1000;
  if (window < step && duration / Math.floor(window) <= stepLimit) step = Math.floor(window);
  // A query without a window is a constant or a log query, whose range must not change.
  return { start: range.start + (Number.isFinite(window) ? duration % step : 0), end: range.end, step, window };
}

/** Returns the data of query_range for steps, from as many requests as the server's limit needs. */
async function fetchSteps({ api, query }, steps) {
  const fetchPart = (range) =>
    api.fetchData("query_range", { query, ...encodeRange(range), step: `${steps.step}ms`, limit: 1 });
  const partDuration = maxRequestStepCount * steps.step;
  if (steps.end - steps.start <= partDuration) return { ...(await fetchPart(steps)), steps };
  const seriesByName = new Map();
  const summary = { totalBytesProcessed: 0, execTime: 0 };
  for (let start = steps.start; start <= steps.end; start += partDuration) {
    const { result, stats } = await fetchPart({ start, end: Math.min(start + partDuration - steps.step, steps.end) });
    for (const name of Object.keys(summary)) summary[name] += stats.summary[name];
    for (const { metric, values } of result) {
      const name = formatLabels(metric);
      seriesByName.set(name, { metric, values: (seriesByName.get(name)?.values ?? []).concat(values) });
    }
  }
  return { resultType: "matrix", result: [...seriesByName.values()], stats: { summary }, steps };
}

/** Returns the data of query_range with its steps, which are fewer if the node has no memory for those of chooseSteps. */
export async function fetchMatrix(search) {
  const steps = chooseSteps(search);
  const fewerSteps = chooseSteps(search, defaultStepCount);
  try {
    return await fetchSteps(search, steps);
  } catch (error) {
    if (fewerSteps.step === steps.step || !isTooLarge(error)) throw error;
    return fetchSteps(search, fewerSteps);
  }
}

const listTimes = (start, step, length) => Array.from({ length }, (_, index) => start + index * step);

export const getPointIndex = (seconds, start, step) => Math.round((seconds * 1000 - start) / step);

/** Returns the largest absolute value of samples that can be drawn. */
const findPeak = (samples) => samples.reduce((peak, [, text]) => Math.max(peak, Math.abs(text) || 0), 0);

/**
 * Returns the line chart of a matrix result. The legend shows the last value of each series, and when it has ended. If
 * the series outnumber the colors, those with the highest peaks come first.
 */
export function buildMetricChart(matrix, range, { start, end, step }) {
  const times = listTimes(start, step, Math.floor((end - start) / step) + 1);
  const ranked = matrix.map((item) => ({ ...item, peak: matrix.length > paletteSize ? findPeak(item.values) : 0 }));
  ranked.sort((first, second) => second.peak - first.peak);
  const series = ranked.slice(0, maxSeriesCount).map(({ metric, values: samples }, seriesIndex) => {
    const values = [];
    for (const [seconds, text] of samples) {
      values[getPointIndex(seconds, start, step)] = parseSampleValue(text);
    }
    const endTime = values.length < times.length ? times[values.length - 1] : undefined;
    const color = Math.min(seriesIndex, coloredSeriesCount);
    return { name: formatLabels(metric), color, values, summary: values.at(-1), endTime };
  });
  return { range, series, times, isStacked: false };
}

/** Returns {step, steps, times} for bars that divide range: their width, parameters of query_range and starts. */
export function planBars(range) {
  const duration = range.end - range.start;
  const barCount = duration % 60 === 0 ? 60 : 50;
  const step = duration / barCount;
  // A window includes its end and a log query excludes it, so each evaluation is one nanosecond early.
  const steps = {
    start: toNanoseconds(range.start) + toNanoseconds(duration) / BigInt(barCount) - 1n,
    end: toNanoseconds(range.end) - 1n,
    // As a float of seconds, a step of months is inexact by some nanoseconds.
    step: Number.isInteger(step) ? `${step}ms` : step / 1000,
  };
  return { step, steps, times: listTimes(range.start, step, barCount) };
}

/** Returns the histogram of a log query by level. Its totals are exact. */
export async function fetchVolumeChart({ api, query, range }) {
  const { step, steps, times } = planBars(range);
  const fetchCounts = async (grouping) =>
    (await api.fetchData("query_range", { query: buildVolumeQuery(query, step, grouping), ...steps })).result;
  let result = await fetchCounts("detected_level");
  // Grouping by detected_level_extracted reads every line, so it is used only where it can change the result.
  if (result.some(({ metric }) => hasCustomLevel(metric))) {
    result = await fetchCounts("detected_level, detected_level_extracted");
  }
  const fetchStreamValues = () => api.fetchData("label/detected_level/values", encodeRange(range));
  const groups = result.map(({ metric }) => metric);
  const series = levels.map((level) => ({
    name: level,
    color: level,
    values: [],
    summary: 0,
    fetchFilter: async () => buildLevelFilter(level, groups, await fetchStreamValues()),
  }));
  for (const { metric, values: samples } of result) {
    const item = series[levels.indexOf(getLevel(metric))];
    for (const [seconds, text] of samples) {
      const index = getPointIndex(seconds, range.start + step, step);
      item.values[index] = (item.values[index] ?? 0) + Number(text);
      item.summary += Number(text);
    }
  }
  return { range, series: series.filter((item) => item.summary > 0), times, isStacked: true };
}
