#include "authority/order_list.h"

#include "host/credential.h"
#include "host/json_document.h"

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
  FIELDMESH_TRY_ASSIGN(const OrderList list,
                       load_document(path, kOrderListFormat, convert_order_list));
  HostCrypto crypto;
  std::multimap<AssignmentTableId, ByteVector> orders;  // The table in force comes last.
  for (const std::string& line : list.lines) {
    FIELDMESH_TRY_ASSIGN(
        ByteVector order,
        add_context(path.native(), parse_credential(CredentialKind::kOrder, line)));
    const auto head = verify_order(crypto, state.root_key, order);
    if (!head) return make_input_error("{}: {}", path.native(), describe_order_error(head.error()));
    orders.emplace(head->table_id, std::move(order));
  }
  if (!orders.empty()) state.ledger.drop_diverged_table(orders.rbegin()->first);
  OrderLedger node_ledger;
  for (const auto& [table_id, order] : orders) {
    const OrderHead head = parse_order(order).value();
    state.ledger.merge_order(head, order);
    node_ledger.merge_order(head, order);
  }
  return NodeRecords{node_ledger.get_revoked_ids(), list.heard_ids};
}

}  // namespace fieldmesh
