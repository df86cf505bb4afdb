// Finds the movements of a valve that no command in this pump's database accounts for: another
// pump's commands, a fail-safe, and commands that a rollback or a failed write has lost.
#pragma once

#include "core/transport/inventory.h"
#include "pump/valve_sender.h"

namespace fieldmesh {

/// It passes each to the ValveSender and to the store, dated by the controller's clock. If the
/// controller's count cannot be trusted, its boot counts as such a movement.
class MovementTracker {
 public:
  MovementTracker(const PumpContext& context, GroupCommit& writes, NodeId controller,
                  ValveSender& sender)
      : context_(context), writes_(writes), controller_(controller), sender_(sender) {}

  /// Another pump may have served the controller since its last segment.
  void record_absence() { absent_until_ = kNever; }
  /// The pump hears controllers again, so each failover that its outage has caused ends.
  void end_absence();
  void start_session() { is_boot_unknown_ = true; }
  /// Follows each authenticated segment.
  void handle_contact(ControllerRecord& record);
  /// Takes each new page, before it changes `record`.
  static void handle_page(const InventoryPage& page, ControllerRecord& record);
  /// These two precede the update of ControllerRecord::valve.
  void handle_status(const ValveStatus& status, ControllerRecord& record);
  void handle_closed_version(ValveVersion version, ControllerRecord& record);
  /// True if only a status can show whether the valve has moved.
  bool needs_status(const ControllerRecord& record) const;

 private:
  void handle_version(ValveVersion version, ControllerRecord& record);
  /// Accounts for the change of the count. Returns false if that must wait for a report.
  bool account_movements(const ValveStatus& status, ControllerRecord& record);
  /// True if the last `count` movements in `status` are commands in the store.
  bool has_stored_movements(const ValveStatus& status, std::uint16_t count) const;
  /// `age` is on the controller's clock. Returns the wall time of the movement.
  WallTime record_foreign_movement(Duration age, ValveOutcome outcome);

  const PumpContext& context_;
  GroupCommit& writes_;
  NodeId controller_;
  ValveSender& sender_;
  /// Until when another pump may have closed the valve. Empty once the pump hears a boot of the
  /// controller that it has known before.
  std::optional<Instant> absent_until_ = kNever;
  /// ControllerRecord::highest_counter at the last handle_contact().
  std::optional<std::uint16_t> contact_counter_;
  /// This session has not shown a version yet.
  bool is_boot_unknown_ = false;
  bool has_unlisted_movement_ = false;
};

}  // namespace fieldmesh
