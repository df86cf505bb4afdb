// Keeps a pump that started from a backup from exchanging payloads. Its state may predate the
// revocation of the only node that it hears, so the quarantine lasts until two different nodes
// have shown, since this start, that they hold the same state.
#pragma once

#include <map>
#include <set>

#include "core/transport/transport_context.h"

namespace fieldmesh {

class Quarantine {
 public:
  explicit Quarantine(const TransportContext& context) : context_(context) {}

  bool is_active() const { return is_active_; }
  /// The host starts it before the node's first call, and ends it on the operator's word.
  void set_active(bool is_active) { is_active_ = is_active; }

  /// `id` has authenticated the pump's current state under a key of this boot.
  void add_witness(NodeId id);
  void run_timers();
  Instant get_deadline() const { return is_active_ ? poll_at_ : kNever; }

 private:
  const TransportContext& context_;
  bool is_active_ = false;
  std::map<StateDigest, std::set<NodeId>> witnesses_;
  Instant poll_at_{};
};

}  // namespace fieldmesh
