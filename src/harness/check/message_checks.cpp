// Safety of messages: intact, stored before the acknowledgement, once, in order and never lost.
#include <unordered_map>
#include <unordered_set>

#include "core/transport/pump_history.h"
#include "harness/check/checks.h"
#include "harness/check/disk_model.h"

namespace fieldmesh::harness {
namespace {

/// A controller's log holds at least its last this many readings and commands.
constexpr std::size_t kMinRetainedMessageCount = 256;

struct InboxContents {
  std::unordered_set<MessageNumber> numbers;
  /// The last ordered message from each source.
  std::unordered_map<NodeId, MessageNumber> high_water_marks;
};

bool are_ends_honest(const Evidence& evidence, const MessageRecord& message, ScenarioTime time) {
  return evidence.truth.is_honest(message.source, time) &&
         evidence.truth.is_honest(message.destination, time);
}

/// A stolen node may send anything under its own id, and its inbox proves nothing.
bool is_honest_delivery(const Evidence& evidence, const HistoryEvent& event) {
  if (event.type != EventType::kDeliver) return false;
  const std::optional<NodeIndex> source = evidence.field.find_index(event.peer);
  return evidence.truth.is_honest(event.node, event.time) &&
         (!source || evidence.truth.is_honest(*source, event.time));
}

/// Returns what is wrong with a delivery, or an empty string.
std::string_view find_delivery_defect(const Evidence& evidence, const HistoryEvent& delivery) {
  if (delivery.value >= evidence.messages.size()) return "was never sent";
  const MessageRecord& message = evidence.messages[delivery.value];
  if (message.send_time > delivery.time) return "was never sent";
  if (message.outcome == SendOutcome::kRefused) return "had been refused";
  if (message.digest != delivery.detail) return "has a modified payload";
  const bool is_destination =
      message.kind == TrafficKind::kReading && evidence.truth.is_ever_moved(message.source)
          ? evidence.truth.has_had_pump(message.source, delivery.node, delivery.time)
          : message.destination == delivery.node;
  if (!is_destination) return "was sent to another node";
  if (evidence.field.get_id(message.source) != delivery.peer) return "was sent by another node";
  return {};
}

/// Counts the restarts of `node` in [from, until] with a disk in `disk_mode`.
std::size_t count_restarts(const Evidence& evidence, NodeIndex node, DiskMode disk_mode,
                           ScenarioTime from, ScenarioTime until) {
  return std::ranges::count_if(evidence.run.get_steps(), [&](const Step& step) {
    return step.action == Action::kRestart && step.disk == disk_mode && step.time >= from &&
           step.time <= until && std::ranges::binary_search(step.nodes, node);
  });
}

/// True if a pump that the sender has left may have acknowledged `message`, and at `time` that pump
/// is stolen or no longer in the sender's PumpHistory.
bool may_be_backfilled(const Evidence& evidence, const MessageRecord& message, ScenarioTime time) {
  const std::vector<NodeIndex> pumps =
      evidence.truth.list_former_pumps(message.source, message.send_time - kAdoptionLimit, time);
  const auto is_stolen = [&](NodeIndex pump) { return !evidence.truth.is_honest(pump, time); };
  // A client can miss the acknowledgement of a node that stops.
  const bool may_be_settled =
      message.ack_time < time ||
      !evidence.truth.is_active_throughout(message.source, message.send_time, time);
  return message.kind == TrafficKind::kReading && may_be_settled &&
         (pumps.size() >= PumpHistory::capacity() || std::ranges::any_of(pumps, is_stolen));
}

/// True if the nodes may be unable to tell whether `message`, delivered at `time`, is older than
/// another disk's readings. It must be a reading from a boot that had ended, and its sender must
/// have lost a disk either after the send or with no acknowledgement between the loss and the send.
bool may_be_unordered(const Evidence& evidence, const MessageRecord& message, ScenarioTime time) {
  const GroundTruth& truth = evidence.truth;
  const auto count_later_restarts = [&](DiskMode disk_mode) {
    return count_restarts(evidence, message.source, disk_mode, message.send_time, time);
  };
  const std::size_t loss_count = truth.count_disk_losses(message.source, message.send_time, time);
  if (message.kind != TrafficKind::kReading ||
      loss_count + count_later_restarts(DiskMode::kKeep) == 0) {
    return false;
  }
  // Until a single rollback, the message preceded all later ones in one log. So a pump that has
  // kept its disk has none of those without it.
  const bool is_single_rollback =
      loss_count == 1 && count_later_restarts(DiskMode::kSnapshot) == 1 &&
      truth.count_disk_losses(message.destination, ScenarioTime::min(), time) == 0;
  if (loss_count > 0 && !is_single_rollback) return true;

  const auto has_lost_disk_since = [&](ScenarioTime start) {
    return truth.count_disk_losses(message.source, start, message.send_time) > 0;
  };
  const auto proves_order = [&](const MessageRecord& other) {
    return other.source == message.source && other.ack_time < message.send_time &&
           !other.is_unordered && !has_lost_disk_since(other.send_time) &&
           !truth.loses_disk_after(other.destination, other.send_time);
  };
  return has_lost_disk_since(ScenarioTime::min()) &&
         std::ranges::none_of(evidence.messages, proves_order);
}

/// Returns, by MessageNumber, whether the message is on the last disk of its destination.
std::vector<bool> find_finally_stored(const Evidence& evidence) {
  DiskModel<std::vector<MessageNumber>> inboxes(evidence.field.get_node_count());
  for (const HistoryEvent& event : evidence.events) {
    if (event.type == EventType::kDeliver) inboxes[event.node].push_back(event.value);
    if (event.type != EventType::kFault) continue;
    // The history does not show which messages a corruption destroyed.
    const Step& step = evidence.run.get_steps()[event.value];
    if (step.disk != DiskMode::kCorrupt) inboxes.apply_step(step);
  }
  std::vector<bool> is_stored(evidence.messages.size());
  for (NodeIndex node = 0; node < evidence.field.get_node_count(); ++node) {
    if (evidence.truth.has_successor(node)) continue;
    for (const MessageNumber number : inboxes[node]) {
      if (number < is_stored.size()) is_stored[number] = true;
    }
  }
  return is_stored;
}

/// True if the controller's final pump must get `reading` again, should no disk have it. A pump
/// that only lost the controller to another is not refilled.
bool needs_refill(const Evidence& evidence, const MessageRecord& reading) {
  const GroundTruth& truth = evidence.truth;
  const NodeIndex final_pump = truth.get_final_pump(reading.source);
  if (truth.is_ever_stolen(reading.source) || truth.is_ever_stolen(final_pump)) return false;
  return truth.has_successor(reading.destination) ||
         (reading.is_delivered() && reading.destination == final_pump);
}

}  // namespace

void check_message_integrity(const Evidence& evidence, ViolationList& violations) {
  for (const HistoryEvent& event : evidence.events) {
    if (!is_honest_delivery(evidence, event)) continue;
    const std::string_view defect = find_delivery_defect(evidence, event);
    if (defect.empty()) continue;
    violations.add_violation("message_integrity", event.time, evidence.field.get_id(event.node),
                             "message {}, delivered from node {}, {}", event.value, event.peer,
                             defect);
  }
}

void check_acknowledged_stored(const Evidence& evidence, ViolationList& violations) {
  const GroundTruth& truth = evidence.truth;
  const Duration lag = evidence.max_read_lag;
  for (const MessageRecord& message : evidence.messages) {
    const ScenarioTime ack_time = message.ack_time;
    if (!message.is_acknowledged() || message.delivery_time <= ack_time + lag) continue;
    if (!are_ends_honest(evidence, message, ack_time)) continue;
    // A destination that stopped before its client read the message shows it when it runs again.
    const NodeIndex destination = message.destination;
    const bool was_interrupted =
        ack_time + lag > evidence.end_time ||
        !truth.is_active_throughout(destination, message.send_time, ack_time + lag);
    const bool is_finally_readable =
        truth.is_active_throughout(destination, evidence.end_time - lag, evidence.end_time) &&
        !truth.loses_disk_after(destination, message.send_time) &&
        ack_time + lag <= evidence.end_time;
    if (was_interrupted && (message.is_delivered() || !is_finally_readable)) continue;
    violations.add_violation("acknowledged_stored", ack_time, evidence.field.get_id(message.source),
                             "message {} was acknowledged, but was not in the inbox of node {}",
                             message.number, evidence.field.get_id(destination));
  }
}

void check_once_and_in_order(const Evidence& evidence, ViolationList& violations) {
  DiskModel<InboxContents> inboxes(evidence.field.get_node_count());
  for (const HistoryEvent& event : evidence.events) {
    if (event.type == EventType::kFault) inboxes.apply_step(evidence.run.get_steps()[event.value]);
    if (!is_honest_delivery(evidence, event) || event.value >= evidence.messages.size()) continue;
    const NodeId node = evidence.field.get_id(event.node);
    InboxContents& inbox = inboxes[event.node];
    MessageNumber& mark = inbox.high_water_marks[event.peer];
    if (!inbox.numbers.insert(event.value).second) {
      violations.add_violation("exactly_once", event.time, node,
                               "message {} from node {} was delivered again", event.value,
                               event.peer);
    } else if (event.is_unordered) {
      const MessageRecord& message = evidence.messages[event.value];
      if (may_be_backfilled(evidence, message, event.time) ||
          may_be_unordered(evidence, message, event.time))
        continue;
      violations.add_violation("send_order", event.time, node,
                               "message {} from node {} was stored as unordered without cause",
                               event.value, event.peer);
    } else if (event.value > mark) {
      mark = event.value;
    } else {
      violations.add_violation("send_order", event.time, node,
                               "message {} from node {} was delivered after message {}",
                               event.value, event.peer, mark);
    }
  }
}

void check_no_loss(const Evidence& evidence, ViolationList& violations) {
  // By controller and TrafficKind.
  std::vector<std::array<MessageNumber, 2>> last_delivered(evidence.field.get_node_count());
  const auto get_last_delivered = [&](const MessageRecord& message) -> MessageNumber& {
    return last_delivered[message.get_controller()][to_underlying(message.kind)];
  };
  for (const MessageRecord& message : evidence.messages) {
    if (message.is_delivered()) get_last_delivered(message) = message.number;
  }
  for (const MessageRecord& message : evidence.messages) {
    // A controller keeps its readings for a revoked pump's successor.
    const bool is_failed_reading = message.kind == TrafficKind::kReading && message.has_failed();
    const bool is_covered = is_failed_reading
                                ? evidence.truth.is_honest(message.source, evidence.end_time)
                                : are_ends_honest(evidence, message, evidence.end_time);
    if (!message.is_accepted() || !is_covered) continue;
    if (evidence.truth.loses_disk_after(message.source, message.send_time) ||
        evidence.truth.loses_disk_after(message.destination, message.send_time)) {
      continue;
    }
    // A pump fails its commands for a controller when it learns that the controller has moved.
    if (message.kind == TrafficKind::kCommand &&
        std::ranges::count(
            evidence.truth.list_former_pumps(
                message.destination, message.send_time - kAdoptionLimit, message.failure_time),
            message.source) > 0)
      continue;
    const bool was_skipped =
        !message.is_delivered() && message.number < get_last_delivered(message);
    if (!message.has_failed() && !was_skipped) continue;
    violations.add_violation("no_loss", message.send_time, evidence.field.get_id(message.source),
                             "message {} to node {} {}, although both nodes kept their disks",
                             message.number, evidence.field.get_id(message.destination),
                             message.has_failed() ? "failed" : "was skipped");
  }
}

void check_pump_refill(const Evidence& evidence, ViolationList& violations) {
  const std::vector<bool> is_stored = find_finally_stored(evidence);
  std::vector<std::size_t> later_message_counts(evidence.field.get_node_count());
  // Delivery is in order, so a later reading on the pump's last disk means that the refill is over.
  std::vector<bool> has_later_reading_stored(evidence.field.get_node_count());
  for (auto message = evidence.messages.rbegin(); message != evidence.messages.rend(); ++message) {
    const NodeIndex controller = message->get_controller();
    if (!message->is_accepted() || ++later_message_counts[controller] > kMinRetainedMessageCount ||
        message->kind != TrafficKind::kReading) {
      continue;
    }
    if (is_stored[message->number]) {
      has_later_reading_stored[controller] = true;
    } else if (has_later_reading_stored[controller] && needs_refill(evidence, *message) &&
               !evidence.truth.loses_disk_after(controller, message->send_time)) {
      violations.add_violation(
          "pump_refill", evidence.end_time, evidence.field.get_id(message->destination),
          "message {} was lost with the pump's disk, and node {} did not refill it",
          message->number, evidence.field.get_id(controller));
    }
  }
}

}  // namespace fieldmesh::harness
