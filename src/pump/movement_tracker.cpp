#include "pump/movement_tracker.h"

#include <algorithm>

namespace fieldmesh {

void MovementTracker::end_absence() {
  if (absent_until_ == kNever) absent_until_ = context_.clock.get_time() + kMaxStandbySilence;
}

void MovementTracker::handle_contact(ControllerRecord& record) {
  // A message that overtakes the first segment of a new session is a contact too, but no proof.
  const auto previous_counter = std::exchange(contact_counter_, record.highest_counter);
  if (!is_boot_unknown_ && previous_counter && record.highest_counter > *previous_counter)
    absent_until_.reset();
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
  // After a move, another pump has served it, even if it has no standby.
  const bool was_moved = record.is_valve_in_doubt && !record.is_doubt_from_boot;
  if (known != ValveVersion{} && known.boot != version.boot && (absent_until_ || was_moved)) {
    const bool has_earlier_gap = record.has_lost_movements || record.has_unobserved_restart;
    (was_moved ? record.has_lost_movements : record.has_unobserved_restart) = true;
    record.history_gap_at.reset();
    if (!was_moved && !has_earlier_gap)
      record.history_gap_at = std::min(*absent_until_, context_.clock.get_time());
  }
  absent_until_.reset();
  is_boot_unknown_ = false;
}

void MovementTracker::handle_closed_version(ValveVersion version, ControllerRecord& record) {
  handle_version(version, record);
  const ValveVersion known = record.valve.version;
  has_unlisted_movement_ |= version.counter != (known.boot == version.boot ? known.counter : 0);
  if (known == version || known == ValveVersion{})
    record.verified_boot_stream = context_.boot_stream;
}

void MovementTracker::handle_status(const ValveStatus& status, ControllerRecord& record) {
  handle_version(status.version, record);
  const bool has_lost_movements = std::exchange(record.has_lost_movements, false);
  const bool has_unobserved_restart = std::exchange(record.has_unobserved_restart, false);
  // A further restart since the gap was found hides nothing.
  const Instant now = context_.clock.get_time();
  const Duration boot_age =
      std::max(status.time.time_since_epoch(), now - record.history_gap_at.value_or(now));
  if (has_lost_movements) {
    record.disk_lost_at = record_foreign_movement(boot_age, ValveOutcome::kPrecedesBoot);
  } else if (has_unobserved_restart && status.has_standby) {
    record.other_pump_command_at =
        record_foreign_movement(boot_age, ValveOutcome::kPrecedesOtherPump);
  }
  has_unlisted_movement_ = !account_movements(status, record);
  sender_.set_movements_undecided(has_unlisted_movement_);
  if (has_unlisted_movement_) return;
  // The request follows the inventory, which shows the acknowledgements of earlier sessions.
  const RangeRequest& request = record.readings.request;
  if (request.expects_message() && request.position.sequence >= status.pump_position)
    record.verified_boot_stream = context_.boot_stream;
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
    record.other_pump_command_at =
        record_foreign_movement(status.time - status.moved_at, ValveOutcome::kPrecedesOtherPump);
  }
  return true;
}

bool MovementTracker::needs_status(const ControllerRecord& record) const {
  return !record.has_standby_role &&
         (has_unlisted_movement_ || record.verified_boot_stream != context_.boot_stream);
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

WallTime MovementTracker::record_foreign_movement(Duration age, ValveOutcome outcome) {
  const Duration min_age = std::max(age - age / 1'000'000 * kMaxClockDriftPpm, Duration{});
  const Instant time = context_.clock.get_time() - min_age;
  sender_.record_foreign_movement(time, outcome);
  writes_.stage_foreign_movement(controller_, time);
  return context_.wall_clock.get_wall_time() - std::chrono::floor<WallTime::duration>(min_age);
}

}  // namespace fieldmesh
