import { createElement, getElement } from "../shared/elements.js";
import { createChart } from "./chart.js";
import { describeRotation, formatSeconds } from "./format.js";
import { renderCheckLists, renderRotationList, renderSiteLists } from "./lists.js";
import { MapPanel } from "./map_panel.js";

/** @param {RunReport} report */
function renderHeader(report) {
  document.title = `${report.scenario}: fieldmesh report`;
  getElement("title", HTMLElement).textContent = report.scenario;
  getElement("subtitle", HTMLElement).textContent =
    `fieldmesh ${report.backend} · seed ${report.seed} · ${report.profile} · power ${report.power}`;
  const verdict = getElement("verdict", HTMLElement);
  verdict.textContent = report.verdict[0].toUpperCase() + report.verdict.slice(1);
  const isPartial = report.exemptions.length > 0 || report.connected_node_count < report.node_count;
  verdict.className = isPartial ? "partial" : "passed";
  if (report.violations.length > 0) verdict.className = "failed";
}

/** @param {RunReport} report */
function renderFigures(report) {
  const { format } = new Intl.NumberFormat("en");
  const { readings, rotations } = report;
  const lastAdoption = Math.max(...rotations.map((rotation) => rotation.adoption_s.max));
  const figures = [
    [rotations.length > 0 ? formatSeconds(lastAdoption) : "No rotation",
      "until the last node has the new key"],
    [format(report.connected_node_count), `of ${format(report.node_count)} nodes connected`],
    [report.formed ? formatSeconds(report.formation_s) : "Not formed",
      "from power-on until 99% have a route"],
    [format(readings.delivered), `of ${format(readings.sent)} readings delivered`],
    [formatSeconds(readings.latency_s.p99), "or less for 99% of readings to arrive"],
    [`${report.energy.mean_current_ma.p50.toFixed(3)} mA`, "median current"],
  ];
  getElement("figures", HTMLElement).append(...figures.map(([value, label]) =>
    createElement("section", createElement("strong", value), createElement("p", label))));
}

/**
 * @param {ReportRotation} rotation
 * @returns {import("./chart.js").Series}
 */
function getAdoptionSeries(rotation) {
  const curve = rotation.adoption_curve;
  return {
    label: describeRotation(rotation),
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
  const charts = getElement("charts", HTMLElement);
  if (rotations.length > 0) {
    charts.append(createChart("Eligible nodes on the new key (%), by time since the event",
      rotations.map(getAdoptionSeries)));
  }
  charts.append(
    createChart("Message latency (s), by send time", [
      createSeries("Half arrive within", timeline.latency_p50_s),
      createSeries("99% arrive within", timeline.latency_p99_s),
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

function renderPage() {
  /** @type {ReportPageData} */
  const { report, key_classes, node_columns, node_rows } =
    JSON.parse(getElement("data", HTMLScriptElement).text);
  const nodes = node_rows.map((row) => /** @type {ReportNode} */ (/** @type {unknown} */ (
    Object.fromEntries(node_columns.map((column, index) => [column, row[index]])))));
  renderHeader(report);
  renderFigures(report);
  renderCharts(report);
  const map = new MapPanel(report, nodes, key_classes);
  renderCheckLists(report, map);
  renderRotationList(report.rotations, map);
  renderSiteLists(report, nodes, map);
}

renderPage();
