#include "pump/assignment_tracker.h"

#include <algorithm>
#include <utility>

namespace fieldmesh {
AssignmentTracker::AssignmentTracker(const PumpContext& context, const PumpStore& store,
                                     GroupCommit& writes)
    : context_(context),
      writes_(writes),
      assigned_ids_(store.load_assigned_ids()),
      stored_version_(store.load_table_version()) {
  if (!initial_version_) initial_digest_ = find_highest_state(store).digest;
}

void AssignmentTracker::store_table_version() {
  // After a restore, the flash may be behind the database.
  if (stored_version_ >= table_version_) return;
  stored_version_ = table_version_;
  writes_.stage_table_version(table_version_);
}

bool AssignmentTracker::has_moved_since_stored_table(NodeId controller,
                                                     NodeId provisioned_pump) const {
  const auto order = context_.revocations.find_assignment_order();
  // The state of `initial_digest_` may be among them, and no message is sent meanwhile.
  if (context_.revocations.has_lost_orders()) return false;
  const std::uint16_t version = initial_version_.value_or(0);
  return order && version < order->get_table_id().version &&
         order->may_have_moved_since(
             version, controller,
             provisioned_pump == kNoNode ? context_.identity.get_id() : provisioned_pump);
}

void AssignmentTracker::update_assignments() {
  if (context_.revocations.has_lost_orders()) return;
  const std::map<NodeId, NodeId> assignments = read_assignments();
  const std::set<NodeId> previous_ids = assigned_ids_;
  const std::uint16_t checked_version = table_version_;
  forget_own_controllers(assignments);
  // The restored messages that are still queued have passed the check under the previous table.
  if (checked_version < table_version_ && checked_version > initial_version_.value_or(0))
    initial_version_ = checked_version;
  if (initial_digest_ == context_.revocations.get_state().digest) initial_version_ = table_version_;
  if (table_version_ > 0) store_table_version();
  for (const auto& [id, pump_id] : assignments) {
    // A chain of moves can lead one of this pump's own controllers back to it.
    assigned_ids_.insert(pump_id == context_.identity.get_id() ? id : kNoNode);
    assignment_streams_.try_emplace(id, context_.stream);
  }
  if (assigned_ids_ != previous_ids) writes_.stage_assigned_ids(assigned_ids_);
  returned_ids_ = assigned_ids_;
  std::erase_if(returned_ids_, [&](NodeId id) { return assignments.contains(id); });
  ever_returned_ids_.insert(returned_ids_.begin(), returned_ids_.end());
  std::erase_if(assignment_streams_, [&](const auto& entry) {
    if (assignments.contains(entry.first)) return false;
    ever_returned_ids_.insert(entry.first);
    return true;
  });
  return_pump_ids_.clear();
  for (const NodeId id : returned_ids_)
    return_pump_ids_.insert(context_.revocations.resolve_pump(id, id));
}

void AssignmentTracker::forget_own_controllers(const std::map<NodeId, NodeId>& assignments) {
  const auto order = context_.revocations.find_assignment_order();
  if (!order) return;
  const std::uint16_t previous_version =
      std::exchange(table_version_, order->get_table_id().version);
  for (const auto& [id, stream] : assignment_streams_) {
    if (!assignments.contains(id) &&
        !order->may_have_moved_since(previous_version, id, context_.identity.get_id())) {
      assigned_ids_.erase(id);
    }
  }
}

void AssignmentTracker::record_possible_assignment() {
  if (assigned_ids_.insert(kNoNode).second) writes_.stage_assigned_ids(assigned_ids_);
}

bool AssignmentTracker::has_returned(NodeId controller, const SummaryExchange& summaries) const {
  const bool is_returned = returned_ids_.contains(controller);
  // Any id that is still assigned may be the pump in its identity.
  if (is_returned && assignment_streams_.empty()) return true;
  const bool is_any_home_pump = is_returned || assigned_ids_.contains(kNoNode);
  if (returned_ids_.empty() && !is_any_home_pump) return false;
  return std::ranges::any_of(summaries.list_reports(), [&](const PumpReport* report) {
    return report->pump_id != context_.identity.get_id() &&
           (is_any_home_pump || return_pump_ids_.contains(report->pump_id)) &&
           report->has_own_confirmation(controller, context_.revocations.get_state().digest);
  });
}

std::optional<StreamId> AssignmentTracker::find_reassignment_stream(NodeId controller,
                                                                    NodeId home_pump) const {
  std::optional<StreamId> stream;
  if (!ever_returned_ids_.contains(home_pump) && !ever_returned_ids_.contains(controller))
    return stream;
  for (const NodeId id : {controller, home_pump}) {
    if (const auto entry = assignment_streams_.find(id); entry != assignment_streams_.end())
      stream = std::min(stream.value_or(entry->second), entry->second);
  }
  return stream;
}

std::map<NodeId, NodeId> AssignmentTracker::read_assignments() const {
  std::map<NodeId, NodeId> assignments;
  const auto order = context_.revocations.find_assignment_order();
  if (!order) return assignments;
  for (auto group = order->read_group(order->get_id_count()); group;
       group = order->read_group(group->end_index)) {
    const NodeId pump_id = context_.revocations.resolve_pump(group->pump_id, group->pump_id);
    if (pump_id != context_.identity.get_id()) continue;
    for (std::size_t index = group->begin_index; index < group->end_index; ++index)
      assignments.emplace(decode_id(order->read_id(index)), group->pump_id);
  }
  return assignments;
}

}  // namespace fieldmesh
