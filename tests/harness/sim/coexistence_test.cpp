// The mesh beside interference and beside another network.
#include <gmock/gmock.h>

#include "harness/random_scenario.h"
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
  for (auto end_time = 960s; end_time <= 900s + 10min; end_time += 1min) {
    frame_count = 0;
    mesh.simulation.run_until(end_time);
    EXPECT_LT(frame_count, 500U) << "in the minute before " << end_time.count() << " s";
  }
}

TEST(InterferenceTest, RestartedNodeFindsItsNeighborUnderInterferenceThatItCannotSense) {
  // The link has about 14 dB. On a few seeds it is so weak that no beacon crosses it on channel 0.
  for (int seed = 1; seed <= 40; ++seed) {
    SimulatedMesh mesh(fmt::format("seed = {}\n{}", seed, R"(
      warmup_s = 60
      duration_s = 120
      field.nodes = [[1, "pump", -60, 0], [2, "controller", 0, 0], [3, "controller", 180, 0]]
      event = [
        { at_s = 1, action = "kill", nodes = [3] },
        { at_s = 2, action = "interfere", rect = [-99, -99, 299, 99], channels = [0], snr_db = 7 },
        { at_s = 5, action = "rotate", via = [1] },
        { at_s = 10, action = "restart", nodes = [3] }])"));
    mesh.simulation.run_until(10s + 60s);
    EXPECT_EQ(mesh.get_status(NodeId{3}).key_commitment, mesh.get_status(NodeId{1}).key_commitment)
        << "seed " << seed;
  }
}

TEST(InterferenceTest, RotationCrossesALinkThatInterferenceHasAlwaysHidden) {
  // Each side has its own pump, so no node lacks a route.
  for (int seed = 1; seed <= 20; ++seed) {
    SimulatedMesh mesh(fmt::format("seed = {}\n{}", seed, R"(
      warmup_s = 60
      duration_s = 80
      field.nodes = [[1, "pump", -80, 0], [2, "pump", 280, 0], [3, "controller", 0, 0, 1],
                     [4, "controller", 200, 0, 2]]
      event = [
        { at_s = -60, action = "interfere", rect = [-99, -99, 299, 99], channels = [0], snr_db = 7 },
        { at_s = 5, action = "rotate", via = [1] }])"));
    EXPECT_THAT(mesh.run_and_check().violations, IsEmpty()) << "seed " << seed;
  }
}

/// 50 nodes on oqpsk-250k, all under bursts of 0.2 ms on channels 0 to 3.
std::string build_burst_scenario(std::string_view power, double duty, std::string_view tables) {
  return fmt::format(R"(
    warmup_s = 30
    duration_s = 90
    drain_s = 120
    field = {{ node_count = 50, width_m = 1500, height_m = 450 }}
    radio = {{ profile = "oqpsk-250k", power = "{}" }}
    traffic = {{ commands_per_s = 0.1 }}
    [[event]]
    at_s = 1
    action = "interfere"
    rect = [0, 0, 1500, 450]
    channels = [0, 1, 2, 3]
    snr_db = 20
    duty = {}
    burst_ms = 0.2
    {})",
                     power, duty, tables);
}

TEST(InterferenceTest, ReadingsPassShortBurstsThatLookLikeCongestion) {
  const Outcome outcome = SimulatedMesh(build_burst_scenario("always_on", 0.6, "")).run_and_check();
  const auto& readings = outcome.report["readings"];
  EXPECT_EQ(readings["delivered"], readings["sent"]);
  EXPECT_LT(readings["latency_s"]["p50"], 30);
}

/// The power mode, and the share of the time that the bursts take.
class ShortBurstTest : public testing::TestWithParam<std::tuple<std::string_view, double>> {};

TEST_P(ShortBurstTest, RotationCrossesTheField) {
  const auto [power, duty] = GetParam();
  const Outcome outcome =
      SimulatedMesh(
          build_burst_scenario(power, duty,
                               "[[event]]\nat_s = 5\naction = 'rotate'\nvia = { near = [0, 0] }"))
          .run_and_check();
  EXPECT_THAT(outcome.violations, IsEmpty());
  EXPECT_LT(outcome.report["rotations"][0]["adoption_s"]["max"], 15);
}

INSTANTIATE_TEST_SUITE_P(Duties, ShortBurstTest,
                         testing::Combine(testing::Values("low", "always_on"),
                                          testing::Values(0.45, 0.6)));

TEST(InterferenceTest, MessagesPassInterferenceThatIsTooWeakToSense) {
  const Scenario scenario = take_value_or_throw(parse_scenario(generate_random_scenario(5302319)));
  EXPECT_THAT(SimulatedMesh(scenario).run_and_check().violations, IsEmpty());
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
