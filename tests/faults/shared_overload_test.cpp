// Pumps that share the air with an overloaded one. See journal/shared-overload.md.
#include "faults/fault_mesh.h"
#include "harness/random_scenario.h"

namespace fieldmesh::harness {
namespace {

constexpr const char* kFewSendersPath =
    FIELDMESH_SOURCE_DIR "/tests/promise_check/scenarios/few_senders_beside_delayed_pump.toml";

Scenario generate_scenario(std::uint64_t seed) {
  return take_value_or_throw(parse_scenario(generate_random_scenario(seed)));
}

TEST(SharedOverloadHeavyTest, LightPumpMeetsItsDeadlinesInLowPower) {
  FaultMesh(generate_scenario(188)).expect_no_violation();
}

TEST(SharedOverloadHeavyTest, FewFrequentSendersDoNotYieldToAPumpThatWasPaused) {
  FaultMesh mesh(take_value_or_throw(load_scenario(kFewSendersPath)));
  EXPECT_LT(mesh.expect_no_violation().report["readings"]["latency_s"]["max"].get<double>(), 15);
}

TEST(SharedOverloadHeavyTest, FewFrequentSendersAreNotSlowedAfterBothPumpsWerePaused) {
  Scenario scenario = take_value_or_throw(load_scenario(kFewSendersPath));
  scenario.seed = 21;
  for (auto& event : scenario.events) {
    if (event.action != Action::kKill) event.nodes = std::vector{NodeId{1}, NodeId{2}};
  }
  FaultMesh mesh(scenario);
  EXPECT_LT(mesh.expect_no_violation().report["readings"]["latency_s"]["max"].get<double>(), 20);
}

TEST(SharedOverloadHeavyTest, OverloadedPumpIsNotPacedWhileTheOtherIsNotDelayed) {
  // Pump 2 is offered three times its capacity, which this grid of few hops can carry.
  std::string nodes = R"([1, "pump", 360, 300], [2, "pump", 480, 300])";
  for (int index = 0; index < 48; ++index) {
    nodes += fmt::format(R"(, [{}, "controller", {}, {}, {}])", index + 3, index % 8 * 120,
                         index / 8 * 120, index % 7 == 0 ? 1 : 2);
  }
  FaultMesh mesh(fmt::format(R"(
    warmup_s = 60
    duration_s = 150
    field = {{ nodes = [{}] }}
    radio = {{ profile = "oqpsk-250k", power = "low" }}
    traffic = {{ reading_interval_s = 0.84 }})",
                             nodes));
  mesh.expect_no_violation();
  EXPECT_LT(mesh.find_events(EventType::kDeliver, NodeId{2}).back().time, 165s);
}

}  // namespace
}  // namespace fieldmesh::harness
