import { createElement, createLegendItem } from "../shared/elements.js";
import { resetCanvas } from "./dom.js";

/** @typedef {{label: string, points: [number, number][]}} Series */

const SERIES_COLORS = ["#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00"];
const CHART_MARGIN = { left: 58, right: 20, top: 10, bottom: 22 };
const GOLDEN_ANGLE_DEGREES = 137.5;

/**
 * Returns a different colour for each `index`. The first six suit colour-blind readers.
 * @param {number} index
 */
export function getSeriesColor(index) {
  const lightness = 30 + 12 * (index % 3);
  return SERIES_COLORS[index] || `hsl(${index * GOLDEN_ANGLE_DEGREES} 55% ${lightness}%)`;
}

/**
 * Returns the lowest of 1, 2 and 5 times a power of ten that is at least `value`.
 * @param {number} value
 */
export function roundUpToStep(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 5].find((factor) => factor * power >= value) || 10);
}

/**
 * Returns round values from 0 to at least the greatest of `values`.
 * @param {number[]} values
 * @param {number} maxIntervalCount
 */
function computeTicks(values, maxIntervalCount) {
  const max = values.reduce((left, right) => Math.max(left, right), 0) || 1;
  const step = roundUpToStep(max / maxIntervalCount);
  return Array.from({ length: Math.ceil(max / step) + 1 }, (_, index) => index * step);
}

/**
 * @param {HTMLCanvasElement} canvas
 * @param {Series[]} seriesList
 */
function drawChart(canvas, seriesList) {
  const context = resetCanvas(canvas);
  const { left, right, top, bottom } = CHART_MARGIN;
  const width = canvas.clientWidth - left - right;
  const height = canvas.clientHeight - top - bottom;
  const points = seriesList.flatMap((series) => series.points);
  const xTicks = computeTicks(points.map(([x]) => x), Math.max(width / 55, 1));
  const yTicks = computeTicks(points.map(([, y]) => y), 6);
  const projectX = (/** @type {number} */ x) => left + (width * x) / xTicks[xTicks.length - 1];
  const projectY = (/** @type {number} */ y) => top + height * (1 - y / yTicks[yTicks.length - 1]);
  const { format } = new Intl.NumberFormat("en", { maximumSignificantDigits: 4 });

  context.textAlign = "right";
  for (const tick of yTicks) {
    context.fillStyle = "#e6eaee";
    context.fillRect(left, Math.round(projectY(tick)), width, 1);
    context.fillStyle = "#5b6672";
    context.fillText(format(tick), left - 6, projectY(tick) + 4);
  }
  context.textAlign = "center";
  for (const tick of xTicks) {
    context.fillText(`${format(tick)} s`, projectX(tick), top + height + 17);
  }
  context.lineWidth = 1.5;
  context.lineJoin = "round";
  seriesList.forEach((series, index) => {
    context.beginPath();
    for (const [x, y] of series.points) context.lineTo(projectX(x), projectY(y));
    context.strokeStyle = getSeriesColor(index);
    context.stroke();
  });
}

/**
 * Returns a line chart whose x axis is in seconds.
 * @param {string} title
 * @param {Series[]} seriesList
 */
export function createChart(title, seriesList) {
  const canvas = createElement("canvas");
  new ResizeObserver(() => drawChart(canvas, seriesList)).observe(canvas);
  const items = seriesList.map(({ label }, index) => ({ label, color: getSeriesColor(index) }));
  const legend = createElement("ul", ...items.map(createLegendItem));
  legend.className = "legend";
  return createElement("section", createElement("h2", title), canvas, legend);
}
