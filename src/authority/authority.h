// The root of trust, in memory: it issues identities and signs orders.
#pragma once

#include <span>
#include <vector>

#include "authority/final_key_issuer.h"
#include "authority/order_planner.h"
#include "authority/signing_key.h"
#include "authority/token_chain.h"
#include "core/epoch/order.h"
#include "core/identity/identity.h"
#include "crypto/host_crypto.h"
#include "host/signed_update.h"
#include "host/site.h"
#include "host/text.h"

namespace fieldmesh {

/// Every other secret of an authority is derived from this one.
using RootSecret = Secret<32>;

struct SignedOrder {
  ByteVector bytes;
  /// Every id that the order lists, ascending: those requested, and any that compaction repeats.
  std::vector<NodeId> ids;
  std::uint32_t rotation_count = 0;
};

/// All output is a deterministic function of the root secret and the sequence of calls. The const
/// methods may run concurrently.
class Authority {
 public:
  /// Creates a new network.
  explicit Authority(Entropy& entropy);
  Authority(const RootSecret& root_secret, OrderLedger ledger);

  const RootSecret& get_root_secret() const { return root_secret_; }

  const RootPublicKey& get_root_key() const { return signing_key_.get_public_key(); }
  const OrderLedger& get_ledger() const { return ledger_; }

  /// Draws the device's private key from `entropy`. `pump_id` is kNoNode for a pump.
  Identity issue_identity(Entropy& entropy, NodeId id, Role role, NodeId pump_id) const;
  /// Derives the private key from the root secret and the id, so that a repeated call gives the
  /// same identity. If the site has a public key, certifies it and leaves the private key zero.
  Identity derive_identity(const Site& site) const;

  /// Returns the public key that derive_identity() gives `id` if its site has none.
  PublicKey derive_public_key(NodeId id) const;

  /// Later orders seal their final key for some of `pumps`. Without a pump they name no final key.
  void set_pumps(SealReceivers pumps) { final_key_issuer_.set_pumps(std::move(pumps)); }
  /// Calls set_pumps() with the pumps in `sites` that are not spares.
  void set_pump_sites(std::span<const Site> sites);
  /// Returns the final key of the ledger's state.
  FinalKey derive_final_key() const;
  /// See OrderLedger::merge_order().
  void merge_order(const OrderHead& head, ByteView order);

  /// Signs the orders of plan_orders(). Changes nothing on an error.
  [[nodiscard]] Result<std::vector<SignedOrder>> sign_orders(const OrderIntent& intent);

  // These call sign_orders(). Those that return one order fail if the plan has several.

  /// `ids` may be unsorted, repeated or already revoked. Refuses to exceed kMaxRevokedCount.
  [[nodiscard]] Result<SignedOrder> sign_revocation(std::span<const NodeId> ids);
  /// Replaces the assignment table, and revokes `revoked_ids` in the same order. `redundant_ids` is
  /// as in AssignmentHistory::record_table().
  [[nodiscard]] Result<SignedOrder> sign_assignments(const AssignmentMap& table,
                                                     std::span<const NodeId> revoked_ids = {},
                                                     const NodeIdSet& redundant_ids = {});
  /// Replaces the standbys of the assignment table, and keeps its moves.
  [[nodiscard]] Result<SignedOrder> sign_standbys(const StandbyMap& standbys);
  /// Raises the rotation count to `rotation_count`, by default by one.
  [[nodiscard]] Result<SignedOrder> sign_rotation(std::optional<std::uint32_t> rotation_count = {});
  /// As sign_rotation(), but also lists every revoked id, and so replaces all earlier revocations.
  /// It has the assignment table if OrderLedger::fits_in_one_order().
  [[nodiscard]] Result<SignedOrder> sign_cumulative_rotation(
      std::optional<std::uint32_t> rotation_count = {});
  /// As sign_cumulative_rotation(), followed by the assignment table if that order lacks it. If one
  /// order cannot list every id, signs every live order again, and then the table.
  /// The last delegation follows, if there is one.
  [[nodiscard]] Result<std::vector<SignedOrder>> sign_cumulative_orders(
      std::optional<std::uint32_t> rotation_count = {});
  /// Replaces the duty key. An empty `delegation` only cancels it. The keys up to `void_serial`
  /// become void.
  [[nodiscard]] Result<SignedOrder> sign_delegation(const Delegation& delegation,
                                                    const NodeIdSet& pump_ids = {},
                                                    std::uint16_t void_serial = 0);

  /// Fills in the size, the hash and the signature of `manifest`. No ledger records it.
  SignedUpdate sign_update(UpdateManifest manifest, ByteVector content) const;

 private:
  /// The model of `ledger_`, if it has been built. A copy builds its own.
  struct NodeCache {
    NodeCache() = default;
    NodeCache(const NodeCache& /*other*/) {}
    NodeCache& operator=(const NodeCache& other) {
      if (this != &other) node.reset();
      return *this;
    }

    std::unique_ptr<NodeModel> node;
  };

  Identity certify_public_key(const PublicKey& public_key, const Site& site) const;
  Identity certify_private_key(const PrivateKey& private_key, const Site& site) const;
  PrivateKey derive_private_key(NodeId id) const;
  Result<OrderPlan> plan_intent(const OrderIntent& intent);
  std::vector<SignedOrder> sign_plan(OrderPlan plan);
  Result<SignedOrder> sign_single_order(const OrderIntent& intent);

  mutable HostCrypto crypto_;
  RootSecret root_secret_;
  SigningKey signing_key_;
  SymmetricKey initial_epoch_key_;
  TokenChain token_chain_;
  FinalKeyIssuer final_key_issuer_;
  OrderLedger ledger_;
  NodeCache cache_;
};

}  // namespace fieldmesh
