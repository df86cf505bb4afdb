#include "authority/duty_record.h"

#include "host/json_document.h"
#include "host/order_ids.h"

namespace fieldmesh {

bool DutyRecord::can_revoke_id(NodeId id) const {
  return state.is_open() && id <= state.get_delegation().last_id && !pump_ids.contains(id);
}

void DutyRecord::merge_order(const OrderHead& head, ByteView order) {
  if (!state.add_order(head, head.duty_words) || head.kind != OrderKind::kDelegation ||
      state.is_closed())
    return;
  const std::vector<NodeId> ids = list_protected_ids({head, order});
  pump_ids = {ids.begin(), ids.end()};
}

std::vector<std::uint8_t> DutyRecord::encode_words(std::uint16_t void_serial) const {
  const DutyWords delegation = encode_delegation(state.get_delegation(), void_serial);
  std::vector<std::uint8_t> words(delegation.begin(), delegation.end());
  for (const NodeId id : pump_ids) std::ranges::copy(encode_node_id(id), std::back_inserter(words));
  return words;
}

void DutyRecord::add_ids(const std::set<NodeId>& ids) {
  for (const NodeId id : ids) state.add_ids(state.get_serial(), encode_node_id(id));
}

nlohmann::ordered_json encode_duty_record(const DutyRecord& record) {
  const DutyState& state = record.state;
  const Delegation& delegation = state.get_delegation();
  return {{"serial", state.get_serial()},
          {"id_limit", delegation.id_limit},
          {"last_id", delegation.last_id},
          {"public_key", encode_hex(delegation.public_key)},
          {"token_anchor", encode_hex(delegation.token_anchor)},
          {"pump_ids", record.pump_ids},
          {"revoked_ids", std::vector(state.get_ids().begin(), state.get_ids().end())},
          {"closed", state.is_closed()}};
}

DutyRecord parse_duty_record(const nlohmann::ordered_json& json) {
  DutyRecord record{.pump_ids = json.at("pump_ids")};
  record.state.add_delegation(
      json.at("serial"),
      {json.at("id_limit"), json.at("last_id"), parse_hex_field<RootPublicKey>(json, "public_key"),
       parse_hex_field<OrderToken::Value>(json, "token_anchor")});
  record.add_ids(json.at("revoked_ids"));
  if (json.at("closed").get<bool>()) record.state.close_key();
  return record;
}

}  // namespace fieldmesh
