// Figures about the nodes themselves: connectivity, formation, battery and flash life.
#pragma once

#include "harness/check/evidence.h"
#include "harness/measurements.h"
#include "harness/report/distribution.h"

namespace fieldmesh::harness {

/// Returns {"node_count", "connected_node_count", "mean_neighbor_count", "formation_s", ...}.
Json describe_field(const Evidence& evidence);

/// Lists the controllers that no usable links join to their pump in the undisturbed field.
Json describe_unreachable_sites(const Field& field);

/// By node, in mA. NaN for a pump, for a stolen node, and if nothing was measured.
std::vector<double> get_mean_currents(const Evidence& evidence, std::span<const NodeUsage> usage);

/// Rounded down to hundredths.
double get_battery_life_years(double current_ma);

Json describe_energy(const Evidence& evidence, std::span<const NodeUsage> usage);
Json describe_flash_wear(const Evidence& evidence, std::span<const NodeUsage> usage);

}  // namespace fieldmesh::harness
