// A key record of version 0.1.0 has only the epoch and the digest of its state. These functions
// search the stored ids for that state. No other code knows that version.
#pragma once

#include "core/epoch/order_store.h"
#include "core/epoch/revocation_state.h"

namespace fieldmesh {

/// True if some of the orders in `store` provably have the ids of `state`. The rotation count of
/// `state` is at most `max_rotation_count`.
bool includes_state(Crypto& crypto, const OrderStore& store, const RevocationState& state,
                    std::uint32_t max_rotation_count);
/// The same for the ids of `store` and of `new_order`, which `store` lacks.
bool completes_state(Flash& flash, Crypto& crypto, const OrderStore& store,
                     const StoredOrder& new_order, const RevocationState& state,
                     std::uint32_t max_rotation_count);
/// The same for the orders that `store` had before its newest ones covered them. The log still has
/// those if the node stopped between an order and its key.
bool has_passed_state(Flash& flash, Crypto& crypto, const OrderStore& store,
                      const RevocationState& state, std::uint32_t max_rotation_count);
/// True if `order` lists ids and may be one of the orders that produced `state`.
bool may_belong_to_state(const StoredOrder& order, const RevocationState& state);

}  // namespace fieldmesh
