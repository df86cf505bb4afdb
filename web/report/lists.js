import { createElement, getElement } from "../shared/elements.js";
import { describeRotation, formatSeconds } from "./format.js";
import { appendTable } from "./table.js";

/** @typedef {import("./map_panel.js").MapPanel} MapPanel */

const TARGET_LIFE_YEARS = 5;

/** @type {(report: RunReport, map: MapPanel) => void} */
export function renderCheckLists({ violations, violation_counts, exemptions }, map) {
  const totals = getElement("violation-totals", HTMLElement);
  const details = getElement("violations", HTMLElement);
  totals.hidden = details.hidden = violations.length === 0;
  appendTable(totals, ["Check", "Violations", "Listed below"],
    Object.entries(violation_counts).map(([check, count]) => (
      { cells: [check, count, violations.filter((entry) => entry.check === check).length] })));
  appendTable(details, ["Node", "Check", "Time", "Description"],
    violations.map(({ check, t, node, message }) => ({
      cells: [node || "", check, formatSeconds(t), message],
      showOnMap: node ? () => map.showNode(node, "epoch", t) : undefined,
    })));

  const exempt = getElement("exemptions", HTMLElement);
  exempt.hidden = exemptions.length === 0;
  appendTable(exempt, ["Check", "Cases", "Description"],
    exemptions.map(({ check, count, description }) => ({ cells: [check, count, description] })));
}

/** @type {(rotations: ReportRotation[], map: MapPanel) => void} */
export function renderRotationList(rotations, map) {
  appendTable(getElement("rotations", HTMLElement),
    ["Event", "Adopted", "Median", "Last", "Hop by hop", "Hops", "Old key refused",
      "Frames per node", "99% of readings within"],
    rotations.map((rotation, index) => ({
      cells: [
        describeRotation(rotation),
        `${rotation.adopted_count} of ${rotation.eligible_count}`,
        formatSeconds(rotation.adoption_s.p50),
        formatSeconds(rotation.adoption_s.max),
        formatSeconds(rotation.floor_s),
        rotation.max_hop_count,
        formatSeconds(rotation.retirement_s.max),
        rotation.frames_per_node,
        formatSeconds(rotation.reading_latency_s.p99),
      ],
      showOnMap: () => map.showRotation(index),
    })));
}

/** @type {(report: RunReport, nodes: ReportNode[], map: MapPanel) => void} */
export function renderSiteLists({ energy }, nodes, map) {
  const headers = ["Id", "Site", "Pump", "x (m)", "y (m)"];
  const createSiteRow = (/** @type {ReportNode} */ node, /** @type {string} */ layer) => ({
    cells: [node.id, node.site, node.pump_id, node.x_m, node.y_m],
    showOnMap: () => map.showNode(node.id, layer),
  });
  appendTable(getElement("unreachable", HTMLElement), headers,
    nodes.filter((node) => !node.is_connected).map((node) => createSiteRow(node, "epoch")));

  const battery = getElement("battery", HTMLElement);
  const getLifeYears = (/** @type {ReportNode} */ node) =>
    (node.battery_life_years === null ? Infinity : node.battery_life_years);
  const shortLived = nodes.filter((node) => getLifeYears(node) < TARGET_LIFE_YEARS)
    .sort((left, right) => getLifeYears(left) - getLifeYears(right));
  if (energy.under_five_years_count === null) {
    battery.append(createElement("p",
      "Unknown: this run has too little undisturbed time. Run “fieldmesh lifetime”."));
  } else {
    appendTable(battery, [...headers, "Battery life (years)"], shortLived.map((node) => {
      const row = createSiteRow(node, "battery");
      return { ...row, cells: [...row.cells, getLifeYears(node)] };
    }));
  }

  const pumps = getElement("pumps", HTMLElement);
  pumps.hidden = energy.pumps_with_few_neighbors.length === 0;
  appendTable(pumps, ["Pump", "Site", "Neighbours", "Needed"],
    energy.pumps_with_few_neighbors.map((pump) => ({
      cells: [pump.id, pump.site || "", pump.neighbor_count, pump.required_neighbor_count],
      showOnMap: () => map.showNode(pump.id, "battery"),
    })));
}
