// The field in metres, on one canvas and without tiles.
/* global L */

import { createElement, createLegendItem, getElement } from "../shared/elements.js";
import { setTextById } from "./dom.js";
import { KEY_STATES, formatCount, formatName } from "./format.js";
import { LINK_LEGEND, LinkLayer } from "./link_layer.js";
import { describeValve } from "./valves.js";

/** @typedef {import("./types").Controller} Controller */
/** @typedef {import("./types").Site} Site */
/** @typedef {{marker: L.CircleMarker, controller: Controller, styleKey: string}} Entry */

const COLORS = { current: "#58a685", behind: "#e08a00", never_seen: "#66727d", revoked: "#c0332b" };
const PUMP_COLOR = "#1d6a8a";
const OPEN_RING = { label: "Valve open", color: "#0b63e5" };
const DOUBT_RING = { label: "Valve unconfirmed", color: "#b0179b" };
const VIEW_OPTIONS = { padding: [24, 24], maxZoom: 0, animate: false };

/** @param {Site} site */
function hasPosition(site) {
  return site.x_m !== null && site.y_m !== null;
}

/**
 * @param {Site} site
 * @returns {L.LatLng}
 */
function getPosition(site) {
  return [Number(site.y_m), Number(site.x_m)];
}

function renderLegend() {
  const states = /** @type {import("./types").KeyState[]} */ (Object.keys(COLORS));
  const entries = states.map((state) => ({ label: KEY_STATES[state].label, color: COLORS[state] }));
  entries.push({ label: "Pump", color: PUMP_COLOR }, OPEN_RING, DOUBT_RING, LINK_LEGEND);
  getElement("legend", HTMLElement).append(...entries.map(createLegendItem));
}

export class ControllerMap {
  /** @param {(id: number) => void} onSelect */
  constructor(onSelect) {
    this.onSelect = onSelect;
    /** @type {Map<number, Entry>} */
    this.entries = new Map();
    this.markerRadius = 0;
    this.selectedId = 0;
    this.map = L.map("map", {
      crs: L.CRS.Simple, renderer: L.canvas({ tolerance: 2 }), attributionControl: false,
      center: [0, 0], zoom: 0, minZoom: -10, maxZoom: 3, zoomSnap: 0.1,
    });
    // Above the canvas, so that moving these two markers does not redraw it.
    const overlay = L.svg({ pane: "markerPane" });
    this.pumpMarker = L.circleMarker([0, 0], {
      radius: 9, color: "white", weight: 2, fillColor: PUMP_COLOR, fillOpacity: 1,
      interactive: false, renderer: overlay,
    });
    this.selectionMarker = L.circleMarker([0, 0], {
      radius: 12, color: "#1b2530", weight: 2, fill: false, interactive: false, renderer: overlay,
    });
    this.linkLayer = new LinkLayer(this.map);
    L.control.scale({ imperial: false }).addTo(this.map);
    renderLegend();
    new ResizeObserver(() => this.map.invalidateSize()).observe(getElement("map", HTMLElement));
  }

  /**
   * Adds, moves and removes markers. highlightControllers() then styles them.
   * @param {import("./types").ControllerTable} table
   */
  setTable({ pump, controllers }) {
    const positioned = controllers.filter(hasPosition);
    if (this.entries.size === 0 && positioned.length > 0) {
      this.map.invalidateSize();
      this.map.fitBounds([pump, ...positioned].filter(hasPosition).map(getPosition), VIEW_OPTIONS);
    }
    this.markerRadius = Math.max(2, Math.min(6, Math.round(120 / Math.sqrt(positioned.length))));
    const entries = new Map(positioned.map((row) => [row.id, this.updateEntry(row)]));
    for (const [id, { marker }] of this.entries) {
      if (!entries.has(id)) marker.remove();
    }
    this.entries = entries;
    this.renderSelection();
    if (hasPosition(pump)) this.pumpMarker.setLatLng(getPosition(pump)).addTo(this.map);
    const sites = [pump, ...positioned].filter(hasPosition);
    this.linkLayer.setLinks(positioned, new Map(sites.map((site) => [site.id, getPosition(site)])));

    const missingCount = controllers.length - positioned.length;
    const note = `Not shown: ${formatCount(missingCount, "controller")} without a position.`;
    setTextById("map-note", missingCount > 0 ? note : "");
  }

  /**
   * Dims all other controllers. Only markers whose style changes are redrawn.
   * @param {Controller[]} matches
   */
  highlightControllers(matches) {
    const ids = new Set(matches.map(({ id }) => id));
    for (const [id, entry] of this.entries) {
      const { state, valve_state: { position } } = entry.controller;
      const fillOpacity = ids.has(id) ? 1 : 0.12;
      const radius = this.markerRadius + (state === "current" ? 0 : 1.5);
      const styleKey = `${state} ${position} ${fillOpacity} ${radius}`;
      if (styleKey === entry.styleKey) continue;
      entry.styleKey = styleKey;
      const stroke = position !== "closed";
      const { color } = position === "open" ? OPEN_RING : DOUBT_RING;
      entry.marker.setStyle(
        { fillColor: COLORS[state], fillOpacity, radius, stroke, color, opacity: fillOpacity });
      if (state !== "current" || stroke) entry.marker.bringToFront();
    }
  }

  /** @param {number} id */
  selectController(id) {
    this.selectedId = id;
    this.renderSelection();
    const entry = this.entries.get(id);
    if (entry) this.map.panInside(getPosition(entry.controller), VIEW_OPTIONS);
  }

  renderSelection() {
    const entry = this.entries.get(this.selectedId);
    if (entry) this.selectionMarker.setLatLng(getPosition(entry.controller)).addTo(this.map);
    else this.selectionMarker.remove();
  }

  /** @param {Controller} controller */
  updateEntry(controller) {
    const entry = this.entries.get(controller.id) || this.createEntry(controller);
    if (controller.x_m !== entry.controller.x_m || controller.y_m !== entry.controller.y_m) {
      entry.marker.setLatLng(getPosition(controller));
    }
    entry.controller = controller;
    return entry;
  }

  /**
   * @param {Controller} controller
   * @returns {Entry}
   */
  createEntry(controller) {
    const marker = L.circleMarker(getPosition(controller), { stroke: false }).addTo(this.map);
    const entry = { marker, controller, styleKey: "" };
    marker.bindTooltip(() => createElement("span",
      `${formatName(entry.controller)}: ${describeValve(entry.controller.valve_state).label}`));
    marker.on("click", () => this.onSelect(controller.id));
    return entry;
  }
}
