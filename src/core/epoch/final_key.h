// The final key of a state: the one that the authority has chosen, and that nothing replaces.
//
// An order names it by a prefix of its commitment, and carries it in seals for a few pumps that the
// state does not revoke. Each of them opens its seal, and offers the key like any other.
// docs/epochs.md has the rules.
#pragma once

#include "core/epoch/order_store.h"
#include "core/epoch/revocation_state.h"
#include "core/identity/identity.h"
#include "core/link/key_ring.h"

namespace fieldmesh {

/// The X25519 secret of the root key and a pump's key.
using SealSecret = Secret<32>;

FinalKeyTag make_final_key_tag(const StateDigest& digest, const KeyCommitment& commitment);

/// Returns nullopt for a controller.
std::optional<SealSecret> compute_seal_secret(Crypto& crypto, const Identity& identity);
KeySeal seal_final_key(Crypto& crypto, const SealSecret& secret, const StateDigest& digest,
                       const EpochKey& key);
/// Returns the final key of `state`, if `head` has a seal for `secret` and for that state.
std::optional<EpochKey> open_final_key(Crypto& crypto, const SealSecret& secret,
                                       const RevocationState& state, const OrderHead& head);

/// Finds the stored order that names the final key. The authority's state only grows, so no order
/// but one with the highest token index can have been signed for the node's whole state.
class FinalKeyIndex {
 public:
  /// Call it after each change of `store`, whose state has `digest`.
  void scan_orders(const OrderStore& store, const StateDigest& digest);

  /// True if an order names a final key for the state, or, in 1 of 256 cases, for another one.
  bool has_final_key() const { return tag_.has_value(); }
  bool is_final_key(const KeyCommitment& commitment) const {
    return tag_ && tag_->commitment_prefix == take_prefix<Bytes<8>>(commitment);
  }
  /// Requires has_final_key().
  std::size_t get_order_index() const { return order_index_; }
  /// True if storing an order with `header` would give the state a final key.
  bool would_gain_key(const OrderHeader& header) const {
    return !tag_ && names_key(header) && header.get_token_index() >= token_index_;
  }

 private:
  bool names_key(const OrderHeader& header) const {
    return header.final_key && header.final_key->state_tag == state_tag_;
  }

  std::optional<FinalKeyTag> tag_;
  std::uint8_t state_tag_ = 0;
  std::uint16_t token_index_ = 0;  // The highest one of the stored orders.
  std::uint16_t order_index_ = 0;
};

}  // namespace fieldmesh
