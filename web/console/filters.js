import { createTextMatcher } from "../shared/search.js";

/** @typedef {import("./types").Controller} Controller */

const LOW_BATTERY_PERCENT = 20;
// Several keepalive intervals, so that one lost message does not count.
const SILENCE_THRESHOLD_US = 5 * 60e6;

/** @param {Controller} controller */
export function hasLowBattery({ state, battery_percent }) {
  return state !== "revoked" && battery_percent !== null && battery_percent < LOW_BATTERY_PERCENT;
}

/**
 * @param {Controller} controller
 * @param {number} nowUs
 */
export function isSilent({ state, last_seen_us, spare }, nowUs) {
  return state !== "revoked" && !spare && nowUs - (last_seen_us || 0) > SILENCE_THRESHOLD_US;
}

/** @param {Controller} controller */
function isStraggler({ state, spare }) {
  return state === "behind" || (state === "never_seen" && !spare);
}

/** @type {Record<string, {label: string, test: (row: Controller, nowUs: number) => boolean}>} */
export const FILTERS = {
  all: { label: "All controllers", test: () => true },
  stragglers: { label: "Key not confirmed", test: isStraggler },
  silent: { label: "Silent for 5 min", test: isSilent },
  battery: { label: "Low battery", test: hasLowBattery },
  open: { label: "Valve not closed", test: ({ valve_state }) => valve_state.position !== "closed" },
  overdue: { label: "Valve overdue", test: ({ valve_state }) => valve_state.overdue },
  revoked: { label: "Revoked", test: ({ state }) => state === "revoked" },
};

/**
 * Returns a predicate that is true if each word of `query` is in the site or block name, or is the
 * whole id of the device or of one that it replaced.
 * @param {string} query
 * @returns {(device: import("./types").Device & Partial<Controller>) => boolean}
 */
export function createMatcher(query) {
  const matchesQuery = createTextMatcher(query);
  return ({ id, site, block = "", replaced_ids = [] }) =>
    matchesQuery(`${site} ${block}`, [id, ...replaced_ids]);
}
