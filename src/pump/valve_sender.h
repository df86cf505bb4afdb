// A pump's queued valve commands for one controller, and the rules that give each its outcome.
// docs/valves.md states them, with the invariants V1 to V4.
#pragma once

#include <list>

#include "core/valve/valve_segment.h"
#include "pump/clock_bound.h"
#include "pump/controller_record.h"
#include "pump/group_commit.h"
#include "pump/pump_context.h"

namespace fieldmesh {

/// It sends one command at a time, closes first. An open is bound to one version, once, and only by
/// the boot that accepted it. A later boot withdraws it, because no disk shows what was not sent.
class ValveSender {
 public:
  ValveSender(const PumpContext& context, GroupCommit& writes, NodeId controller)
      : context_(context), writes_(writes), controller_(controller) {}

  /// Takes a command of an earlier boot that has no outcome.
  void restore_command(const Command& command, bool has_heard_controller);
  /// Takes a new command that is durable, or is a close.
  void enqueue_command(const Command& command);

  struct CancelPlan {
    /// The commands that were never transmitted, in their final state.
    std::vector<Command> cancelled_commands;
    /// An open may have run, and no close that is certain to run follows it.
    bool needs_close = false;
    /// It withdraws an open that has a Command::run_start.
    bool covers_run_open = false;
  };
  /// Changes nothing. With `id`, it covers only that command. A standby keeps each close, because
  /// it cannot tell whether the valve is open.
  CancelPlan plan_cancel(std::optional<MessageId> id, bool is_standby) const;
  /// Removes CancelPlan::cancelled_commands, and withdraws the other opens that the plan covers.
  void cancel_commands(std::optional<MessageId> id, bool is_standby);
  /// Withdraws those of the streams before `end`.
  void withdraw_opens(StreamId end = StreamId{UINT64_MAX});
  /// Something other than a stored command may have moved the valve, at `time` at the latest. Each
  /// open whose Command::run_start is no later gets `outcome`, now and when it is queued.
  void record_foreign_movement(Instant time, ValveOutcome outcome);
  /// While set, no open with a Command::run_start is bound.
  void set_movements_undecided(bool is_undecided) { has_undecided_movements_ = is_undecided; }
  /// No open whose Command::run_start is at most `time` is bound, until the next call.
  void hold_runs_before(Instant time) { held_run_start_ = time; }
  /// True if such an open is queued.
  bool has_open_of_run_before(Instant time) const;
  /// Returns the latest time at which a close may have run. The pump's start stands for those of
  /// its earlier boots, which its disk may lack.
  Instant get_close_time() const;
  /// The last transmitted open, until MovementTracker has accounted for it.
  struct TransmittedOpen {
    MessageId id;
    std::uint64_t boot = 0;
    /// A report has proved that it has run.
    bool is_reported = false;
  };
  std::optional<TransmittedOpen>& get_transmitted_open() { return transmitted_open_; }
  void withdraw_expired_opens();
  /// When withdraw_expired_opens() is due.
  Instant get_expiry_time() const;
  /// No status will arrive. Returns true if a command may have run without the pump's knowledge.
  [[nodiscard]] bool fail_queued_commands();

  /// `asked_at` is when the request was sent that `status` answers. `record` already includes
  /// the movements that `status` shows.
  void handle_status(const ValveStatus& status, Instant asked_at, const ControllerRecord& record);
  /// Takes a report for which is_applied(). A command that is under way still waits for its status,
  /// so that its outcome and the valve's position change together.
  void handle_report(const ValveReport& report);

  /// Returns the next request, without a serial or a deadline. `version` is the last known one.
  std::optional<ValveRequest> plan_request(ValveVersion version) const;
  /// Marks the command of `request` as transmitted. An open stays valid for at most `lifetime`.
  void prepare_transmission(ValveRequest& request, Duration lifetime);
  /// The statuses that have left the next open undecided. Each calls for another query at once.
  unsigned get_barrier_sample_count() const { return barrier_sample_count_; }

  std::size_t get_queued_count() const { return queue_.size(); }
  /// Requires a queued command. One of an earlier boot counts from the start of this one.
  Duration get_newest_command_age() const {
    return context_.clock.get_time() - queue_.back().accepted_at;
  }
  /// True if a command needs a request, now or after hold_runs_before(). Any other queued command
  /// only waits for a report.
  bool has_request() const { return find_next_command() != queue_.end(); }
  /// True if plan_request() is for an open that may yet run.
  bool is_open_next() const;
  bool has_queued_close() const;
  bool has_queued_open() const { return std::ranges::any_of(queue_, &QueuedCommand::is_open); }
  /// True if the last command is a close that neither a version nor a request tag can stop.
  bool ends_with_certain_close() const;

 private:
  struct QueuedCommand : Command {
    ValveCommand valve;
    /// Of an open or a conditional close, once it is bound.
    std::optional<ValveVersion> expected_version;
    /// An open's expiry on the pump's boot clock.
    Instant expires_at{};
    /// Set if an open is withdrawn: its outcome if it proves not to have run.
    std::optional<ValveOutcome> withdrawal;
    /// What its reports have proved, or kNone.
    ValveOutcome reported_outcome = ValveOutcome::kNone;
    bool may_have_arrived = false;
    /// It can no longer run, but only a report can tell whether it has.
    bool awaits_report = false;
    /// It was transmitted ahead of the earlier closes of a long queue.
    bool has_overtaken_closes = false;

    bool is_open() const { return valve.action == ValveAction::kOpen; }
    bool is_of_run_before(Instant time) const {
      return is_open() && run_start && *run_start <= time;
    }
    bool is_unconditional_close() const { return !is_open() && !valve.if_version; }
    bool is_certain_close() const {
      return is_unconditional_close() && valve.request_tag == RequestTag{};
    }
  };
  using Queue = std::list<QueuedCommand>;  // Unlike a deque, it allocates nothing while empty.

  Queue::const_iterator find_next_command() const;
  bool has_transmitted_open() const;
  /// True if a cancel of `id` removes `command`.
  static bool is_removed_by_cancel(const QueuedCommand& command, std::optional<MessageId> id,
                                   bool keeps_closes);
  /// Gives `outcome` to each open that `predicate` selects, at once unless it may have arrived.
  void withdraw_opens_if(ValveOutcome outcome,
                         const std::function<bool(const QueuedCommand&)>& predicate);
  /// If `status` lists a close that has overtaken others as applied, so are those.
  void complete_overtaken_closes(const ValveStatus& status);
  /// Returns the outcome that `status` proves, kUnknown if none can, or kNone if a later one will.
  static ValveOutcome find_outcome(const QueuedCommand& command, const ValveStatus& status);
  /// Binds an unsent command to the version of `status`, which is newer than its acceptance.
  /// Returns the outcome that ends it instead, or kNone.
  ValveOutcome bind_command(QueuedCommand& command, const ValveStatus& status, Instant asked_at,
                            const ControllerRecord& record);
  /// Stages QueuedCommand::reported_outcome instead, if there is one.
  void stage_outcome(const QueuedCommand& command, ValveOutcome outcome);

  const PumpContext& context_;
  GroupCommit& writes_;
  NodeId controller_;
  Queue queue_;
  /// The clock of the controller's boot `clock_boot_`.
  ClockBound controller_clock_;
  std::uint64_t clock_boot_ = 0;
  /// The latest arguments of record_foreign_movement().
  Instant foreign_movement_at_ = Instant::min();
  ValveOutcome foreign_movement_outcome_ = ValveOutcome::kNone;
  bool has_undecided_movements_ = false;
  Instant held_run_start_ = Instant::min();
  /// When a transmitted close last left the queue.
  Instant close_ended_at_{};
  std::optional<TransmittedOpen> transmitted_open_;
  unsigned barrier_sample_count_ = 0;
};

}  // namespace fieldmesh
