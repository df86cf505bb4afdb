// What the pump has recovered, awaits and has lost since its disk was lost or restored, by site.

import { getElement } from "../shared/elements.js";
import { fetchRecovery } from "./api.js";
import { addClickListener, renderItems, setText, setTextById } from "./dom.js";
import { createMatcher } from "./filters.js";
import { formatCount, formatName, formatPeriod, formatTime } from "./format.js";
import { StaleMarker } from "./staleness.js";

const MAX_ROW_COUNT = 100;
const REFRESH_INTERVAL_MS = 3000;

const dialog = getElement("recovery-dialog", HTMLDialogElement);
const search = getElement("recovery-search", HTMLInputElement);
const staleMarker = new StaleMarker(dialog);

/** @type {import("./types").RecoverySite[]} */
let sites = [];
let nextRefreshMs = 0;

/** @param {import("./types").MessagePeriod | null} period */
function describePeriod(period) {
  if (!period) return "none";
  return `${formatCount(period.message_count, "message")} ${formatPeriod(period)}`;
}

/** @param {{ from_us: number | null, to_us: number | null }} period */
function describeUnknownPeriod(period) {
  const readings = `readings ${formatPeriod(period)}`.trim();
  return `Its log is new or empty, so earlier ${readings} are unknown.`;
}

/** @param {import("./types").Recovery | null} recovery */
function describeRecovery(recovery) {
  if (!recovery) return "No disk was lost.";
  const { kind, detected_us, next_step } = recovery;
  return `The pump started with ${kind === "empty" ? "an empty" : "an older"} database at ` +
    `${formatTime(detected_us)}. The counts cover only the controllers' present logs. ` +
    `Next: ${next_step}.`;
}

function renderSites() {
  const matches = sites.map((site) => ({ ...site, id: site.controller }))
    .filter(createMatcher(search.value));
  const rows = matches.slice(0, MAX_ROW_COUNT);
  renderItems("recovery-sites", rows, "id", ([name, note, recovered, awaited, lost], site) => {
    /** @param {import("./types").MessagePeriod | null} period */
    const describeCell = (period) =>
      (site.has_reported || period ? describePeriod(period) : "unknown");
    setText(name, formatName(site));
    setText(note, [site.has_reported || site.revoked ? "" : "Has not reported yet.",
      site.revoked ? "Revoked, so it cannot send its readings again." : "",
      site.unknown ? describeUnknownPeriod(site.unknown) : "",
      site.valve_closed ? "The pump closed its valve." : ""].join(" ").trim());
    setText(recovered, describeCell(site.recovered));
    setText(awaited, describeCell(site.awaited), site.awaited ? "warning" : "neutral");
    setText(lost, site.unknown && !site.lost ? "unknown" : describeCell(site.lost),
      site.lost ? "critical" : "neutral");
  });
  const total = formatCount(matches.length, "site");
  setTextById("recovery-count",
    rows.length < matches.length ? `The first ${rows.length} of ${total}.` : `${total}.`);
}

async function loadRecovery() {
  nextRefreshMs = Infinity;
  try {
    const recovery = await fetchRecovery();
    sites = recovery ? recovery.sites : [];
    setTextById("recovery-summary", describeRecovery(recovery), "warning");
    setTextById("recovery-message", recovery ? recovery.message : "");
    staleMarker.recordUpdate();
    renderSites();
  } catch (error) {
    staleMarker.recordError(error);
  }
  nextRefreshMs = performance.now() + REFRESH_INTERVAL_MS;
}

export function refreshRecoveryDialog() {
  if (dialog.open && performance.now() >= nextRefreshMs) loadRecovery();
}

export function showRecoveryDialog() {
  dialog.showModal();
  staleMarker.markLoading();
  loadRecovery();
}

export function initializeRecoveryDialog() {
  addClickListener("hide-recovery-dialog", () => dialog.close());
  search.addEventListener("input", renderSites);
}
