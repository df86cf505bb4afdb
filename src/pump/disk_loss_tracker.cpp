#include "pump/disk_loss_tracker.h"

namespace fieldmesh {

void DiskLossTracker::handle_restore() {
  disk_lost_at_ = context_.get_pump_time();
  check_controllers();
}

void DiskLossTracker::handle_contact(PumpSession& session) {
  if (session.get_record() && read_evidence(*session.get_record())) return check_controllers();
  session.check_uncounted_losses(disk_lost_at_);
}

void DiskLossTracker::check_controllers() {
  for (const auto& [controller, session] : sessions_) {
    if (session.get_record()) read_evidence(*session.get_record());
  }
  for (auto& [controller, session] : sessions_) session.check_uncounted_losses(disk_lost_at_);

  const RevocationLog& revocations = context_.revocations;
  const NodeId own_id = context_.identity.get_id();
  const bool lacks_records = disk_lost_at_ != PumpTime{} || has_revoked_predecessor_;
  for (const auto& [controller, pump_id] : listed_pumps_) {
    const auto session = sessions_.find(controller);
    if ((session != sessions_.end() && session->second.get_record()) ||
        !revocations.is_revoked(controller)) {
      continue;
    }
    // A loan of a whole pump also covers the controllers that were revoked long before it.
    const bool is_own =
        pump_id == own_id || revocations.resolve_pump(controller, kNoNode) == own_id;
    const bool is_responsible =
        (is_own && lacks_records) || (pump_id != own_id && revocations.is_revoked(pump_id) &&
                                      revocations.resolve_pump(controller, pump_id) == own_id);
    if (is_responsible && reported_ids_.insert(controller).second)
      writes_.stage_gap({.source = controller});
  }
}

bool DiskLossTracker::read_evidence(const ControllerRecord& record) {
  const NodeId provisioned_id = record.report.provisioned_pump_id;
  const bool is_new_loss = record.losses.disk_lost_at > disk_lost_at_;
  const bool is_new_predecessor = !has_revoked_predecessor_ && provisioned_id != kNoNode &&
                                  provisioned_id != context_.identity.get_id() &&
                                  context_.revocations.is_revoked(provisioned_id);
  disk_lost_at_ = std::max(disk_lost_at_, record.losses.disk_lost_at);
  has_revoked_predecessor_ |= is_new_predecessor;
  return is_new_loss || is_new_predecessor;
}

}  // namespace fieldmesh
