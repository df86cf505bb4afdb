#pragma once

#include <optional>
#include <vector>

#include "core/epoch/state_floor.h"
#include "core/transport/session_handshake.h"
#include "pump/clone_detector.h"
#include "pump/loss_account.h"
#include "pump/pump_store.h"
#include "pump/valve_observation.h"

namespace fieldmesh {

/// What a pump stores about a controller that has completed a handshake.
struct ControllerRecord {
  SessionKeys keys;
  std::uint16_t highest_counter = 0;
  /// The id of the next message to store, and of the last ordered one stored.
  MessageId position;
  MessageId last_stored;
  StreamBounds open_bounds;
  /// See SessionOffer::opened_at.
  PumpTime opened_at{};
  /// The controller's position in the last command stream that this disk opened.
  MessageId command_position;

  // From the segment with `highest_counter`.
  WallTime last_seen_at{};
  std::uint8_t battery_percent = kUnknownBatteryPercent;
  Epoch epoch{};
  StateDigest state_digest{};

  /// The time from which that of the message at `position` is expanded, and its clock's origin.
  Uptime position_time{};
  PumpTime clock_origin{};
  /// The latest one. Its `boot_id` is 0 if there is none.
  DeviceReport report;
  PumpTime reported_at{};
  CloneDetector clones;
  /// When the CloneDetector last saw two devices.
  PumpTime cloned_at{};
  /// Stored messages that the StreamBounds do not cover: those before a skip, and backfilled ones.
  MessageRangeSet stored_ranges;

  DiskGeneration disk_generation{};
  /// False from a restore until the next handshake. `keys` must not be used meanwhile.
  bool has_session = true;
  ValveObservation valve;
  /// Since that observation, a lost disk or another pump may have opened the valve.
  bool is_valve_in_doubt = false;
  /// The only cause of `is_valve_in_doubt` is a boot of the pump, which may have been a rollback.
  bool is_doubt_from_boot = false;

  /// No status has arrived in this session, so the controller may only be auditing a former pump.
  bool is_backfill_only = false;
  /// The controller's disks that `position` and `last_stored` are from.
  DiskId position_disk_id{};
  DiskId last_stored_disk_id{};
  /// Not before the start of the boot that sent `last_stored`.
  PumpTime last_stored_origin{};
  /// The messages that are stored as MessageKind::kUnordered.
  MessageRangeSet unordered_ranges;
  LossAccount losses;
};

ControllerRow encode_controller_row(NodeId id, const ControllerRecord& record);
/// Throws std::runtime_error if `row` is malformed: without the position, messages would repeat.
ControllerRecord parse_controller_row(const ControllerRow& row);
/// Returns the highest state under which the pump has accepted a segment. Throws as above.
StateFloor find_highest_state(const PumpStore& store);

}  // namespace fieldmesh
