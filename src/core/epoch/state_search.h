// Proves that the stored orders include a state of which only the epoch and the digest are known,
// as in a key record without an id summary. Only a host that opens such a flash implements it.
#pragma once

#include "core/epoch/order_store.h"
#include "core/epoch/revocation_state.h"

namespace fieldmesh {

class StateSearch {
 public:
  struct Query {
    Flash& flash;
    const OrderStore& store;
    const RevocationState& state;
    std::uint32_t max_rotation_count;  // Bounds the unknown rotation count of `state`.
  };

  /// True if some of the stored orders provably have the ids of the state.
  virtual bool includes_state(const Query& query) = 0;
  /// True if the orders that the store had before its newest ones covered them have those ids. The
  /// log still has them if the node stopped between an order and its key.
  virtual bool has_passed_state(const Query& query) = 0;
  /// Call it before `order` joins the store. True if both together include the state.
  virtual bool completes_state(const Query& query, const StoredOrder& order) = 0;
  /// True if `order`, which leads to the state `next_digest`, would drop orders of the state
  /// without completing it. A lost order could then no longer reproduce the digest.
  virtual bool would_hide_state(const Query& query, const StoredOrder& order,
                                const StateDigest& next_digest) = 0;
  /// True if `order` lists ids and may be one of the orders that produced `state`.
  virtual bool may_belong_to_state(const StoredOrder& order, const RevocationState& state) = 0;

 protected:
  ~StateSearch() = default;
};

}  // namespace fieldmesh
