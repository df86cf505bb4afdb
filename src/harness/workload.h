// The readings and commands that clients offer, in time order, generated on demand.
#pragma once

#include <optional>
#include <queue>
#include <vector>

#include "core/message.h"
#include "harness/field.h"

namespace fieldmesh::harness {

/// Unique in a run, from 1, and increasing in send order. It is the start of the payload.
using MessageNumber = std::uint32_t;

enum class TrafficKind : std::uint8_t { kReading, kCommand };

struct Offer {
  ScenarioTime time{};
  NodeIndex node = 0;
  NodeIndex destination = 0;
  MessageNumber number = 0;
  TrafficKind kind{};
  Payload payload;
};

/// Returns 0 if `payload` is too short to hold a number.
MessageNumber parse_message_number(ByteView payload);

class Workload {
 public:
  Workload(const Scenario& scenario, const Field& field);

  /// Returns kMaxTime after the last offer.
  ScenarioTime get_next_time() const;
  /// A back end discards, without a record, an offer whose node is stopped or paused.
  Offer take_offer();
  /// From now on, the commands for each node come from its element of `pumps`.
  void assign_pumps(std::vector<NodeIndex> pumps) { assigned_pumps_ = std::move(pumps); }

 private:
  /// One pump's controllers, most often commanded first.
  struct CommandTargets {
    std::vector<NodeIndex> controllers;
    std::vector<double> cumulative_weights;
  };
  using Entry = std::pair<ScenarioTime, NodeIndex>;

  void schedule_offer(NodeIndex node, ScenarioTime time);
  Duration draw_command_gap();
  NodeIndex draw_command_target(NodeIndex pump);

  const Scenario& scenario_;
  const Field& field_;
  std::vector<NodeIndex> assigned_pumps_;
  radio::Random random_;
  std::map<NodeIndex, CommandTargets> targets_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
  MessageNumber last_number_ = 0;
};

}  // namespace fieldmesh::harness
