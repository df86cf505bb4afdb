// What remains of the corrupt orders that an earlier release stored. No checksum or signature
// covers these bytes, so they only select the candidates that a state digest then proves or
// refutes.
#pragma once

#include <bitset>

#include "core/epoch/stored_order.h"

namespace fieldmesh {

/// By the index of an id in one order.
using IdIndexSet = std::bitset<kMaxOrderIdCount>;

/// Returns the ids of `order` whose bytes occur outside the intact orders, in the pages of
/// kOrderRegion that have an older format version.
IdIndexSet find_remnant_ids(Flash& flash, const StoredOrder& order);

}  // namespace fieldmesh
