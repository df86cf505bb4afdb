#include "authority/token_chain.h"

#include "crypto/host_crypto.h"

namespace fieldmesh {

TokenChain::TokenChain(const RootPublicKey& root_key, const SecretValue& last_value)
    : root_key_(root_key) {
  checkpoints_.back() = last_value;
  for (std::size_t index = checkpoints_.size() - 1; index-- > 0;) {
    checkpoints_[index] = take_prefix<SecretValue>(
        hash_from_checkpoint(index + 1, index * kCheckpointInterval).value);
  }
}

OrderToken TokenChain::compute_token(std::uint16_t index) const {
  return hash_from_checkpoint((index + kCheckpointInterval - 1) / kCheckpointInterval, index);
}

OrderToken TokenChain::hash_from_checkpoint(std::size_t checkpoint_index,
                                            std::size_t token_index) const {
  HostCrypto crypto;
  OrderToken token{.index = static_cast<std::uint16_t>(checkpoint_index * kCheckpointInterval),
                   .value = take_prefix<OrderToken::Value>(checkpoints_[checkpoint_index])};
  while (token.index > token_index) token = compute_previous_token(crypto, root_key_, token);
  return token;
}

}  // namespace fieldmesh
