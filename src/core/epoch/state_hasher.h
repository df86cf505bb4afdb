// The digest of a revocation state. docs/storage.md defines it.
#pragma once

#include <bitset>

#include "core/epoch/id_blocks.h"
#include "core/epoch/revocation_state.h"
#include "core/observer.h"

namespace fieldmesh {

/// The digest of a state with up to this many ids is a hash chain. Released versions have stored
/// keys and records that are bound to it.
inline constexpr std::uint32_t kMaxChainedIdCount = 8192;

/// One step of that chain.
Digest extend_digest(Crypto& crypto, const Digest& chain, std::uint32_t rotation_count,
                     std::span<const EncodedId> block);

/// Returns the digest of `state`, whose revoked ids are `ids` in ascending order, without a store.
StateDigest compute_state_digest(Crypto& crypto, const RevocationState& state,
                                 std::span<const EncodedId> ids);

/// The digest of a larger state is the root of a hash tree, whose leaves this class caches.
class StateHasher {
 public:
  StateHasher(Crypto& crypto, const OrderStore& store, Observer& observer)
      : crypto_(crypto), store_(store), observer_(observer) {}

  /// Reports an id that the store has gained.
  void invalidate_id(NodeId id) { is_cached_[get_leaf_index(id)] = false; }
  void invalidate_all() { is_cached_.reset(); }

  /// `state` has the counts and tables of the stored orders and of `new_order`, which may be null.
  StateDigest compute_digest(const RevocationState& state, const StoredOrder* new_order) const;

  /// One leaf for each block of the bitmap, and a last one for all higher ids.
  static constexpr std::size_t kLeafCount = IdBitmap::kBlockCount + 1;
  using LeafHash = Bytes<16>;
  using Leaves = std::array<LeafHash, kLeafCount>;

 private:
  static std::size_t get_leaf_index(NodeId id) {
    return std::min(IdBitmap::get_block_index(id), IdBitmap::kBlockCount);
  }
  Digest compute_chain(std::uint32_t rotation_count, const StoredOrder* new_order,
                       const EncodedId& after) const;
  void refresh_leaves() const;
  Leaves preview_leaves(const StoredOrder& new_order) const;

  Crypto& crypto_;
  const OrderStore& store_;
  Observer& observer_;
  mutable std::bitset<kLeafCount> is_cached_;
  mutable Leaves leaves_{};
};

}  // namespace fieldmesh
