#include "pump/valve_reconciler.h"

#include "pump/store_error.h"
#include "pump/valve_position.h"

namespace fieldmesh {
namespace {

/// The controller answers a query as soon as it can, so a repetition only replaces a lost one.
constexpr Duration kMinQueryInterval = 5s;
constexpr Duration kMaxQueryInterval = 5min;
constexpr Duration kReportTimeout = 30s;
constexpr Duration kQueryRetryDuration = 30s;

/// Returns the newest command that has had or may have had an effect. A queued one may prove to
/// have none, which leaves the decision to an earlier one.
std::optional<ValveCommandStatus> find_deciding_command(const GroupCommit& writes,
                                                        NodeId controller) {
  for (const ValveCommandStatus& status : writes.list_valve_statuses(controller)) {
    if (!is_without_effect(status.state) && status.state != ValveCommandState::kQueued)
      return status;
  }
  return std::nullopt;
}

bool is_running_open(const ValveCommandStatus& status) {
  return status.command.action == ValveAction::kOpen && status.outcome == ValveOutcome::kApplied;
}

}  // namespace

void ValveReconciler::start_session() {
  has_live_session_ = true;
  schedule_check();
}

void ValveReconciler::require_statement() {
  has_conflict_ = is_check_due_ = true;
  query_retry_end_ = context_.clock.get_time() + kQueryRetryDuration;
}

void ValveReconciler::handle_status(const StreamStatus& status, bool has_queued_command) {
  // Behind a full outbox, the controller's inbox can evict a command before its report is queued.
  if (has_queued_command) {
    const Instant now = context_.clock.get_time();
    report_overdue_at_ = now + kReportTimeout;
    if (has_conflict_) {
      query_count_ = 0;
      next_query_at_ = std::min(next_query_at_, now + kMinQueryInterval);
    }
  }
  // An echo from an earlier boot gives an arbitrary value, which is almost always above the limit.
  const std::chrono::milliseconds round_trip{context_.get_timestamp() - status.echo};
  has_live_session_ |= status.echo != 0 && round_trip < kMaxCongestedTimeout;
}

// A damaged page must not stop closes, so a failed read only postpones each of these methods.

bool ValveReconciler::take_query(ReplyQueue& replies) try {
  take_conflict();
  const Instant now = context_.clock.get_time();
  if (now >= report_overdue_at_) {
    if (has_missing_report()) schedule_check();
    report_overdue_at_ = kNever;
  }
  if (!is_check_due_ || now < next_query_at_) return false;
  next_query_at_ = now + kMinQueryInterval;
  is_check_due_ = has_conflict_ || has_unresolved_command();
  if (!is_check_due_ || !replies.try_reserve_valve_query()) return false;
  next_query_at_ = now + compute_backoff(kMinQueryInterval, query_count_++, kMaxQueryInterval);
  return true;
} catch (const StoreError&) {
  return false;
}

bool ValveReconciler::handle_statement(const ValveStatement& statement,
                                       bool has_queued_command) try {
  take_conflict();
  if (!is_check_due_) return false;
  resolve_unreported_commands(statement.open_command);
  const auto last = find_deciding_command(writes_, controller_);
  const bool is_running = last && is_running_open(*last);
  const bool agrees = statement.open_command
                          ? is_running && last->id == *statement.open_command
                          : !is_running && !(last && last->outcome == ValveOutcome::kUnreported);
  is_confirmed_ = has_live_session_ && (agrees || (!statement.open_command && !has_queued_command));
  if (has_queued_command) return false;
  is_check_due_ = has_conflict_ = false;
  if (statement.open_command) return !agrees;
  if (is_running) {
    writes_.stage_valve_outcome(controller_, last->id, ValveOutcome::kAbandoned);
  } else if (last && last->outcome == ValveOutcome::kUnreported) {
    writes_.stage_valve_outcome(controller_, last->id, ValveOutcome::kUnreportedClosed);
  }
  return false;
} catch (const StoreError&) {
  return false;
}

void ValveReconciler::handle_departure() try {
  schedule_check();
  resolve_unreported_commands(std::nullopt);
} catch (const StoreError&) {
  return;
}

void ValveReconciler::schedule_check() {
  is_check_due_ = true;
  query_count_ = 0;
  next_query_at_ = {};
}

void ValveReconciler::take_conflict() {
  if (!writes_.take_valve_conflict(controller_) || has_conflict_) return;
  has_conflict_ = true;
  schedule_check();
}

bool ValveReconciler::has_missing_report() const {
  return std::ranges::any_of(
      writes_.list_unreported_commands(controller_),
      [](const Command& command) { return command.state != MessageState::kQueued; });
}

bool ValveReconciler::has_unresolved_command() const {
  if (has_missing_report()) return true;
  const auto last = find_deciding_command(writes_, controller_);
  return last && (is_running_open(*last) || last->outcome == ValveOutcome::kUnreported);
}

void ValveReconciler::resolve_unreported_commands(std::optional<MessageId> open_command) {
  for (const Command& command : writes_.list_unreported_commands(controller_)) {
    if (command.state == MessageState::kQueued) continue;
    writes_.stage_valve_outcome(
        controller_, command.id,
        command.id == open_command ? ValveOutcome::kApplied : ValveOutcome::kUnreported);
  }
}

}  // namespace fieldmesh
