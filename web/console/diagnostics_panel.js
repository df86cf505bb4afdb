// The selected controller's last report, and a ping that asks it for its neighbours.

import { getElement } from "../shared/elements.js";
import { pingController } from "./api.js";
import { addClickListener, renderItems, setText, setTextById } from "./dom.js";
import { formatImageState } from "./firmware_panel.js";
import { formatAge, formatCount, formatError, formatName } from "./format.js";

export class DiagnosticsPanel {
  constructor() {
    /** @type {import("./types").ControllerTable | null} */
    this.table = null;
    this.selectedId = 0;
    /** Only the result of the latest ping since the selection is shown. */
    this.pingSequence = 0;
    addClickListener("ping", () => this.sendPing());
  }

  /** @param {import("./types").ControllerTable} table */
  setTable(table) {
    this.table = table;
    this.renderReport();
  }

  /** @param {number} id */
  selectController(id) {
    this.selectedId = id;
    ++this.pingSequence;
    this.renderPing("", []);
    this.renderReport();
  }

  /** @param {number} id */
  formatDevice(id) {
    const devices = this.table ? [this.table.pump, ...this.table.controllers] : [];
    return formatName(devices.find((device) => device.id === id) || { id, site: "" });
  }

  /**
   * @param {import("./types").Diagnostics} report
   * @param {number} nowUs
   */
  describeReport(report, nowUs) {
    const { next_hop, refill_count } = report;
    return {
      "Reported": formatAge(report.reported_us, nowUs),
      "Next hop": next_hop ? this.formatDevice(next_hop) : "none",
      "Signal": next_hop ? `${report.snr_db} dB above noise` : "",
      "Route cost": next_hop ? `${Number(report.route_cost).toFixed(1)} transmissions` : "",
      "Outbox": `${report.outbox_percent}% full, ${formatCount(report.outbox_count, "message")}`,
      "To refill": refill_count > 0 ? formatCount(refill_count, "message") : "",
      "Restarts": String(report.restart_count),
      "Software": report.software_version,
      "Update": report.firmware ? formatImageState(report.firmware.state) : "",
    };
  }

  renderReport() {
    if (!this.table) return;
    const controller = this.table.controllers.find(({ id }) => id === this.selectedId);
    const fields = controller && controller.diagnostics
      ? this.describeReport(controller.diagnostics, this.table.time_us)
      : { Reported: controller ? "never" : "unknown" };
    getElement("ping", HTMLButtonElement).disabled = !controller;
    const rows = Object.entries(fields).map(([label, text]) => ({ label, text }));
    renderItems("diagnostics", rows.filter(({ text }) => text), "label", ([term, value], row) => {
      setText(term, row.label);
      setText(value, row.text);
    });
  }

  /**
   * @param {string} message
   * @param {import("./types").Neighbor[]} neighbors
   */
  renderPing(message, neighbors) {
    setTextById("ping-result", message);
    renderItems("neighbors", neighbors, "id", ([name, link], { id, snr_db, link_cost }) => {
      setText(name, this.formatDevice(id));
      setText(link, `${snr_db} dB, cost ${link_cost.toFixed(1)}`);
    });
  }

  async sendPing() {
    const sequence = ++this.pingSequence;
    this.renderPing("Waiting for the answer…", []);
    try {
      const { round_trip_ms, neighbors } = await pingController(this.selectedId);
      const count = formatCount(neighbors.length, "neighbour");
      const message = `Answered in ${round_trip_ms} ms, with ${count}.`;
      if (sequence === this.pingSequence) this.renderPing(message, neighbors);
    } catch (error) {
      const message = `The ping failed: ${formatError(error)}.`;
      if (sequence === this.pingSequence) this.renderPing(message, []);
    }
  }
}
