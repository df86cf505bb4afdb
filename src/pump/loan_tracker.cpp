#include "pump/loan_tracker.h"

#include <algorithm>

namespace fieldmesh {

void LoanTracker::update_loans(const std::function<bool(NodeId)>& is_controller) {
  returned_ids_ = borrowed_ids_;
  if (!context_.revocations.has_lost_orders()) borrowed_ids_ = read_borrowed_ids();
  if (borrowed_ids_ != returned_ids_) writes_.stage_borrowed_ids(borrowed_ids_);
  std::erase_if(returned_ids_, [this](NodeId id) { return borrowed_ids_.contains(id); });
  has_pump_returned_ = !std::ranges::all_of(returned_ids_, is_controller);
}

std::set<NodeId> LoanTracker::read_borrowed_ids() const {
  std::set<NodeId> ids;
  const auto order = context_.revocations.find_assignment_order();
  if (!order) return ids;
  for (auto group = order->read_group(order->get_id_count()); group;
       group = order->read_group(group->end_index)) {
    const NodeId pump_id = context_.revocations.resolve_pump(group->pump_id, group->pump_id);
    if (pump_id != context_.identity.get_id()) continue;
    for (std::size_t index = group->begin_index; index < group->end_index; ++index)
      ids.insert(decode_id(order->read_id(index)));
  }
  return ids;
}

}  // namespace fieldmesh
