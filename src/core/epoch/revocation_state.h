#pragma once

#include "core/epoch/assignment.h"

namespace fieldmesh {

struct RevocationState {
  Epoch epoch{};
  StateDigest digest{};
  std::uint32_t revoked_count = 0;
  std::uint32_t rotation_count = 0;
  AssignmentState assignments;
};

}  // namespace fieldmesh
