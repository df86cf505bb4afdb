// What a controller's standbys may store, and by when they must.
#pragma once

#include <functional>

#include "harness/check/evidence.h"

namespace fieldmesh::harness {

inline constexpr Duration kFailoverLimit = 120s;

/// True if `pump` is a standby in the identity of `controller`, or an order signed by `time` has
/// moved such a standby's controllers to it.
bool has_had_standby(const Evidence& evidence, NodeIndex controller, NodeIndex pump,
                     ScenarioTime time);

/// True if `controller` ends up connected to a standby in its identity.
bool has_connected_standby(const Evidence& evidence, NodeIndex controller);

/// Returns when a standby must have `reading`, because its pump is cut off until then. Returns
/// kMaxTime if none must. `can_take_load` says whether a standby has the capacity.
ScenarioTime find_failover_deadline(const Evidence& evidence, const MessageRecord& reading,
                                    const std::function<bool(NodeIndex)>& can_take_load);

}  // namespace fieldmesh::harness
