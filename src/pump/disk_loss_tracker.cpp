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
  check_lost_loans();
}

void DiskLossTracker::handle_contact(PumpSession& session) {
  const DiskLoss loss = session.take_disk_loss();
  const bool is_new_loss = loss == DiskLoss::kMissingRecord ||
                           (loss == DiskLoss::kRollback && !std::exchange(is_rolled_back_, true));
  if (is_new_loss) {
    // The disk may have been lost in an earlier boot, but not before an image heard `session`.
    const PumpTime window_begin =
        to_pump_time(to_unix_time(context_.get_pump_time()) - kDiskLossWindow);
    const PumpTime last_seen_at =
        to_pump_time(session.get_last_seen_before_boot().time_since_epoch());
    const bool is_rollback = loss == DiskLoss::kRollback;
    const PumpTime earliest =
        is_rollback ? std::min(started_at_, std::max(window_begin, get_successor(last_seen_at)))
                    : window_begin;
    // A restore explains the missing record of a borrowed controller.
    const NodeId provisioned_id = session.get_record()->report.provisioned_pump_id;
    const bool may_precede_backup =
        !is_rollback && (provisioned_id == context_.identity.get_id() ||
                         context_.revocations.is_revoked(provisioned_id));
    for (auto& [controller, other] : sessions_) {
      other.verify_contact_before(earliest);
      if (may_precede_backup) other.include_restored_contact();
      // `session` may have been heard before the restart, and only the audit after it is a proof.
      if (is_rollback) other.handle_rollback(std::min(started_at_, window_begin));
    }
    record_lenders();
    if (disk_lost_at_ == PumpTime{}) intact_version_ = 0;
  }
  if ((session.get_record() && read_evidence(*session.get_record())) || is_new_loss) {
    check_controllers();
  } else {
    check_session(session);
  }
  if (is_new_loss) check_lost_loans();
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
  if (!intact_version_) intact_version_ = find_recorded_version();
  read_table();
  for (const auto& [controller, session] : sessions_) {
    if (session.get_record()) read_evidence(*session.get_record());
  }
  for (auto& [controller, session] : sessions_) check_session(session);
  // A restored pump learns the table that was in force at its loss from its neighbours.
  if (quarantine_.is_active()) record_lenders();
  if (quarantine_.is_active() && disk_lost_at_ != PumpTime{}) check_lost_loans();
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
  store_lost_loans(session);
  session.check_uncounted_losses(
      {.includes_new_record = has_lost_disk, .includes_unknown_pump = has_revoked_entry_});
}

void DiskLossTracker::record_lenders() {
  std::set<NodeId> pump_ids;
  for (const auto& [controller, pump_id] : listed_pumps_) pump_ids.insert(pump_id);
  for (const NodeId pump_id : pump_ids) {
    if (context_.revocations.resolve_pump(kNoNode, pump_id) == context_.identity.get_id())
      lender_ids_.insert(pump_id);
  }
}

std::uint16_t DiskLossTracker::find_recorded_version() const {
  Epoch epoch{};
  for (const auto& [controller, session] : sessions_) {
    if (session.get_record()) epoch = std::max(epoch, session.get_record()->epoch);
  }
  // At worst, tables account for every epoch since.
  const RevocationState& state = context_.revocations.get_state();
  const std::uint32_t increment = state.assignments.get_epoch_increment();
  const std::uint32_t lag = to_underlying(std::max(state.epoch, epoch)) - to_underlying(epoch);
  if (lag >= increment) return 0;
  return static_cast<std::uint16_t>((increment - lag - 1) / AssignmentState::kMaxTableCount + 1);
}

void DiskLossTracker::check_lost_loans() {
  const auto order = context_.revocations.find_assignment_order();
  const std::uint16_t version = intact_version_.value_or(0);
  if (!order || order->get_table_id().version <= version) return;
  // A later table removes a returned or replaced controller, and the history has only 8 versions.
  for (auto group = order->read_any_group(order->get_id_count()); group;
       group = order->read_any_group(group->end_index)) {
    const NodeId pump_id = group->pump_id;
    if (group->begin_index == group->end_index) continue;
    const bool may_be_lent =
        pump_id == kNoNode
            ? Reader(order->read_id(group->begin_index++)).read_u24() > version
            : context_.revocations.resolve_pump(pump_id, pump_id) == context_.identity.get_id();
    for (std::size_t index = group->begin_index; may_be_lent && index < group->end_index; ++index)
      has_unstored_loans_ |= lost_loan_ids_.insert(decode_id(order->read_id(index))).second;
  }
  for (auto& [controller, session] : sessions_) store_lost_loans(session);
  check_revoked_controllers(order);
}

void DiskLossTracker::store_lost_loans(PumpSession& session) {
  if (session.get_record() && std::exchange(has_unstored_loans_, false))
    session.store_lost_loans(lost_loan_ids_);
}

void DiskLossTracker::check_revoked_controllers(const std::optional<StoredOrder>& lost_order) {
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
    // A move also covers the controllers that were revoked before it.
    const bool may_have_been_lent =
        (disk_lost_at_ != PumpTime{} && lender_ids_.contains(pump_id)) ||
        lost_loan_ids_.contains(controller) ||
        (lost_order &&
         lost_order->may_have_moved_since(intact_version_.value_or(0), controller, pump_id));
    const bool is_own =
        pump_id == own_id || revocations.resolve_pump(controller, kNoNode) == own_id;
    if (!(is_own && lacks_records) && !is_successor && !(has_revoked_pump && is_assigned) &&
        !may_have_been_lent) {
      continue;
    }
    // The list does not show whether the device has ever been switched on.
    writes_.stage_gap({controller, {StreamId{}, kUnverifiedGapSequence}});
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
  lost_loan_ids_.insert(record.losses.lost_loan_ids.begin(), record.losses.lost_loan_ids.end());
  disk_lost_at_ = std::max(disk_lost_at_, record.losses.disk_lost_at);
  has_revoked_predecessor_ |= is_new_predecessor;
  return is_first_loss || is_new_lender || is_new_predecessor;
}

}  // namespace fieldmesh
