#pragma once

#include <optional>
#include <vector>

#include "core/epoch/state_floor.h"
#include "core/transport/device_report.h"
#include "core/transport/session_handshake.h"
#include "core/valve/valve_segment.h"
#include "pump/clone_detector.h"
#include "pump/pump_limits.h"
#include "pump/pump_store.h"
#include "pump/reading_state.h"
#include "pump/standby_state.h"
#include "pump/valve_observation.h"

namespace fieldmesh {

/// What a pump stores about a controller that has completed a handshake.
struct ControllerRecord {
  SessionKeys keys;
  std::uint16_t highest_counter = 0;
  ReadingState readings;
  /// The controller's position in the last command stream that this disk opened.
  MessageId command_position;

  // From the segment with `highest_counter`.
  /// What the wall clock showed then. An age needs get_last_seen_at().
  WallTime last_seen_at{};
  /// The host's boot and its uptime then. The id is 0 in a record of version 0.4.0 or earlier.
  std::uint64_t seen_boot_id = 0;
  std::chrono::milliseconds seen_uptime{};
  std::uint8_t battery_percent = kUnknownBatteryPercent;
  Epoch epoch{};
  StateDigest state_digest{};

  /// The latest one. Its `boot_id` is 0 if there is none.
  DeviceReport report;
  PumpTime reported_at{};
  CloneDetector clones;
  /// When the CloneDetector last saw two devices.
  PumpTime cloned_at{};

  DiskGeneration disk_generation{};
  /// False from a restore until the next handshake. `keys` must not be used meanwhile.
  bool has_session = true;
  ValveObservation valve;
  /// Since that observation, a lost disk or another pump may have opened the valve.
  bool is_valve_in_doubt = false;
  /// The only cause of `is_valve_in_doubt` is a boot of the pump, which may have been a rollback.
  bool is_doubt_from_boot = false;
  /// The last ValveStatus::movement_count.
  std::uint16_t valve_movement_count = 0;
  /// The last PumpContext::boot_stream in which that count was current, and the controller knew of
  /// no acknowledgement that this disk lacks.
  StreamId verified_boot_stream{};
  /// Since that count, the controller's disk has been replaced or rolled back.
  bool has_lost_movements = false;
  /// When that was last set, at the latest; empty during that segment. It is not stored.
  std::optional<Instant> history_gap_at = Instant{};
  /// The controller has restarted, and its standbys have not answered for the time before. A
  /// rollback or a failed write may have removed their closes without a trace.
  bool has_unverified_restart = false;
  /// Those of the last status that followed no such restart.
  StandbyIds standby_ids{};
  /// False if there has been no such status.
  bool has_standby_ids = false;
  /// The state of that status, or else of the first contact.
  StandbyState standby_state;
  /// When something other than this disk's commands last moved the valve, at the latest.
  WallTime other_pump_command_at{};
  /// When the controller last started with a disk that may lack movements of its valve.
  WallTime disk_lost_at{};

  /// No status has arrived in this session, so it may be a SecondarySession.
  bool is_secondary = false;
  /// InventoryPage::is_standby of the latest page.
  bool is_standby = false;
  /// The controller has used this pump as a standby, and not as its owner since.
  bool has_standby_role = false;

  /// Returns `last_seen_at` on the wall clock of `now`, whatever steps that has made since. A
  /// contact of an earlier boot of the host is at least as old as the running boot.
  WallTime get_last_seen_at(const HostClocks& now) const;
  /// True while the controller reports to this pump as its standby.
  bool is_on_standby(const HostClocks& now) const {
    return is_standby && now.wall_time - get_last_seen_at(now) < kMaxStandbySilence;
  }
};

ControllerRow encode_controller_row(NodeId id, const ControllerRecord& record);
/// Throws std::runtime_error if `row` is malformed: without the position, messages would repeat.
ControllerRecord parse_controller_row(const ControllerRow& row);
/// Returns the highest state under which the pump has accepted a segment. Throws as above.
StateFloor find_highest_state(const PumpStore& store);

}  // namespace fieldmesh
