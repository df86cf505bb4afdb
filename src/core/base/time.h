// Node-local time. There is no wall clock and no clock shared between nodes.
#pragma once

#include <chrono>

namespace fieldmesh {

using namespace std::chrono_literals;

/// Tag of the clock that starts at 0 on each boot.
struct BootClock {};

using Duration = std::chrono::microseconds;
using Instant = std::chrono::time_point<BootClock, Duration>;

/// The deadline of a timer that is not running.
inline constexpr Instant kNever = Instant::max();

}  // namespace fieldmesh
