#pragma once

#include "core/base/time.h"
#include "core/base/types.h"

namespace fieldmesh {

/// `reporter_id` has found that `suspect_id` does not deliver its packets, while another path does.
struct SuspectReport {
  NodeId reporter_id{};
  NodeId suspect_id{};
  Instant reported_at{};
};

}  // namespace fieldmesh
