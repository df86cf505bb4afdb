// The progress of an update over the air, and its stragglers. Hidden while there is none.

import { getElement } from "../shared/elements.js";
import { fetchFirmware } from "./api.js";
import { DeviceList } from "./device_list.js";
import { addItemClickListener, setText, setTextById } from "./dom.js";
import { formatCount, formatName, formatNumber } from "./format.js";
import { StaleMarker } from "./staleness.js";

/** @typedef {import("./types").FirmwareProgress} FirmwareProgress */

const POLL_INTERVAL_MS = 5000;

/** @param {string} state */
export function formatImageState(state) {
  return state.replace("_", " ");
}

export class FirmwarePanel {
  /** @param {(id: number) => void} onSelect */
  constructor(onSelect) {
    this.section = getElement("firmware", HTMLElement);
    this.staleMarker = new StaleMarker(this.section);
    /** @type {DeviceList<import("./types").FirmwareStraggler>} */
    this.stragglers = new DeviceList("firmware-stragglers", ([name, detail], straggler) => {
      const { state, stored_percent } = straggler;
      setText(name, formatName(straggler));
      setText(detail, stored_percent === null ? state : `${state}, ${stored_percent}%`);
    });
    addItemClickListener("firmware-stragglers", onSelect);
    this.pollProgress();
  }

  async pollProgress() {
    try {
      this.renderProgress(await fetchFirmware());
      this.staleMarker.recordUpdate();
    } catch (error) {
      this.staleMarker.recordError(error);
    }
    setTimeout(() => this.pollProgress(), POLL_INTERVAL_MS);
  }

  /** @param {FirmwareProgress} progress */
  renderProgress({ image, controller_count, counts, straggler_count, stragglers }) {
    const finishedCount = (counts.running || 0) + (counts.cancelled || 0) +
      (counts.not_applicable || 0);
    this.section.hidden = !image || finishedCount === controller_count;
    if (!image) return;
    setTextById("firmware-heading",
      image.size_bytes > 0 ? `Update to ${image.version}` : "Cancelling the update");
    getElement("firmware-progress", HTMLProgressElement).value =
      1 - straggler_count / Math.max(controller_count, 1);
    const states = Object.entries(counts)
      .map(([state, count]) => `${formatNumber(count)} ${formatImageState(state)}`);
    setTextById("firmware-counts",
      [formatCount(controller_count, "controller"), ...states].join(" · "));
    setTextById("firmware-stragglers-heading", `Stragglers (${formatNumber(straggler_count)})`);
    this.stragglers.setDevices(stragglers, stragglers.length < straggler_count
      ? `Only the first ${formatNumber(stragglers.length)} controllers are searched.`
      : "");
  }
}
