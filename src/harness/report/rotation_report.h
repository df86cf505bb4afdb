#pragma once

#include "harness/measurements.h"
#include "harness/report/traffic_report.h"

namespace fieldmesh::harness {

/// Returns one entry for each revocation, rotation and heal.
Json describe_rotations(const Evidence& evidence, const TrafficReport& traffic,
                        const Measurements& measurements);

}  // namespace fieldmesh::harness
