// What a node tells the operator about revocations that only a duty key has signed.
#pragma once

#include <vector>

#include "core/epoch/revocation_log.h"

namespace fieldmesh::daemon {

/// Throws RequestFailure if `order` is a genuine delegation that would leave another key in force,
/// or that would take ids out of the state which the root has not revoked yet.
void check_delegation(const RevocationLog& revocations, const RootPublicKey& root_key,
                      ByteView order);

/// Returns the revoked ids that the state's digest does not cover.
std::vector<NodeId> list_unproven_ids(const RevocationLog& revocations);

}  // namespace fieldmesh::daemon
