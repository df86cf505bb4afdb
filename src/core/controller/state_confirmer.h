// Confirms each new revocation state to the pump, in one batch with the confirmations that this
// controller relays during a short hold. Far controllers send first.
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
  /// The session now belongs to another pump.
  void discard_batch() { batch_.clear(); }
  /// Restarts the hold, because the next hop may lack that key for a little longer.
  void handle_key_adoption(bool is_awaiting_final_key);
  /// As in NetworkClient.
  bool merge_segment(NodeId destination, Segment& segment);
  void run_timers();
  Instant get_deadline() const;

 private:
  const TransportContext& context_;
  const ControllerSession& session_;
  /// Empty unless the controller's own tag is due.
  Segment batch_;
  Instant held_from_{};
};

}  // namespace fieldmesh
