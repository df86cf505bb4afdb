// The searchable, sortable table. Only one page of rows is in the document at a time.

import { createElement, getElement } from "../shared/elements.js";
import { addClickListener, addItemClickListener, renderItems, setText, setTextById }
  from "./dom.js";
import { FILTERS, createMatcher, hasLowBattery, isSilent } from "./filters.js";
import { KEY_STATES, formatAge, formatName, formatNumber } from "./format.js";
import { describeValve, getValveRank } from "./valves.js";
import { loadViewState, saveViewState } from "./view_state.js";

/** @typedef {import("./types").Controller} Controller */

const PAGE_ROW_COUNT = 50;
const COLLATOR = new Intl.Collator(undefined, { numeric: true });

/** @type {[keyof Controller, string][]} */
const COLUMNS = [
  ["site", "Site"], ["id", "Id"], ["last_seen_us", "Last seen"],
  ["battery_percent", "Battery"], ["epoch", "Epoch"], ["state", "Key"], ["valve_state", "Valve"],
];

/**
 * Unknown values come last in both directions.
 * @param {keyof Controller} field
 * @param {number} direction 1 or -1.
 * @returns {(left: Controller, right: Controller) => number}
 */
function createComparator(field, direction) {
  if (field === "valve_state") {
    return (left, right) => direction * (getValveRank(left[field]) - getValveRank(right[field]));
  }
  return ({ [field]: left }, { [field]: right }) => {
    if (left === null || right === null) return Number(left === null) - Number(right === null);
    if (typeof left === "string") return direction * COLLATOR.compare(left, String(right));
    return direction * (Number(left) - Number(right));
  };
}

/**
 * @param {Element[]} fields
 * @param {Controller} controller
 * @param {number} nowUs
 */
function renderRow([site, id, lastSeen, battery, epoch, key, valve], controller, nowUs) {
  const { last_seen_us, battery_percent, state } = controller;
  /** @param {boolean} isWarning */
  const getTone = (isWarning) => (isWarning ? "warning" : "neutral");
  setText(site, formatName(controller));
  setText(id, String(controller.id));
  setText(lastSeen, formatAge(last_seen_us, nowUs), getTone(isSilent(controller, nowUs)));
  setText(battery, battery_percent === null ? "–" : `${battery_percent}%`,
    getTone(hasLowBattery(controller)));
  setText(epoch, controller.epoch === null ? "–" : String(controller.epoch));
  const isSpare = controller.spare && state !== "revoked";
  setText(key, isSpare ? "Spare" : KEY_STATES[state].label, KEY_STATES[state].tone);
  const { label, tone } = describeValve(controller.valve_state);
  setText(valve, label, tone);
}

export class ControllerList {
  /**
   * @param {(id: number) => void} onSelect
   * @param {(matches: Controller[]) => void} onMatches
   */
  constructor(onSelect, onMatches) {
    this.onMatches = onMatches;
    /** @type {Controller[]} */
    this.controllers = [];
    /** @type {Controller[]} */
    this.matches = [];
    this.nowUs = 0;
    const view = loadViewState();
    this.sortField = view.sortField || "site";
    this.sortDirection = view.sortDirection || 1;
    this.pageIndex = view.pageIndex || 0;
    this.selectedId = 0;

    this.body = getElement("rows", HTMLElement);
    this.search = getElement("search", HTMLInputElement);
    this.filter = getElement("filter", HTMLSelectElement);
    for (const name in FILTERS) this.filter.add(new Option(FILTERS[name].label, name));
    this.search.value = view.search || "";
    if (view.filter && view.filter in FILTERS) this.filter.value = view.filter;
    this.headers = COLUMNS.map(([field, label]) => this.createHeader(field, label));
    getElement("columns", HTMLElement).append(...this.headers);

    this.search.addEventListener("input", () => this.showPage(0));
    this.filter.addEventListener("change", () => this.showPage(0));
    this.body.addEventListener("keydown", (event) => this.moveFocus(event));
    addClickListener("previous-page", () => this.showPage(this.pageIndex - 1));
    addClickListener("next-page", () => this.showPage(this.pageIndex + 1));
    addItemClickListener("rows", onSelect);
  }

  /** @param {import("./types").ControllerTable} table */
  setTable({ controllers, time_us }) {
    this.controllers = controllers;
    this.nowUs = time_us;
    this.updateMatches();
  }

  /** @param {number} id */
  selectController(id) {
    this.selectedId = id;
    this.renderPage();
  }

  focusSelectedRow() {
    const buttons = [...this.body.querySelectorAll("button")];
    (buttons.find((button) => button.tabIndex === 0) || this.search).focus();
  }

  /**
   * @param {keyof Controller} field
   * @param {string} label
   */
  createHeader(field, label) {
    const button = createElement("button", label);
    button.className = "link";
    button.addEventListener("click", () => {
      this.sortDirection = field === this.sortField ? -this.sortDirection : 1;
      this.sortField = field;
      this.showPage(0);
    });
    return createElement("th", button);
  }

  /** @param {KeyboardEvent} event */
  moveFocus(event) {
    const buttons = [...this.body.querySelectorAll("button")];
    const index = buttons.findIndex((button) => button === event.target);
    /** @type {Record<string, number>} */
    const targets = { ArrowUp: index - 1, ArrowDown: index + 1, Home: 0, End: buttons.length - 1 };
    const target = buttons[targets[event.key]];
    if (!target) return;
    event.preventDefault();
    target.focus();
    this.renderPage();
  }

  /** @param {number} pageIndex */
  showPage(pageIndex) {
    this.pageIndex = pageIndex;
    const { search, filter, sortField, sortDirection } = this;
    saveViewState(
      { search: search.value, filter: filter.value, sortField, sortDirection, pageIndex });
    this.updateMatches();
    getElement("table-viewport", HTMLElement).scrollTop = 0;
  }

  updateMatches() {
    const matchesQuery = createMatcher(this.search.value);
    const { test } = FILTERS[this.filter.value];
    this.matches = this.controllers
      .filter((controller) => test(controller, this.nowUs) && matchesQuery(controller))
      .sort(createComparator(this.sortField, this.sortDirection));
    const order = this.sortDirection > 0 ? "ascending" : "descending";
    COLUMNS.forEach(([field], index) =>
      this.headers[index].setAttribute("aria-sort", field === this.sortField ? order : "none"));
    this.renderPage();
    this.onMatches(this.matches);
  }

  renderPage() {
    const lastPageIndex = Math.max(0, Math.ceil(this.matches.length / PAGE_ROW_COUNT) - 1);
    this.pageIndex = Math.max(0, Math.min(this.pageIndex, lastPageIndex));
    const start = this.pageIndex * PAGE_ROW_COUNT;
    const rows = this.matches.slice(start, start + PAGE_ROW_COUNT);
    renderItems("rows", rows, "id", (fields, controller) => {
      renderRow(fields, controller, this.nowUs);
      fields[0].setAttribute("aria-current", String(controller.id === this.selectedId));
    });
    this.updateTabStop();

    const range = `${formatNumber(start + 1)}–${formatNumber(start + rows.length)}`;
    const total = formatNumber(this.matches.length);
    setTextById("row-range", rows.length > 0 ? `${range} of ${total}` : "No controller matches.");
    getElement("previous-page", HTMLButtonElement).disabled = this.pageIndex === 0;
    getElement("next-page", HTMLButtonElement).disabled = this.pageIndex === lastPageIndex;
  }

  /** The rows have one tab stop: the focused row, else the selected one, else the first. */
  updateTabStop() {
    const buttons = this.body.querySelectorAll("button");
    const tabStop = this.body.querySelector(":focus") ||
      this.body.querySelector("[aria-current=true]") || buttons[0];
    for (const button of buttons) button.tabIndex = button === tabStop ? 0 : -1;
  }
}
