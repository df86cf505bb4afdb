// Searches the sites of the whole farm, and names the pump of each match.

import { fetchJson } from "./api.js";
import { setText } from "./dom.js";
import { formatError, formatName, formatNumber } from "./format.js";

/** @typedef {import("./types").Device} Device */
/** @typedef {{match_count: number, sites: (Device & {pump: Device})[]}} SearchResult */

const TYPING_DELAY_MS = 250;
const MAX_SHOWN_COUNT = 5;

/** @param {Device & {pump: Device}} site */
function describeMatch(site) {
  const { id, site: name } = site.pump;
  return site.id === id
    ? `${formatName(site)} is pump ${id}.`
    : `${formatName(site)} belongs to pump ${id}${name && ` (${name})`}.`;
}

/**
 * @param {string} text
 * @param {number} omittedPumpId
 */
async function describeMatches(text, omittedPumpId) {
  /** @type {SearchResult} */
  const { match_count, sites } = await fetchJson(`farm/sites?search=${encodeURIComponent(text)}`);
  const matches = sites.filter(({ pump }) => pump.id !== omittedPumpId);
  const lines = matches.slice(0, MAX_SHOWN_COUNT).map(describeMatch);
  const unlistedCount = match_count - sites.length;
  const hiddenCount = matches.length - lines.length + unlistedCount;
  if (omittedPumpId && unlistedCount > 0) {
    lines.push(`Other pumps may have up to ${formatNumber(hiddenCount)} more.`);
  } else if (hiddenCount > 0) {
    lines.push(`And ${formatNumber(hiddenCount)} more.`);
  }
  return lines.join("\n") || (omittedPumpId ? "" : "No site of the farm matches.");
}

/**
 * @param {HTMLInputElement} input
 * @param {HTMLElement} output
 * @param {() => number} getOmittedPumpId The pump whose matches are already listed, or 0. Called
 *   once the typing pauses.
 */
export function connectFarmSearch(input, output, getOmittedPumpId = () => 0) {
  let timer = 0;
  input.addEventListener("input", () => {
    const { value } = input;
    clearTimeout(timer);
    setText(output, "");
    timer = setTimeout(async () => {
      if (!value.trim()) return;
      const text = await describeMatches(value.trim(), getOmittedPumpId())
        .catch((error) => `Cannot search the farm: ${formatError(error)}.`);
      if (input.value === value) setText(output, text);
    }, TYPING_DELAY_MS);
  });
}
