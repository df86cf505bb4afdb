#pragma once

#include <cmath>

#include "core/base/time.h"

namespace fieldmesh::harness {

/// The scenario's clock: negative during the warm-up, and 0 when traffic starts.
using ScenarioTime = Duration;
inline constexpr ScenarioTime kMaxTime = ScenarioTime::max();

constexpr double to_seconds(Duration time) { return static_cast<double>(time.count()) / 1e6; }
inline Duration from_seconds(double seconds) { return Duration{std::llround(seconds * 1e6)}; }

}  // namespace fieldmesh::harness
