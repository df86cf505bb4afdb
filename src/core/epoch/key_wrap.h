// Commitments to epoch keys, their rank, and wraps.
#pragma once

#include "core/epoch/revocation_log.h"
#include "core/link/key_ring.h"

namespace fieldmesh {

using KeyWrap = Bytes<sizeof(SymmetricKey)>;

/// Why a key was generated. It is the most significant part of the rank, so a key that a node
/// generates after a timeout never displaces the one that the rest of the mesh already uses.
enum class KeyOrigin : std::uint8_t { kHandOver = 0, kMerge = 1, kTimeout = 2 };

constexpr KeyOrigin get_key_origin(const KeyCommitment& commitment) {
  return static_cast<KeyOrigin>(commitment.back() >> 6U);
}

/// True for every final key and for no key of generate_key(). So a node that lacks the order which
/// names a final key still prefers it to the keys of honest nodes.
constexpr bool has_final_rank(const KeyCommitment& commitment) { return commitment.back() == 0; }

/// Computes the commitment that binds `key` to the state.
EpochKey bind_key(Crypto& crypto, Epoch epoch, const StateDigest& digest, const SymmetricKey& key);

/// Draws fresh keys until one has the rank of `origin` and an id other than kNoKeyId and
/// `previous_id`: four draws on average.
EpochKey generate_key(Crypto& crypto, Entropy& entropy, const RevocationState& state,
                      KeyOrigin origin, KeyId previous_id);

/// The total order of the competing keys of one state. KeyManager::outranks_key() puts the final
/// key first.
bool has_better_rank(const KeyCommitment& left, const KeyCommitment& right);

/// Everything that a wrap is bound to.
struct WrapContext {
  NodeId sender{};
  NodeId receiver{};
  const RevocationState& state;
  const KeyCommitment& commitment;
};

KeyWrap wrap_key(Crypto& crypto, const SymmetricKey& pairwise_key, const WrapContext& context,
                 const SymmetricKey& key);

/// Returns the key if it matches the commitment, which also authenticates `context`.
std::optional<EpochKey> unwrap_key(Crypto& crypto, const SymmetricKey& pairwise_key,
                                   const WrapContext& context, const KeyWrap& wrap);

}  // namespace fieldmesh
