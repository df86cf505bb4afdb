// What each controller has recovered, awaits and has lost since the last loss of the pump's disk.
#pragma once

#include "pump_store/disk_loss_log.h"
#include "station/controller_table.h"

namespace fieldmesh::station {

/// Messages, and bounds on their send times. An unknown bound is empty.
struct MessagePeriod {
  std::size_t message_count = 0;
  std::optional<WallTime> from;
  std::optional<WallTime> to;

  void add_period(const MessagePeriod& other);
};

struct SiteRecovery {
  /// False if the pump has not heard the controller since the loss, so that nothing is known.
  bool has_reported = true;
  /// It has not reported, and never will.
  bool is_revoked = false;
  bool is_valve_closed = false;
  MessagePeriod recovered;
  MessagePeriod awaited;
  MessagePeriod lost;
  /// The time before a new or empty log, whose readings no node can count. Its count is 0.
  std::optional<MessagePeriod> unknown;

  bool has_messages() const {
    return recovered.message_count + awaited.message_count + lost.message_count > 0;
  }
};

struct Recovery {
  DiskLoss loss;
  /// By controller. It omits those that have reported and are unaffected.
  std::map<NodeId, SiteRecovery> sites;
  std::set<NodeId> ids_with_ranges;

  /// Adds the controllers of `table` that have not reported, or have reported an empty log.
  void add_unreported_controllers(const ControllerTable& table);
};

Recovery load_recovery(const Database& database, const DiskLoss& loss, NodeId pump_id);
/// As load_recovery() for the last loss, but returns nullopt unless it is recent.
std::optional<Recovery> load_current_recovery(const Database& database,
                                              const PumpDirectory& directory, WallTime now);

}  // namespace fieldmesh::station
