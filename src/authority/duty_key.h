// A duty key, in memory. It signs any ids: the nodes enforce its delegation.
#pragma once

#include "authority/authority.h"

namespace fieldmesh {

using DutySecret = Secret<32>;

class DutyKey {
 public:
  DutyKey(const DutySecret& secret, const RootPublicKey& root_key);

  Delegation make_delegation(std::uint32_t id_limit, NodeId last_id) const;
  /// `ids` has 1 to kMaxDutyIdCount elements. `order_number` counts the key's orders from 1, and
  /// selects the token. An order with a number that nodes have seen takes the slow path.
  SignedOrder sign_revocation(std::uint16_t serial, const NodeIdSet& ids,
                              std::size_t order_number) const;

 private:
  mutable HostCrypto crypto_;
  SigningKey signing_key_;
  TokenChain token_chain_;
};

}  // namespace fieldmesh
