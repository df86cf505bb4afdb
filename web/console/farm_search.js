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

/** @param {string} text */
async function describeMatches(text) {
  /** @type {SearchResult} */
  const { match_count, sites } = await fetchJson(`farm/sites?search=${encodeURIComponent(text)}`);
  const lines = sites.slice(0, MAX_SHOWN_COUNT).map(describeMatch);
  const hiddenCount = match_count - lines.length;
  if (hiddenCount > 0) lines.push(`And ${formatNumber(hiddenCount)} more.`);
  return lines.join("\n") || "No site of the farm matches.";
}

/**
 * @param {HTMLInputElement} input
 * @param {HTMLElement} output
 * @param {() => boolean} isNeeded Asked once the typing pauses.
 */
export function connectFarmSearch(input, output, isNeeded = () => true) {
  let timer = 0;
  input.addEventListener("input", () => {
    const { value } = input;
    clearTimeout(timer);
    setText(output, "");
    timer = setTimeout(async () => {
      if (!value.trim() || !isNeeded()) return;
      const text = await describeMatches(value.trim())
        .catch((error) => `Cannot search the farm: ${formatError(error)}.`);
      if (input.value === value) setText(output, text);
    }, TYPING_DELAY_MS);
  });
}
