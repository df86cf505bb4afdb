// The history's events about each message, joined into one record.
#pragma once

#include "harness/check/ground_truth.h"

namespace fieldmesh::harness {

enum class SendOutcome : std::uint8_t { kNotOffered, kAccepted, kRefused, kUnconfirmed };

/// A time is that of the first such event, or kMaxTime.
struct MessageRecord {
  ScenarioTime send_time = kMaxTime;
  /// At the destination or at a standby.
  ScenarioTime delivery_time = kMaxTime;
  /// At the destination, and not as a standby.
  ScenarioTime final_delivery_time = kMaxTime;
  ScenarioTime ack_time = kMaxTime;
  ScenarioTime failure_time = kMaxTime;
  std::uint64_t digest = 0;
  MessageNumber number = 0;
  NodeIndex source = 0;
  /// For a reading of a controller that changes pumps: the first honest pump that stored it, or
  /// else the one that acknowledged it, or else the controller's final pump.
  NodeIndex destination = 0;
  /// The node that has acknowledged it, or else `destination`.
  NodeIndex acknowledger = 0;
  /// An unconfirmed message that was delivered is kAccepted.
  SendOutcome outcome = SendOutcome::kNotOffered;
  TrafficKind kind{};
  /// Some disk of the destination stored it as MessageKind::kUnordered.
  bool is_unordered = false;
  /// A standby has stored it. Its sender may then lack the receipt of an earlier owner.
  bool has_passed_standby = false;

  bool is_accepted() const { return outcome == SendOutcome::kAccepted; }
  bool is_delivered() const { return delivery_time != kMaxTime; }
  /// True if only a standby has stored it.
  bool awaits_owner() const { return is_delivered() && final_delivery_time == kMaxTime; }
  bool is_acknowledged() const { return ack_time != kMaxTime; }
  bool has_failed() const { return failure_time != kMaxTime; }
  NodeIndex get_controller() const { return kind == TrafficKind::kReading ? source : destination; }
  NodeIndex get_pump() const { return kind == TrafficKind::kReading ? destination : source; }
};

/// The result is indexed by MessageNumber.
std::vector<MessageRecord> build_message_table(const Field& field, const History& history,
                                               const GroundTruth& truth);

}  // namespace fieldmesh::harness
