// Which periods of the selected controller's history this pump can prove complete.

import { fetchCoverage } from "./api.js";
import { renderItems, setText, setTextById } from "./dom.js";
import { formatCount, formatError, formatPeriod } from "./format.js";

/** @typedef {import("./types").CoverageInterval} CoverageInterval */

const REFRESH_INTERVAL_MS = 10000;
const MAX_ROW_COUNT = 8;

/** @type {Record<CoverageInterval["state"], {label: string, tone: import("./types").Tone}>} */
export const COVERAGE_STATES = {
  complete: { label: "Complete", tone: "ok" },
  pending: { label: "Awaited", tone: "warning" },
  elsewhere: { label: "On another pump", tone: "neutral" },
  missing: { label: "Lost", tone: "critical" },
  unverified: { label: "Unverified", tone: "neutral" },
  standby: { label: "Stored as a standby", tone: "ok" },
  pruned: { label: "Pruned", tone: "neutral" },
};

/**
 * Joins adjacent intervals of one state and holder.
 * @param {CoverageInterval[]} intervals Oldest first.
 * @returns {CoverageInterval[]} Newest first.
 */
function joinIntervals(intervals) {
  /** @type {CoverageInterval[]} */
  const joined = [];
  for (const interval of intervals) {
    const [last] = joined;
    if (!last || last.state !== interval.state || last.holder !== interval.holder) {
      joined.unshift({ ...interval });
      continue;
    }
    last.to_us = interval.to_us;
    last.message_count = (last.message_count || 0) + (interval.message_count || 0);
  }
  return joined;
}

/** @param {CoverageInterval} interval */
function describeInterval(interval) {
  const { state, message_count, holder } = interval;
  const bound = state === "missing" ? "at least " : "";
  return [message_count ? bound + formatCount(message_count, "message") : "",
    state === "elsewhere" && holder ? `on pump ${holder}` : "",
    formatPeriod(interval)].filter(Boolean).join(" ");
}

/** @param {CoverageInterval[]} intervals */
function renderIntervals(intervals) {
  const joined = joinIntervals(intervals);
  const rows = joined.slice(0, MAX_ROW_COUNT).map((interval, index) => ({ ...interval, index }));
  renderItems("coverage", rows, "index", ([state, description], row) => {
    const isAfterLastReport = row.state === "unverified" && row.from_us && !row.to_us;
    setText(state, isAfterLastReport ? "Not reported yet" : COVERAGE_STATES[row.state].label,
      COVERAGE_STATES[row.state].tone);
    setText(description, describeInterval(row));
  });
  const omittedCount = joined.length - rows.length;
  setTextById("coverage-note", omittedCount > 0
    ? `“fieldmesh-station coverage” lists ${formatCount(omittedCount, "earlier period")}.` : "");
}

export class CoveragePanel {
  constructor() {
    this.selectedId = 0;
    this.requestSequence = 0;
    this.nextRefreshMs = 0;
  }

  setTable() {
    if (this.selectedId && performance.now() >= this.nextRefreshMs) this.refreshPanel();
  }

  /** @param {number} id */
  selectController(id) {
    this.selectedId = id;
    renderIntervals([]);
    this.refreshPanel();
  }

  async refreshPanel() {
    const sequence = ++this.requestSequence;
    this.nextRefreshMs = Infinity;
    const result = await fetchCoverage(this.selectedId).catch(formatError);
    if (sequence !== this.requestSequence) return;
    this.nextRefreshMs = performance.now() + REFRESH_INTERVAL_MS;
    renderIntervals(typeof result === "string" ? [] : result);
    if (typeof result === "string") setTextById("coverage-note", `Unknown: ${result}.`);
  }
}
