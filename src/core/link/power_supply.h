#pragma once

#include <algorithm>
#include <cstdint>

namespace fieldmesh {

/// What a node's beacons say of its ability to relay.
struct PowerSupply {
  static constexpr std::uint8_t kFullPercent = 100;

  bool is_solar = false;
  /// A node that cannot measure its battery reports a full one.
  std::uint8_t battery_percent = kFullPercent;

  /// Returns the load that would empty a full battery as soon as `load` empties this one.
  constexpr int scale_load(int load) const {
    return load * kFullPercent / std::clamp<int>(battery_percent, 1, kFullPercent);
  }
};

}  // namespace fieldmesh
