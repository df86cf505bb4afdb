#include "pump/movement_tracker.h"

#include <algorithm>

namespace fieldmesh {

void MovementTracker::handle_contact(ControllerRecord& record) const {
  if (!record.history_gap_at) record.history_gap_at = context_.clock.get_time();
  // A clock that was ahead must not cancel opens until it is reached again.
  const WallTime now = context_.wall_clock.get_wall_time();
  record.other_pump_command_at = std::min(record.other_pump_command_at, now);
  record.disk_lost_at = std::min(record.disk_lost_at, now);
}

void MovementTracker::handle_page(const InventoryPage& page, ControllerRecord& record) {
  const MessageId last = record.readings.last_ordered;
  if (last == MessageId{}) return;
  bool is_lost = !page.has_earlier_session;
  // After a rollback, another series has the sequence number of the last stored message.
  SequenceNumber begin = page.begin;
  for (const InventoryEntry& entry : page.entries) {
    is_lost |= entry.stream != kUnknownStream && !is_same_series(entry.stream, last.stream) &&
               begin <= last.sequence && (entry.is_open || last.sequence < entry.end);
    begin = entry.end;
  }
  if (!is_lost) return;
  record.has_lost_movements = true;
  record.history_gap_at.reset();
}

void MovementTracker::handle_version(ValveVersion version, ControllerRecord& record) {
  const ValveVersion known = record.valve.version;
  if (known.boot == version.boot) return;
  end_inquiry();
  if (known == ValveVersion{}) {
    is_first_boot_unverified_ = true;
    return;
  }
  record.has_unverified_restart = true;
  // After a move, another pump has served it, even if it has no standby.
  if (record.is_valve_in_doubt && !record.is_doubt_from_boot) {
    record.has_lost_movements = true;
    record.history_gap_at.reset();
  }
}

void MovementTracker::handle_closed_version(ValveVersion version, ControllerRecord& record) {
  handle_version(version, record);
  const ValveVersion known = record.valve.version;
  has_unlisted_movement_ |= version.counter != (known.boot == version.boot ? known.counter : 0);
  if (known == version || known == ValveVersion{})
    record.verified_boot_stream = context_.boot_stream;
}

void MovementTracker::handle_status(const ValveStatus& status, Instant asked_at,
                                    ControllerRecord& record) {
  handle_version(status.version, record);
  if (std::exchange(record.has_lost_movements, false)) {
    // A further restart since the gap was found hides nothing.
    const Instant time = std::min(convert_age(status.time.time_since_epoch()),
                                  record.history_gap_at.value_or(kNever));
    record.disk_lost_at = record_foreign_movement(time, ValveOutcome::kPrecedesBoot);
  }
  verify_restart(status, record);
  has_unlisted_movement_ = !account_movements(status, record);
  sender_.set_movements_undecided(has_unlisted_movement_);
  if (has_unlisted_movement_) return;
  if (!record.has_unverified_restart) {
    record.standby_ids = status.standby_ids;
    if (!is_first_boot_unverified_) accounted_until_ = asked_at;
    table_change_count_ = 0;
  }
  // The request follows the inventory, which shows the acknowledgements of earlier sessions.
  const RangeRequest& request = record.readings.request;
  if (request.expects_message() && request.position.sequence >= status.pump_position)
    record.verified_boot_stream = context_.boot_stream;
}

void MovementTracker::verify_restart(const ValveStatus& status, ControllerRecord& record) {
  if (inquiry_) return;
  const Instant booted_at = convert_age(status.time.time_since_epoch());
  record.has_unverified_restart |=
      is_first_boot_unverified_ && sender_.has_open_of_run_before(booted_at);
  if (!record.has_unverified_restart) return;
  std::set<NodeId> ids(status.standby_ids.begin(), status.standby_ids.end());
  ids.insert(record.standby_ids.begin(), record.standby_ids.end());
  ids.erase(kNoNode);
  ids.erase(context_.identity.get_id());
  inquiry_ = {booted_at, status.standby_ids, ids};
  if (ids.empty()) return handle_inquiry_result(Instant::min(), record);
  // Neither status names a standby that only a table between them has listed.
  if (table_change_count_ > 1) return handle_inquiry_result(kNever, record);
  sender_.hold_runs_before(booted_at);
}

void MovementTracker::handle_inquiry_result(Instant close_time, ControllerRecord& record) {
  if (!inquiry_) return;
  // The count has each close of the running boot.
  const Instant time = std::min(close_time, inquiry_->booted_at);
  if (time > accounted_until_) {
    record.other_pump_command_at =
        std::max(record.other_pump_command_at,
                 record_foreign_movement(time, ValveOutcome::kPrecedesOtherPump));
  }
  record.standby_ids = inquiry_->standby_ids;
  record.has_unverified_restart = is_first_boot_unverified_ = false;
  table_change_count_ = 0;
  end_inquiry();
}

void MovementTracker::end_inquiry() {
  inquiry_.reset();
  sender_.hold_runs_before(Instant::min());
}

bool MovementTracker::account_movements(const ValveStatus& status, ControllerRecord& record) {
  auto count = static_cast<std::uint16_t>(status.movement_count - record.valve_movement_count);
  // If a restart has erased the result of the last open, only its report shows whether it has run.
  auto& open = sender_.get_transmitted_open();
  if (open && open->boot != status.version.boot) {
    const bool expects_report = !status.has_delivered_reports && !status.is_secondary;
    if (!open->is_reported && expects_report && !has_stored_movements(status, count)) return false;
    if (open->is_reported) --count;
    open.reset();
  } else if (open && std::ranges::count(status.results, open->id, &ValveResult::command_id) > 0) {
    open.reset();
  }
  record.valve_movement_count = status.movement_count;
  if (!has_stored_movements(status, count)) {
    record.other_pump_command_at = record_foreign_movement(
        convert_age(status.time - status.moved_at), ValveOutcome::kPrecedesOtherPump);
  }
  return true;
}

bool MovementTracker::needs_status(const ControllerRecord& record) const {
  // An inquiry is best made at once, because a standby may restart or fail before the next open.
  const bool needs_inquiry =
      record.has_unverified_restart && !inquiry_ && record.standby_ids != StandbyIds{};
  return !record.has_standby_role && (has_unlisted_movement_ || needs_inquiry ||
                                      record.verified_boot_stream != context_.boot_stream);
}

bool MovementTracker::has_stored_movements(const ValveStatus& status, std::uint16_t count) const {
  for (std::size_t index = status.results.size(); count > 0 && index-- > 0;) {
    const ValveResult& result = status.results[index];
    if (result.outcome != ValveOutcome::kApplied) continue;
    bool is_stored = false;
    try_store_access(
        [&] { is_stored = writes_.find_valve_status(controller_, result.command_id).has_value(); });
    if (!is_stored) return false;
    --count;
  }
  return count == 0;
}

Instant MovementTracker::convert_age(Duration age) const {
  return context_.clock.get_time() - std::max(age - compute_max_drift(age), Duration{});
}

WallTime MovementTracker::record_foreign_movement(Instant time, ValveOutcome outcome) {
  sender_.record_foreign_movement(time, outcome);
  writes_.stage_foreign_movement(controller_, time);
  return context_.wall_clock.get_wall_time() -
         std::chrono::floor<WallTime::duration>(context_.clock.get_time() - time);
}

}  // namespace fieldmesh
