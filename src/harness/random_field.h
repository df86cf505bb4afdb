// The layouts of random scenarios.
#pragma once

#include "harness/sampler.h"
#include "harness/scenario.h"

namespace fieldmesh::harness {

inline constexpr double kRandomRangeM = 268;

struct RandomField {
  std::string_view layout_name;
  /// The pumps come first. Coordinates are whole metres.
  std::vector<FieldNode> nodes;
  int pump_count = 1;
  /// From a connected controller to its pump.
  double mean_hop_count = 1;
};

/// At least half of the controllers are connected under the link table of `seed`.
RandomField draw_field(Sampler& sampler, std::uint64_t seed, int max_id = kMaxNodeId);
/// As draw_field(), with 8 to kMaxPumpCount pumps that have a few controllers each.
RandomField draw_many_pump_field(Sampler& sampler, std::uint64_t seed, int max_id);

/// Returns the [field] table.
std::string format_field(const RandomField& field);

}  // namespace fieldmesh::harness
