// Figures about the nodes themselves: connectivity and formation.
#pragma once

#include "harness/check/evidence.h"
#include "harness/report/distribution.h"

namespace fieldmesh::harness {

/// Returns {"id", "x_m", "y_m", "pump_id"}, and "site" if the node has a name.
Json describe_site(const FieldNode& node);

/// Returns {"node_count", "connected_node_count", "mean_neighbor_count", "formation_s", ...}.
Json describe_field(const Evidence& evidence);

/// Lists the controllers that no usable links join to their pump in the undisturbed field.
Json describe_unreachable_sites(const Field& field);

}  // namespace fieldmesh::harness
