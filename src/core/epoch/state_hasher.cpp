#include "core/epoch/state_hasher.h"

#include "core/epoch/id_reader.h"
#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr std::string_view kStateLabel = "fieldmesh revocation state:";
constexpr std::string_view kLeafLabel = "fieldmesh revocation leaf:";
constexpr std::string_view kTreeLabel = "fieldmesh revocation tree:";
constexpr std::string_view kAssignmentLabel = "fieldmesh assignment state:";
constexpr std::string_view kDutyLabel = "fieldmesh delegated state:";

static_assert(std::endian::native == std::endian::little, "a leaf hashes a block as bytes");

template <typename Array>
ByteView view_array_bytes(const Array& array) {
  return {reinterpret_cast<const std::uint8_t*>(array.data()), sizeof(array)};
}

StateHasher::LeafHash hash_block(Crypto& crypto, const IdBitmap::Block* block) {
  if (block == nullptr) return {};
  return take_prefix<StateHasher::LeafHash>(
      crypto.compute_hash({to_bytes(kLeafLabel), view_array_bytes(*block)}));
}

Digest compute_root(Crypto& crypto, std::uint32_t rotation_count,
                    const StateHasher::Leaves& leaves) {
  return crypto.compute_hash(
      {to_bytes(kTreeLabel), encode_integer<3>(rotation_count), view_array_bytes(leaves)});
}

/// `id_digest` covers the ids and the rotation count.
StateDigest bind_assignments(Crypto& crypto, const Digest& id_digest,
                             const AssignmentState& assignments) {
  if (assignments.get_epoch_increment() == 0) return take_prefix<StateDigest>(id_digest);
  return take_prefix<StateDigest>(
      crypto.compute_hash({to_bytes(kAssignmentLabel), id_digest, assignments.encode_state()}));
}

StateDigest bind_state(Crypto& crypto, const Digest& id_digest, const RevocationState& state) {
  const StateDigest digest = bind_assignments(crypto, id_digest, state.assignments);
  if (state.duty.epoch_increment == 0) return digest;
  return take_prefix<StateDigest>(
      crypto.compute_hash({to_bytes(kDutyLabel), digest, state.duty.digest}));
}

Digest compute_id_chain(Crypto& crypto, std::uint32_t rotation_count,
                        std::span<const EncodedId> ids) {
  Digest chain{};
  for (; ids.size() >= kDigestBlockIdCount; ids = ids.subspan(kDigestBlockIdCount))
    chain = extend_digest(crypto, chain, rotation_count, ids.first(kDigestBlockIdCount));
  return extend_digest(crypto, chain, rotation_count, ids);
}

Digest compute_id_tree(Crypto& crypto, std::uint32_t rotation_count,
                       std::span<const EncodedId> ids) {
  StateHasher::Leaves leaves{};
  while (!ids.empty() && ids[0] <= kLastIndexedId) {
    const std::size_t index = IdBitmap::get_block_index(decode_id(ids[0]));
    IdBitmap::Block block{};
    for (; !ids.empty() && IdBitmap::get_block_index(decode_id(ids[0])) == index;
         ids = ids.subspan(1))
      IdBitmap::set_bit(block, decode_id(ids[0]));
    leaves[index] = hash_block(crypto, &block);
  }
  leaves.back() = take_prefix<StateHasher::LeafHash>(compute_id_chain(crypto, 0, ids));
  return compute_root(crypto, rotation_count, leaves);
}

}  // namespace

StateDigest compute_state_digest(Crypto& crypto, const RevocationState& state,
                                 std::span<const EncodedId> ids) {
  const auto compute = ids.size() <= kMaxChainedIdCount ? compute_id_chain : compute_id_tree;
  return bind_state(crypto, compute(crypto, state.rotation_count, ids), state);
}

Digest extend_digest(Crypto& crypto, const Digest& chain, std::uint32_t rotation_count,
                     std::span<const EncodedId> block) {
  return crypto.compute_hash(
      {to_bytes(kStateLabel), chain, encode_integer<3>(rotation_count), view_id_bytes(block)});
}

StateDigest StateHasher::compute_digest(const RevocationState& state,
                                        const StoredOrder* new_order) const {
  Digest digest;
  if (state.revoked_count <= kMaxChainedIdCount) {
    digest = compute_chain(state.rotation_count, new_order, {});
  } else {
    refresh_leaves();
    digest = new_order != nullptr
                 ? compute_root(crypto_, state.rotation_count, preview_leaves(*new_order))
                 : compute_root(crypto_, state.rotation_count, leaves_);
  }
  return bind_state(crypto_, digest, state);
}

Digest StateHasher::compute_chain(std::uint32_t rotation_count, const StoredOrder* new_order,
                                  const EncodedId& after) const {
  Digest chain{};
  visit_stored_blocks(store_, new_order, after, [&](const IdBlock& block) {
    observer_.on_ids_scanned(block.size());
    chain = extend_digest(crypto_, chain, rotation_count, block);
  });
  return chain;
}

void StateHasher::refresh_leaves() const {
  for (std::size_t index = 0; index < kLeafCount; ++index) {
    if (is_cached_[index]) continue;
    leaves_[index] = index < IdBitmap::kBlockCount
                         ? hash_block(crypto_, store_.get_indexed_ids().find_block(index))
                         : take_prefix<LeafHash>(compute_chain(0, nullptr, kLastIndexedId));
    is_cached_[index] = true;
  }
}

StateHasher::Leaves StateHasher::preview_leaves(const StoredOrder& new_order) const {
  Leaves leaves = leaves_;
  for (IdReader reader(new_order); reader.has_id();) {
    const std::size_t index = get_leaf_index(decode_id(reader.peek_id()));
    if (index == IdBitmap::kBlockCount) {
      leaves[index] = take_prefix<LeafHash>(compute_chain(0, &new_order, kLastIndexedId));
      break;
    }
    const IdBitmap::Block* stored = store_.get_indexed_ids().find_block(index);
    IdBitmap::Block block = stored != nullptr ? *stored : IdBitmap::Block{};
    for (; reader.has_id() && get_leaf_index(decode_id(reader.peek_id())) == index;
         reader.skip_id()) {
      IdBitmap::set_bit(block, decode_id(reader.peek_id()));
    }
    leaves[index] = hash_block(crypto_, &block);
  }
  return leaves;
}

}  // namespace fieldmesh
