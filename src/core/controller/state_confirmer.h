// Confirms each new revocation state to the pump at once, in one batch with the confirmations that
// this controller relays. Far controllers send first, and batches that come too late for that are
// merged with each other.
//
// Nothing is repeated: any later segment confirms the state too, and the pump asks for one.
//
// See docs/summaries.md#confirmations.
#pragma once

#include "core/transport/controller_session.h"
#include "core/transport/state_confirmation.h"

namespace fieldmesh {

class StateConfirmer {
 public:
  StateConfirmer(const TransportContext& context, const ControllerSession& session)
      : context_(context), session_(session) {}

  void handle_state_change();
  /// Restarts the hold, because the next hop may lack that key for a little longer.
  void handle_key_adoption();
  /// As in NetworkClient.
  bool merge_segment(NodeId destination, Segment& segment);
  void run_timers();
  Instant get_deadline() const;

 private:
  Duration get_merge_interval() const;

  const TransportContext& context_;
  const ControllerSession& session_;
  /// Empty unless a batch is held. It has room for the controller's own entry.
  Segment batch_;
  /// The latest state or key while `is_own_entry_due_`, and then the departure of the last batch.
  Instant held_from_{};
  bool is_own_entry_due_ = false;
};

}  // namespace fieldmesh
