// Decides from the pumps' snapshots which devices were silent before an order.
//
// The claim is that no pump heard the device, so it needs every pump. Each one either has listened
// throughout, or was itself silent for all that have. If some other pump may have been running, a
// longer silence is required, and the controllers of a silent pump are not excused.
#pragma once

#include <set>

#include "pump/contact_snapshot.h"
#include "pump/pump_report.h"

namespace fieldmesh {

/// It is empty if nothing is proven.
struct SilenceProof {
  /// For each pump that has listened: a last contact before this time of its table is silence.
  std::map<NodeId, WallTime> silence_limits;
  std::set<NodeId> silent_pump_ids;
  /// No pump has contacts that are unknown.
  bool is_complete = false;
  /// If set, the rest is about a later order, and only these were also silent before the asked one.
  std::optional<std::vector<NodeId>> settled_ids;

  /// True if no controller was heard by `pump_id` but those that its table shows.
  bool is_informed(NodeId pump_id) const {
    return silence_limits.contains(pump_id) || (is_complete && silent_pump_ids.contains(pump_id));
  }
  bool was_silent(NodeId pump_id, const TableEntry& entry) const;
};

/// `reports` starts with that of the pump which has taken `snapshot`. The order is the first one
/// that revoked any of `revoked_ids`, or without them the one that gave the present state.
SilenceProof prove_silence(const ContactSnapshot& snapshot,
                           std::span<const PumpReport* const> reports,
                           std::span<const NodeId> revoked_ids);

/// Returns nullopt unless the proof for `revocation` is complete. `unheard_ids` are listed devices
/// that no pump has heard.
std::optional<ContactSnapshot::SettledSilence> settle_silence(
    const ContactSnapshot& snapshot, std::span<const PumpReport* const> reports,
    const ContactSnapshot::Revocation& revocation, std::span<const NodeId> unheard_ids);

}  // namespace fieldmesh
