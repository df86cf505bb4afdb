// Safety of keys and revocations.
#include <set>

#include "harness/check/checks.h"
#include "harness/check/disk_model.h"

namespace fieldmesh::harness {
namespace {

/// True if the node knows that the event's peer is revoked, however events of that instant are
/// ordered. A restart among them may restore a disk from before the revocation.
bool knows_revocation(const Evidence& evidence, const HistoryEvent& event) {
  for (const KeyEntry& entry : evidence.keys.get_entries(event.node, event.time - 1us)) {
    if (entry.time > event.time) break;
    if (!evidence.keys.contains_id(entry.known_revoked, event.peer)) return false;
  }
  return true;
}

/// True if the delivered message may have been in the inbox before the revocation of its source.
bool may_precede_revocation(const Evidence& evidence, const HistoryEvent& delivery) {
  // The node may have learned of the revocation more than once, on different disks.
  ScenarioTime learned_at = kMaxTime;
  for (const KeyEntry& entry : evidence.keys.get_entries(delivery.node)) {
    if (entry.time >= delivery.time) break;
    const bool is_known = evidence.keys.contains_id(entry.known_revoked, delivery.peer);
    learned_at = is_known ? std::min(learned_at, entry.time) : kMaxTime;
  }
  const Duration lag = evidence.max_read_lag;
  return delivery.value < evidence.messages.size() &&
         evidence.messages[delivery.value].send_time <= learned_at &&
         (delivery.time <= learned_at + lag ||
          !evidence.truth.is_active_throughout(delivery.node, learned_at, learned_at + lag));
}

/// True if the source of the delivered message knew, when it sent it, that the receiver is revoked.
bool follows_revocation_of_receiver(const Evidence& evidence, const HistoryEvent& delivery) {
  const std::optional<NodeIndex> source = evidence.field.find_index(delivery.peer);
  if (!source || delivery.value >= evidence.messages.size()) return false;
  HistoryEvent send = delivery;
  send.time = evidence.messages[delivery.value].send_time;
  send.node = *source;
  send.peer = evidence.field.get_id(delivery.node);
  return knows_revocation(evidence, send) && evidence.truth.is_honest(send.node, send.time);
}

}  // namespace

void check_revoked_excluded(const Evidence& evidence, ViolationList& violations) {
  for (const HistoryEvent& event : evidence.events) {
    const bool is_send = event.type == EventType::kSend && !event.is_unconfirmed;
    if (!is_send && event.type != EventType::kDeliver) continue;
    if (!is_send && follows_revocation_of_receiver(evidence, event)) {
      violations.add_violation("revoked_excluded", event.time, event.peer,
                               "delivered message {} to node {}, which it knew to be revoked",
                               event.value, evidence.field.get_id(event.node));
    }
    // A controller accepts readings for the successor of its revoked pump.
    if (is_send && !evidence.field.get_node(event.node).is_pump()) continue;
    if (!knows_revocation(evidence, event)) continue;
    if (!evidence.truth.is_honest(event.node, event.time)) continue;
    if (!is_send && may_precede_revocation(evidence, event)) continue;
    violations.add_violation("revoked_excluded", event.time, evidence.field.get_id(event.node),
                             "accepted message {} {} node {}, which it knows to be revoked",
                             event.value, is_send ? "for" : "from", event.peer);
  }
}

void check_epoch_monotonic(const Evidence& evidence, ViolationList& violations) {
  DiskModel<std::uint32_t> epochs(evidence.field.get_node_count());
  for (const HistoryEvent& event : evidence.events) {
    if (event.type == EventType::kFault) epochs.apply_step(evidence.run.get_steps()[event.value]);
    if (event.type != EventType::kEpoch) continue;
    const std::uint32_t previous = std::exchange(epochs[event.node], event.value);
    if (event.value >= previous || !evidence.truth.is_honest(event.node, event.time)) continue;
    violations.add_violation("epoch_monotonic", event.time, evidence.field.get_id(event.node),
                             "went from epoch {} back to epoch {}", previous, event.value);
  }
}

void check_orders_authentic(const Evidence& evidence, ViolationList& violations) {
  std::set<NodeId> signed_ids;
  std::uint32_t rotation_count = evidence.run.get_past_revocations().get_epoch();
  std::uint32_t table_increment = 0;
  std::set<std::uint32_t> verified_lists;
  // An id counts twice in the epoch if both keys have revoked it.
  std::set<NodeId> duty_ids;
  const std::size_t duty_key_limit = evidence.run.get_scenario().history.duty_key_limit;
  bool is_duty_key_stolen = false;
  std::map<NodeIndex, std::set<NodeId>> misused_ids;
  for (const HistoryEvent& event : evidence.events) {
    if (event.type == EventType::kFault) {
      const Step& step = evidence.run.get_steps()[event.value];
      const SignedOrder& order = step.order;
      (step.uses_duty_key ? duty_ids : signed_ids).insert(order.ids.begin(), order.ids.end());
      is_duty_key_stolen |= steals_duty_key(evidence.run.get_scenario(), step);
      if (step.loses_disk()) {
        for (const NodeIndex node : step.nodes) misused_ids.erase(node);
      }
      rotation_count = std::max(rotation_count, order.rotation_count);
      table_increment =
          std::max(table_increment, evidence.run.get_steps()[event.value].table_increment);
    }
    if (!evidence.truth.is_honest(event.node, event.time)) continue;
    const std::size_t signed_epoch =
        signed_ids.size() + rotation_count + table_increment +
        (is_duty_key_stolen ? DutyState::kClosingIncrement : duty_ids.size());
    if (event.type == EventType::kEpoch && event.value > signed_epoch) {
      violations.add_violation("orders_authentic", event.time, evidence.field.get_id(event.node),
                               "adopted epoch {}, but the signed orders reach only epoch {}",
                               event.value, signed_epoch);
    }
    if (event.type != EventType::kRevocation ||
        (!verified_lists.insert(event.value).second && !is_duty_key_stolen))
      continue;
    for (const NodeId id : evidence.run.get_history().get_revoked_ids(event)) {
      if (signed_ids.contains(id) || duty_ids.contains(id)) continue;
      // The thieves sign such orders too, and a node may apply them up to the key's limit.
      if (is_duty_key_stolen && id <= kLastDelegatedId && !evidence.field.find_index(id)) {
        misused_ids[event.node].insert(id);
        if (misused_ids[event.node].size() <= duty_key_limit) continue;
      }
      violations.add_violation("orders_authentic", event.time, evidence.field.get_id(event.node),
                               "revoked node {}, which no signed order names", id);
    }
  }
}

void check_key_withheld(const Evidence& evidence, ViolationList& violations) {
  for (const HistoryEvent& event : evidence.events) {
    if (event.type != EventType::kEpoch) continue;
    const NodeId id = evidence.field.get_id(event.node);
    if (!evidence.keys.contains_id(evidence.keys.get_key_state(event.detail).revoked, id)) continue;
    violations.add_violation("key_withheld", event.time, id,
                             "adopted key {:016x} of epoch {}, whose state revokes it",
                             event.detail, event.value);
  }
}

}  // namespace fieldmesh::harness
