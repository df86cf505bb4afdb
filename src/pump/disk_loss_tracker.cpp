#include "pump/disk_loss_tracker.h"

#include <utility>

namespace fieldmesh {
namespace {

/// A controller that first appears this close to the proof of a lost disk may have been known to
/// that disk. A later one may too, unless the site list shows that it is new.
constexpr std::chrono::days kDiskLossWindow{7};

}  // namespace

void DiskLossTracker::handle_restore() {
  disk_lost_at_ = context_.get_pump_time();
  record_lenders();
  check_controllers();
}

void DiskLossTracker::handle_contact(PumpSession& session) {
  const DiskLoss loss = session.take_disk_loss();
  const bool is_new_loss = loss == DiskLoss::kMissingRecord ||
                           (loss == DiskLoss::kRollback && !std::exchange(is_rolled_back_, true));
  if (is_new_loss) {
    // An image has replaced the disk before this boot, but an empty disk may have done so earlier.
    const PumpTime earliest =
        loss == DiskLoss::kRollback
            ? started_at_
            : to_pump_time(to_unix_time(context_.get_pump_time()) - kDiskLossWindow);
    for (auto& [controller, other] : sessions_) other.verify_contact_before(earliest);
    record_lenders();
  }
  if ((session.get_record() && read_evidence(*session.get_record())) || is_new_loss)
    return check_controllers();
  check_session(session);
}

void DiskLossTracker::read_table() {
  const RevocationLog& revocations = context_.revocations;
  const AssignmentTableId previous =
      std::exchange(table_, revocations.get_state().assignments.get_table_in_force());
  for (auto& [controller, session] : sessions_) {
    const auto& record = session.get_record();
    if (record && !record->losses.is_revoked &&
        revocations.may_have_missed_move(previous, controller, record->report.provisioned_pump_id))
      session.record_unknown_pump();
  }
  const auto order = revocations.find_assignment_order();
  if (!order) return;
  for (auto group = order->read_group(order->get_id_count()); group && !has_revoked_entry_;
       group = order->read_group(group->end_index)) {
    for (std::size_t index = group->begin_index; index < group->end_index; ++index) {
      const NodeId id = decode_id(order->read_id(index));
      has_revoked_entry_ |= revocations.is_revoked(id) && !sessions_.contains(id);
    }
  }
}

void DiskLossTracker::check_controllers() {
  read_table();
  for (const auto& [controller, session] : sessions_) {
    if (session.get_record()) read_evidence(*session.get_record());
  }
  for (auto& [controller, session] : sessions_) check_session(session);
  // A restored pump learns the table that was in force at its loss from its neighbours.
  if (quarantine_.is_active()) record_lenders();
  check_revoked_controllers();
}

void DiskLossTracker::check_session(PumpSession& session) {
  const bool has_lost_disk = disk_lost_at_ != PumpTime{};
  if (has_lost_disk && !listed_pumps_.empty() &&
      !listed_pumps_.contains(session.get_controller_id()) && session.get_record() &&
      to_unix_time(session.get_record()->losses.unverified_at) >
          to_unix_time(disk_lost_at_) + kDiskLossWindow) {
    session.verify_contact_before(get_successor(session.get_record()->losses.unverified_at));
  }
  session.check_uncounted_losses({.includes_new_record = has_lost_disk,
                                  .includes_unheard_change = is_rolled_back_,
                                  .includes_unknown_pump = has_revoked_entry_});
}

void DiskLossTracker::record_lenders() {
  std::set<NodeId> pump_ids;
  for (const auto& [controller, pump_id] : listed_pumps_) pump_ids.insert(pump_id);
  for (const NodeId pump_id : pump_ids) {
    if (context_.revocations.resolve_pump(kNoNode, pump_id) == context_.identity.get_id())
      lender_ids_.insert(pump_id);
  }
}

void DiskLossTracker::check_revoked_controllers() {
  const RevocationLog& revocations = context_.revocations;
  const NodeId own_id = context_.identity.get_id();
  const bool lacks_records = disk_lost_at_ != PumpTime{} || has_revoked_predecessor_;
  const auto order = revocations.find_assignment_order();
  for (const auto& [controller, pump_id] : listed_pumps_) {
    const auto session = sessions_.find(controller);
    if ((session != sessions_.end() && session->second.get_record()) ||
        !revocations.is_revoked(controller) || reported_ids_.contains(controller)) {
      continue;
    }
    const bool is_assigned = revocations.resolve_pump(controller, pump_id) == own_id;
    const bool has_revoked_pump = pump_id != own_id && revocations.is_revoked(pump_id);
    const bool is_successor =
        has_revoked_pump && order && order->find_assignment(pump_id) == own_id;
    if ((pump_id == own_id && lacks_records) || is_successor) {
      writes_.stage_gap({.source = controller});
    } else if ((has_revoked_pump && is_assigned) ||
               (lacks_records && revocations.resolve_pump(controller, kNoNode) == own_id) ||
               (disk_lost_at_ != PumpTime{} && lender_ids_.contains(pump_id))) {
      // A move also covers the controllers that were revoked before it.
      writes_.stage_gap({controller, {StreamId{}, kUnverifiedGapSequence}});
    } else {
      continue;
    }
    reported_ids_.insert(controller);
  }
}

bool DiskLossTracker::read_evidence(const ControllerRecord& record) {
  const NodeId provisioned_id = record.report.provisioned_pump_id;
  const bool is_first_loss =
      disk_lost_at_ == PumpTime{} && record.losses.disk_lost_at != PumpTime{};
  // A whole pump may have been lent to the lost disk, even if the table no longer says so.
  const bool is_new_lender =
      record.losses.disk_lost_at != PumpTime{} && lender_ids_.insert(provisioned_id).second;
  const bool is_new_predecessor = !has_revoked_predecessor_ && provisioned_id != kNoNode &&
                                  provisioned_id != context_.identity.get_id() &&
                                  context_.revocations.is_revoked(provisioned_id);
  disk_lost_at_ = std::max(disk_lost_at_, record.losses.disk_lost_at);
  has_revoked_predecessor_ |= is_new_predecessor;
  return is_first_loss || is_new_lender || is_new_predecessor;
}

}  // namespace fieldmesh
