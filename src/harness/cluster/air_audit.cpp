#include "harness/cluster/air_audit.h"

namespace fieldmesh::cluster {
namespace {

/// A node cancels a pending frame by a datagram, which waits for the scheduler on a loaded host.
constexpr Duration kCancellationLatency = 500ms;

}  // namespace

AirAudit::AirAudit(const harness::ScenarioRun& run, harness::KeyEpochProbe find_key_epoch)
    : start_time_(run.get_scenario().get_start_time()),
      frames_(run.get_field(), log_, std::move(find_key_epoch), kCancellationLatency),
      loops_(run.get_field(), log_) {}

void AirAudit::record_observation(const Observation& observation) {
  if (const auto* adopted = observation.find_event<client::EpochEvent>()) {
    frames_.record_adoption(observation.time, observation.node, adopted->epoch, adopted->key_id);
  } else if (const auto* revocation = observation.find_event<client::RevocationEvent>()) {
    for (const NodeId id : revocation->revoked) {
      frames_.record_revocation(observation.time, observation.node, id);
    }
  }
}

void AirAudit::check_transmission(const radio::Transmission& transmission) {
  frames_.check_transmission(start_time_ + transmission.start_time, transmission);
}

void AirAudit::check_routes(ScenarioTime time, const StatusMap& statuses) {
  for (const auto& [node, status] : statuses) {
    std::vector<RouteStatus> routes;
    for (const client::Route& route : status.routes) routes.push_back({route.pump, route.next_hop});
    loops_.add_routes(node, routes);
  }
  loops_.check_sample(time);
}

}  // namespace fieldmesh::cluster
