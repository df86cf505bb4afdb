#include "pump/valve_reconciler.h"

#include "pump/store_error.h"
#include "pump/valve_position.h"

namespace fieldmesh {
namespace {

/// The controller answers a query as soon as it can, so a repetition only replaces a lost one.
constexpr Duration kMinQueryInterval = 5s;
constexpr Duration kMaxQueryInterval = 5min;

/// Returns the newest command that has had an effect or may have one.
std::optional<ValveCommandStatus> find_deciding_command(const GroupCommit& writes,
                                                        NodeId controller) {
  for (const ValveCommandStatus& status : writes.list_valve_statuses(controller)) {
    if (!is_without_effect(status.state)) return status;
  }
  return std::nullopt;
}

bool is_running_open(const ValveCommandStatus& status) {
  return status.command.action == ValveAction::kOpen && status.outcome == ValveOutcome::kApplied;
}

}  // namespace

// A damaged page must not stop closes, so a failed read only postpones each of these methods.

bool ValveReconciler::take_query() try {
  take_conflict();
  const Instant now = context_.clock.get_time();
  if (!is_check_due_ || now < next_query_at_) return false;
  next_query_at_ = now + compute_backoff(kMinQueryInterval, query_count_++, kMaxQueryInterval);
  is_check_due_ = has_conflict_ || has_unresolved_command();
  return is_check_due_;
} catch (const StoreError&) {
  return false;
}

bool ValveReconciler::handle_statement(const ValveStatement& statement,
                                       bool has_queued_command) try {
  take_conflict();
  if (!is_check_due_) return false;
  resolve_unreported_commands(statement.open_command);
  const auto last = find_deciding_command(writes_, controller_);
  if (has_queued_command) return false;
  is_check_due_ = has_conflict_ = false;
  if (statement.open_command)
    return !last || last->id != *statement.open_command || !is_running_open(*last);
  if (last && is_running_open(*last)) {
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

bool ValveReconciler::has_unresolved_command() const {
  const auto is_settled = [](const Command& command) {
    return command.state != MessageState::kQueued;
  };
  if (std::ranges::any_of(writes_.list_unreported_commands(controller_), is_settled)) return true;
  // A queued command may prove to have had no effect, which leaves the decision to an earlier one.
  for (const ValveCommandStatus& status : writes_.list_valve_statuses(controller_)) {
    if (!is_without_effect(status.state) && status.state != ValveCommandState::kQueued)
      return is_running_open(status) || status.outcome == ValveOutcome::kUnreported;
  }
  return false;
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
