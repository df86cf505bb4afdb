#include "authority/node_model.h"

#include "authority/order_compaction.h"
#include "core/wire/codec.h"
#include "crypto/host_crypto.h"
#include "flash/memory_flash.h"

namespace fieldmesh {
namespace {

OrderContents add_placeholder_seals(OrderContents contents) {
  static constexpr std::array<KeySeal, OrderLayout::kMaxSealCount> kSeals{};
  contents.seals = std::span(kSeals).first(contents.count_seal_capacity());
  return contents;
}

}  // namespace

/// Its signatures are hashes, which give each order its own id, and it accepts any signature.
class NodeModel::PlaceholderCrypto final : public Crypto, public RootSigner {
 public:
  Digest compute_hash(ByteParts parts) override { return crypto_.compute_hash(parts); }
  Secret<32> compute_prf(ByteView key, ByteParts parts) override {
    return crypto_.compute_prf(key, parts);
  }
  void seal_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                 ByteView plaintext, MutableByteView output) override {
    crypto_.seal_aead(key, nonce, associated_data, plaintext, output);
  }
  bool open_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                 ByteView sealed, MutableByteView output) override {
    return crypto_.open_aead(key, nonce, associated_data, sealed, output);
  }
  PublicKey derive_public_key(const PrivateKey& private_key) override {
    return crypto_.derive_public_key(private_key);
  }
  std::optional<Secret<32>> compute_shared_secret(const PrivateKey& private_key,
                                                  const PublicKey& public_key) override {
    return crypto_.compute_shared_secret(private_key, public_key);
  }
  bool verify_signature(const RootPublicKey& /*root_key*/, ByteView /*message*/,
                        const Signature& /*signature*/) override {
    return true;
  }
  Signature sign_message(ByteView message) const override {
    Signature signature{};
    std::ranges::copy(HostCrypto::hash_parts({message}), signature.begin());
    return signature;
  }

 private:
  HostCrypto crypto_;
};

struct NodeModel::Components final : Observer {
  PlaceholderCrypto crypto;
  MemoryFlash flash;
  RevocationLog log{flash, crypto, {}, *this};
};

NodeModel::NodeModel(const OrderLedger& ledger) : components_(std::make_unique<Components>()) {
  add_duty_keys(ledger.get_duty());
  const AssignmentRecord& assignments = ledger.get_assignments();
  // The table comes after the revocations, so that it is the order that a full log refuses.
  std::vector<const LiveOrder*> covered_orders;
  for (const LiveOrder& order : ledger.get_live_orders()) {
    if (std::ranges::includes(assignments.order_ids, order.ids)) {
      covered_orders.push_back(&order);
    } else {
      add_live_order(order);
    }
  }
  const bool is_table_stored =
      assignments.version != 0 &&
      check_order_size(assignments.table, assignments.standbys, assignments.order_ids) &&
      apply_order(draft_root_order(assignments.order_ids, assignments));
  if (!is_table_stored) {
    for (const LiveOrder* order : covered_orders) add_live_order(*order);
  }
  has_all_revocations_ &= apply_order({.rotation_count = ledger.get_rotation_count()});
}

NodeModel::~NodeModel() = default;

const RevocationLog& NodeModel::get_log() const { return components_->log; }

bool NodeModel::has_table_version(std::uint16_t version) const {
  return get_log().get_state().assignments.get_table_in_force().version == version;
}

std::size_t NodeModel::count_root_order_bytes() const {
  const RevocationLog& log = get_log();
  std::size_t byte_count = 0;
  for (std::size_t order_index = 0; order_index < log.get_order_count(); ++order_index) {
    const OrderHeader header = parse_order_header(log.read_chunk(order_index, 0).value()).value();
    if (header.kind == OrderKind::kRoot) byte_count += count_stored_bytes(header.get_layout());
  }
  for (const auto& [id, surplus] : surplus_bytes_) byte_count += log.find_order(id) ? surplus : 0;
  return byte_count;
}

bool NodeModel::apply_order(const OrderDraft& draft) {
  return add_contents(add_placeholder_seals(draft.get_contents())).has_value();
}

void NodeModel::add_duty_keys(const DutyLedger& duty) {
  for (const auto& [serial, record] : duty.get_records()) {
    has_all_revocations_ &= apply_order(draft_delegation(record, duty.get_void_serial()));
    if (record.state.is_closed()) {
      // A second delegation with one serial closes the key.
      Delegation delegation = record.state.get_delegation();
      delegation.public_key[0] ^= 1U;
      DutyRecord conflicting_record;
      conflicting_record.state.add_delegation(serial, delegation);
      has_all_revocations_ &=
          apply_order(draft_delegation(conflicting_record, duty.get_void_serial()));
    }
    DutyWords words;
    for (const NodeId id : record.state.get_ids()) Writer(words).write_node_id(id);
    if (!words.empty() &&
        !add_contents({.kind = OrderKind::kDuty, .duty_serial = serial, .duty_words = words}))
      has_all_revocations_ = false;
  }
}

void NodeModel::add_live_order(const LiveOrder& order) {
  std::size_t remaining_bytes = order.stored_bytes;
  std::optional<OrderId> order_id;
  for (const NodeIdSet& ids : split_order_ids(order.ids)) {
    const OrderDraft draft = draft_root_order(ids);
    OrderContents contents = add_placeholder_seals(draft.get_contents());
    // An order of 0.3.0 or earlier is not packed and has no seals.
    if (order.stored_bytes == count_unpacked_bytes(ids.size())) contents = {.ids = draft.ids};
    remaining_bytes -= std::min(remaining_bytes, count_stored_bytes(contents.get_layout()));
    order_id = has_all_revocations_ ? add_contents(contents) : std::nullopt;
    has_all_revocations_ = order_id.has_value();
  }
  if (order_id && remaining_bytes != 0) surplus_bytes_[*order_id] = remaining_bytes;
}

std::optional<OrderId> NodeModel::add_contents(const OrderContents& contents) {
  ByteVector order(contents.get_layout().get_total_size());
  encode_order(components_->crypto, components_->crypto, contents, order);
  if (!components_->log.add_order(order)) return std::nullopt;
  return parse_order(order).value().id;
}

}  // namespace fieldmesh
