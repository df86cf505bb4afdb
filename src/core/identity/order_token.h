// One element of the authority's hash chain. Each order reveals a later element, so a node that
// knows an earlier one can tell with a few hashes that the authority has signed a new order. A
// token says nothing about the contents of that order; only the signature does.
#pragma once

#include "core/base/types.h"
#include "core/platform/crypto.h"

namespace fieldmesh {

/// The index of the chain's secret end. Element 0 is the anchor in identities.
inline constexpr std::uint16_t kMaxTokenIndex = 0xFFFF;
/// The indexes from this one on belong to the chain of the duty key, whose delegation holds this
/// element. The authority reveals none of them.
inline constexpr std::uint16_t kDutyAnchorIndex = 0xFFC0;
/// Orders carry even indexes. The odd element before one announces the order without revealing
/// its token.
inline constexpr std::uint16_t kTokenIndexStep = 2;

struct OrderToken {
  using Value = Bytes<10>;

  std::uint16_t index = 0;
  Value value{};

  bool is_duty_token() const { return index >= kDutyAnchorIndex; }
  bool operator==(const OrderToken&) const = default;
};

/// `token.index` is at least 1. The root key and the index salt the hash, so that a search for a
/// preimage attacks one element of one network.
OrderToken compute_previous_token(Crypto& crypto, const RootPublicKey& root_key,
                                  const OrderToken& token);

}  // namespace fieldmesh
