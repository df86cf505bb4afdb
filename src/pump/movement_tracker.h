// Finds the movements of a valve that no command in this pump's database accounts for: another
// pump's commands, a fail-safe, and commands that a rollback or a failed write has lost.
#pragma once

#include <map>
#include <set>

#include "core/transport/inventory.h"
#include "pump/valve_sender.h"

namespace fieldmesh {

/// It passes each to the ValveSender and to the store, dated by the controller's clock. If the
/// controller's count cannot be trusted, its boot counts as such a movement. After any boot, the
/// count may lack a standby's close, so the standbys are asked. A pump that gives no answer, or
/// that may have been a standby without a status naming it, counts as a close at the last time at
/// which it can have been one.
class MovementTracker {
 public:
  MovementTracker(const PumpContext& context, GroupCommit& writes, NodeId controller,
                  ValveSender& sender)
      : context_(context), writes_(writes), controller_(controller), sender_(sender) {}

  /// A new table of assignments may have changed the standbys.
  void record_table_change() { ++table_change_count_; }
  /// The controller has confirmed `state`. Precedes the update of `record`.
  void record_state(const RevocationState& state, const ControllerRecord& record);
  /// Follows each authenticated segment.
  void handle_contact(ControllerRecord& record) const;
  /// Takes each new page, before it changes `record`.
  static void handle_page(const InventoryPage& page, ControllerRecord& record);
  /// These two precede the update of ControllerRecord::valve.
  void handle_status(const ValveStatus& status, const StandbyState& state, Instant asked_at,
                     ControllerRecord& record);
  void handle_closed_version(ValveVersion version, ControllerRecord& record);
  /// True if only a status can show whether the valve has moved.
  bool needs_status(const ControllerRecord& record) const;
  /// Returns the standbys that are to be asked, once.
  std::set<NodeId> take_inquiry() {
    return inquiry_ ? std::exchange(inquiry_->due_ids, {}) : std::set<NodeId>{};
  }
  bool has_inquiry() const { return inquiry_.has_value(); }
  /// Takes an answer of StandbyInquirer.
  void handle_answer(NodeId standby_id, Instant close_time, ControllerRecord& record);

 private:
  /// Concerns the time before the controller's running boot.
  struct Inquiry {
    /// Those of that boot's status.
    StandbyIds standby_ids{};
    StandbyState state;
    /// The latest time of a close that the count may lack, apart from `pending_end_times`.
    Instant close_time = Instant::min();
    /// For each standby without an answer, the latest time of such a close.
    std::map<NodeId, Instant> pending_end_times;
    std::set<NodeId> due_ids;
  };

  /// Starts an Inquiry if the boot of `status` needs one.
  void verify_restart(const ValveStatus& status, const StandbyState& state,
                      ControllerRecord& record);
  /// Returns the latest time up to `time` at which the count may lack a close, or Instant::min().
  Instant find_unaccounted_time(Instant time) const;
  /// Holds the runs that the inquiry concerns, or else ends it.
  void advance_inquiry(ControllerRecord& record);
  void store_standbys(const StandbyIds& ids, const StandbyState& state, ControllerRecord& record);
  void end_inquiry();
  /// Returns the latest time of an event that is `age` old on the controller's clock.
  Instant convert_age(Duration age) const;
  void handle_version(ValveVersion version, ControllerRecord& record);
  /// Accounts for the change of the count. Returns false if that must wait for a report.
  bool account_movements(const ValveStatus& status, ControllerRecord& record);
  /// True if the last `count` movements in `status` are commands in the store.
  bool has_stored_movements(const ValveStatus& status, std::uint16_t count) const;
  /// Returns the wall time of the movement.
  WallTime record_foreign_movement(Instant time, ValveOutcome outcome);

  const PumpContext& context_;
  GroupCommit& writes_;
  NodeId controller_;
  ValveSender& sender_;
  std::optional<Inquiry> inquiry_;
  /// The controller's state, and since when it has had that, at the latest.
  std::optional<StandbyState> confirmed_state_;
  Instant confirmed_at_{};
  /// Each movement between `unverified_first_boot_at_` and this time is accounted for.
  Instant accounted_until_ = Instant::min();
  /// The calls of record_table_change() since then. It saves queries, and proves nothing.
  unsigned table_change_count_ = 0;
  /// As ControllerRecord::has_unverified_restart, for the first boot that this disk has heard. Only
  /// a run that began before that boot causes an inquiry, so the start of a farm costs none.
  /// It is the latest time of that boot, or else Instant::min().
  Instant unverified_first_boot_at_ = Instant::min();
  bool has_unlisted_movement_ = false;
};

}  // namespace fieldmesh
