#pragma once

#include "core/epoch/assignment.h"

namespace fieldmesh {

/// Describes the duty keys. It is all zero before the first delegation.
struct DutySummary {
  std::uint32_t epoch_increment = 0;
  StateDigest digest{};
};

struct RevocationState {
  Epoch epoch{};
  StateDigest digest{};
  /// The ids that the root has revoked.
  std::uint32_t revoked_count = 0;
  std::uint32_t rotation_count = 0;
  AssignmentState assignments;
  DutySummary duty;
};

}  // namespace fieldmesh
