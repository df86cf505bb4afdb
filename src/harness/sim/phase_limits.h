// The least time in which the modelled processor and radio could complete each phase of a rotation:
// over the shortest paths of the undisturbed field, with every receiver on, and with no contention,
// loss or timer.
#pragma once

#include <vector>

#include "harness/field.h"
#include "harness/step.h"

namespace fieldmesh::harness {

struct PhaseLimits {
  Duration woken{};
  Duration order_stored{};
  Duration key_adopted{};
  Duration confirmed{};
  Duration answered{};
};

/// `step` has an order.
PhaseLimits compute_phase_limits(const Field& field, const RadioProfile& profile, const Step& step);

}  // namespace fieldmesh::harness
