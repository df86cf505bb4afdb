// The final key under an insider that grinds keys, with sleeping radios.
#include <gtest/gtest.h>

#include "support/simulated_mesh.h"

namespace fieldmesh::harness {
namespace {

/// Pump 1 is revoked, and controller 20 is an insider.
constexpr std::string_view kScenario = R"(
  warmup_s = 30
  duration_s = 90
  drain_s = 120
  field = { node_count = 30, pump_count = 3, width_m = 900, height_m = 450 }
  traffic = { reading_interval_s = 30 }
  event = [
    { at_s = 1, action = "steal", nodes = [20], attacks = ["grind_key"] },
    { at_s = 5, action = "revoke", nodes = [1], pump_id = 2, via = [30] }])";

TEST(FinalKeySimulation, NoNodeAdoptsAKeyAfterTheFirstSeconds) {
  SimulatedMesh mesh(kScenario);
  const Outcome outcome = mesh.run_and_check();
  EXPECT_TRUE(outcome.violations.empty()) << outcome.report["violations"];
  EXPECT_GT(outcome.report["attack_attempts"]["grind_key"], 100);
  for (std::uint32_t id = 2; id <= 30; ++id) {
    if (id == 20) continue;
    EXPECT_TRUE(mesh.get_status(NodeId{id}).is_key_final) << id;
    EXPECT_LT(mesh.find_events(EventType::kEpoch, NodeId{id}).back().time, 8s) << id;
  }
}

}  // namespace
}  // namespace fieldmesh::harness
