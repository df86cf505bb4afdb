// Charts the decoded values of one site over a chosen period.

import { getElement } from "../shared/elements.js";
import { fetchJson } from "./api.js";
import { drawChart } from "./chart.js";
import { COVERAGE_STATES } from "./coverage_panel.js";
import { addClickListener, setTextById } from "./dom.js";
import { formatCount, formatError, formatName, formatValue } from "./format.js";
import { StaleMarker } from "./staleness.js";

/** @typedef {import("./chart.js").Band} Band */

const DAY_MS = 86400e3;

/**
 * An end that is unknown reaches the edge of the period.
 * @param {{intervals: import("./types").CoverageInterval[]}[]} controllers
 * @param {import("./types").SeriesResult} period
 * @returns {Band[]}
 */
function listGaps(controllers, period) {
  return controllers.flatMap(({ intervals }) => intervals)
    // The times before a controller's first reading and after its last one are no gaps.
    .filter(({ state, from_us, to_us }) =>
      state !== "complete" && (state !== "unverified" || (from_us && to_us)))
    .map(({ state, from_us, to_us }) => ({
      kind: "gap", label: COVERAGE_STATES[state].label,
      from_us: from_us || period.from_us, to_us: to_us || period.to_us,
    }));
}

export class ChartDialog {
  constructor() {
    this.dialog = getElement("chart-dialog", HTMLDialogElement);
    this.staleMarker = new StaleMarker(this.dialog);
    this.valueSelect = getElement("chart-value", HTMLSelectElement);
    this.periodSelect = getElement("chart-period", HTMLSelectElement);
    this.lastDayInput = getElement("chart-last-day", HTMLInputElement);
    /** @type {import("./types").Device[]} */
    this.controllers = [];
    this.selectedId = 0;
    this.chartedId = 0;
    /** The pump's clock minus the browser's. */
    this.clockOffsetMs = 0;
    this.requestSequence = 0;
    /** @type {{result: import("./types").SeriesResult, bands: Band[]} | undefined} */
    this.data = undefined;
    addClickListener("show-chart-dialog", () => this.showChart(this.selectedId));
    addClickListener("hide-chart-dialog", () => this.dialog.close());
    this.periodSelect.addEventListener("change", () => this.loadChart());
    this.lastDayInput.addEventListener("change", () => this.loadChart());
    this.valueSelect.addEventListener("change", () => this.renderChart());
    addEventListener("resize", () => this.renderChart());
  }

  /** @param {import("./types").ControllerTable} table */
  setTable({ controllers, time_us }) {
    this.controllers = controllers;
    this.clockOffsetMs = time_us / 1000 - Date.now();
  }

  /** @param {number} id */
  selectController(id) {
    this.selectedId = id;
  }

  /** @param {number} id */
  showChart(id) {
    this.chartedId = id;
    setTextById("chart-heading",
      formatName(this.controllers.find((entry) => entry.id === id) || { id, site: "" }));
    this.dialog.showModal();
    this.loadChart();
  }

  async loadChart() {
    const sequence = ++this.requestSequence;
    this.data = undefined;
    getElement("chart", HTMLElement).replaceChildren();
    setTextById("chart-summary", "Loading…");
    try {
      const lastDay = this.lastDayInput.value;
      const toMs =
        lastDay ? new Date(`${lastDay}T24:00`).getTime() : Date.now() + this.clockOffsetMs + 2000;
      const fromMs = toMs - Number(this.periodSelect.value) * DAY_MS;
      /** @param {string} path */
      const fetchPeriod = (path, firstMs = fromMs) => fetchJson(`${path}?site=${this.chartedId}` +
        `&from=${new Date(firstMs).toISOString()}&to=${new Date(toMs).toISOString()}`);
      // A valve that has opened up to a day earlier can be open in the period.
      const [result, { controllers }, irrigation] = await Promise.all(
        [fetchPeriod("series"), fetchPeriod("coverage"),
        fetchPeriod("irrigation", fromMs - DAY_MS)]);
      if (sequence !== this.requestSequence) return;
      /** @type {import("./types").Watering[]} */
      const waterings = irrigation.waterings;
      const bands = listGaps(controllers, result);
      for (const { opened_us, closed_us, exact, requested_by } of waterings) {
        const label = `${exact ? "Watered" : "Watered at most"} (${requested_by})`;
        bands.push({ kind: "watering", label, from_us: opened_us, to_us: closed_us });
      }
      const visibleBands =
        bands.filter((band) => band.to_us >= result.from_us && band.from_us <= result.to_us);
      this.data = { result, bands: visibleBands };
      this.staleMarker.recordUpdate();
      this.renderValueOptions(result);
      this.renderChart();
    } catch (error) {
      if (sequence !== this.requestSequence) return;
      setTextById("chart-summary", `Cannot load the chart: ${formatError(error)}.`);
    }
  }

  /** @param {import("./types").SeriesResult} result */
  renderValueOptions({ series }) {
    const { value } = this.valueSelect;
    const labels = series.map(({ name, unit }) => (unit ? `${name} (${unit})` : name));
    this.valueSelect.replaceChildren(
      ...labels.map((label) => new Option(label, label, false, label === value)));
    this.valueSelect.hidden = series.length === 0;
  }

  renderChart() {
    if (!this.data || !this.dialog.open) return;
    const { result, bands } = this.data;
    const { points, unit } =
      result.series[this.valueSelect.selectedIndex] || { points: [], unit: "" };
    drawChart(getElement("chart", HTMLElement), result, points, bands);
    const values = points.map(([, value]) => value);
    /** @param {number} value */
    const formatAmount = (value) => formatValue({ value, unit });
    /** @param {Band["kind"]} kind */
    const countBands = (kind) => bands.filter((band) => band.kind === kind).length;
    setTextById("chart-summary", [
      values.length === 0 ? "No decoded values in this period."
        : `${formatCount(values.length, result.sampled ? "sample" : "reading")} from ` +
          `${formatAmount(Math.min(...values))} to ${formatAmount(Math.max(...values))}, ` +
          `the last ${formatAmount(values[values.length - 1])}.`,
      `${formatCount(countBands("watering"), "watering")},`,
      `${formatCount(countBands("gap"), "gap")}.`,
      result.undecoded_us.length > 0
        ? `No codec of codecs.json fits ${formatCount(result.undecoded_us.length, "reading")}.`
        : "",
    ].join(" ").trim());
  }
}
