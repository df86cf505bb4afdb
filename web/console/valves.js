// How a valve's state is shown, in the list, on the map and in the panels.

import { formatTime } from "./format.js";

/** @typedef {import("./types").ValveState} ValveState */

/** @type {Record<import("./types").ValveCommand["state"], import("./types").Tone>} */
export const COMMAND_TONES = {
  queued: "neutral", stored: "neutral", applied: "ok", expired: "warning", refused: "critical",
  cancelled: "neutral", duplicate: "warning", unknown: "critical",
};

export const CANCEL_REASONS = {
  withdrawn: "it was withdrawn",
  version_conflict: "the valve changed after the click",
  controller_restart: "the controller restarted after the click",
  other_pump: "another pump has operated the valve",
};

/** @param {Pick<import("./types").ValveCommand, "state" | "late_outcome">} command */
export function getOutcome({ state, late_outcome }) {
  return late_outcome || state;
}

const POSITION_LABELS = {
  closed: "Closed", open: "Open", opening: "Opening…", closing: "Closing…", unknown: "Unknown",
};

/**
 * @param {ValveState} state
 * @returns {{label: string, tone: import("./types").Tone}}
 */
export function describeValve({ position, closes_us, overdue }) {
  if (overdue) {
    return { label: position === "opening" ? "Open overdue" : "Close overdue", tone: "critical" };
  }
  if (position === "open") {
    const label = closes_us === null ? "Open" : `Open until ${formatTime(closes_us)}`;
    return { label, tone: "active" };
  }
  return { label: POSITION_LABELS[position], tone: position === "unknown" ? "warning" : "neutral" };
}

/**
 * Valves that need attention come first, and closed ones last.
 * @param {ValveState} state
 */
export function getValveRank({ position, overdue }) {
  return overdue ? -1 : ["unknown", "closing", "opening", "open", "closed"].indexOf(position);
}
