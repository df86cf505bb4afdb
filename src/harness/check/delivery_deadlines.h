// When each message is due, given the faults and the load.
#pragma once

#include "harness/check/evidence.h"

namespace fieldmesh::harness {

class DeliveryDeadlines {
 public:
  explicit DeliveryDeadlines(const Evidence& evidence);

  /// The deadline if no fault affects the message.
  ScenarioTime get_base_deadline(const MessageRecord& message) const;
  /// Returns kMaxTime if the message's ends are cut off to the end.
  ScenarioTime get_deadline(const MessageRecord& message) const;
  /// True if the offered load exceeds the capacity of the air around `pump`.
  bool is_overloaded(NodeIndex pump) const { return loads_.at(pump) > 1; }
  std::string describe_overload(NodeIndex pump) const;

 private:
  /// As get_deadline(), without the standbys.
  ScenarioTime get_owner_deadline(const MessageRecord& message) const;
  /// Returns when the component of `controller`, which is active, first holds the last assignment
  /// table. Returns nullopt if it did at the start of the phase, or if `controller` never moves.
  std::optional<ScenarioTime> find_late_hold_time(std::size_t phase_index,
                                                  NodeIndex controller) const;

  const Evidence& evidence_;
  double capacity_per_s_;
  /// By pump: offered load divided by capacity.
  std::map<NodeIndex, double> loads_;
  /// By phase.
  std::vector<std::vector<ScenarioTime>> table_hold_times_;
  std::vector<std::set<NodeIndex>> reassigned_pumps_;
};

}  // namespace fieldmesh::harness
