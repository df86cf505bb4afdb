// Tells the operator what the last loss of the pump's disk has cost, and what to do.
#pragma once

#include "station/recovery.h"
#include "station/service_error.h"

namespace fieldmesh::station {

/// Returns the notice as one paragraph.
std::string describe_recovery(const Recovery& recovery, const SiteIndex& sites);
Json encode_recovery(const Recovery& recovery, const SiteIndex& sites);

}  // namespace fieldmesh::station
