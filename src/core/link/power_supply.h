#pragma once

#include <cstdint>

namespace fieldmesh {

struct PowerSupply {
  static constexpr std::uint8_t kFullPercent = 100;

  bool is_solar = false;
  /// A node that cannot measure its battery reports a full one.
  std::uint8_t battery_percent = kFullPercent;
};

}  // namespace fieldmesh
