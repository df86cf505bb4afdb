#include "pump/movement_tracker.h"

#include <algorithm>

namespace fieldmesh {

void MovementTracker::record_state(const RevocationState& state, const ControllerRecord& record) {
  const StandbyState standby_state = make_standby_state(state);
  if (confirmed_state_ == standby_state) return;
  const bool precedes_start = !confirmed_state_ && record.state_digest == state.digest;
  confirmed_at_ = precedes_start ? Instant{} : context_.clock.get_time();
  confirmed_state_ = standby_state;
}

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
    unverified_first_boot_at_ = context_.clock.get_time();
    record.standby_state = confirmed_state_.value_or(StandbyState{});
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

void MovementTracker::handle_status(const ValveStatus& status, const StandbyState& state,
                                    Instant asked_at, ControllerRecord& record) {
  handle_version(status.version, record);
  if (std::exchange(record.has_lost_movements, false)) {
    // A further restart since the gap was found hides nothing.
    const Instant time = std::min(convert_age(status.time.time_since_epoch()),
                                  record.history_gap_at.value_or(kNever));
    record.disk_lost_at = record_foreign_movement(time, ValveOutcome::kPrecedesBoot);
  }
  verify_restart(status, state, record);
  has_unlisted_movement_ = !account_movements(status, record);
  sender_.set_movements_undecided(has_unlisted_movement_);
  if (has_unlisted_movement_) return;
  if (!record.has_unverified_restart) {
    store_standbys(status.standby_ids, state, record);
    accounted_until_ = asked_at;
  }
  // The request follows the inventory, which shows the acknowledgements of earlier sessions.
  const RangeRequest& request = record.readings.request;
  if (request.expects_message() && request.position.sequence >= status.pump_position)
    record.verified_boot_stream = context_.boot_stream;
}

void MovementTracker::verify_restart(const ValveStatus& status, const StandbyState& state,
                                     ControllerRecord& record) {
  if (inquiry_) return;
  const Instant booted_at = convert_age(status.time.time_since_epoch());
  const bool is_first_boot_unverified = unverified_first_boot_at_ != Instant::min();
  unverified_first_boot_at_ = std::min(unverified_first_boot_at_, booted_at);
  record.has_unverified_restart |=
      is_first_boot_unverified && sender_.has_open_of_run_before(booted_at);
  if (!record.has_unverified_restart) return;

  // The count has each close of the running boot, and a controller refuses a former standby's close
  // once it has the order.
  const bool is_change_dated = state != record.standby_state && state == confirmed_state_;
  const Instant former_end = is_change_dated ? std::min(confirmed_at_, booted_at) : booted_at;
  inquiry_ = {.standby_ids = status.standby_ids, .state = state};
  auto& end_times = inquiry_->pending_end_times;
  for (const NodeId id : record.standby_ids) end_times[id] = former_end;
  for (const NodeId id : status.standby_ids) end_times[id] = booted_at;
  end_times.erase(kNoNode);
  end_times.erase(context_.identity.get_id());

  // The latest time at which a pump that neither status names may have been a standby.
  Instant unnamed_end = Instant::min();
  if (is_first_boot_unverified && state != StandbyState{}) unnamed_end = unverified_first_boot_at_;
  if (record.has_standby_ids ? !state.is_adjacent_to(record.standby_state)
                             : state != record.standby_state)
    unnamed_end = std::max(unnamed_end, former_end);
  // The controller may have had this pump's later table, on the disk that it has lost.
  if (state.table != context_.revocations.get_state().assignments.get_table_in_force())
    unnamed_end = booted_at;
  // The answers then serve only a run that began after the tables.
  if (table_change_count_ > 1 && !context_.has_run_open && !end_times.empty()) {
    end_times.clear();
    unnamed_end = booted_at;
  }
  inquiry_->close_time = find_unaccounted_time(unnamed_end);
  for (const auto& [id, end_time] : end_times) inquiry_->due_ids.insert(id);
  advance_inquiry(record);
}

Instant MovementTracker::find_unaccounted_time(Instant time) const {
  return time > accounted_until_ ? time : std::min(time, unverified_first_boot_at_);
}

void MovementTracker::handle_answer(NodeId standby_id, Instant close_time,
                                    ControllerRecord& record) {
  if (!inquiry_) return;
  const auto entry = inquiry_->pending_end_times.extract(standby_id);
  if (entry.empty()) return;
  inquiry_->close_time =
      std::max(inquiry_->close_time, find_unaccounted_time(std::min(close_time, entry.mapped())));
  advance_inquiry(record);
}

void MovementTracker::advance_inquiry(ControllerRecord& record) {
  Instant time = inquiry_->close_time;
  for (const auto& [id, end_time] : inquiry_->pending_end_times) time = std::max(time, end_time);
  if (!inquiry_->pending_end_times.empty()) return sender_.hold_runs_before(time);
  if (time != Instant::min()) {
    record.other_pump_command_at =
        std::max(record.other_pump_command_at,
                 record_foreign_movement(time, ValveOutcome::kPrecedesOtherPump));
  }
  store_standbys(inquiry_->standby_ids, inquiry_->state, record);
  record.has_unverified_restart = false;
  unverified_first_boot_at_ = Instant::min();
  end_inquiry();
}

void MovementTracker::store_standbys(const StandbyIds& ids, const StandbyState& state,
                                     ControllerRecord& record) {
  record.standby_ids = ids;
  record.has_standby_ids = true;
  record.standby_state = state;
  table_change_count_ = 0;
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
