// Chooses the final key of the authority's state, and seals it for pumps.
#pragma once

#include <map>

#include "authority/order_ledger.h"
#include "core/epoch/final_key.h"
#include "host/site.h"

namespace fieldmesh {

struct SealReceiver {
  PublicKey public_key{};
  std::optional<SitePosition> position;
};

/// The pumps in service.
using SealReceivers = std::map<NodeId, SealReceiver>;

struct FinalKey {
  StateDigest state_digest{};
  EpochKey key;
};

class FinalKeyIssuer {
 public:
  FinalKeyIssuer(Crypto& crypto, const Secret<32>& root_secret, const Secret<64>& signing_key);

  void set_pumps(SealReceivers pumps) { pumps_ = std::move(pumps); }
  bool has_pumps() const { return !pumps_.empty(); }

  /// The key depends only on the root secret and the state, so copies of an authority agree on it.
  FinalKey derive_key(Crypto& crypto, const RevocationState& state) const;
  /// Returns seals for up to `max_count` pumps that `ledger` does not revoke.
  std::vector<KeySeal> seal_key(Crypto& crypto, const OrderLedger& ledger,
                                const FinalKey& final_key, std::size_t max_count) const;

 private:
  std::vector<NodeId> select_pumps(const OrderLedger& ledger, std::size_t max_count) const;

  Secret<32> seed_;
  PrivateKey agreement_key_;  // The X25519 form of the signing key.
  SealReceivers pumps_;
};

}  // namespace fieldmesh
