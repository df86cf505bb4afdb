// The status of every pump, as this pump has it from their summaries. A poll transmits nothing.

import { getElement } from "../shared/elements.js";
import { getAlarmTitle } from "./alarm_titles.js";
import { fetchJson } from "./api.js";
import { renderItems, setText, setTextById } from "./dom.js";
import { connectFarmSearch } from "./farm_search.js";
import {
  formatAge, formatCount, formatError, formatName, formatNumber, formatTime,
} from "./format.js";
import { describeStaleness } from "./staleness.js";

/** @typedef {import("./types").FarmStatus} FarmStatus */
/** @typedef {import("./types").FarmPump} FarmPump */
/** @typedef {import("./types").FarmDevice} FarmDevice */

const POLL_INTERVAL_MS = 3000;
const MAX_LISTED_COUNT = 500;

let lastUpdateUs = 0;

/** @type {Record<FarmPump["state"], [string, import("./types").Tone]>} */
const STATES = {
  reachable: ["Reachable", "ok"],
  unreachable: ["Unreachable", "critical"],
  unknown: ["Unknown", "warning"],
  never_seen: ["Never seen", "warning"],
};

const LISTS = /** @type {const} */ ([
  ["silent_controllers", "Silent controllers"],
  ["open_valves", "Open valves"],
  ["unknown_valves", "Valves in an unknown position"],
  ["low_batteries", "Low batteries"],
]);

/**
 * @param {FarmDevice} device
 * @param {number} nowUs
 */
function describeDevice(device, nowUs) {
  const { last_seen_us, closes_us, battery_percent, out_of_service } = device;
  return [
    formatName(device),
    typeof last_seen_us === "number" && `seen ${formatAge(last_seen_us, nowUs)}`,
    typeof closes_us === "number" && `closes by ${formatTime(closes_us)}`,
    battery_percent !== undefined && `${battery_percent}%`,
    out_of_service && "out of service",
  ].filter(Boolean).join(" · ");
}

/**
 * @param {FarmPump} pump
 * @param {FarmStatus} farm
 */
function describeKnowledge(pump, { pump: ownId, pumps, time_us }) {
  if (pump.controller_count === null) return "Status unknown";
  const revision = pump.site_list_revision;
  const isOwnRevision =
    pumps.some((own) => own.id === ownId && own.site_list_revision === revision);
  const age = pump.status_us === null ? "an unknown time" : formatAge(pump.status_us, time_us);
  return [
    `Status of ${age}`,
    formatCount(pump.controller_count, "controller"),
    revision ? `site list ${revision}${isOwnRevision ? "" : " (differs)"}` : "no site list",
    pump.has_current_key === false && "other key",
  ].filter(Boolean).join(" · ");
}

/** @param {import("./types").FirmwareCounts | null} firmware */
function describeFirmware(firmware) {
  if (!firmware) return "";
  const { serial, counts, unknown_pumps = [] } = firmware;
  return [
    `Firmware serial ${serial}`,
    ...Object.entries(counts)
      .map(([state, count]) => `${formatNumber(count)} ${state.replace("_", " ")}`),
    ...unknown_pumps.map((id) => `unknown at pump ${id}`),
  ].join(" · ");
}

/**
 * @param {Element[]} fields
 * @param {FarmPump} pump
 * @param {FarmStatus} farm
 */
function renderPump([name, badge, knowledge, alarms, firmware, ...lists], pump, farm) {
  const [label, tone] = STATES[pump.state];
  setText(name, `Pump ${pump.id}${pump.site && ` · ${pump.site}`}`);
  if (pump.id === farm.pump) setText(badge, "This pump", "active");
  else if (pump.out_of_service) setText(badge, `${label}, out of service`, "neutral");
  else setText(badge, label, tone);
  setText(knowledge, describeKnowledge(pump, farm));
  const isCurrent = pump.id === farm.pump || pump.state === "reachable";
  const titles = (pump.alarms || []).map(getAlarmTitle).join("\n");
  if (isCurrent && pump.alarms) {
    setText(alarms, titles ? `Alarms:\n${titles}` : "No alarm", titles ? "warning" : "neutral");
  } else {
    setText(alarms, `Alarms unknown${titles && `. Last reported:\n${titles}`}`, "neutral");
  }
  const counts = describeFirmware(pump.firmware);
  setText(firmware, isCurrent ? counts : counts && `Last reported: ${counts}`);
  LISTS.forEach(([key, title], index) => {
    const devices = pump[key];
    const lines = (devices || []).slice(0, MAX_LISTED_COUNT)
      .map((device) => describeDevice(device, farm.time_us));
    if (devices && devices.length > lines.length) {
      lines.push(`And ${formatNumber(devices.length - lines.length)} more`);
    }
    if (!isCurrent && lines.length > 0) lines.unshift("Last reported:");
    const count = devices && isCurrent ? formatNumber(devices.length) : "unknown";
    setText(lists[2 * index], `${title}: ${count}`);
    setText(lists[2 * index + 1], lines.join("\n"));
  });
}

/** @param {FarmStatus} farm */
function renderFarm(farm) {
  lastUpdateUs = farm.time_us;
  const reachableCount = farm.pumps.filter(({ state }) => state === "reachable").length;
  setTextById("farm-summary", `${reachableCount} of ${formatCount(farm.pumps.length, "pump")} ` +
    `reachable from pump ${farm.pump} · updated ${formatTime(farm.time_us)}`);
  setTextById("farm-firmware", describeFirmware(farm.firmware));
  const isReachable = (/** @type {FarmPump} */ pump) => Number(pump.state === "reachable");
  const pumps = [...farm.pumps].sort((left, right) => isReachable(left) - isReachable(right));
  renderItems("pumps", pumps, "id", (fields, pump) => renderPump(fields, pump, farm));
}

async function pollFarm() {
  let errorText = "";
  try {
    renderFarm(await fetchJson("farm"));
  } catch (error) {
    errorText = describeStaleness(formatError(error), lastUpdateUs);
  }
  setTextById("connection-error", errorText);
  document.body.classList.toggle("stale", Boolean(errorText));
  setTimeout(pollFarm, POLL_INTERVAL_MS);
}

connectFarmSearch(getElement("farm-search", HTMLInputElement),
  getElement("farm-matches", HTMLElement));
pollFarm();
