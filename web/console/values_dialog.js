// The latest values of each controller.

import { getElement } from "../shared/elements.js";
import { fetchJson } from "./api.js";
import {
  addClickListener, addItemClickListener, renderItems, setText, setTextById,
} from "./dom.js";
import { createMatcher } from "./filters.js";
import { formatAge, formatCount, formatName, formatReading } from "./format.js";
import { StaleMarker } from "./staleness.js";

const MAX_ROW_COUNT = 200;
const REFRESH_INTERVAL_MS = 15000;

export class ValuesDialog {
  /** @param {(id: number) => void} showChart */
  constructor(showChart) {
    this.dialog = getElement("values-dialog", HTMLDialogElement);
    this.staleMarker = new StaleMarker(this.dialog);
    this.search = getElement("values-search", HTMLInputElement);
    /** @type {import("./types").Reading[]} */
    this.readings = [];
    this.nowUs = 0;
    this.nextRefreshMs = 0;
    addClickListener("show-values-dialog", () => {
      this.dialog.showModal();
      this.staleMarker.markLoading();
      this.loadReadings();
    });
    addClickListener("hide-values-dialog", () => this.dialog.close());
    addItemClickListener("values", showChart);
    this.search.addEventListener("input", () => this.renderReadings());
  }

  /** @param {import("./types").ControllerTable} table */
  setTable({ time_us }) {
    this.nowUs = time_us;
    if (this.dialog.open && performance.now() >= this.nextRefreshMs) this.loadReadings();
  }

  async loadReadings() {
    this.nextRefreshMs = performance.now() + REFRESH_INTERVAL_MS;
    try {
      this.readings = (await fetchJson("latest")).readings;
      this.staleMarker.recordUpdate();
      this.renderReadings();
    } catch (error) {
      this.staleMarker.recordError(error);
    }
  }

  renderReadings() {
    const matches = this.readings.map((reading) => ({ ...reading, id: reading.controller }))
      .filter(createMatcher(this.search.value));
    const rows = matches.slice(0, MAX_ROW_COUNT);
    renderItems("values", rows, "id", ([name, age, values], reading) => {
      setText(name, formatName(reading));
      setText(age, formatAge(reading.sent_us || reading.received_us, this.nowUs));
      setText(values, formatReading(reading), reading.decode_error ? "warning" : "neutral");
    });
    const total = formatCount(matches.length, "controller");
    setTextById("values-count", rows.length < matches.length
      ? `The first ${rows.length} of ${total} with readings.` : `${total} with readings.`);
  }
}
