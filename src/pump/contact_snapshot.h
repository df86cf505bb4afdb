// What a pump knew about every device's last contact at the moment when it stored a state.
//
// "Silent before the order" is a negative claim, so a database that may have been rolled back
// cannot support it. A snapshot is taken from RAM, and stays true whichever disk it is read from.
#pragma once

#include <map>

#include "pump/summary.h"

namespace fieldmesh {

/// Every time is `ordered_at` plus a difference on the monotonic clock, so no step of the wall
/// clock changes the result of a comparison.
struct ContactSnapshot {
  /// When another pump stored the same state.
  struct PeerOrder {
    /// Its OrderEvidence::ordered_at.
    WallTime snapshot_id{};
    WallTime earliest_at{};
    WallTime latest_at{};
  };
  /// The ids that one change of this pump's state has added.
  struct Revocation {
    std::vector<NodeId> ids;
    WallTime stored_at{};
    /// No pump is known to have stored them earlier, unless it did so with `digest`.
    WallTime earliest_at{};
  };
  /// Who was proven silent before a Revocation. A pump that restarts can no longer prove it.
  struct SettledSilence {
    std::vector<NodeId> revoked_ids;
    std::vector<NodeId> silent_ids;
    /// Any other pump may have had that order earlier.
    std::vector<NodeId> listener_ids;
  };
  struct RevokedPump {
    WallTime revoked_at{};
    bool was_silent = false;
  };

  StateDigest digest{};
  DigestPrefix previous_digest{};
  /// The wall time at which this pump stored the state, rounded down to a second.
  WallTime ordered_at{};
  /// For this long until then, the pump recorded every contact.
  std::chrono::seconds listening_time{};
  /// Each has the time of its last contact, or a later one.
  ConfirmationTable controllers;
  /// As in OrderEvidence. A pump that returns is removed.
  ConfirmationTable silent_pumps;
  /// Those of them that had missed a whole roll call.
  std::vector<NodeId> unreachable_pump_ids;
  std::map<NodeId, PeerOrder> peer_orders;
  /// The earliest time of this pump's order, and of the entries that `peer_orders` has replaced.
  WallTime earliest_at{};
  /// The latest ones of the boot that took the snapshot, oldest first.
  std::vector<Revocation> revocations;
  std::map<NodeId, RevokedPump> revoked_pumps;
  /// Of any boot, oldest first. Each list of ids ascends.
  std::vector<SettledSilence> settled_silences;

  /// The earliest time at which a pump that this one has compared may have stored the state.
  WallTime find_first_order_time() const;
  /// Returns null if there is none for the order that revoked `id`.
  const SettledSilence* find_settled_silence(NodeId id) const;
};

/// Returns `table` with the controllers and contacts of `snapshot` that it has lost.
ConfirmationTable restore_contacts(const ConfirmationTable& table, const ContactSnapshot& snapshot);

}  // namespace fieldmesh
