// Settles what a controller's reports cannot: those that went to another pump or were lost with a
// disk. The controller states its valve's position once it has no report left to deliver, so a
// report that is missing then will never arrive.
#pragma once

#include "pump/group_commit.h"

namespace fieldmesh {

class ValveReconciler {
 public:
  ValveReconciler(const TransportContext& context, GroupCommit& writes, NodeId controller)
      : context_(context), writes_(writes), controller_(controller) {}

  /// A new session follows every event that can lose a report, except one on the pump's disk,
  /// which a new boot follows.
  void start_session() { schedule_check(); }
  /// Called after each contact. Returns true if the caller should ask for a ValveStatement.
  [[nodiscard]] bool take_query();
  /// Requires that the pump has every message that the controller sent before `statement`. Returns
  /// true if the valve is open, although the last command with an effect did not open it.
  [[nodiscard]] bool handle_statement(const ValveStatement& statement, bool has_queued_command);
  /// The controller is moved away or revoked, so no report will arrive. Requires that none of its
  /// commands is queued.
  void handle_departure();

 private:
  void schedule_check();
  void take_conflict();
  bool has_unresolved_command() const;
  /// Gives an outcome to each command that has left the queue without one.
  void resolve_unreported_commands(std::optional<MessageId> open_command);

  const TransportContext& context_;
  GroupCommit& writes_;
  NodeId controller_;
  bool is_check_due_ = true;
  /// The check needs a statement even if the stored commands are consistent.
  bool has_conflict_ = false;
  unsigned query_count_ = 0;
  Instant next_query_at_{};
};

}  // namespace fieldmesh
