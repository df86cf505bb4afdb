// What a node tells the operator about revocations that only a duty key has signed.
#pragma once

#include <vector>

#include "core/epoch/revocation_log.h"

namespace fieldmesh::daemon {

/// Throws RequestFailure if `order` is a genuine delegation that would leave another key in force,
/// or that would void a key whose ids the root has not revoked yet.
void check_delegation(const RevocationLog& revocations, const RootPublicKey& root_key,
                      ByteView order);

/// Returns the revoked ids that the state's digest does not cover.
std::vector<NodeId> list_unproven_ids(const RevocationLog& revocations);

/// Returns the highest serial of a closed key that is not void, or 0. Other nodes may refuse ids
/// from such a key that this one lacks.
std::uint16_t find_closed_serial(const RevocationLog& revocations);

}  // namespace fieldmesh::daemon
