#include "authority/authority.h"

#include "authority/order_compaction.h"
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

Result<SignedOrder> Authority::sign_revocation(std::span<const NodeId> ids) {
  FIELDMESH_TRY_ASSIGN(const NodeIdSet listed_ids,
                       ledger_.record_revocation(NodeIdSet(ids.begin(), ids.end())));
  return sign_order(listed_ids);
}

Result<SignedOrder> Authority::sign_assignments(const AssignmentMap& table,
                                                std::span<const NodeId> revoked_ids,
                                                const NodeIdSet& redundant_ids) {
  const NodeIdSet ids(revoked_ids.begin(), revoked_ids.end());
  FIELDMESH_TRY_ASSIGN(const NodeIdSet listed_ids,
                       ledger_.record_assignments(table, ids, redundant_ids));
  return sign_order(listed_ids, ledger_.get_assignments());
}

Result<SignedOrder> Authority::sign_standbys(const StandbyMap& standbys) {
  FIELDMESH_TRY_ASSIGN(
      const NodeIdSet listed_ids,
      ledger_.record_assignments(ledger_.get_assignments().table, {}, {}, standbys));
  return sign_order(listed_ids, ledger_.get_assignments());
}

Result<SignedOrder> Authority::sign_rotation(std::optional<std::uint32_t> rotation_count) {
  FIELDMESH_TRY(ledger_.record_rotation(rotation_count.value_or(ledger_.get_rotation_count() + 1)));
  return sign_order({});
}

Result<SignedOrder> Authority::sign_cumulative_rotation(
    std::optional<std::uint32_t> rotation_count) {
  OrderLedger next = ledger_;
  FIELDMESH_TRY(next.record_rotation(rotation_count.value_or(next.get_rotation_count() + 1)));
  FIELDMESH_TRY(next.record_cumulative_order());
  ledger_ = std::move(next);
  return sign_order(ledger_.get_revoked_ids(),
                    ledger_.fits_in_one_order() ? ledger_.get_assignments() : AssignmentRecord{});
}

Result<std::vector<SignedOrder>> Authority::sign_cumulative_orders(
    std::optional<std::uint32_t> rotation_count) {
  std::vector<SignedOrder> orders;
  const AssignmentRecord& assignments = ledger_.get_assignments();
  FIELDMESH_TRY(check_order_size(assignments.table, assignments.standbys, assignments.order_ids));
  const auto append_delegation = [&] {
    if (ledger_.get_duty().get_serial() != 0) orders.push_back(sign_current_delegation());
    return std::move(orders);
  };
  if (ledger_.get_revoked_ids().size() <= kMaxOrderIdCount) {
    FIELDMESH_TRY_ASSIGN(orders.emplace_back(), sign_cumulative_rotation(rotation_count));
    if (!ledger_.fits_in_one_order())
      orders.push_back(sign_order(assignments.order_ids, assignments));
    return append_delegation();
  }
  for (const LiveOrder& live_order : ledger_.get_live_orders()) {
    // A live order that was recovered from overlapping orders may exceed kMaxOrderIdCount.
    for (NodeIdSet remaining_ids = live_order.ids; !remaining_ids.empty();) {
      NodeIdSet ids;
      while (!remaining_ids.empty() && ids.size() < kMaxOrderIdCount)
        ids.insert(remaining_ids.extract(remaining_ids.begin()));
      orders.push_back(sign_order(ids));
    }
  }
  FIELDMESH_TRY(ledger_.record_rotation(rotation_count.value_or(ledger_.get_rotation_count() + 1)));
  orders.push_back(sign_order(assignments.order_ids, assignments));
  return append_delegation();
}

Result<SignedOrder> Authority::sign_delegation(const Delegation& delegation,
                                               const NodeIdSet& pump_ids,
                                               std::uint16_t void_serial) {
  FIELDMESH_TRY(ledger_.record_delegation(delegation, pump_ids, void_serial));
  return sign_current_delegation();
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
          .revoked_count_at_issue = site.revoked_count_at_issue,
          .issue_day = site.issue_day};
}

Identity Authority::certify_private_key(const PrivateKey& private_key, const Site& site) const {
  Identity identity = certify_public_key(crypto_.derive_public_key(private_key), site);
  identity.private_key = private_key;
  return identity;
}

PrivateKey Authority::derive_private_key(NodeId id) const {
  return crypto_.compute_prf(root_secret_, {to_bytes(kDeviceKeyLabel), encode_node_id(id)});
}

SignedOrder Authority::sign_order(const NodeIdSet& ids, const AssignmentRecord& assignments) const {
  const std::vector<NodeId> id_list(ids.begin(), ids.end());
  const std::vector<std::uint32_t> table_words =
      encode_table_words(assignments.table, assignments.standbys);
  OrderContents contents{
      .ids = id_list, .table_version = assignments.version, .table_words = table_words};
  const std::vector<std::uint32_t> history_words = assignments.history.encode_words();
  if (assignments.version != 0 &&
      contents.get_word_count() + history_words.size() <= OrderLayout::kMaxWordCount) {
    contents.history_words = history_words;
  }
  ByteVector packed_words;
  pack_order_contents(contents, packed_words);
  return sign_contents(contents);
}

SignedOrder Authority::sign_current_delegation() const {
  const DutyLedger& duty = ledger_.get_duty();
  const ByteVector words = duty.get_newest().encode_words(duty.get_void_serial());
  return sign_contents(
      {.kind = OrderKind::kDelegation, .duty_serial = duty.get_serial(), .duty_words = words});
}

SignedOrder Authority::sign_contents(OrderContents contents) const {
  contents.rotation_count = ledger_.get_rotation_count();
  SignedOrder order{.ids = {contents.ids.begin(), contents.ids.end()},
                    .rotation_count = contents.rotation_count};
  if (const auto token_index = ledger_.get_order_token_index()) {
    contents.token = token_chain_.compute_token(*token_index);
  }
  std::vector<KeySeal> seals;
  if (final_key_issuer_.has_pumps()) {
    const FinalKey final_key = derive_final_key();
    seals = final_key_issuer_.seal_key(crypto_, ledger_, final_key, contents.count_seal_capacity());
    contents.final_key = make_final_key_tag(final_key.state_digest, final_key.key.commitment);
    contents.seals = seals;
  }
  order.bytes.resize(contents.get_layout().get_total_size());
  encode_order(crypto_, signing_key_, contents, order.bytes);
  return order;
}

}  // namespace fieldmesh
