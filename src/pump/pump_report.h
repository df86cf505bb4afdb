// What a pump holds of another pump's summaries, or of its own.
#pragma once

#include "pump/freshness_tracker.h"
#include "pump/pump_status.h"

namespace fieldmesh {

struct PumpReport : PumpContact {
  NodeId pump_id{};
  /// The state in its latest summary.
  std::optional<StateDigest> digest;
  /// Its last complete table, and the state for which that is.
  ConfirmationTable controllers;
  StateDigest table_digest{};
  /// When the first table for `table_digest` arrived, or the first without an awaited controller.
  Instant table_received_at{};
  /// These convert the times of its status and of `controllers` to this pump's wall clock. They are
  /// empty while the age of the summary that had them is unknown.
  std::optional<WallTime::duration> clock_offset;
  std::optional<WallTime::duration> table_clock_offset;
  /// That of its latest summary, if the times of `controllers` are on the same clock.
  std::optional<OrderEvidence> evidence;
  bool is_unconfirmed = false;
  /// Its summary is of this pump's boot.
  bool has_checked_table = false;
  /// That summary has this pump's DeviceCensus.
  bool has_same_devices = false;
  /// Its last complete status, and the earliest time at which that was still current.
  std::optional<PumpStatus> status;
  std::optional<Instant> status_at;

  /// True if `controller` belongs to this report's pump, and has confirmed `state` to it.
  bool has_own_confirmation(NodeId controller, const StateDigest& state) const {
    const TableEntry* entry = find_table_entry(controllers, controller);
    return table_digest == state && entry != nullptr && entry->value == TableEntry::kConfirmed;
  }
};

}  // namespace fieldmesh
