#pragma once

#include "station/health.h"

namespace fieldmesh::station {

/// Returns Prometheus's text format 0.0.4. The number of series does not grow with the mesh.
std::string format_metrics(const Health& health);

}  // namespace fieldmesh::station
