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
  /// As get_deadline(), with the time in which half the capacity of an overloaded pump carries all
  /// of its traffic.
  ScenarioTime get_overload_deadline(const MessageRecord& message) const;
  double get_capacity_per_s() const { return capacity_per_s_; }
  /// True if the offered load exceeds the capacity of the air around `pump`.
  bool is_overloaded(NodeIndex pump) const { return loads_.at(pump) > 1; }
  std::string describe_overload(NodeIndex pump) const;

 private:
  /// True unless the start of the phase only stops or starts controllers, far from the paths of
  /// `message`.
  bool is_affected(std::size_t phase_index, const MessageRecord& message) const;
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
  /// By phase and by a pump, or kUnreached for the nodes of the phase's step: the hops from there.
  mutable std::map<std::pair<std::size_t, NodeIndex>, std::vector<std::uint32_t>> hop_counts_;
  /// The phases from this index on may have blocked, lossy or jammed links, or attackers.
  std::size_t first_irregular_index_ = SIZE_MAX;
};

}  // namespace fieldmesh::harness
