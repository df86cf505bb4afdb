#pragma once

#include <cstdint>

#include "core/base/time.h"

namespace fieldmesh {

/// A node's clocks at the start of its beacon, if the carrier is clear.
struct ClockSample {
  Duration reading{};  // Of the ScheduleClock.
  std::uint32_t local_time_us = 0;
  std::int16_t skew_centi_ppm = 0;
};

}  // namespace fieldmesh
