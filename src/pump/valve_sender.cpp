#include "pump/valve_sender.h"

#include <algorithm>

namespace fieldmesh {
namespace {

/// The pump can date the barrier only to within a status's transit time. If that leaves its order
/// with an open's acceptance undecided, it tries this many statuses for a faster one.
constexpr unsigned kMaxBarrierSampleCount = 6;
/// Each command takes a round trip. In a longer queue, the newest close stands for the earlier
/// ones, whose request ids the controller then never learns.
constexpr std::size_t kMaxSequentialCommandCount = 32;

}  // namespace

void ValveSender::restore_command(const Command& command, bool has_heard_controller) {
  QueuedCommand queued{command, make_valve_status(command).command};
  // Otherwise the open of a mistyped id would wait for an answer for ever.
  if (queued.is_open() && !has_heard_controller)
    return stage_outcome(queued, ValveOutcome::kUnknown);
  queued.accepted_at = {};
  queued.may_have_arrived = true;
  queued.awaits_report = command.state != MessageState::kQueued;
  if (queued.is_open()) {
    queued.withdrawal = ValveOutcome::kExpired;
  } else {
    queued.expected_version = queued.valve.if_version;
  }
  queue_.push_back(queued);
}

void ValveSender::enqueue_command(const Command& command) {
  QueuedCommand queued{command, make_valve_status(command).command};
  queued.expires_at = command.accepted_at + queued.valve.expiry;
  if (!queued.is_open()) withdraw_opens();
  queue_.push_back(queued);
}

ValveSender::CancelPlan ValveSender::plan_cancel(std::optional<MessageId> id,
                                                 bool is_standby) const {
  CancelPlan plan;
  const bool keeps_closes = is_standby || has_transmitted_open();
  for (const QueuedCommand& command : queue_) {
    plan.covers_run_open |= command.run_start && (!id || command.id == id);
    if (is_removed_by_cancel(command, id, keeps_closes)) {
      Command& cancelled =
          plan.cancelled_commands.emplace_back(static_cast<const Command&>(command));
      cancelled.state = MessageState::kFailed;
      cancelled.valve_outcome = ValveOutcome::kCancelled;
      cancelled.updated_at = context_.wall_clock.get_wall_time();
    } else if (command.is_certain_close() || (id && command.id != id)) {
      plan.needs_close = false;  // A new close would add nothing, or replace this later command.
    } else if (command.is_open()) {
      plan.needs_close |= !command.awaits_report;
    }
  }
  return plan;
}

void ValveSender::cancel_commands(std::optional<MessageId> id, bool is_standby) {
  const bool keeps_closes = is_standby || has_transmitted_open();
  queue_.remove_if([&](const QueuedCommand& command) {
    if (!is_removed_by_cancel(command, id, keeps_closes)) return false;
    stage_outcome(command, ValveOutcome::kCancelled);  // The observer hears only of staged writes.
    return true;
  });
  withdraw_opens_if(ValveOutcome::kCancelled,
                    [id](const QueuedCommand& command) { return !id || command.id == id; });
}

bool ValveSender::is_removed_by_cancel(const QueuedCommand& command, std::optional<MessageId> id,
                                       bool keeps_closes) {
  return (!id || command.id == id) && !command.may_have_arrived &&
         (command.is_open() || !keeps_closes);
}

void ValveSender::withdraw_opens(StreamId end) {
  withdraw_opens_if(ValveOutcome::kCancelled,
                    [end](const QueuedCommand& command) { return command.id.stream < end; });
}

void ValveSender::record_foreign_movement(Instant time, ValveOutcome outcome) {
  if (time < foreign_movement_at_) return;
  foreign_movement_at_ = time;
  foreign_movement_outcome_ = outcome;
  withdraw_opens_if(
      outcome, [time](const QueuedCommand& command) { return command.is_of_run_before(time); });
}

bool ValveSender::has_open_of_run_before(Instant time) const {
  return std::ranges::any_of(
      queue_, [time](const QueuedCommand& command) { return command.is_of_run_before(time); });
}

Instant ValveSender::get_close_time() const {
  return std::ranges::all_of(queue_, &QueuedCommand::is_open) ? close_ended_at_
                                                              : context_.clock.get_time();
}

void ValveSender::withdraw_expired_opens() {
  const Instant now = context_.clock.get_time();
  // The boot clock stops while the host is suspended, so the wall clock may end an open early.
  const WallTime wall_time = context_.wall_clock.get_wall_time();
  withdraw_opens_if(ValveOutcome::kExpired, [&](const QueuedCommand& command) {
    return command.expires_at <= now || command.created_at + command.valve.expiry <= wall_time;
  });
}

Instant ValveSender::get_expiry_time() const {
  Instant time = kNever;
  for (const QueuedCommand& command : queue_) {
    if (command.is_open() && !command.withdrawal) time = std::min(time, command.expires_at);
  }
  return time;
}

void ValveSender::withdraw_opens_if(ValveOutcome outcome,
                                    const std::function<bool(const QueuedCommand&)>& predicate) {
  std::erase_if(queue_, [&](QueuedCommand& command) {
    if (!command.is_open() || command.withdrawal || !predicate(command)) return false;
    command.withdrawal = outcome;
    if (!command.may_have_arrived) stage_outcome(command, outcome);
    return !command.may_have_arrived;
  });
}

bool ValveSender::fail_queued_commands() {
  const bool may_have_run = std::ranges::any_of(queue_, &QueuedCommand::may_have_arrived);
  for (const QueuedCommand& command : std::exchange(queue_, {})) {
    stage_outcome(command,
                  command.may_have_arrived ? ValveOutcome::kUnknown : ValveOutcome::kRefused);
  }
  return may_have_run;
}

void ValveSender::handle_status(const ValveStatus& status, Instant asked_at,
                                const ControllerRecord& record) {
  if (std::exchange(clock_boot_, status.version.boot) != status.version.boot)
    controller_clock_ = {};
  controller_clock_.add_sample(status.time, context_.clock.get_time());
  complete_overtaken_closes(status);
  std::erase_if(queue_, [&](QueuedCommand& command) {
    const ValveOutcome outcome = find_outcome(command, status);
    command.awaits_report =
        outcome == ValveOutcome::kUnknown && command.reported_outcome == ValveOutcome::kNone;
    // Only the owner gets every report.
    const bool expects_report = !status.has_delivered_reports && !status.is_secondary;
    if (outcome == ValveOutcome::kNone || (command.awaits_report && expects_report)) return false;
    stage_outcome(command, outcome);
    return true;
  });
  // An earlier boot has bound its opens to this version at the latest.
  for (QueuedCommand& command : queue_) {
    if (command.withdrawal && !command.expected_version) command.expected_version = status.version;
  }
  while (has_request()) {
    const auto next = queue_.erase(find_next_command(), find_next_command());  // Now mutable.
    const bool needs_version = next->is_open() || next->valve.if_version;
    if (!needs_version || next->expected_version || asked_at < next->accepted_at) return;
    const ValveOutcome outcome = bind_command(*next, status, asked_at, record);
    if (outcome == ValveOutcome::kNone) return;
    stage_outcome(*next, outcome);
    queue_.erase(next);
  }
}

void ValveSender::complete_overtaken_closes(const ValveStatus& status) {
  const auto applied_close = std::ranges::find_if(queue_, [&](const QueuedCommand& command) {
    return command.is_unconditional_close() && command.has_overtaken_closes &&
           find_outcome(command, status) == ValveOutcome::kApplied;
  });
  if (applied_close == queue_.end()) return;
  for (auto command = queue_.begin(); command != applied_close;) {
    const bool is_overtaken = command->is_unconditional_close() && !command->awaits_report;
    if (is_overtaken) stage_outcome(*command, ValveOutcome::kApplied);
    command = is_overtaken ? queue_.erase(command) : std::next(command);
  }
}

ValveOutcome ValveSender::find_outcome(const QueuedCommand& command, const ValveStatus& status) {
  const ValveResult* result =
      std::ranges::find(status.results, command.id, &ValveResult::command_id);
  const bool is_listed = result != status.results.end();
  if ((is_listed && result->outcome == ValveOutcome::kApplied) ||
      (status.opening && status.opening->command_id == command.id)) {
    return ValveOutcome::kApplied;
  }
  if (command.awaits_report) return ValveOutcome::kUnknown;
  // A close without an expected version is repeated with each new one, until it is listed.
  const auto& expected = command.expected_version;
  if (!is_listed &&
      (!expected || is_version_match(command.valve.action, *expected, status.version)))
    return ValveOutcome::kNone;
  // It can no longer run. It has not run if `status` lists each step since its first transmission.
  const auto& first = command.valve.min_version;
  const bool is_history_complete = first && first->boot == status.version.boot &&
                                   !status.results.empty() &&
                                   status.results[0].previous_counter <= first->counter;
  if (command.may_have_arrived && !is_history_complete) return ValveOutcome::kUnknown;
  if (is_listed && result->outcome == ValveOutcome::kDuplicate) return ValveOutcome::kDuplicate;
  if (command.withdrawal) return *command.withdrawal;
  if (command.valve.if_version) return ValveOutcome::kVersionConflict;
  return expected && expected->boot != status.version.boot ? ValveOutcome::kPrecedesBoot
                                                           : ValveOutcome::kPrecedesOtherPump;
}

ValveOutcome ValveSender::bind_command(QueuedCommand& command, const ValveStatus& status,
                                       Instant asked_at, const ControllerRecord& record) {
  if (const auto since = command.no_other_pump_since) {
    if (record.other_pump_command_at >= *since) return ValveOutcome::kPrecedesOtherPump;
    if (record.disk_lost_at >= *since) return ValveOutcome::kPrecedesBoot;
  }
  if (const auto start = command.run_start) {
    if (*start <= foreign_movement_at_) return foreign_movement_outcome_;
    if (has_undecided_movements_ || *start <= held_run_start_) return ValveOutcome::kNone;
    // A rollback at this pump's start may have removed a close that it never delivered.
    if (*start <= Instant{} && writes_.has_found_loss()) return ValveOutcome::kPrecedesOtherPump;
    if (*start <= Instant{} && record.verified_boot_stream != context_.boot_stream)
      return ValveOutcome::kNone;
  }
  const ValveVersion version = command.valve.if_version.value_or(status.version);
  if (!is_version_match(command.valve.action, version, status.version))
    return ValveOutcome::kVersionConflict;
  // A client's version has been read after the barrier, or else it would not match.
  const Instant issued_at = command.accepted_at - command.wait_time;
  if (!command.valve.if_version && controller_clock_.get_lower_bound(issued_at) <= status.barrier) {
    // The controller has read its clock after `asked_at`.
    const bool may_follow_barrier = status.time - (asked_at - issued_at) > status.barrier;
    if (may_follow_barrier && ++barrier_sample_count_ < kMaxBarrierSampleCount)
      return ValveOutcome::kNone;
    barrier_sample_count_ = 0;
    return status.barrier == Instant{} ? ValveOutcome::kPrecedesBoot
                                       : ValveOutcome::kPrecedesOtherPump;
  }
  barrier_sample_count_ = 0;
  command.expected_version = command.valve.min_version = version;
  return ValveOutcome::kNone;
}

void ValveSender::handle_report(const ValveReport& report) {
  if (transmitted_open_ && transmitted_open_->id == report.command_id)
    transmitted_open_->is_reported = true;
  const auto command = std::ranges::find(queue_, report.command_id, &Command::id);
  if (command == queue_.end())
    return writes_.stage_valve_outcome(controller_, report.command_id, report.outcome);
  command->reported_outcome = advance_outcome(command->reported_outcome, report.outcome);
  if (!command->awaits_report) return;
  stage_outcome(*command, report.outcome);
  queue_.erase(command);
}

std::optional<ValveRequest> ValveSender::plan_request(ValveVersion version) const {
  const auto command = find_next_command();
  if (command == queue_.end()) return std::nullopt;
  if (!command->expected_version && command->is_of_run_before(held_run_start_)) return std::nullopt;
  ValveRequest request{.type = ValveRequest::Type::kClose,
                       .command_id = command->id,
                       .expected_version = command->expected_version.value_or(version),
                       .request_tag = command->valve.request_tag};
  if (command->withdrawal) {
    request.type = ValveRequest::Type::kWithdrawal;
  } else if (command->is_open()) {
    request.type = ValveRequest::Type::kOpen;
    request.duration = command->valve.duration;
  }
  const bool needs_binding = command->is_open() || command->valve.if_version;
  const bool has_version =
      needs_binding ? command->expected_version.has_value() : version != ValveVersion{};
  const bool lacks_clock = request.type == ValveRequest::Type::kOpen &&
                           !controller_clock_.is_fresh(context_.clock.get_time());
  // The id distinguishes the query for one command from that for the next.
  return has_version && !lacks_clock ? request : ValveRequest{.command_id = command->id};
}

void ValveSender::prepare_transmission(ValveRequest& request, Duration lifetime) {
  if (request.type == ValveRequest::Type::kQuery) return;
  QueuedCommand& command = *std::ranges::find(queue_, request.command_id, &Command::id);
  if (!std::exchange(command.may_have_arrived, true))
    command.valve.min_version = request.expected_version;
  command.has_overtaken_closes |= queue_.size() > kMaxSequentialCommandCount;
  if (request.type != ValveRequest::Type::kOpen) return;
  if (!transmitted_open_ || transmitted_open_->id != command.id)
    transmitted_open_ = {command.id, request.expected_version.boot};
  const Instant valid_until = std::min(command.expires_at, context_.clock.get_time() + lifetime);
  request.deadline = std::max(controller_clock_.get_lower_bound(valid_until), Instant{});
}

bool ValveSender::is_open_next() const {
  const auto command = find_next_command();
  return command != queue_.end() && command->is_open() && !command->withdrawal;
}

bool ValveSender::has_queued_close() const {
  const auto command = find_next_command();
  return command != queue_.end() && !command->is_open();
}

bool ValveSender::ends_with_certain_close() const {
  return !queue_.empty() && queue_.back().is_certain_close();
}

ValveSender::Queue::const_iterator ValveSender::find_next_command() const {
  // Each open before a close is withdrawn, so the close changes no order by going first.
  if (queue_.size() > kMaxSequentialCommandCount) {
    const auto newest =
        std::find_if(queue_.rbegin(), queue_.rend(), [](const QueuedCommand& command) {
          return command.is_unconditional_close() && !command.awaits_report;
        });
    if (newest != queue_.rend()) return std::prev(newest.base());
  }
  const auto close = std::ranges::find_if(queue_, [](const QueuedCommand& command) {
    return !command.is_open() && !command.awaits_report;
  });
  return close != queue_.end() ? close
                               : std::ranges::find(queue_, false, &QueuedCommand::awaits_report);
}

bool ValveSender::has_transmitted_open() const {
  return std::ranges::any_of(queue_, [](const QueuedCommand& command) {
    return command.is_open() && command.may_have_arrived && !command.awaits_report;
  });
}

void ValveSender::stage_outcome(const QueuedCommand& command, ValveOutcome outcome) {
  if (!command.is_open() && command.may_have_arrived) close_ended_at_ = context_.clock.get_time();
  if (command.reported_outcome != ValveOutcome::kNone) outcome = command.reported_outcome;
  if (command.state == MessageState::kQueued) {
    const bool has_run = outcome == ValveOutcome::kApplied || is_end_of_opening(outcome);
    writes_.stage_command_state(controller_, command.id,
                                has_run ? MessageState::kAcknowledged : MessageState::kFailed);
  }
  writes_.stage_valve_outcome(controller_, command.id, outcome);
}

}  // namespace fieldmesh
