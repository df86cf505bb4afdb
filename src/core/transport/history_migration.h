// The PumpHistory of version 0.2.0 does not show which successor got a revoked pump's messages.
#pragma once

#include "core/epoch/revocation_log.h"
#include "core/transport/holder_ledger.h"
#include "core/transport/orphan_ledger.h"

namespace fieldmesh {

/// Does nothing once `ledger` has been saved. Otherwise it takes the evicted messages that an
/// earlier successor may have out of `ledger`, so that the last pump reports an unverified gap
/// instead of counting them as lost.
void release_ambiguous_ranges(const MessageStore& store, const RevocationLog& revocations,
                              HolderLedger& ledger, OrphanLedger& orphans);

}  // namespace fieldmesh
