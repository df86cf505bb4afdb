// Signed orders, a reference model of the revocation state, and a RevocationLog with its observer.
#pragma once

#include <sodium.h>

#include <set>
#include <vector>

#include "core/epoch/revocation_log.h"
#include "core/wire/codec.h"
#include "crypto/host_crypto.h"
#include "support/storage/flash_faults.h"

namespace fieldmesh {

class TestRoot final : public RootSigner {
 public:
  explicit TestRoot(std::uint8_t seed) {
    crypto_sign_seed_keypair(public_key_.data(), private_key_.data(), Bytes<32>{seed}.data());
  }
  Signature sign_message(ByteView message) const override {
    Signature signature;
    crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(),
                         private_key_.data());
    return signature;
  }
  const RootPublicKey& get_public_key() const { return public_key_; }

 private:
  RootPublicKey public_key_{};
  Bytes<crypto_sign_SECRETKEYBYTES> private_key_{};
};

inline HostCrypto test_crypto;
inline const TestRoot kTestRoot(1);

/// A revocation state, or the contents of one order.
struct Revocations {
  std::set<NodeId> ids;
  std::uint32_t rotation_count = 0;

  void merge_from(const Revocations& other) {
    ids.insert(other.ids.begin(), other.ids.end());
    rotation_count = std::max(rotation_count, other.rotation_count);
  }

  std::vector<std::uint8_t> sign_order(const TestRoot& root = kTestRoot) const {
    std::vector<std::uint8_t> order(OrderLayout(ids.size()).get_total_size());
    const std::vector id_list(ids.begin(), ids.end());
    encode_order(test_crypto, root, {.rotation_count = rotation_count, .ids = id_list}, order);
    return order;
  }

  std::vector<std::uint8_t> sign_packed_order() const {
    const std::vector id_list(ids.begin(), ids.end());
    std::vector<std::uint8_t> words(ids.size() * kRevokedIdBytes);
    const OrderContents contents{.rotation_count = rotation_count,
                                 .ids = id_list,
                                 .packed_words = pack_order_ids(id_list, words)};
    std::vector<std::uint8_t> order(contents.get_layout().get_total_size());
    encode_order(test_crypto, kTestRoot, contents, order);
    return order;
  }

  Digest compute_chain(NodeId first_id, std::uint32_t count) const {
    Digest chain{};
    ByteBuffer<340 * kRevokedIdBytes> block;
    const auto hash_block = [&] {
      chain = test_crypto.compute_hash(
          {to_bytes("fieldmesh revocation state:"), chain, encode_integer<3>(count), block});
      block.clear();
    };
    for (auto id = ids.lower_bound(first_id); id != ids.end(); ++id) {
      Writer(block).write_node_id(*id);
      if (block.full()) hash_block();
    }
    hash_block();
    return chain;
  }

  /// The definition in docs/storage.md.
  StateDigest compute_digest() const {
    if (ids.size() <= 8192) return take_prefix<StateDigest>(compute_chain(kNoNode, rotation_count));
    constexpr std::uint32_t kLeafIdCount = 4992;
    ByteBuffer<65 * sizeof(StateDigest)> leaves;
    auto id = ids.begin();
    for (std::uint32_t index = 0; index < 64; ++index) {
      Bytes<kLeafIdCount / 8> bits{};
      Digest hash{};
      const auto first_id = id;
      for (; id != ids.end() && to_underlying(*id) / kLeafIdCount == index; ++id)
        bits[to_underlying(*id) % kLeafIdCount / 8] |=
            static_cast<std::uint8_t>(1U << to_underlying(*id) % 8);
      if (id != first_id)
        hash = test_crypto.compute_hash({to_bytes("fieldmesh revocation leaf:"), bits});
      Writer(leaves).write_bytes(take_prefix<Bytes<16>>(hash));
    }
    Writer(leaves).write_bytes(take_prefix<Bytes<16>>(compute_chain(NodeId{64 * kLeafIdCount}, 0)));
    return take_prefix<StateDigest>(test_crypto.compute_hash(
        {to_bytes("fieldmesh revocation tree:"), encode_integer<3>(rotation_count), leaves}));
  }

  bool matches_state(const RevocationState& state) const {
    return state.revoked_count == ids.size() && state.rotation_count == rotation_count &&
           to_underlying(state.epoch) == ids.size() + rotation_count &&
           state.digest == compute_digest();
  }
};

inline Revocations make_id_range(std::size_t first, std::size_t count, std::size_t stride = 1) {
  Revocations revocations;
  for (std::size_t index = 0; index < count; ++index) {
    revocations.ids.insert(NodeId{static_cast<std::uint32_t>(first + index * stride)});
  }
  return revocations;
}

struct ObservedLog final : Observer {
  explicit ObservedLog(Flash& flash, StateSearch* search = nullptr)
      : log(flash, test_crypto, kTestRoot.get_public_key(), *this, {}, search) {}

  void on_revocation(NodeId id) override { reported_ids.push_back(id); }

  /// Adds at most `max_chunk_count` chunks, as a neighbour would deliver them.
  RevocationLog::Result receive_order(ByteView order, std::size_t max_chunk_count = SIZE_MAX) {
    const OrderHead head = parse_order(order).value();
    RevocationLog::Result result = log.add_head(head);
    for (std::size_t index = 1; index < max_chunk_count && result == OrderOutcome::kIncomplete;
         ++index) {
      result = log.add_chunk(head.get_layout().get_chunk(order, index));
    }
    return result;
  }

  std::vector<std::uint8_t> read_order(std::size_t order_index) const {
    std::vector<std::uint8_t> order;
    for (std::size_t index = 0; const auto chunk = log.read_chunk(order_index, index); ++index) {
      order.insert(order.end(), chunk->begin(), chunk->end());
    }
    return order;
  }

  std::vector<NodeId> reported_ids;
  RevocationLog log;
};

}  // namespace fieldmesh
