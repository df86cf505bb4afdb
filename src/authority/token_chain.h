// The authority's hash chain of order tokens. It exists only in memory.
#pragma once

#include <array>

#include "core/identity/order_token.h"

namespace fieldmesh {

class TokenChain {
 public:
  using SecretValue = Secret<sizeof(OrderToken::Value)>;

  /// `last_value` is element kMaxTokenIndex. Computes every element once, in about 15 ms.
  TokenChain(const RootPublicKey& root_key, const SecretValue& last_value);

  OrderToken compute_token(std::uint16_t index) const;

 private:
  static constexpr std::size_t kCheckpointInterval = 255;
  static_assert(kMaxTokenIndex % kCheckpointInterval == 0);

  OrderToken hash_from_checkpoint(std::size_t checkpoint_index, std::size_t token_index) const;

  RootPublicKey root_key_;
  /// Every kCheckpointInterval-th element, from element 0.
  std::array<SecretValue, kMaxTokenIndex / kCheckpointInterval + 1> checkpoints_;
};

}  // namespace fieldmesh
