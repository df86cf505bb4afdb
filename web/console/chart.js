// Draws one value over time as SVG, on bands for watering and for gaps in coverage.

import { formatPeriod } from "./format.js";

/** @typedef {{kind: "watering" | "gap", label: string, from_us: number, to_us: number}} Band */

const HEIGHT = 260;
const MARGIN = { top: 10, right: 10, bottom: 24, left: 48 };
/** At least the width of a digit of the labels. */
const CHARACTER_WIDTH = 8;
const MIN_BAND_WIDTH = 2;
const TIME_LABEL_WIDTH = 110;
const TWO_DAYS_US = 2 * 86400e6;
/** A line joins no points that are this many usual intervals apart. */
const MAX_INTERVAL_RATIO = 4;

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/**
 * Returns round numbers that span `values`.
 * @param {number[]} values
 */
function listValueTicks(values) {
  const [min, max] = values.length > 0 ? [Math.min(...values), Math.max(...values)] : [0, 1];
  const roughStep = (max - min || Math.abs(max) || 1) / 4;
  const power = 10 ** Math.floor(Math.log10(roughStep));
  const step = power * ([1, 2, 5].find((factor) => factor * power >= roughStep) || 10);
  const first = Math.floor(min / step);
  const count = Math.max(Math.ceil(max / step) - first, 1) + 1;
  return Array.from({ length: count },
    (_, index) => Number(((first + index) * step).toPrecision(15)));
}

/**
 * Returns the path data. A point without a neighbour is a dot.
 * @param {[number, number][]} points In pixels, from left to right.
 */
function formatLine(points) {
  const intervals = points.slice(1).map(([x], index) => x - points[index][0]);
  const median = [...intervals].sort((left, right) => left - right)[intervals.length >> 1];
  return points.map(([x, y], index) => {
    const isJoined = index > 0 && intervals[index - 1] <= Math.max(MAX_INTERVAL_RATIO * median, 1);
    return `${isJoined ? "L" : "M"}${x.toFixed(1)} ${y.toFixed(1)}${isJoined ? "" : "h0"}`;
  }).join("");
}

/**
 * @param {HTMLElement} container
 * @param {import("./types").SeriesResult} result
 * @param {[number, number][]} points
 * @param {Band[]} bands
 */
export function drawChart(container, { from_us, to_us, undecoded_us }, points, bands) {
  const width = container.clientWidth;
  const ticks = listValueTicks(points.map(([, value]) => value));
  const left =
    Math.max(MARGIN.left, ...ticks.map((tick) => (String(tick).length + 1) * CHARACTER_WIDTH));
  const [right, bottom] = [width - MARGIN.right, HEIGHT - MARGIN.bottom];
  /** @param {number} timeUs */
  const getX = (timeUs) =>
    left + (right - left) * Math.min(Math.max((timeUs - from_us) / (to_us - from_us), 0), 1);
  /** @param {number} value */
  const getY = (value) =>
    bottom - (bottom - MARGIN.top) * (value - ticks[0]) / (ticks[ticks.length - 1] - ticks[0]);

  const svg = createShape("svg", { width, height: HEIGHT });
  for (const band of bands) {
    svg.append(createShape("rect", {
      class: band.kind, x: getX(band.from_us), y: MARGIN.top, height: bottom - MARGIN.top,
      width: Math.max(getX(band.to_us) - getX(band.from_us), MIN_BAND_WIDTH),
    }, createShape("title", {}, `${band.label} ${formatPeriod(band)}`)));
  }
  for (const tick of ticks) {
    svg.append(createShape("path", { class: "grid", d: `M${left} ${getY(tick)}H${right}` }),
      createShape("text", { x: left - 6, y: getY(tick) + 4, "text-anchor": "end" }, String(tick)));
  }
  const labelCount = Math.max(Math.floor((right - left) / TIME_LABEL_WIDTH), 1);
  for (let index = 0; index <= labelCount; ++index) {
    const timeUs = from_us + (to_us - from_us) * index / labelCount;
    const text = new Date(timeUs / 1000).toLocaleString(undefined, to_us - from_us > TWO_DAYS_US
      ? { month: "short", day: "numeric" } : { hour: "2-digit", minute: "2-digit" });
    const anchor = index === labelCount ? "end" : "middle";
    svg.append(
      createShape("text", { x: getX(timeUs), y: HEIGHT - 6, "text-anchor": anchor }, text));
  }
  const marks = undecoded_us.map((timeUs) => `M${getX(timeUs).toFixed(1)} ${bottom}v-8`).join("");
  const line = formatLine(points.map(([timeUs, value]) => [getX(timeUs), getY(value)]));
  svg.append(createShape("path", { class: "undecoded", d: marks }),
    createShape("path", { class: "line", d: line }));
  container.replaceChildren(svg);
}
