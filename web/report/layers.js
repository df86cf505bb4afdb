// A layer assigns each node a category, which gives its colour on the map.

/**
 * Categories are listed and drawn in ascending `order`.
 * @typedef {{label: string, color: string, order: number, isEmphasized?: boolean}} Category
 */

const EPOCH_COLORS = ["#0072b2", "#009e73", "#cc79a7", "#56b4e9", "#8c6d31", "#7a5fc7"];
const SEVERITY_COLORS = ["#9ecae1", "#4292c6", "#fdae61", "#f46d43", "#a50026"];
const NO_DATA = { label: "No data", color: "#dde2e7", order: -3 };
const STOPPED = { label: "Stopped", color: "#5b6672", order: -2 };
const UNREACHABLE = { label: "Unreachable", color: "#e69f00", order: 1e9, isEmphasized: true };
const PUMP = { label: "Pump", color: "#1b2530", order: 2e9, isEmphasized: true };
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

/** @type {Category[]} By epoch. */
const epochCategories = [{ label: "Epoch 0", color: "#c3cad1", order: 0 }];

/**
 * Returns null if the node is stopped.
 * @param {ReportNode} node
 * @param {number} time
 */
export function getEpochAt(node, time) {
  for (let index = node.epochs.length - 1; index >= 0; index--) {
    if (node.epochs[index][0] <= time) return node.epochs[index][1];
  }
  return 0;
}

/** @param {number | null} epoch */
function getEpochCategory(epoch) {
  if (epoch === null) return STOPPED;
  if (!epochCategories[epoch]) {
    const color = EPOCH_COLORS[(epoch - 1) % EPOCH_COLORS.length];
    epochCategories[epoch] = { label: `Epoch ${epoch}`, color, order: epoch };
  }
  return epochCategories[epoch];
}

/**
 * @param {string} layer "epoch", "battery" or "latency".
 * @param {ReportNode} node
 * @param {number} time
 * @returns {Category}
 */
export function classifyNode(layer, node, time) {
  if (node.stolen_at_s !== null && node.stolen_at_s <= time) return STOLEN;
  if (node.pump_id === 0) return PUMP;
  if (!node.is_connected) return UNREACHABLE;
  if (layer === "epoch") return getEpochCategory(getEpochAt(node, time));
  const { battery_life_years: years, max_latency_s: latency } = node;
  if (layer === "battery" && years !== null) {
    return BATTERY_CATEGORIES[BATTERY_LIMITS_YEARS.filter((limit) => years < limit).length];
  }
  if (layer === "latency" && latency !== null) {
    return LATENCY_CATEGORIES[LATENCY_LIMITS_S.filter((limit) => latency >= limit).length];
  }
  return NO_DATA;
}
