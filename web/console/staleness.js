// Marks each view whose data is not current, and shows the time of that data.

import { setText } from "./dom.js";
import { formatError, formatTime } from "./format.js";

/** @type {Set<StaleMarker>} */
const markers = new Set();
let connectionError = "";
/** The station's clock minus the browser's. */
let clockOffsetUs = 0;

/**
 * @param {string} reason
 * @param {number} updatedUs 0 if there is no data yet.
 */
export function describeStaleness(reason, updatedUs) {
  const age = updatedUs ? ` The page shows the state at ${formatTime(updatedUs)}.` : "";
  return reason && `No live data: ${reason}.${age} Retrying…`;
}

/** @param {number} timeUs */
export function setStationClock(timeUs) {
  clockOffsetUs = timeUs - Date.now() * 1000;
}

/**
 * A failure of the page's poll makes every view stale, because that poll refreshes the others.
 * @param {string} reason Empty while the poll succeeds.
 */
export function setConnectionError(reason) {
  connectionError = reason;
  for (const marker of markers) marker.renderState();
}

export class StaleMarker {
  /** @param {HTMLElement} view Has a `.stale-notice`. Its `.snapshot` elements turn grey. */
  constructor(view) {
    this.view = view;
    this.error = "";
    this.isLoading = false;
    this.updatedUs = 0;
    markers.add(this);
  }

  /** Keeps the data of an earlier visit grey until the next result. */
  markLoading() {
    this.isLoading = true;
    this.renderState();
  }

  recordUpdate() {
    this.updatedUs = Date.now() * 1000 + clockOffsetUs;
    this.recordError("");
  }

  /** @param {unknown} error */
  recordError(error) {
    Object.assign(this, { error: formatError(error), isLoading: false });
    this.renderState();
  }

  renderState() {
    const reason = this.error || connectionError;
    this.view.classList.toggle("stale", this.isLoading || Boolean(reason));
    for (const notice of this.view.querySelectorAll(".stale-notice")) {
      setText(notice, describeStaleness(reason, this.updatedUs), "critical");
    }
  }
}
