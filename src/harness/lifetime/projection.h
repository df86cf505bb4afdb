// Lets batteries run out, by alternating a measurement of every current with extrapolation.
#pragma once

#include <functional>

#include "harness/field.h"

namespace fieldmesh::harness {

/// Returns the mean current of each of `nodes`, in mA, after `years`. A node with no charge left
/// does not run.
using CurrentMeter =
    std::function<std::vector<double>(const std::vector<FieldNode>& nodes, double years)>;

struct Depletion {
  double years = 0;
  NodeIndex node = 0;
};

struct Projection {
  /// In time order, up to `loss_years` or the horizon.
  std::vector<Depletion> depletions;
  /// When 1% of the controllers that were connected are depleted, or cut off from their pump.
  /// Empty if that is beyond the horizon.
  std::optional<double> loss_years;
  std::size_t measurement_count = 0;
};

/// The nodes in `new_panels` get a solar panel beside those that `field` has.
Projection project_lifetime(const Field& field, std::span<const NodeIndex> new_panels,
                            double horizon_years, const CurrentMeter& measure_currents);

}  // namespace fieldmesh::harness
