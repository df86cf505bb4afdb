#include "daemon/duty_checks.h"

#include <set>

#include "crypto/host_crypto.h"
#include "daemon/node_host.h"
#include "host/order_ids.h"

namespace fieldmesh::daemon {
namespace {

/// Returns the ids that only the keys after the node's void serial and up to `last_serial` revoke.
std::set<NodeId> list_duty_ids(const RevocationLog& revocations, std::uint16_t last_serial) {
  const DutyLog& log = revocations.get_duty_log();
  std::set<NodeId> ids;
  for (std::size_t order_index = 0; order_index < revocations.get_order_count(); ++order_index) {
    const OrderChunk bytes = revocations.read_chunk(order_index, 0).value_or(OrderChunk{});
    const auto head = parse_order_head(bytes);
    if (!head || head->kind != OrderKind::kDuty || head->duty_serial <= log.get_void_serial() ||
        head->duty_serial > last_serial)
      continue;
    for (const NodeId id : list_order_ids({*head, bytes})) {
      if (log.contains_id(id)) ids.insert(id);
    }
  }
  return ids;
}

}  // namespace

void check_delegation(const RevocationLog& revocations, const RootPublicKey& root_key,
                      ByteView order) {
  HostCrypto crypto;
  const auto head = parse_order(order);
  if (!head || head->kind != OrderKind::kDelegation || !verify_order(crypto, root_key, order))
    return;
  const DutyState& state = revocations.get_duty_log().get_state();
  const std::uint16_t void_serial = parse_void_serial(*head, head->duty_words);
  constexpr std::string_view kAdvice =
      "Save the output of `fieldmesh orders` from this node, and sign the order again with "
      "--orders FILE";
  if (head->duty_serial <= state.get_serial()) {
    const Delegation delegation = parse_delegation(head->duty_words);
    const bool is_cancelled = delegation.id_limit == 0 && !state.is_open();
    const DutyState stored_key = revocations.get_duty_log().read_key(head->duty_serial);
    if (!is_cancelled &&
        (stored_key.get_serial() == 0 || delegation != stored_key.get_delegation())) {
      throw RequestFailure(
          "order_conflict",
          fmt::format("the order has duty key serial {}, but this node already has serial {}. {}",
                      head->duty_serial, state.get_serial(), kAdvice));
    }
  }
  const std::set<NodeId> ids = list_duty_ids(revocations, void_serial);
  if (ids.empty()) return;
  throw RequestFailure("order_conflict",
                       fmt::format("the order voids a duty key that has revoked ids {}, which the "
                                   "root must take over first. {}",
                                   fmt::join(ids, ", "), kAdvice));
}

std::vector<NodeId> list_unproven_ids(const RevocationLog& revocations) {
  const DutyLog& log = revocations.get_duty_log();
  std::vector<NodeId> ids(log.get_ids().begin(), log.get_ids().end());
  for (auto serial = log.get_state().get_serial(); serial > log.get_void_serial(); --serial) {
    const DutyState key = log.read_key(serial);
    for (const NodeId id : key.get_ids()) std::erase(ids, id);
  }
  return ids;
}

std::uint16_t find_closed_serial(const RevocationLog& revocations) {
  const DutyLog& log = revocations.get_duty_log();
  for (auto serial = log.get_state().get_serial(); serial > log.get_void_serial(); --serial) {
    if (log.read_key(serial).is_closed()) return serial;
  }
  return 0;
}

}  // namespace fieldmesh::daemon
