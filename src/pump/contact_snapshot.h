// What a pump knew about every device's last contact at the moment when it stored a state.
//
// "Silent before the order" is a negative claim, so a database that may have been rolled back
// cannot support it. A snapshot is taken from RAM, and stays true whichever disk it is read from.
#pragma once

#include <map>

#include "core/base/types.h"
#include "pump/confirmation_table.h"

namespace fieldmesh {

struct ContactSnapshot {
  StateDigest digest{};
  /// When the first pump stored that state, as far as this one knows. It only ever falls.
  WallTime ordered_at{};
  /// From this time until it stored the state, the pump ran without a restart or a step of its wall
  /// clock, so `controllers` has every contact in between.
  WallTime listening_since{};
  /// Each has the time of its last contact.
  ConfirmationTable controllers;
  /// The pumps that had missed a roll call before `ordered_at` and have not returned, with its
  /// time.
  std::map<NodeId, WallTime> silent_pumps;
};

/// Returns `table` with the controllers and contacts of `snapshot` that it has lost.
ConfirmationTable restore_contacts(const ConfirmationTable& table, const ContactSnapshot& snapshot);

}  // namespace fieldmesh
