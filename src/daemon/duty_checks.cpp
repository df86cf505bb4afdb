#include "daemon/duty_checks.h"

#include "crypto/host_crypto.h"
#include "daemon/node_host.h"

namespace fieldmesh::daemon {

void check_delegation(const RevocationLog& revocations, const RootPublicKey& root_key,
                      ByteView order) {
  HostCrypto crypto;
  const auto head = parse_order(order);
  if (!head || head->kind != OrderKind::kDelegation || !verify_order(crypto, root_key, order))
    return;
  const DutyLog& log = revocations.get_duty_log();
  const DutyState& state = log.get_state();
  constexpr std::string_view kAdvice =
      "Save the output of `fieldmesh orders` from this node, and sign the order again with "
      "--orders FILE";
  if (head->duty_serial <= state.get_serial()) {
    const Delegation delegation = parse_delegation(head->duty_words);
    const bool is_cancelled = delegation.id_limit == 0 && !state.is_in_force(state.get_serial());
    if (is_cancelled ||
        (head->duty_serial == state.get_serial() && delegation == state.get_delegation()))
      return;
    throw RequestFailure(
        "order_conflict",
        fmt::format("the order has duty key serial {}, but this node already has serial {}. {}",
                    head->duty_serial, state.get_serial(), kAdvice));
  }
  std::vector<NodeId> ids;
  std::ranges::copy_if(state.get_ids(), std::back_inserter(ids),
                       [&log](NodeId id) { return log.contains_id(id); });
  if (ids.empty()) return;
  throw RequestFailure(
      "order_conflict",
      fmt::format("the duty key has revoked ids {}, which the root must take over first. {}",
                  fmt::join(ids, ", "), kAdvice));
}

std::vector<NodeId> list_unproven_ids(const RevocationLog& revocations) {
  const DutyLog& log = revocations.get_duty_log();
  std::vector<NodeId> ids;
  std::ranges::copy_if(log.get_ids(), std::back_inserter(ids),
                       [&log](NodeId id) { return log.is_local_id(id); });
  return ids;
}

}  // namespace fieldmesh::daemon
