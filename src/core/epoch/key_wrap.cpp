#include "core/epoch/key_wrap.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

SymmetricKey apply_pad(Crypto& crypto, const SymmetricKey& pairwise_key, const WrapContext& context,
                       const KeyWrap& input) {
  // BLAKE2b has no length extension, so a key in its input makes it a PRF. That takes one block
  // where the keyed mode takes two, and each hop of a rotation waits for a dozen pads.
  Digest hash = crypto.compute_hash(
      {to_bytes("fieldmesh1 epoch wrap"), pairwise_key, encode_node_id(context.sender),
       encode_node_id(context.receiver), context.state.digest, context.commitment});
  auto output = take_prefix<SymmetricKey>(hash);
  wipe_bytes(hash);
  for (std::size_t index = 0; index < output.size(); ++index) output[index] ^= input[index];
  return output;
}

}  // namespace

EpochKey bind_key(Crypto& crypto, Epoch epoch, const StateDigest& digest, const SymmetricKey& key) {
  const Digest hash = crypto.compute_hash({to_bytes("fieldmesh1 epoch commitment"), digest, key});
  return {epoch, take_prefix<KeyCommitment>(hash), key};
}

EpochKey generate_key(Crypto& crypto, Entropy& entropy, const RevocationState& state,
                      KeyOrigin origin, KeyId previous_id) {
  while (true) {
    EpochKey key =
        bind_key(crypto, state.epoch, state.digest, entropy.generate_array<SymmetricKey>());
    if (get_key_origin(key.commitment) == origin && !has_final_rank(key.commitment) &&
        key.get_id() != kNoKeyId && key.get_id() != previous_id) {
      return key;
    }
  }
}

bool has_better_rank(const KeyCommitment& left, const KeyCommitment& right) {
  // Compared from the last byte, so that the winners' key ids stay uniformly distributed.
  return std::lexicographical_compare(left.rbegin(), left.rend(), right.rbegin(), right.rend());
}

KeyWrap wrap_key(Crypto& crypto, const SymmetricKey& pairwise_key, const WrapContext& context,
                 const SymmetricKey& key) {
  return take_prefix<KeyWrap>(apply_pad(crypto, pairwise_key, context, key));
}

std::optional<EpochKey> unwrap_key(Crypto& crypto, const SymmetricKey& pairwise_key,
                                   const WrapContext& context, const KeyWrap& wrap) {
  EpochKey key = bind_key(crypto, context.state.epoch, context.state.digest,
                          apply_pad(crypto, pairwise_key, context, wrap));
  if (!is_equal_constant_time(key.commitment, context.commitment)) return std::nullopt;
  return key;
}

}  // namespace fieldmesh
