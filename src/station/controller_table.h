// Joins the site list with what the pump has authenticated about each controller.
#pragma once

#include <map>
#include <set>

#include "host/assignment_map.h"
#include "pump_store/diagnostics.h"
#include "station/pump_client.h"
#include "station/site_index.h"

namespace fieldmesh::station {

enum class ControllerState { kCurrent, kBehind, kNeverSeen, kRevoked };
inline constexpr std::array kControllerStateNames{"current", "behind", "never_seen", "revoked"};

struct ControllerEntry {
  ControllerState state = ControllerState::kNeverSeen;
  // From the latest end-to-end authenticated segment.
  /// On the present wall clock, which has stepped by `clock_step` since.
  std::optional<WallTime> last_seen_at;
  WallTime::duration clock_step{};
  std::optional<std::uint8_t> battery_percent;
  std::optional<Epoch> epoch;
  std::optional<Diagnostics> diagnostics;
  /// The pump has had a whole inventory of its log.
  bool has_inventory = false;
  /// A spare that this pump has never heard. Nothing waits for it.
  bool is_stored_spare = false;
  /// Another pump's controller, which reports to this one as its standby.
  bool is_on_standby = false;
  /// As in ControllerRecord.
  bool has_standby_role = false;
};

struct ControllerTable {
  NodeId pump_id{};
  Epoch epoch{};
  /// In the whole network.
  std::set<NodeId> revoked_ids;
  AssignmentMap assignments;
  std::map<NodeId, ControllerEntry> entries;
  /// The controllers that were this pump's, and have been moved, or replaced and revoked.
  std::map<NodeId, ControllerEntry> former_entries;
  /// Controllers that an order has moved to this pump, and that it has never heard.
  std::vector<NodeId> pending_move_ids;
  /// The stored records may be older than the node's.
  bool has_storage_error = false;

  /// Omits the unrevoked spares in storage.
  std::size_t count_entries(ControllerState state) const;
};

/// Reads the controllers from `store`, so that the node's work does not grow with their number.
ControllerTable load_controller_table(PumpClient& pump, const SqlitePumpStore& store,
                                      const SiteIndex& sites);

}  // namespace fieldmesh::station
