#pragma once

#include <string>

#include "harness/report/distribution.h"

namespace fieldmesh::harness {

/// Returns one line for an element of describe_pumps_with_few_neighbors().
std::string format_pump_with_few_neighbors(const Json& pump);

/// Returns one line: whether the promises held, and how many nodes and cases they did not cover.
std::string format_verdict(const Json& report);

/// Returns the main figures of report.json as a few lines, with no final newline.
std::string format_summary(const Json& report);

}  // namespace fieldmesh::harness
