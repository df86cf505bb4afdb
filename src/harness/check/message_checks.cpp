// Safety of messages: intact, stored before the acknowledgement, once, in order and never lost.
#include <map>
#include <unordered_map>
#include <unordered_set>

#include "harness/check/checks.h"
#include "harness/check/disk_model.h"
#include "harness/check/failover.h"

namespace fieldmesh::harness {
namespace {

/// A controller's log holds at least its last this many readings.
constexpr std::size_t kMinRetainedMessageCount = 1150;
/// A backfill starts this soon after the last fault, and then stores a reading at least as often.
constexpr Duration kBackfillTimeout = 180s;
/// The longest mean interval of the readings that all refills bring to one pump.
constexpr Duration kMaxRefillInterval = 2s;
/// From the offer of a message until it is durable, with a page erase.
constexpr Duration kMaxWriteTime = 200ms;

struct InboxContents {
  std::unordered_set<MessageNumber> numbers;
  std::unordered_set<MessageNumber> standby_numbers;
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
  if (delivery.is_standby ? !has_had_standby(evidence, message.source, delivery.node, delivery.time)
                          : !is_destination)
    return "was sent to another node";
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

/// True if the sender of `message`, which `pump` stores at `time`, has moved, and a lost disk or a
/// stolen pump can have left a hole behind the position of `pump`.
bool may_be_backfilled(const Evidence& evidence, const MessageRecord& message, NodeIndex pump,
                       ScenarioTime time) {
  const GroundTruth& truth = evidence.truth;
  if (message.kind != TrafficKind::kReading ||
      truth.list_former_pumps(message.source, ScenarioTime::min(), time).empty()) {
    return false;
  }
  std::vector<NodeIndex> pumps =
      truth.list_former_pumps(message.source, message.send_time - kAdoptionLimit, time);
  pumps.push_back(message.destination);  // A partition can delay a move for longer.
  if (truth.count_disk_losses(message.source, message.send_time, time) > 0) return true;
  const auto is_stolen = [&](NodeIndex former_pump) { return !truth.is_honest(former_pump, time); };
  // A client can miss the acknowledgement of a node that stops.
  const bool may_be_completed =
      message.ack_time < time ||
      !truth.is_active_throughout(message.source, message.send_time, time);
  return may_be_completed && (truth.count_disk_losses(pump, message.send_time, time) > 0 ||
                              std::ranges::any_of(pumps, is_stolen));
}

/// True if `pump` stores a reading that was acknowledged before it was ever the sender's pump,
/// although the sender has kept its disk and none of its pumps is stolen.
bool is_needless_copy(const Evidence& evidence, const MessageRecord& message, NodeIndex pump,
                      ScenarioTime time) {
  const GroundTruth& truth = evidence.truth;
  const auto is_honest = [&](NodeIndex former_pump) { return truth.is_honest(former_pump, time); };
  return message.kind == TrafficKind::kReading && message.ack_time < time &&
         !message.has_passed_standby &&
         !truth.has_had_pump(message.source, pump, message.ack_time) &&
         truth.count_disk_losses(message.source, message.send_time, time) == 0 &&
         std::ranges::all_of(truth.list_former_pumps(message.source, ScenarioTime::min(), time),
                             is_honest);
}

/// True if the nodes may be unable to tell whether `message`, delivered at `time`, is older than
/// another disk's readings. It must be a reading from a boot that had ended, and its sender must
/// have lost a disk either after the send or with no acknowledgement from `pump` between the loss
/// and the send.
bool may_be_unordered(const Evidence& evidence, const MessageRecord& message, NodeIndex pump,
                      ScenarioTime time) {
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
    return other.source == message.source && other.destination == pump &&
           std::max(other.ack_time, other.final_delivery_time) < message.send_time &&
           !other.is_unordered && !has_lost_disk_since(other.send_time) &&
           !truth.loses_disk_after(other.destination, other.send_time);
  };
  return has_lost_disk_since(ScenarioTime::min()) &&
         std::ranges::none_of(evidence.messages, proves_order);
}

/// Returns, by MessageNumber, whether the last disk of a node has an event of `type` for it.
std::vector<bool> find_on_last_disks(const Evidence& evidence, EventType type) {
  DiskModel<std::vector<MessageNumber>> disks(evidence.field.get_node_count());
  for (const HistoryEvent& event : evidence.events) {
    if (event.type == type && !event.is_unconfirmed && !event.is_standby)
      disks[event.node].push_back(event.value);
    if (event.type != EventType::kFault) continue;
    // The history does not show which messages a corruption destroyed.
    const Step& step = evidence.run.get_steps()[event.value];
    if (step.disk != DiskMode::kCorrupt || type == EventType::kSend) disks.apply_step(step);
  }
  std::vector<bool> is_on_disk(evidence.messages.size());
  for (NodeIndex node = 0; node < evidence.field.get_node_count(); ++node) {
    if (evidence.truth.has_successor(node)) continue;
    for (const MessageNumber number : disks[node]) {
      if (number < is_on_disk.size()) is_on_disk[number] = true;
    }
  }
  return is_on_disk;
}

/// True if the sender of `reading` may have been writing it during a snapshot, and was later
/// restored from one. A reading is durable before it is transmitted.
bool may_miss_snapshot(const Evidence& evidence, const MessageRecord& reading) {
  const ScenarioTime durable_time =
      std::min({reading.send_time + kMaxWriteTime, reading.delivery_time, reading.ack_time});
  return std::ranges::any_of(evidence.run.get_steps(), [&](const Step& step) {
    return step.action == Action::kSnapshot && step.time >= reading.send_time &&
           step.time < durable_time && std::ranges::binary_search(step.nodes, reading.source) &&
           count_restarts(evidence, reading.source, DiskMode::kSnapshot, step.time, kMaxTime) > 0;
  });
}

/// Returns the pump that must get `reading` again, should no pump's disk have it.
std::optional<NodeIndex> find_refill_pump(const Evidence& evidence, const MessageRecord& reading) {
  const GroundTruth& truth = evidence.truth;
  const bool is_replaced = truth.has_successor(reading.destination);
  const NodeIndex pump = is_replaced ? truth.get_final_pump(reading.source) : reading.destination;
  if (truth.is_ever_stolen(reading.source) || truth.is_ever_stolen(pump)) return std::nullopt;
  // A sender's lost disk exempts a queued reading from the other checks.
  const bool is_due = is_replaced || reading.is_delivered() ||
                      truth.loses_disk_after(reading.source, reading.send_time);
  return is_due ? std::optional(pump) : std::nullopt;
}

/// True if the sender of `reading` had moved to `pump` before the reading's revoked destination was
/// stolen, and has never been connected to `pump` since. No refill of `reading` can have started.
bool is_disconnected_since_theft(const GroundTruth& truth, const MessageRecord& reading,
                                 NodeIndex pump) {
  if (!truth.has_successor(reading.destination)) return false;
  const ScenarioTime steal_time = truth.get_steal_time(reading.destination);
  return truth.get_pump(reading.source, steal_time - 1us) == pump &&
         std::ranges::none_of(truth.get_phases_from(steal_time), [&](const Phase& phase) {
           return phase.are_connected(reading.source, pump);
         });
}

/// True if `message` may fail, or be skipped, at `time`.
bool is_loss_explained(const Evidence& evidence, const MessageRecord& message, ScenarioTime time) {
  const GroundTruth& truth = evidence.truth;
  // A controller keeps its readings for a revoked pump's successor.
  if (message.kind == TrafficKind::kReading && message.has_failed()) {
    return !truth.is_honest(message.source, evidence.end_time) ||
           count_restarts(evidence, message.source, DiskMode::kCorrupt, message.send_time, time) >
               0;
  }
  const auto has_lost_disk = [&](NodeIndex node) {
    return truth.count_disk_losses(node, message.send_time, time) > 0;
  };
  return !are_ends_honest(evidence, message, evidence.end_time) || has_lost_disk(message.source) ||
         (message.kind == TrafficKind::kCommand &&
          (has_lost_disk(message.destination) ||
           (message.has_failed() && evidence.may_see_move(message, time))));
}

/// Returns, for each controller, how far its refill has earned the renewal of kBackfillTimeout: to
/// the time of its last reading, unless the refills of that pump have been too slow.
std::vector<ScenarioTime> find_last_refill_times(const Evidence& evidence) {
  std::vector<ScenarioTime> times(evidence.field.get_node_count(), ScenarioTime::min());
  const ScenarioTime start = std::max<ScenarioTime>(evidence.truth.get_phases().back().start, 0s);
  std::map<NodeIndex, int> counts;  // By pump.
  for (const HistoryEvent& event : evidence.events) {
    if (event.type != EventType::kDeliver || event.value >= evidence.messages.size()) continue;
    const MessageRecord& message = evidence.messages[event.value];
    if (!event.is_unordered && message.delivery_time >= event.time) continue;
    const ScenarioTime limit = start + kBackfillTimeout + ++counts[event.node] * kMaxRefillInterval;
    times[message.get_controller()] = std::min(event.time, limit);
  }
  return times;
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
    if (!are_ends_honest(evidence, message, ack_time) ||
        !truth.is_honest(message.acknowledger, ack_time))
      continue;
    // A destination that stopped before its client read the message shows it when it runs again.
    const NodeIndex destination = message.acknowledger;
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
    if (!(event.is_standby ? inbox.standby_numbers : inbox.numbers).insert(event.value).second) {
      violations.add_violation("exactly_once", event.time, node,
                               "message {} from node {} was delivered again", event.value,
                               event.peer);
    } else if (event.is_standby) {
      continue;  // A standby's readings have no order, and the owner stores them too.
    } else if (!event.is_unordered &&
               is_needless_copy(evidence, evidence.messages[event.value], event.node, event.time)) {
      violations.add_violation("exactly_once", event.time, node,
                               "message {} from node {} had been acknowledged by another pump",
                               event.value, event.peer);
    } else if (event.is_unordered) {
      const MessageRecord& message = evidence.messages[event.value];
      if (may_be_backfilled(evidence, message, event.node, event.time) ||
          may_be_unordered(evidence, message, event.node, event.time))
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
  // By source and controller: the first delivery of any later message.
  std::map<std::pair<NodeIndex, NodeIndex>, ScenarioTime> later_delivery_times;
  for (auto message = evidence.messages.rbegin(); message != evidence.messages.rend(); ++message) {
    if (!message->is_accepted()) continue;
    ScenarioTime& later_delivery_time =
        later_delivery_times.try_emplace({message->source, message->get_controller()}, kMaxTime)
            .first->second;
    later_delivery_time = std::min(later_delivery_time, message->delivery_time);
    const ScenarioTime skip_time = message->is_delivered() ? kMaxTime : later_delivery_time;
    const ScenarioTime loss_time = message->has_failed() ? message->failure_time : skip_time;
    if (loss_time == kMaxTime || is_loss_explained(evidence, *message, loss_time)) continue;
    violations.add_violation("no_loss", message->send_time, evidence.field.get_id(message->source),
                             "message {} to node {} {}, although no lost disk or move explains it",
                             message->number, evidence.field.get_id(message->destination),
                             message->has_failed() ? "failed" : "was skipped");
  }
}

void check_pump_refill(const Evidence& evidence, ViolationList& violations) {
  const std::vector<bool> is_stored = find_on_last_disks(evidence, EventType::kDeliver);
  const std::vector<bool> is_in_outbox = find_on_last_disks(evidence, EventType::kSend);
  const std::vector<ScenarioTime> last_refill_times = find_last_refill_times(evidence);
  const GroundTruth& truth = evidence.truth;
  const Phase& last_phase = truth.get_phases().back();
  std::vector<std::size_t> later_reading_counts(evidence.field.get_node_count());
  std::vector<bool> has_later_reading_stored(evidence.field.get_node_count());
  for (auto message = evidence.messages.rbegin(); message != evidence.messages.rend(); ++message) {
    const NodeIndex controller = message->get_controller();
    if (!message->is_accepted() || message->kind != TrafficKind::kReading ||
        ++later_reading_counts[controller] > kMinRetainedMessageCount) {
      continue;
    }
    if (is_stored[message->number]) {
      has_later_reading_stored[controller] = true;
      continue;
    }
    const std::optional<NodeIndex> pump = find_refill_pump(evidence, *message);
    if (!pump || !is_in_outbox[message->number]) continue;
    // A refill is in order, so a later reading on the pump's last disk means that it is over. After
    // a second move or a restore of the controller, a backfill may follow it.
    const bool is_refill_over =
        has_later_reading_stored[controller] && pump == truth.get_final_pump(controller) &&
        truth.list_former_pumps(controller, ScenarioTime::min(), kMaxTime).size() <= 1 &&
        !truth.loses_disk_after(controller, message->send_time) &&
        !is_disconnected_since_theft(truth, *message, *pump);
    const bool is_backfill_over =
        last_phase.can_exchange_messages(controller, *pump) &&
        last_phase.can_exchange_messages(controller, truth.get_final_pump(controller)) &&
        std::max({last_phase.start, last_refill_times[controller],
                  message->awaits_owner() ? message->delivery_time : last_phase.start}) +
                kBackfillTimeout <
            evidence.end_time;
    if (!is_refill_over && !is_backfill_over) {
      if (message->is_acknowledged()) {
        violations.count_exemption("pump_refill",
                                   "readings missing because the run ended during their refill, or "
                                   "with their ends not connected");
      }
      continue;
    }
    if (may_miss_snapshot(evidence, *message)) {
      violations.count_exemption(
          "pump_refill", "readings that were being written during a snapshot of their sender");
      continue;
    }
    violations.add_violation(
        "pump_refill", evidence.end_time, evidence.field.get_id(message->destination),
        "message {} is on no pump's last disk, and node {} did not send it again {}",
        message->number, evidence.field.get_id(controller),
        is_refill_over ? "before a later one" : "within the timeout");
  }
}

}  // namespace fieldmesh::harness
