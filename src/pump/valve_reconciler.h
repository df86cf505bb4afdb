// Settles what a controller's reports cannot: those that went to another pump or were lost with a
// disk. The controller states its valve's position once it has no report left to deliver, so a
// report that is missing then will never arrive.
#pragma once

#include <utility>

#include "pump/group_commit.h"
#include "pump/pump_context.h"
#include "pump/reply_queue.h"

namespace fieldmesh {

class ValveReconciler {
 public:
  ValveReconciler(const PumpContext& context, GroupCommit& writes, NodeId controller)
      : context_(context), writes_(writes), controller_(controller) {}

  /// A new session follows every event that can lose a report, except one on the pump's disk,
  /// which a new boot follows.
  void start_session();
  /// The stored commands may not explain the valve's position, until take_confirmation().
  void require_statement();
  /// True, once, if a statement from this boot of the pump has agreed with the stored commands.
  [[nodiscard]] bool take_confirmation() { return std::exchange(is_confirmed_, false); }
  /// `has_queued_command` is from before `status` has acknowledged any.
  void handle_status(const StreamStatus& status, bool has_queued_command);
  /// Called after each contact. Returns true if the caller should ask for a ValveStatement.
  [[nodiscard]] bool take_query(ReplyQueue& replies);
  /// True if the position is in doubt shortly after a contact. take_query() must then be called
  /// also without a contact, because the next one may be a keepalive.
  bool needs_query_retry() const {
    return has_conflict_ && context_.clock.get_time() < query_retry_end_;
  }
  /// Requires that the pump has every message that the controller sent before `statement`. Returns
  /// true if the valve is open, although the last command with an effect did not open it.
  [[nodiscard]] bool handle_statement(const ValveStatement& statement, bool has_queued_command);
  /// The controller is moved away or revoked, so no report will arrive. Requires that none of its
  /// commands is queued.
  void handle_departure();

 private:
  void schedule_check();
  void take_conflict();
  bool has_missing_report() const;
  bool has_unresolved_command() const;
  /// Gives an outcome to each command that has left the queue without one.
  void resolve_unreported_commands(std::optional<MessageId> open_command);

  const PumpContext& context_;
  GroupCommit& writes_;
  NodeId controller_;
  bool is_check_due_ = true;
  /// The check needs a statement even if the stored commands are consistent.
  bool has_conflict_ = false;
  /// False while the controller's segments may be from before this boot of the pump.
  bool has_live_session_ = false;
  bool is_confirmed_ = false;
  unsigned query_count_ = 0;
  Instant next_query_at_{};
  Instant query_retry_end_{};
  Instant report_overdue_at_ = kNever;
};

}  // namespace fieldmesh
