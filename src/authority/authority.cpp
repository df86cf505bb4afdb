#include "authority/authority.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr std::string_view kSigningSeedLabel = "fieldmesh root signing seed:";
constexpr std::string_view kInitialEpochKeyLabel = "fieldmesh initial epoch key:";
constexpr std::string_view kDeviceKeyLabel = "fieldmesh device key:";
constexpr std::string_view kTokenChainLabel = "fieldmesh token chain end:";

}  // namespace

Authority::Authority(Entropy& entropy) : Authority(entropy.generate_array<RootSecret>(), {}) {}

Authority::Authority(const RootSecret& root_secret, OrderLedger ledger)
    : root_secret_(root_secret),
      signing_key_(crypto_.compute_prf(root_secret, {to_bytes(kSigningSeedLabel)})),
      initial_epoch_key_(take_prefix<SymmetricKey>(
          crypto_.compute_prf(root_secret, {to_bytes(kInitialEpochKeyLabel)}))),
      token_chain_(get_root_key(), take_prefix<TokenChain::SecretValue>(crypto_.compute_prf(
                                       root_secret, {to_bytes(kTokenChainLabel)}))),
      final_key_issuer_(crypto_, root_secret, signing_key_.get_private_key()),
      ledger_(std::move(ledger)) {}

Identity Authority::issue_identity(Entropy& entropy, NodeId id, Role role, NodeId pump_id) const {
  return certify_private_key(entropy.generate_array<PrivateKey>(),
                             {.id = id, .role = role, .pump_id = pump_id});
}

Identity Authority::derive_identity(const Site& site) const {
  if (site.public_key) return certify_public_key(*site.public_key, site);
  return certify_private_key(derive_private_key(site.id), site);
}

PublicKey Authority::derive_public_key(NodeId id) const {
  return crypto_.derive_public_key(derive_private_key(id));
}

void Authority::set_pump_sites(std::span<const Site> sites) {
  SealReceivers pumps;
  for (const Site& site : sites) {
    if (site.role == Role::kPump && !site.is_spare)
      pumps[site.id] = {site.public_key ? *site.public_key : derive_public_key(site.id),
                        site.position};
  }
  set_pumps(std::move(pumps));
}

FinalKey Authority::derive_final_key() const {
  return final_key_issuer_.derive_key(crypto_, NodeModel(ledger_).get_log().get_state());
}

void Authority::merge_order(const OrderHead& head, ByteView order) {
  ledger_.merge_order(head, order);
  cache_.node.reset();
}

Result<std::vector<SignedOrder>> Authority::sign_orders(const OrderIntent& intent) {
  FIELDMESH_TRY_ASSIGN(OrderPlan plan, plan_intent(intent));
  return sign_plan(std::move(plan));
}

Result<SignedOrder> Authority::sign_revocation(std::span<const NodeId> ids) {
  return sign_single_order({.revoked_ids = {ids.begin(), ids.end()}});
}

Result<SignedOrder> Authority::sign_assignments(const AssignmentMap& table,
                                                std::span<const NodeId> revoked_ids,
                                                const NodeIdSet& redundant_ids) {
  return sign_single_order({.revoked_ids = {revoked_ids.begin(), revoked_ids.end()},
                            .table = table,
                            .redundant_ids = redundant_ids});
}

Result<SignedOrder> Authority::sign_standbys(const StandbyMap& standbys) {
  return sign_single_order({.table = ledger_.get_assignments().table, .standbys = standbys});
}

Result<SignedOrder> Authority::sign_rotation(std::optional<std::uint32_t> rotation_count) {
  return sign_single_order(
      {.rotation_count = rotation_count.value_or(ledger_.get_rotation_count() + 1)});
}

Result<SignedOrder> Authority::sign_cumulative_rotation(
    std::optional<std::uint32_t> rotation_count) {
  if (ledger_.get_revoked_ids().size() > kMaxOrderIdCount) {
    return make_input_error("{} revoked ids do not fit in one order; the limit is {}",
                            ledger_.get_revoked_ids().size(), kMaxOrderIdCount);
  }
  FIELDMESH_TRY_ASSIGN(std::vector<SignedOrder> orders, sign_cumulative_orders(rotation_count));
  return std::move(orders.front());
}

Result<std::vector<SignedOrder>> Authority::sign_cumulative_orders(
    std::optional<std::uint32_t> rotation_count) {
  return sign_orders({.rotation_count = rotation_count.value_or(ledger_.get_rotation_count() + 1),
                      .is_cumulative = true});
}

Result<SignedOrder> Authority::sign_delegation(const Delegation& delegation,
                                               const NodeIdSet& pump_ids,
                                               std::uint16_t void_serial) {
  return sign_single_order({.delegation = {{delegation, pump_ids, void_serial}}});
}

SignedUpdate Authority::sign_update(UpdateManifest manifest, ByteVector content) const {
  manifest.content_bytes = static_cast<std::uint32_t>(content.size());
  split_content(content, manifest.serial, manifest.first_hash);
  manifest.signature = signing_key_.sign_message(build_signed_message(manifest));
  return {manifest, std::move(content)};
}

Identity Authority::certify_public_key(const PublicKey& public_key, const Site& site) const {
  Certificate certificate{.id = site.id, .role = site.role, .public_key = public_key};
  certificate.signature = signing_key_.sign_message(build_signed_message(certificate));
  return {.certificate = certificate,
          .root_key = get_root_key(),
          .initial_epoch_key = initial_epoch_key_,
          .pump_id = site.pump_id,
          .token_anchor = token_chain_.compute_token(0),
          .revoked_count_at_issue = site.revoked_count_at_issue};
}

Identity Authority::certify_private_key(const PrivateKey& private_key, const Site& site) const {
  Identity identity = certify_public_key(crypto_.derive_public_key(private_key), site);
  identity.private_key = private_key;
  return identity;
}

PrivateKey Authority::derive_private_key(NodeId id) const {
  return crypto_.compute_prf(root_secret_, {to_bytes(kDeviceKeyLabel), encode_node_id(id)});
}

Result<OrderPlan> Authority::plan_intent(const OrderIntent& intent) {
  return plan_orders(ledger_, intent, std::move(cache_.node));
}

Result<SignedOrder> Authority::sign_single_order(const OrderIntent& intent) {
  FIELDMESH_TRY_ASSIGN(OrderPlan plan, plan_intent(intent));
  if (plan.orders.size() != 1)
    return make_input_error("the change needs {} orders instead of one", plan.orders.size());
  return std::move(sign_plan(std::move(plan)).front());
}

std::vector<SignedOrder> Authority::sign_plan(OrderPlan plan) {
  ledger_ = std::move(plan.ledger);
  cache_.node = std::move(plan.node);
  std::optional<FinalKey> final_key;
  if (final_key_issuer_.has_pumps())
    final_key = final_key_issuer_.derive_key(crypto_, cache_.node->get_log().get_state());
  std::vector<SignedOrder> orders;
  for (const auto& [draft, state_digest] : plan.orders) {
    OrderContents contents = draft.get_contents();
    if (draft.token_index) contents.token = token_chain_.compute_token(*draft.token_index);
    std::vector<KeySeal> seals;
    if (final_key && final_key->state_digest == state_digest) {
      seals =
          final_key_issuer_.seal_key(crypto_, ledger_, *final_key, contents.count_seal_capacity());
      contents.final_key = make_final_key_tag(state_digest, final_key->key.commitment);
      contents.seals = seals;
    }
    orders.push_back(
        {ByteVector(contents.get_layout().get_total_size()), draft.ids, draft.rotation_count});
    encode_order(crypto_, signing_key_, contents, orders.back().bytes);
  }
  return orders;
}

}  // namespace fieldmesh
