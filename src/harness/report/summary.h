#pragma once

#include <string>

#include "harness/report/distribution.h"

namespace fieldmesh::harness {

/// Returns the main figures of report.json as a few lines, with no final newline.
std::string format_summary(const Json& report);

}  // namespace fieldmesh::harness
