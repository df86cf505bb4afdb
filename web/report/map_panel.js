import { createLegendItem, getElement } from "../shared/elements.js";
import { FieldMap } from "./field_map.js";
import { classifyNode, getEpochAt } from "./layers.js";

const PLAYBACK_DURATION_MS = 6000;

/**
 * @param {ReportNode} node
 * @param {number} time
 */
function describeNode(node, time) {
  const epoch = getEpochAt(node, time);
  return [
    node.pump_id === 0 ? `Pump ${node.id}` : `Controller ${node.id} of pump ${node.pump_id}`,
    node.site,
    `(${node.x_m}, ${node.y_m}) m`,
    epoch === null ? "stopped" : `epoch ${epoch}`,
    node.battery_life_years !== null && `battery life ${node.battery_life_years} years`,
    node.max_latency_s !== null && `maximum latency ${node.max_latency_s} s`,
  ].filter(Boolean).join(" · ");
}

/**
 * @param {ReportNode[]} nodes
 * @param {string} layer
 * @param {number} time
 * @returns {import("./field_map.js").NodeGroups}
 */
function groupNodes(nodes, layer, time) {
  const groups = new Map();
  for (const node of nodes) {
    const category = classifyNode(layer, node, time);
    if (!groups.has(category)) groups.set(category, []);
    groups.get(category).push(node);
  }
  return [...groups].sort(([left], [right]) => left.order - right.order);
}

/** @param {RunReport} report */
function listTimeRanges(report) {
  const ranges = report.rotations.map(({ trigger, at_s, adoption_s }) => (
    { label: `${trigger} at ${at_s} s`, start: at_s, length: adoption_s.max * 1.05 + 0.05 }));
  return [...ranges, { label: "Whole run", start: 0, length: report.end_s }];
}

/**
 * @param {HTMLInputElement} slider
 * @param {() => void} onChange
 */
function bindPlayButton(slider, onChange) {
  const button = getElement("play", HTMLButtonElement);
  let frameRequest = 0;
  const stopPlayback = () => {
    cancelAnimationFrame(frameRequest);
    frameRequest = 0;
    button.textContent = "Play";
  };
  const startPlayback = () => {
    const startedAt = performance.now() - (slider.valueAsNumber % 1) * PLAYBACK_DURATION_MS;
    const renderFrame = () => {
      slider.valueAsNumber = (performance.now() - startedAt) / PLAYBACK_DURATION_MS;
      onChange();
      if (slider.valueAsNumber < 1) frameRequest = requestAnimationFrame(renderFrame);
      else stopPlayback();
    };
    button.textContent = "Pause";
    renderFrame();
  };
  button.addEventListener("click", () => (frameRequest ? stopPlayback() : startPlayback()));
  slider.addEventListener("input", stopPlayback);
}

/**
 * Connects the map to its layer selector, time slider and legend.
 * @param {RunReport} report
 * @param {ReportNode[]} nodes
 */
export function renderMapPanel(report, nodes) {
  const layerSelect = getElement("layer", HTMLSelectElement);
  const rangeSelect = getElement("time-range", HTMLSelectElement);
  const slider = getElement("time", HTMLInputElement);
  const ranges = listTimeRanges(report);
  for (const { label } of ranges) rangeSelect.add(new Option(label));

  const getTime = () => {
    const { start, length } = ranges[rangeSelect.selectedIndex];
    return start + length * slider.valueAsNumber;
  };
  const map = new FieldMap(getElement("map", HTMLCanvasElement), nodes, (node) => {
    getElement("node-details", HTMLElement).textContent = describeNode(node, getTime());
  });
  const updateMap = () => {
    const groups = groupNodes(nodes, layerSelect.value, getTime());
    map.setGroups(groups);
    getElement("time-label", HTMLElement).textContent = `${getTime().toFixed(2)} s`;
    getElement("legend", HTMLElement).replaceChildren(...groups.map(([{ label, color }, members]) =>
      createLegendItem({ label: `${label}: ${members.length.toLocaleString("en")}`, color })));
  };
  for (const control of [layerSelect, rangeSelect, slider]) {
    control.addEventListener("input", updateMap);
  }
  bindPlayButton(slider, updateMap);
  updateMap();
}
