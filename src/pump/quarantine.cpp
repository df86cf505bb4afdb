#include "pump/quarantine.h"

#include "pump/pump_limits.h"

namespace fieldmesh {

void Quarantine::add_witness(NodeId id) {
  witnesses_.insert(id);
  if (witnesses_.size() >= kReplicaCount) is_active_ = false;
}

void Quarantine::run_timers() {
  const Instant now = context_.clock.get_time();
  if (now < get_deadline()) return;
  poll_at_ = now + kReachabilityPollInterval;
  for (const NodeId id : context_.network.poll_replicas()) add_witness(id);
}

}  // namespace fieldmesh
