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

  /// Divides `load` by the cube of the remaining share of the charge. A lower power lets the relays
  /// on the shortest paths run out while their neighbours are half full.
  constexpr int scale_load(int load) const {
    const int percent = std::clamp<int>(battery_percent, 1, kFullPercent);
    return load * kFullPercent * kFullPercent * kFullPercent / (percent * percent * percent);
  }
};

}  // namespace fieldmesh
