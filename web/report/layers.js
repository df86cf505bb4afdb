// A layer assigns each node a category, which gives its colour on the map.

import { getSeriesColor } from "./chart.js";
import { formatIds } from "./format.js";

/**
 * Categories are listed and drawn in ascending `order`.
 * @typedef {{label: string, color: string, order: number, isEmphasized?: boolean}} Category
 */

const PROVISIONED_KEY_COLOR = "#aab3bc";
const SEVERITY_COLORS = ["#9ecae1", "#4292c6", "#fdae61", "#f46d43", "#a50026"];
const NO_DATA = { label: "No data", color: "#dde2e7", order: -3 };
const STOPPED = { label: "Stopped", color: "#1b2530", order: 5e8 };
const UNREACHABLE = { label: "Unreachable", color: "#7a3fc7", order: 1e9, isEmphasized: true };
const STOLEN = { label: "Stolen", color: "#e00000", order: 3e9, isEmphasized: true };

/** @param {string[]} labels From the least to the most severe. */
function createSeverityCategories(labels) {
  return labels.map((label, order) => ({ label, color: SEVERITY_COLORS[order], order }));
}

const BATTERY_LIMITS_YEARS = [10, 5, 2, 1];
const BATTERY_CATEGORIES = createSeverityCategories(
  ["10 years or more", "5 to 10 years", "2 to 5 years", "1 to 2 years", "Under 1 year"]);
const LATENCY_LIMITS_S = [0.5, 2, 5, 30];
const LATENCY_CATEGORIES = createSeverityCategories(
  ["Under 0.5 s", "0.5 to 2 s", "2 to 5 s", "5 to 30 s", "30 s or more"]);

/**
 * Returns one category per key class. States that share an epoch number are numbered within it.
 * @param {ReportKeyClass[]} keyClasses
 * @returns {Category[]}
 */
export function createKeyCategories(keyClasses) {
  const finalClasses = keyClasses.filter(({ is_provisional }) => !is_provisional);
  const classesByColor = [...new Set([...finalClasses, ...keyClasses])].slice(1);
  return keyClasses.map((keyClass) => {
    const { epoch, state, revoked, is_provisional } = keyClass;
    const siblings = keyClasses.filter((other) => other.epoch === epoch);
    const states = [...new Set(siblings.map((other) => other.state))];
    const label = [
      `Epoch ${epoch}`,
      states.length > 1 && `branch ${states.indexOf(state) + 1}`,
      is_provisional && "competing key",
    ].filter(Boolean).join(", ");
    return {
      label: revoked.count > 0 ? `${label} (without ${formatIds(revoked)})` : label,
      color: epoch === 0 ? PROVISIONED_KEY_COLOR : getSeriesColor(classesByColor.indexOf(keyClass)),
      order: epoch,
    };
  });
}

/** @type {(keyCategories: Category[], node: ReportNode, time: number) => Category} */
export function getKeyCategory(keyCategories, node, time) {
  for (let index = node.keys.length - 1; index >= 0; index--) {
    const [changedAt, classIndex] = node.keys[index];
    if (changedAt <= time) return classIndex === null ? STOPPED : keyCategories[classIndex];
  }
  return keyCategories[0];
}

/** @type {(node: ReportNode, time: number) => boolean} */
export function isStolen(node, time) {
  return node.stolen_at_s !== null && node.stolen_at_s <= time;
}

/**
 * @param {string} layer "epoch", "battery" or "latency".
 * @param {Category[]} keyCategories
 * @param {ReportNode} node
 * @param {number} time
 * @returns {Category}
 */
export function classifyNode(layer, keyCategories, node, time) {
  if (isStolen(node, time)) return STOLEN;
  const keyCategory = getKeyCategory(keyCategories, node, time);
  if (keyCategory === STOPPED) return STOPPED;
  // A node with no path to its own pump can still take part in a rotation.
  if (layer === "epoch" && (node.is_connected || keyCategory.order > 0)) return keyCategory;
  if (!node.is_connected) return UNREACHABLE;
  const { battery_life_years: years, max_latency_s: latency } = node;
  if (layer === "battery" && years !== null) {
    return BATTERY_CATEGORIES[BATTERY_LIMITS_YEARS.filter((limit) => years < limit).length];
  }
  if (layer === "latency" && latency !== null) {
    return LATENCY_CATEGORIES[LATENCY_LIMITS_S.filter((limit) => latency >= limit).length];
  }
  return NO_DATA;
}
