import { createLegendItem, getElement } from "../shared/elements.js";
import { FieldMap } from "./field_map.js";
import { describeRotation, formatCount } from "./format.js";
import { classifyNode, createKeyCategories, getKeyCategory, isStolen } from "./layers.js";

const PLAYBACK_DURATION_MS = 6000;
const BUTTON_ZOOM_FACTOR = 2;
/** The times of nodes are rounded to milliseconds. */
const TIME_RESOLUTION_S = 0.001;

/** @param {RunReport} report */
function listTimeRanges(report) {
  const ranges = report.rotations.map((rotation) => ({
    label: describeRotation(rotation),
    start: rotation.start_s,
    length: rotation.adoption_s.max + 2 * TIME_RESOLUTION_S,
  }));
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

/** Connects the map to its layer selector, time slider, legend and details. */
export class MapPanel {
  /**
   * @param {RunReport} report
   * @param {ReportNode[]} nodes
   * @param {ReportKeyClass[]} keyClasses
   */
  constructor(report, nodes, keyClasses) {
    this.keyCategories = createKeyCategories(keyClasses);
    this.layerSelect = getElement("layer", HTMLSelectElement);
    this.rangeSelect = getElement("time-range", HTMLSelectElement);
    this.slider = getElement("time", HTMLInputElement);
    this.ranges = listTimeRanges(report);
    for (const { label } of this.ranges) this.rangeSelect.add(new Option(label));
    this.map = new FieldMap(getElement("map", HTMLCanvasElement), nodes, (node) => {
      this.map.selectedNode = node;
      this.renderPanel();
    });

    for (const control of [this.layerSelect, this.rangeSelect, this.slider]) {
      control.addEventListener("input", () => this.renderPanel());
    }
    getElement("zoom-in", HTMLElement).onclick = () => this.map.zoomCenter(BUTTON_ZOOM_FACTOR);
    getElement("zoom-out", HTMLElement).onclick = () => this.map.zoomCenter(1 / BUTTON_ZOOM_FACTOR);
    getElement("zoom-reset", HTMLElement).onclick = () => this.map.resetView();
    bindPlayButton(this.slider, () => this.renderPanel());
    this.renderPanel();
  }

  /**
   * Shows the field at the last adoption.
   * @param {number} index
   */
  showRotation(index) {
    this.layerSelect.value = "epoch";
    this.map.resetView();
    this.showTime(index, 1);
  }

  /**
   * @param {number} id
   * @param {string} layer
   * @param {number} [time]
   */
  showNode(id, layer, time) {
    this.layerSelect.value = layer;
    this.map.selectedNode = this.map.nodes.find((node) => node.id === id) || null;
    if (this.map.selectedNode) this.map.centerNode(this.map.selectedNode);
    const wholeRunIndex = this.ranges.length - 1;
    if (time === undefined) this.showTime(this.rangeSelect.selectedIndex, 1);
    else this.showTime(wholeRunIndex, time / this.ranges[wholeRunIndex].length);
  }

  /** @type {(rangeIndex: number, fraction: number) => void} */
  showTime(rangeIndex, fraction) {
    this.rangeSelect.selectedIndex = rangeIndex;
    this.slider.valueAsNumber = fraction;
    this.slider.dispatchEvent(new Event("input"));
    getElement("field", HTMLElement).scrollIntoView();
  }

  renderPanel() {
    const { start, length } = this.ranges[this.rangeSelect.selectedIndex];
    const time = start + length * this.slider.valueAsNumber;
    const groups = this.groupNodes(time);
    this.map.setGroups(groups);
    getElement("time-label", HTMLElement).textContent = `${time.toFixed(2)} s`;
    getElement("legend", HTMLElement).replaceChildren(...groups.map(([{ label, color }, members]) =>
      createLegendItem({ label: `${label}: ${formatCount(members.length)}`, color })));
    const node = this.map.selectedNode;
    if (node) getElement("node-details", HTMLElement).textContent = this.describeNode(node, time);
  }

  /** @type {(time: number) => import("./field_map.js").NodeGroups} */
  groupNodes(time) {
    const groups = new Map();
    const layer = this.layerSelect.value;
    for (const node of this.map.nodes) {
      const category = classifyNode(layer, this.keyCategories, node, time);
      if (!groups.has(category)) groups.set(category, []);
      groups.get(category).push(node);
    }
    return [...groups].sort(([left], [right]) => left.order - right.order);
  }

  /** @type {(node: ReportNode, time: number) => string} */
  describeNode(node, time) {
    return [
      node.pump_id === 0 ? `Pump ${node.id}` : `Controller ${node.id} of pump ${node.pump_id}`,
      node.site,
      `(${node.x_m}, ${node.y_m}) m`,
      isStolen(node, time) && "Stolen",
      getKeyCategory(this.keyCategories, node, time).label,
      node.battery_life_years !== null && `battery life ${node.battery_life_years} years`,
      node.max_latency_s !== null && `maximum latency ${node.max_latency_s} s`,
    ].filter(Boolean).join(" · ");
  }
}
