#pragma once

#include "harness/check/evidence.h"
#include "harness/measurements.h"
#include "harness/report/distribution.h"

namespace fieldmesh::harness {

/// Returns one entry for each `update` event; see docs/reports.md.
Json describe_updates(const Evidence& evidence, const Measurements& measurements);

}  // namespace fieldmesh::harness
