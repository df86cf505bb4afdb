// Orders under the stolen duty key. Those that the delegation permits name no node of the field, so
// every node stays honest and every promise must hold.
#include "core/epoch/order_messages.h"
#include "harness/adversary/tactics.h"
#include "harness/past_revocations.h"

namespace fieldmesh::harness {
namespace {

/// Returns one to three of the highest delegated ids. Concurrent thieves draw different sets.
NodeIdSet draw_unused_ids(AttackContext& context) {
  NodeIdSet ids;
  for (std::size_t count = 1 + context.draw_index(3); ids.size() < count;) {
    const NodeId id{to_underlying(kLastDelegatedId) - context.draw_index(1000)};
    if (!context.field.find_index(id)) ids.insert(id);
  }
  return ids;
}

ByteVector sign_with_duty_key(AttackContext& context, const NodeIdSet& ids) {
  if (!context.duty_key) context.duty_key = make_scenario_duty_key(context.knowledge.root_key);
  return context.duty_key->sign_revocation(1, ids, ++context.duty_order_count).bytes;
}

AttackFrame broadcast_head(AttackContext& context, ByteView order) {
  const Epoch epoch{context.draw_index(2) * kMaxEpoch};
  return encode_order_broadcast(context.own_id, {epoch, {parse_order(order).value().id, 0}, order});
}

/// Soon exceeds the limit.
AttackFrame revoke_unused_ids(AttackContext& context, NodeId /*victim*/) {
  return broadcast_head(context, sign_with_duty_key(context, draw_unused_ids(context)));
}

AttackFrame revoke_protected_id(AttackContext& context, NodeId victim) {
  NodeIdSet ids = draw_unused_ids(context);
  ids.insert(context.draw_index(2) == 0 ? context.get_pump_id(victim) : NodeId{kMaxNodeId});
  return broadcast_head(context, sign_with_duty_key(context, ids));
}

/// Marks an order as evidence, which needs no key, so that its receivers might not apply it.
AttackFrame send_false_evidence(AttackContext& context, NodeId /*victim*/) {
  const std::vector<ByteVector>& orders = context.knowledge.signed_orders;
  const bool is_public = !orders.empty() && parse_order(orders.back())->kind == OrderKind::kDuty;
  const ByteVector order =
      is_public ? orders.back() : sign_with_duty_key(context, draw_unused_ids(context));
  return broadcast_head(context, mark_as_evidence(parse_order(order).value()));
}

}  // namespace

std::vector<Tactic> list_duty_key_tactics() {
  return {revoke_unused_ids, revoke_protected_id, send_false_evidence};
}

}  // namespace fieldmesh::harness
