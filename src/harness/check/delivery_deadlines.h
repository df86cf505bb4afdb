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
  /// True if every route of `message` crosses air whose capacity the offered load exceeds.
  bool is_overloaded(const MessageRecord& message) const {
    return is_overloaded_[message.get_controller()];
  }

 private:
  /// Marks the overloaded pumps, their neighbours, and the nodes around which their controllers
  /// alone exceed the capacity. `reading_load` is one controller's share of the capacity.
  std::vector<bool> find_saturated_nodes(double reading_load) const;
  void find_overloaded_controllers(const std::vector<bool>& is_saturated);

  const Evidence& evidence_;
  /// By pump: offered load divided by capacity.
  std::map<NodeIndex, double> loads_;
  std::vector<bool> is_overloaded_;  // By controller.
  /// By phase.
  std::vector<std::map<Component, ScenarioTime>> insider_end_times_;
};

}  // namespace fieldmesh::harness
