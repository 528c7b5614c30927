// Time charts in SVG. A chart is {range, series, times, isStacked, selectRange}: each series is {name, color, values},
// and values[index] belongs to times[index] or is undefined. A stacked chart has one bar that starts at each time.

import { createButton, createElement, createSvgElement } from "./dom.js";
import { formatCompactNumber, formatExactTime, formatNumber, formatRoundedNumber, formatTime } from "./format.js";

const margin = { left: 48, right: 12, top: 10, bottom: 22 };
/** An upper bound for the width of a character of an axis label. */
const characterWidth = 8;
const minTickSpacing = 110;
const maxTooltipRowCount = 12;
/** Smaller powers of ten lose precision, and then become 0. */
const minValueInterval = 1e-307;
const day = 86_400_000;
const tickIntervals = [1, 5, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 10_800, 21_600, 43_200].map(
  (seconds) => seconds * 1000,
);

/** Returns ascending, evenly spaced round numbers that include zero and cover the chart's values. */
function chooseValueTicks({ series, times, isStacked }) {
  const values = isStacked
    ? times.map((_, index) => series.reduce((sum, item) => sum + (item.values[index] ?? 0), 0))
    : series.flatMap((item) => item.values.filter(Number.isFinite));
  const low = values.reduce((result, value) => Math.min(result, value), 0);
  const high = values.reduce((result, value) => Math.max(result, value), 0) || (low < 0 ? 0 : 1);
  const minInterval = Math.max(high / 4 - low / 4, isStacked ? 1 : minValueInterval);
  const magnitude = 10 ** Math.floor(Math.log10(minInterval));
  const interval = [1, 2, 5, 10].map((factor) => factor * magnitude).find((value) => value >= minInterval);
  const first = Math.floor(low / interval);
  const getTick = (_, index) => Math.min(Math.max((first + index) * interval, -Number.MAX_VALUE), Number.MAX_VALUE);
  return Array.from({ length: Math.ceil(high / interval) - first + 1 }, getTick);
}

function chooseTimeTicks({ start, end }, width) {
  const minInterval = ((end - start) * minTickSpacing) / width;
  const interval = tickIntervals.find((value) => value >= minInterval) ?? Math.ceil(minInterval / day) * day;
  const offset = new Date(start).getTimezoneOffset() * 60_000;
  const ticks = [];
  for (let time = Math.ceil((start - offset) / interval) * interval + offset; time < end; time += interval) {
    const label = formatTime(time).slice(end - start > day ? 5 : 11, interval < 60_000 ? 19 : 16);
    ticks.push({ time, label });
  }
  return ticks;
}

function drawBars({ series, times, range }, getX, getY) {
  const width = (getX(range.end) - getX(range.start)) / times.length;
  return times.flatMap((time, index) => {
    let sum = 0;
    return series
      .filter((item) => item.values[index])
      .map((item) => {
        const bottom = getY(sum);
        sum += item.values[index];
        const box = { x: getX(time) + width * 0.08, y: getY(sum), width: width * 0.84, height: bottom - getY(sum) };
        return createSvgElement("rect", { class: `bar color-${item.color}`, ...box });
      });
  });
}

function drawLines({ series, times }, getX, getY) {
  // The first series are drawn last, over the gray ones.
  return series.toReversed().map(({ values, color }) => {
    const segments = times.map((time, index) => {
      if (!Number.isFinite(values[index])) return "";
      const point = `${getX(time)},${getY(values[index])}`;
      // After a gap, a segment of length zero shows an isolated sample as a dot.
      return Number.isFinite(values[index - 1]) ? `L${point}` : `M${point}h0`;
    });
    return createSvgElement("path", { class: `curve color-${color}`, d: segments.join("") });
  });
}

function createSwatch({ name, color }, value, ...notes) {
  const valueElement = createElement("b", { title: formatNumber(value) }, formatRoundedNumber(value));
  return createElement("div", { class: `swatch color-${color}` }, createElement("span", {}, name), valueElement, notes);
}

function createLegendButton(item, { range, selectedName }, click) {
  const formatEndTime = () => formatTime(item.endTime).slice(range.end - range.start > day ? 5 : 11);
  const note = item.endTime === undefined ? "" : createElement("small", {}, `ended ${formatEndTime()}`);
  return createButton(createSwatch(item, item.summary, note), click, { "aria-pressed": item.name === selectedName });
}

function fillTooltip(tooltip, { series, times }, index) {
  const items = series
    .filter((item) => item.values[index] !== undefined)
    .sort((first, second) => second.values[index] - first.values[index])
    .slice(0, maxTooltipRowCount)
    .map((item) => createElement("li", {}, createSwatch(item, item.values[index])));
  tooltip.replaceChildren(formatExactTime(times[index]), createElement("ul", { class: "legend" }, items));
}

/** Returns the index of the time that a pointer at time selects. Of the steps within a pixel, that has the largest value. */
function findPointedIndex({ series, times, isStacked }, time, pixelDuration) {
  const offset = isStacked ? 0 : ((times[1] ?? times[0]) - times[0]) / 2;
  const findIndex = (value) =>
    Math.max(
      times.findLastIndex((start) => start <= value + offset),
      0,
    );
  const getMagnitude = (index) =>
    Math.max(...series.map(({ values }) => (values[index] === undefined ? -1 : Math.abs(values[index]) || 0)));
  let pointed = findIndex(time);
  if (isStacked) return pointed;
  const lastIndex = findIndex(time + pixelDuration / 2);
  for (let index = findIndex(time - pixelDuration / 2); index <= lastIndex; index++) {
    if (getMagnitude(index) > getMagnitude(pointed)) pointed = index;
  }
  return pointed;
}

/** Shows the values under the pointer, and calls chart.selectRange with whole seconds after a drag. */
function addPointerHandlers(svg, tooltip, chart, getX, getTime) {
  const { range } = chart;
  const cursor = createSvgElement("rect", { class: "cursor", y: 0, height: "100%", width: 0 });
  svg.append(cursor);
  const getPointerTime = (event) =>
    Math.min(Math.max(getTime(event.clientX - svg.getBoundingClientRect().left), range.start), range.end);
  let dragTime;
  const getSelection = (event) => [dragTime ?? getPointerTime(event), getPointerTime(event)].sort((a, b) => a - b);
  svg.addEventListener("pointerdown", (event) => {
    dragTime = getPointerTime(event);
    svg.setPointerCapture(event.pointerId);
  });
  svg.addEventListener("pointermove", (event) => {
    const [left, right] = getSelection(event).map(getX);
    cursor.setAttribute("x", left);
    cursor.setAttribute("width", Math.max(right - left, 1));
    fillTooltip(tooltip, chart, findPointedIndex(chart, getPointerTime(event), getTime(1) - getTime(0)));
    const isInRightHalf = right > svg.clientWidth / 2;
    tooltip.style.left = `${isInRightHalf ? right - tooltip.offsetWidth - 12 : right + 12}px`;
  });
  svg.addEventListener("pointerup", (event) => {
    const [start, end] = getSelection(event);
    dragTime = undefined;
    if (getX(end) - getX(start) > 4) {
      chart.selectRange({ start: Math.floor(start / 1000) * 1000, end: Math.ceil(end / 1000) * 1000 });
    }
  });
}

function drawPlot(plot, chart) {
  const { clientWidth: width, clientHeight: height } = plot;
  const { start, end } = chart.range;
  const ticks = chooseValueTicks(chart);
  const left = Math.max(margin.left, ...ticks.map((value) => (formatCompactNumber(value).length + 1) * characterWidth));
  const [plotWidth, plotHeight] = [width - left - margin.right, height - margin.top - margin.bottom];
  if (plotWidth <= 0) return;
  const getX = (time) => left + ((time - start) / (end - start)) * plotWidth;
  const getTime = (x) => start + ((x - left) / plotWidth) * (end - start);
  // The difference of two halves cannot overflow.
  const getDistanceToTop = (value) => ticks.at(-1) / 2 - value / 2;
  const getY = (value) => margin.top + (getDistanceToTop(value) / getDistanceToTop(ticks[0])) * plotHeight;
  const svg = createSvgElement(
    "svg",
    { width, height, role: "img", "aria-label": `Chart from ${formatTime(start)} to ${formatTime(end)}` },
    ticks.flatMap((value) => [
      createSvgElement("path", { class: "grid", d: `M${left},${Math.round(getY(value)) + 0.5}h${plotWidth}` }),
      createSvgElement("text", { x: left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatCompactNumber(value)),
    ]),
    chooseTimeTicks(chart.range, plotWidth)
      .filter(({ time }) => getX(time) < width - minTickSpacing / 3)
      .map(({ time, label }) =>
        createSvgElement("text", { x: getX(time), y: height - 5, "text-anchor": "middle" }, label),
      ),
    (chart.isStacked ? drawBars : drawLines)(chart, getX, getY),
  );
  const tooltip = createElement("div", { class: "tooltip" });
  addPointerHandlers(svg, tooltip, chart, getX, getTime);
  plot.replaceChildren(svg, tooltip);
}

/**
 * Draws chart in container, again after each resize until signal is aborted. The legend shows series[].summary. A click
 * on it calls chart.selectSeries with the series, or else shows only that series.
 */
export function showChart(container, chart, signal) {
  const plot = createElement("div", { class: chart.isStacked ? "plot" : "plot tall" });
  let isolated;
  const drawSeries = () => drawPlot(plot, isolated ? { ...chart, series: [isolated] } : chart);
  const toggleIsolation = (item) => {
    isolated = item === isolated ? undefined : item;
    for (const [index, button] of buttons.entries()) button.ariaPressed = chart.series[index] === isolated;
    drawSeries();
  };
  const buttons = chart.series.map((item) =>
    createLegendButton(item, chart, () => (chart.selectSeries ? chart.selectSeries(item) : toggleIsolation(item))),
  );
  const legendItems = buttons.map((button) => createElement("li", {}, button));
  container.replaceChildren(plot, createElement("ul", { class: "legend" }, legendItems));
  const observer = new ResizeObserver(drawSeries);
  observer.observe(plot);
  signal.addEventListener("abort", () => observer.disconnect());
}
