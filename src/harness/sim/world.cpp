#include "harness/sim/world.h"

namespace fieldmesh::harness {

World::World(ScenarioRun& scenario_run)
    : run(scenario_run),
      start_time(run.get_scenario().get_start_time()),
      nonce_audit([this](const Seal& seal) {
        violations.add_violation("nonce_reuse", seal.time, run.get_field().get_id(seal.node),
                                 "sealed a second input under one key and nonce {}",
                                 encode_hex(seal.fingerprint.nonce));
      }),
      audit(run.get_field(), violations,
            [this](const Frame& frame) { return adversary.find_key_epoch(frame); }),
      adversary(run) {}

}  // namespace fieldmesh::harness
