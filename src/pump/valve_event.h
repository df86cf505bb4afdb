// The latest events of each valve that concern a program's run. They are dated on the host's boot
// clock, so that no step of the wall clock moves one into a run or out of it.
#pragma once

#include "pump/pump_store.h"

namespace fieldmesh {

/// The values are stored.
enum class ValveEventKind : std::uint8_t {
  /// The pump has accepted an operator's close or cancel.
  kOperatorClose = 0,
  kOperatorOpen = 1,
  /// Something else may have closed the valve: see MovementTracker and Command::is_automatic.
  kForeignMovement = 2,
  /// The pump has started with a database that lacks data. The controller is kNoNode.
  kDataLoss = 3,
  kProgramOpen = 4,
};

struct ValveEvent {
  NodeId controller{};
  ValveEventKind kind{};
  /// When it happened, at the latest.
  HostClocks time;
};

/// Returns the events of `batch`, which is committed at `clocks`, except kDataLoss.
std::vector<ValveEvent> list_valve_events(const PumpBatch& batch, const HostClocks& clocks);

}  // namespace fieldmesh
