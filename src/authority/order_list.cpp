#include "authority/order_list.h"

#include "host/credential.h"
#include "host/json_document.h"
#include "host/order_ids.h"

namespace fieldmesh {
namespace {

constexpr DocumentFormat kOrderListFormat{"fieldmesh-orders", 1};

struct OrderList {
  std::vector<std::string> lines;
  NodeIdSet heard_ids;
};

OrderList convert_order_list(nlohmann::ordered_json& document) {
  return {document.at("orders"), document.value("heard_ids", NodeIdSet{})};
}

struct VerifiedList {
  std::multimap<AssignmentTableId, ByteVector> root_orders;  // The table in force comes last.
  std::vector<ByteVector> duty_orders;
  std::map<std::uint16_t, NodeIdSet> ids_by_serial;
  NodeRecords records;
};

void merge_order(OrderLedger& ledger, ByteView order) {
  ledger.merge_order(parse_order(order).value(), order);
}

DutyLedger build_duty_ledger(const VerifiedList& list) {
  DutyLedger ledger;
  for (const auto& [table_id, order] : list.root_orders)
    ledger.merge_order(parse_order(order).value(), order);
  for (const ByteVector& order : list.duty_orders)
    ledger.merge_order(parse_order(order).value(), order);
  return ledger;
}

/// Adds `order` to `list`, whose root orders are complete. Returns why a node would refuse it.
std::optional<OrderError> add_duty_order(VerifiedList& list, const ByteVector& order) {
  HostCrypto crypto;
  const OrderHead head = parse_order(order).value();
  const std::vector<NodeId> ids = list_order_ids({head, order});
  std::optional<OrderError> error;
  for (const auto& [table_id, bytes] : list.root_orders) {
    const OrderHead root_head = parse_order(bytes).value();
    if (root_head.duty_serial != head.duty_serial) continue;
    const Delegation delegation = parse_delegation(root_head.duty_words);
    error = OrderError::kBadSignature;
    if (!verify_order_head(crypto, delegation.public_key, head)) continue;
    if (!are_ids_delegated({root_head, bytes}, head.duty_words)) return OrderError::kIdNotDelegated;
    list.records.duty_ids.insert(ids.begin(), ids.end());
    NodeIdSet& key_ids = list.ids_by_serial[head.duty_serial];
    key_ids.insert(ids.begin(), ids.end());
    if (key_ids.size() > delegation.id_limit) return OrderError::kDutyLimitExceeded;
    list.duty_orders.push_back(order);
    return std::nullopt;
  }
  if (!error) list.records.unverified_duty_ids.insert(ids.begin(), ids.end());
  return error;
}

Result<VerifiedList> load_verified_list(const std::filesystem::path& path,
                                        const RootPublicKey& root_key) {
  FIELDMESH_TRY_ASSIGN(const OrderList file,
                       load_document(path, kOrderListFormat, convert_order_list));
  const auto make_order_error = [&path](OrderError error) {
    return make_input_error("{}: {}", path.native(), describe_order_error(error));
  };
  HostCrypto crypto;
  VerifiedList list{.records = {.heard_ids = file.heard_ids}};
  std::vector<ByteVector> duty_orders;
  for (const std::string& line : file.lines) {
    FIELDMESH_TRY_ASSIGN(
        ByteVector order,
        add_context(path.native(), parse_credential(CredentialKind::kOrder, line)));
    if (const auto head = parse_order(order); head && head->kind == OrderKind::kDuty) {
      duty_orders.push_back(std::move(order));
      continue;
    }
    const auto head = verify_order(crypto, root_key, order);
    if (!head) return make_order_error(head.error());
    const std::vector<NodeId> ids = list_order_ids({*head, order});
    list.records.revoked_ids.insert(ids.begin(), ids.end());
    list.root_orders.emplace(head->table_id, std::move(order));
  }
  for (const ByteVector& order : duty_orders) {
    if (const auto error = add_duty_order(list, order)) return make_order_error(*error);
  }
  return list;
}

}  // namespace

nlohmann::ordered_json encode_order_list(const std::vector<ByteVector>& orders,
                                         const NodeIdSet& heard_ids) {
  nlohmann::ordered_json document = create_document(kOrderListFormat);
  document["orders"] = nlohmann::ordered_json::array();
  for (const ByteVector& order : orders) {
    document["orders"].push_back(format_credential(CredentialKind::kOrder, order));
  }
  document["heard_ids"] = heard_ids;
  return document;
}

Result<NodeRecords> adopt_order_list(const std::filesystem::path& path, AuthorityState& state) {
  FIELDMESH_TRY_ASSIGN(const VerifiedList list, load_verified_list(path, state.root_key));
  state.ledger.merge_node_duty_ledger(build_duty_ledger(list));
  if (!list.root_orders.empty()) state.ledger.drop_diverged_table(list.root_orders.rbegin()->first);
  for (const auto& [table_id, order] : list.root_orders) merge_order(state.ledger, order);
  for (const auto& [table_id, order] : list.root_orders) {
    const auto next = list.root_orders.upper_bound(table_id);
    if (next != list.root_orders.end() && next->first.version == table_id.version)
      state.ledger.record_diverged_tables(table_id.version);
  }
  return list.records;
}

Result<NodeRecords> adopt_duty_orders(const std::filesystem::path& path, AuthorityState& state) {
  FIELDMESH_TRY_ASSIGN(const VerifiedList list, load_verified_list(path, state.root_key));
  state.ledger.merge_node_duty_ledger(build_duty_ledger(list));
  for (const auto& [table_id, order] : list.root_orders) {
    if (parse_order(order)->kind == OrderKind::kDelegation) merge_order(state.ledger, order);
  }
  return list.records;
}

}  // namespace fieldmesh
