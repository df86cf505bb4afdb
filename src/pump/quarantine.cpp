#include "pump/quarantine.h"

#include "pump/pump_limits.h"

namespace fieldmesh {

void Quarantine::add_witness(NodeId id) {
  std::set<NodeId>& ids = witnesses_[context_.revocations.get_state().digest];
  ids.insert(id);
  if (ids.size() >= kReplicaCount) is_active_ = false;
}

void Quarantine::run_timers() {
  const Instant now = context_.clock.get_time();
  if (now < get_deadline()) return;
  poll_at_ = now + kReachabilityPollInterval;
  for (const NodeId id : context_.network.poll_replicas()) add_witness(id);
}

}  // namespace fieldmesh
