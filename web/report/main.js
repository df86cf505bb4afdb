import { createElement, getElement } from "../shared/elements.js";
import { createChart, MAX_SERIES_COUNT } from "./chart.js";
import { appendTable } from "./dom.js";
import { renderMapPanel } from "./map_panel.js";

/** @param {number} seconds */
function formatSeconds(seconds) {
  return `${seconds.toFixed(seconds < 1 ? 3 : 2)} s`;
}

/** @param {RunReport} report */
function renderHeader(report) {
  document.title = `${report.scenario}: fieldmesh report`;
  getElement("title", HTMLElement).textContent = report.scenario;
  getElement("subtitle", HTMLElement).textContent =
    `fieldmesh ${report.backend} · seed ${report.seed} · ${report.profile} · power ${report.power}`;
  const count = Object.values(report.violation_counts).reduce((sum, value) => sum + value, 0);
  const verdict = getElement("verdict", HTMLElement);
  verdict.textContent = count === 0 ? "Every promise held" : `Violations: ${count}`;
  if (report.inconclusive) verdict.textContent = "No verdict: the host was overloaded";
  verdict.className = count === 0 ? "passed" : "failed";
  getElement("violations", HTMLElement).hidden = count === 0;
}

/** @param {RunReport} report */
function renderFigures(report) {
  const { format } = new Intl.NumberFormat("en");
  const { readings, rotations } = report;
  const lastAdoption = Math.max(...rotations.map((rotation) => rotation.adoption_s.max));
  const figures = [
    [rotations.length > 0 ? formatSeconds(lastAdoption) : "No rotation", "last adoption"],
    [format(report.connected_node_count), `of ${format(report.node_count)} nodes connected`],
    [report.formed ? formatSeconds(report.formation_s) : "Not formed", "cold start to 99% routed"],
    [format(readings.delivered), `of ${format(readings.sent)} readings delivered`],
    [formatSeconds(readings.latency_s.p99), "reading latency, p99"],
    [`${report.energy.mean_current_ma.p50.toFixed(3)} mA`, "median current"],
  ];
  getElement("figures", HTMLElement).append(...figures.map(([value, label]) =>
    createElement("section", createElement("strong", value), createElement("p", label))));
}

/**
 * @param {ReportRotation} rotation
 * @returns {import("./chart.js").Series}
 */
function getAdoptionSeries({ trigger, at_s, adoption_curve: curve }) {
  return {
    label: `${trigger} at ${at_s} s`,
    points: curve.adoption_s.map((delay, index) => [delay, index * curve.step_percent]),
  };
}

/** @param {RunReport} report */
function renderCharts({ timeline, rotations }) {
  /** @type {(label: string, values: (number | null)[]) => import("./chart.js").Series} */
  const createSeries = (label, values) => ({
    label,
    points: values.flatMap((value, index) =>
      value === null ? [] : [[index * timeline.interval_s, value]]),
  });
  const slowest = [...rotations].sort((left, right) => right.adoption_s.max - left.adoption_s.max);
  const charts = getElement("charts", HTMLElement);
  if (rotations.length > 0) {
    charts.append(createChart("Eligible nodes on the new key (%), by time since the event",
      slowest.slice(0, MAX_SERIES_COUNT).map(getAdoptionSeries)));
  }
  charts.append(
    createChart("Message latency (s), by send time", [
      createSeries("p50", timeline.latency_p50_s),
      createSeries("p99", timeline.latency_p99_s),
    ]),
    createChart("Messages per second", [
      createSeries("Sent", timeline.sent_per_s),
      createSeries("Delivered", timeline.delivered_per_s),
    ]),
    createChart("Frames and collisions per second", [
      createSeries("Frames", timeline.frames_per_s),
      createSeries("Collisions", timeline.collisions_per_s),
    ]));
}

/** @param {RunReport} report */
function renderEventTables(report) {
  appendTable(getElement("violations", HTMLElement), ["Check", "Time", "Node", "Description"],
    report.violations.map(({ check, t, node, message }) =>
      [check, formatSeconds(t), node || "", message]));
  appendTable(getElement("rotations", HTMLElement),
    ["Event", "Adopted", "Median", "Last", "Floor", "Hops", "Retired", "Frames per node",
      "Reading p99"],
    report.rotations.map((rotation) => [
      `${rotation.trigger} at ${rotation.at_s} s`,
      `${rotation.adopted_count} of ${rotation.eligible_count}`,
      formatSeconds(rotation.adoption_s.p50),
      formatSeconds(rotation.adoption_s.max),
      formatSeconds(rotation.floor_s),
      rotation.max_hop_count,
      formatSeconds(rotation.retirement_s.max),
      rotation.frames_per_node,
      formatSeconds(rotation.reading_latency_s.p99),
    ]));
}

/** @param {ReportNode[]} nodes */
function renderSiteTables(nodes) {
  const headers = ["Id", "Site", "Pump", "x (m)", "y (m)"];
  const listCells = (/** @type {ReportNode} */ node) =>
    [node.id, node.site, node.pump_id, node.x_m, node.y_m];
  const getLifeYears = (/** @type {ReportNode} */ node) =>
    (node.battery_life_years === null ? Infinity : node.battery_life_years);
  const shortLived = nodes.filter((node) => getLifeYears(node) < 5)
    .sort((left, right) => getLifeYears(left) - getLifeYears(right));
  appendTable(getElement("battery", HTMLElement), [...headers, "Battery life (years)"],
    shortLived.map((node) => [...listCells(node), getLifeYears(node)]));
  appendTable(getElement("unreachable", HTMLElement), headers,
    nodes.filter((node) => !node.is_connected).map(listCells));
}

function renderPage() {
  /** @type {ReportPageData} */
  const { report, node_columns, node_rows } =
    JSON.parse(getElement("data", HTMLScriptElement).text);
  const nodes = node_rows.map((row) => /** @type {ReportNode} */ (/** @type {unknown} */ (
    Object.fromEntries(node_columns.map((column, index) => [column, row[index]])))));
  renderHeader(report);
  renderFigures(report);
  renderMapPanel(report, nodes);
  renderCharts(report);
  renderEventTables(report);
  renderSiteTables(nodes);
}

renderPage();
