// The mesh beside interference and beside another network.
#include <gmock/gmock.h>

#include "support/simulated_mesh.h"

namespace fieldmesh::harness {
namespace {

using testing::IsEmpty;

/// A strip of about 12 hops with the pump in its middle. The order starts at one end.
std::string build_strip_scenario(std::string_view power, std::string_view tables) {
  return fmt::format(R"(
    warmup_s = 25
    duration_s = 60
    field = {{ node_count = 100, width_m = 3000, height_m = 450 }}
    radio = {{ power = "{}" }}
    traffic = {{ reading_interval_s = 10 }}
    {}
    [[event]]
    at_s = 40
    action = "rotate"
    via = {{ near = [0, 0] }})",
                     power, tables);
}

/// The power mode, and the keys of an event that covers the middle third of the strip.
class InterferenceAtPumpTest
    : public testing::TestWithParam<std::tuple<std::string_view, std::string_view>> {};

TEST_P(InterferenceAtPumpTest, RotationAndReadingsCrossTheArea) {
  const auto [power, keys] = GetParam();
  const std::string event = fmt::format(
      "[[event]]\nat_s = 1\naction = 'interfere'\nrect = [1000, 0, 2000, 450]\n{}", keys);
  const Outcome outcome = SimulatedMesh(build_strip_scenario(power, event)).run_and_check();
  EXPECT_THAT(outcome.violations, IsEmpty());
  const auto& rotation = outcome.report["rotations"][0];
  EXPECT_GE(rotation["adopted_count"], 95);
  EXPECT_LT(rotation["adoption_s"]["max"], 3);
  EXPECT_LT(outcome.report["readings"]["latency_s"]["p50"], 1);
}

INSTANTIATE_TEST_SUITE_P(
    Channels, InterferenceAtPumpTest,
    testing::Combine(testing::Values("low", "always_on"),
                     testing::Values("channels = [0, 1, 2, 3]", "channels = [1, 2, 3, 4]",
                                     "channels = [7, 8, 9, 10]", "channels = [12, 13, 14, 15]",
                                     "channels = [0, 1, 2, 3]\nduty = 0.7",
                                     "channels = [0, 1, 2, 3]\nsnr_db = 7")));

TEST(InterferenceTest, MeshLeavesTheAlternateChannelAfterTheInterferenceEnds) {
  SimulatedMesh mesh(build_strip_scenario("low", R"(
    [[event]]
    at_s = 1
    action = "interfere"
    rect = [1000, 0, 2000, 450]
    channels = [0]
    [[event]]
    at_s = 20
    action = "stop_interference")"));
  std::size_t frame_count = 0;
  mesh.simulation.add_tap([&](const radio::Transmission& transmission) {
    // Only a radio that uses both channels broadcasts there.
    if (transmission.channel == kAlternateControlChannel &&
        FrameType{transmission.bytes[0]} == FrameType::kBroadcastStrobe) {
      ++frame_count;
    }
  });
  mesh.simulation.run_until(20s);
  EXPECT_GT(frame_count, 1000U);
  mesh.simulation.run_until(900s);
  frame_count = 0;
  // Loss bursts cause a few such broadcasts, of 66 strobes each, so one minute is too short.
  mesh.simulation.run_until(900s + 10min);
  EXPECT_LT(frame_count, 10 * 500U);
}

TEST(InterferenceTest, RestartedNodeFindsItsNeighborUnderInterferenceThatItCannotSense) {
  // The link has about 14 dB. On a few seeds it is so weak that no beacon ever crosses it.
  constexpr int kSeedCount = 40;
  int adopted_count = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    SimulatedMesh mesh(fmt::format("seed = {}\n{}", seed, R"(
      warmup_s = 60
      duration_s = 120
      field.nodes = [[1, "pump", -60, 0], [2, "controller", 0, 0], [3, "controller", 180, 0]]
      event = [
        { at_s = 1, action = "kill", nodes = [3] },
        { at_s = 2, action = "interfere", rect = [-99, -99, 299, 99], channels = [0], snr_db = 7 },
        { at_s = 5, action = "rotate", via = [1] },
        { at_s = 10, action = "restart", nodes = [3] }])"));
    mesh.simulation.run_until(120s);
    if (mesh.get_status(NodeId{3}).state.epoch == Epoch{1}) ++adopted_count;
  }
  EXPECT_GE(adopted_count, kSeedCount * 3 / 4);
}

TEST(FalseWakeTest, AttackersAtEveryTenthNodeDoNotSlowTheWave) {
  const Outcome outcome = SimulatedMesh(R"(
    warmup_s = 20
    duration_s = 15
    field = { node_count = 250, width_m = 6000, height_m = 600 }
    event = [{ at_s = 0, action = "steal", nodes = { fraction = 0.1 }, attacks = ["false_wake"] },
             { at_s = 10, action = "rotate", via = [1] }])")
                              .run_and_check();
  EXPECT_LT(outcome.report["rotations"][0]["adoption_s"]["p99"], 0.8);
}

constexpr std::string_view kNeighborNetwork =
    "neighbor_network = { node_count = 100, pump_count = 1, rect = [0, 0, 3000, 450] }";

TEST(NeighborNetworkTest, CostsOnlyAirtime) {
  const Outcome alone = SimulatedMesh(build_strip_scenario("low", "")).run_and_check();
  const Outcome outcome =
      SimulatedMesh(build_strip_scenario("low", kNeighborNetwork)).run_and_check();
  EXPECT_THAT(outcome.violations, IsEmpty());
  EXPECT_EQ(outcome.report["node_count"], 100);
  EXPECT_EQ(outcome.report["readings"]["acked"], alone.report["readings"]["acked"]);
  EXPECT_GT(outcome.report["radio"]["collision_count"], alone.report["radio"]["collision_count"]);
  EXPECT_EQ(outcome.report["drop_counts"]["bad_certificate"], 0);
  EXPECT_EQ(outcome.report["drop_counts"]["malformed"], 0);
  EXPECT_LT(outcome.report["rotations"][0]["adoption_s"]["max"], 1.5);
}

TEST(NeighborNetworkTest, ResultDoesNotDependOnTheThreadCount) {
  const auto count_frames = [](std::size_t thread_count) {
    SimulatedMesh mesh(build_strip_scenario("low", kNeighborNetwork),
                       {.max_thread_count = thread_count});
    std::size_t frame_count = 0;
    mesh.simulation.add_tap([&](const radio::Transmission& /*transmission*/) { ++frame_count; });
    mesh.simulation.run_until(-20s);
    return frame_count;
  };
  EXPECT_EQ(count_frames(1), count_frames(2));
}

}  // namespace
}  // namespace fieldmesh::harness
