// Liveness of traffic between connected honest nodes.
#include <algorithm>
#include <deque>

#include "harness/check/checks.h"
#include "harness/check/delivery_deadlines.h"
#include "harness/check/failover.h"

namespace fieldmesh::harness {
namespace {

/// An overloaded pump has stalled if its acknowledgements in this time are fewer than both its
/// backlog and this share of its capacity.
constexpr Duration kStallTimeout = 60s;
constexpr double kMinCapacityShare = 0.1;
/// A refusal has the time of its request, and a busy node may meet a fault before it answers.
constexpr Duration kMaxAnswerDelay = 1s;

bool has_stolen_end(const Evidence& evidence, const MessageRecord& message) {
  return evidence.truth.is_ever_stolen(message.source) ||
         evidence.truth.is_ever_stolen(message.destination);
}

bool is_pending(const MessageRecord& message) {
  return message.is_accepted() && !message.is_acknowledged() && !message.has_failed();
}

/// True if the message is still to be acknowledged, or to pass from a standby to its pump, between
/// nodes that end up connected.
bool is_outstanding(const Evidence& evidence, const MessageRecord& message) {
  // After a move, only the new pump can acknowledge a reading.
  const NodeIndex destination = message.kind == TrafficKind::kReading
                                    ? evidence.truth.get_final_pump(message.source)
                                    : message.destination;
  return (is_pending(message) || message.awaits_owner()) &&
         evidence.truth.get_phases().back().can_exchange_messages(message.source, destination) &&
         !evidence.truth.loses_disk_after(message.source, message.send_time);
}

/// True if the destination's client has yet to read an acknowledged message.
bool is_unread(const Evidence& evidence, const MessageRecord& message) {
  return message.is_acknowledged() && !message.is_delivered() &&
         evidence.truth.get_phases().back().is_active(message.destination) &&
         !evidence.truth.loses_disk_after(message.destination, message.send_time);
}

/// The pending readings and commands of each controller. Calls must be in send order.
class BacklogTracker {
 public:
  void add_message(const MessageRecord& message) {
    if (message.is_accepted()) queues_[get_key(message)].push_back(&message);
  }
  /// Returns null if all earlier messages between the ends of `message` were completed at its send.
  const MessageRecord* find_oldest_pending(const MessageRecord& message) {
    std::deque<const MessageRecord*>& queue = queues_[get_key(message)];
    while (!queue.empty() &&
           std::min(queue.front()->ack_time, queue.front()->failure_time) <= message.send_time) {
      queue.pop_front();
    }
    return queue.empty() ? nullptr : queue.front();
  }

 private:
  using Key = std::pair<NodeIndex, TrafficKind>;
  static Key get_key(const MessageRecord& message) {
    return {message.get_controller(), message.kind};
  }

  std::map<Key, std::deque<const MessageRecord*>> queues_;
};

/// True if the sender of `command` may not know yet that the controller is now its own.
bool is_table_outdated(const Evidence& evidence, const MessageRecord& command) {
  const ObservedState held = evidence.keys.get_entry(command.source, command.send_time).held;
  return evidence.may_see_move(command, command.send_time) ||
         (held.table_increment == 0 &&
          evidence.field.get_pump(command.destination) != command.source);
}

/// True if the ends of `message` are cut off, if its pump lacks a move, or if a delay that the
/// deadlines permit has left a backlog between them. `oldest_pending` may be null.
bool is_refusal_permitted(const Evidence& evidence, const DeliveryDeadlines& deadlines,
                          const MessageRecord& message, const MessageRecord* oldest_pending) {
  const ScenarioTime time = message.send_time;
  const NodeIndex controller = message.get_controller();
  const bool is_reading = message.kind == TrafficKind::kReading;
  const NodeIndex pump = is_reading ? evidence.truth.get_pump(controller, time) : message.source;
  if (has_stolen_end(evidence, message) || (!is_reading && is_table_outdated(evidence, message)) ||
      !evidence.truth.get_phase(time).can_exchange_messages(controller, pump) ||
      !evidence.truth.is_active_throughout(message.source, time, time + kMaxAnswerDelay)) {
    return true;
  }
  return oldest_pending != nullptr && deadlines.get_base_deadline(*oldest_pending) < time &&
         time <= deadlines.get_deadline(*oldest_pending);
}

/// Returns the overloaded pumps that have not stalled at the end of the run.
std::set<NodeIndex> find_draining_pumps(const Evidence& evidence,
                                        const DeliveryDeadlines& deadlines) {
  std::map<NodeIndex, double> acknowledged_counts;
  std::map<NodeIndex, double> backlog_sizes;
  for (const MessageRecord& message : evidence.messages) {
    if (message.is_acknowledged() && message.ack_time > evidence.end_time - kStallTimeout)
      ++acknowledged_counts[message.get_pump()];
    if (is_pending(message) && is_outstanding(evidence, message))
      ++backlog_sizes[message.get_pump()];
  }
  const double min_count =
      kMinCapacityShare * deadlines.get_capacity_per_s() * to_seconds(kStallTimeout);
  std::set<NodeIndex> pumps;
  for (const auto& [pump, count] : acknowledged_counts) {
    if (deadlines.is_overloaded(pump) && count >= std::min(min_count, backlog_sizes[pump]))
      pumps.insert(pump);
  }
  return pumps;
}

}  // namespace

void check_traffic_flows(const Evidence& evidence, ViolationList& violations) {
  const DeliveryDeadlines deadlines(evidence);
  BacklogTracker backlogs;
  for (const MessageRecord& message : evidence.messages) {
    backlogs.add_message(message);
    const bool is_refused = message.outcome == SendOutcome::kRefused;
    if (!is_refused && !(message.is_accepted() && message.is_delivered())) continue;
    const ScenarioTime base_deadline = deadlines.get_base_deadline(message);
    if (!is_refused && message.delivery_time <= base_deadline) continue;
    const bool is_overloaded = deadlines.is_overloaded(message.get_pump());
    const ScenarioTime deadline =
        is_overloaded ? deadlines.get_overload_deadline(message) : deadlines.get_deadline(message);
    if (is_overloaded && (is_refused || message.delivery_time <= deadline)) {
      violations.count_exemption(
          "traffic_flows",
          "messages late or refused while " + deadlines.describe_overload(message.get_pump()));
      continue;
    }

    const NodeId source = evidence.field.get_id(message.source);
    const NodeId destination = evidence.field.get_id(message.destination);
    if (is_refused && !is_refusal_permitted(evidence, deadlines, message,
                                            backlogs.find_oldest_pending(message))) {
      violations.add_violation("traffic_flows", message.send_time, source,
                               "refused message {} to connected node {} without overload",
                               message.number, destination);
    } else if (!is_refused && message.delivery_time > deadline) {
      violations.add_violation("traffic_flows", deadline, source,
                               "message {} to connected node {}, sent at {:.3f} s, took {:.3f} s",
                               message.number, destination, to_seconds(message.send_time),
                               to_seconds(message.delivery_time - message.send_time));
    } else if (!has_stolen_end(evidence, message)) {
      violations.count_exemption("traffic_flows",
                                 "messages late or refused during a cold start, a fault or a "
                                 "disconnection");
    }
  }
}

void check_eventual_delivery(const Evidence& evidence, ViolationList& violations) {
  const DeliveryDeadlines deadlines(evidence);
  const std::set<NodeIndex> draining_pumps = find_draining_pumps(evidence, deadlines);
  for (const MessageRecord& message : evidence.messages) {
    if (!is_pending(message) || has_stolen_end(evidence, message)) continue;
    const auto exempt_message = [&](const std::string& reason) {
      violations.count_exemption("eventual_delivery", "messages unacknowledged " + reason);
    };
    if (evidence.truth.loses_disk_after(message.source, message.send_time)) {
      exempt_message("because their sender lost its disk");
    } else if (!is_outstanding(evidence, message) && deadlines.get_deadline(message) == kMaxTime) {
      exempt_message("because their ends are not connected");
    } else if (draining_pumps.contains(message.get_pump()) &&
               deadlines.get_overload_deadline(message) > evidence.end_time) {
      exempt_message("while " + deadlines.describe_overload(message.get_pump()));
    } else if (deadlines.get_deadline(message) > evidence.end_time) {
      exempt_message("because the run ended before their deadline");
    } else {
      violations.add_violation(
          "eventual_delivery", evidence.end_time, evidence.field.get_id(message.source),
          "message {} to connected node {}, sent at {:.3f} s, was never {}", message.number,
          evidence.field.get_id(message.destination), to_seconds(message.send_time),
          message.is_delivered() ? "acknowledged" : "delivered");
    }
  }
}

bool is_traffic_complete(const Evidence& evidence) {
  return std::ranges::none_of(evidence.messages, [&](const MessageRecord& message) {
    const bool awaits_standby =
        message.kind == TrafficKind::kReading && is_pending(message) &&
        !evidence.truth.loses_disk_after(message.source, message.send_time) &&
        has_connected_standby(evidence, message.source);
    return awaits_standby || is_outstanding(evidence, message) || is_unread(evidence, message);
  });
}

}  // namespace fieldmesh::harness
