// When each message is due, given the faults, the insiders and the load.
#pragma once

#include "harness/check/evidence.h"

namespace fieldmesh::harness {

class DeliveryDeadlines {
 public:
  explicit DeliveryDeadlines(const Evidence& evidence);

  /// The deadline if no fault and no insider affects the message.
  ScenarioTime get_base_deadline(const MessageRecord& message) const;
  /// Returns kMaxTime if the message's ends are cut off, or exposed to an insider, to the end.
  ScenarioTime get_deadline(const MessageRecord& message) const;
  /// True if the offered load exceeds the capacity of the air around `pump`.
  bool is_overloaded(NodeIndex pump) const { return loads_.at(pump) > 1; }
  std::string describe_overload(NodeIndex pump) const;

 private:
  const Evidence& evidence_;
  double capacity_per_s_;
  /// By pump: offered load divided by capacity.
  std::map<NodeIndex, double> loads_;
  /// By phase.
  std::vector<std::map<Component, ScenarioTime>> insider_end_times_;
  std::vector<std::set<NodeIndex>> reassigned_pumps_;
};

}  // namespace fieldmesh::harness
