#pragma once

#include "harness/check/evidence.h"
#include "harness/report/distribution.h"

namespace fieldmesh::harness {

/// Returns the `fault` event of a step.
Json describe_step(const Field& field, const Step& step);

/// Writes one JSON object per line.
[[nodiscard]] Result<> write_history_file(const Evidence& evidence,
                                          const std::filesystem::path& path);

}  // namespace fieldmesh::harness
