#include "harness/sim/world.h"

namespace fieldmesh::harness {

World::World(ScenarioRun& scenario_run, radio::MediumListener& listener)
    : run(scenario_run),
      start_time(run.get_scenario().get_start_time()),
      scheduler(start_time),
      timers(run.get_field().get_node_count()),
      medium(run.get_field().get_links(),
             {run.get_scenario().mesh.profile, run.get_scenario().loss, run.get_scenario().seed},
             listener),
      memoizing_crypto(host_crypto),
      crypto(memoizing_crypto,
             [this](const AeadNonce& nonce) {
               violations.add_violation(
                   "nonce_reuse", scheduler.get_time(), run.get_field().get_id(current_node),
                   "sealed a second input under one key and nonce {}", encode_hex(nonce));
             }),
      audit(run.get_field(), violations,
            [this](const Frame& frame) { return adversary.find_key_epoch(frame); }),
      adversary(run) {
  medium.add_tap([this](const radio::Transmission& transmission) {
    audit.check_transmission(start_time + transmission.start_time, transmission);
    adversary.record_transmission(transmission);
  });
}

}  // namespace fieldmesh::harness
