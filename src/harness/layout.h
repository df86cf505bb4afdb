#pragma once

#include "harness/scenario.h"

namespace fieldmesh::harness {

/// Returns the listed nodes, or generates their positions. Refuses a field that is so dense that
/// its links would not fit in memory.
[[nodiscard]] Result<std::vector<FieldNode>> generate_layout(const Scenario& scenario);

}  // namespace fieldmesh::harness
