// Each test injects a fault that the scenario does not list, as a bug of the firmware would act.
#include <gmock/gmock.h>

#include "support/simulated_mesh.h"

namespace fieldmesh::harness {
namespace {

using testing::IsEmpty;

constexpr NodeId kController{7};

Scenario make_scenario(std::string_view events, Duration duration, Duration drain) {
  Scenario scenario = take_value_or_throw(parse_scenario(build_small_scenario(events)));
  scenario.duration = duration;
  scenario.drain = drain;
  return scenario;
}

constexpr std::string_view kRotation = R"(event = [{ at_s = 10, action = "rotate", via = [1] }])";

std::size_t count_violations(const Outcome& outcome, std::string_view check) {
  return std::ranges::count(outcome.violations, check, &Violation::check);
}

TEST(LockoutDeadlineCheck, FailsIfAConnectedControllerNeverConfirms) {
  SimulatedMesh mesh(make_scenario(kRotation, 40s, 120s));
  mesh.simulation.run_until(9s);
  mesh.simulation.set_drop_predicate([](NodeId, const Frame& frame) {
    return frame.header.source == kController && frame.header.type == FrameType::kPacket;
  });
  EXPECT_EQ(count_violations(mesh.run_and_check(), "lockout_deadline"), 1);
}

TEST(LockoutDeadlineCheck, StartsWhenTheLastDeviceIsConnected) {
  SimulatedMesh mesh(make_scenario(R"(event = [{ at_s = 9, action = "kill", nodes = [7] },
                                               { at_s = 10, action = "rotate", via = [1] },
                                               { at_s = 150, action = "restart", nodes = [7] }])",
                                   40s, 300s));
  const Outcome outcome = mesh.run_and_check();
  EXPECT_THAT(outcome.violations, IsEmpty());
  EXPECT_GT(outcome.report["rotations"][0]["lockout_s"], 140);
  EXPECT_EQ(outcome.report["rotations"][0]["has_lockout_answer"], true);
}

TEST(FrameRateCheck, FailsIfRetransmissionsOutlastTheFaults) {
  Scenario scenario = make_scenario(kRotation, 320s, 0s);
  scenario.traffic.reading_interval = 1s;
  EXPECT_THAT(SimulatedMesh(scenario).run_and_check().violations, IsEmpty());

  SimulatedMesh mesh(scenario);
  mesh.simulation.run_until(20s);
  int packet_count = 0;
  mesh.simulation.set_drop_predicate([&](NodeId, const Frame& frame) {
    return frame.header.type == FrameType::kPacket && ++packet_count % 2 == 0;
  });
  EXPECT_EQ(count_violations(mesh.run_and_check(), "frame_rate"), 1);
}

TEST(FrameRateCheck, ProlongsTheDrainUntilTheIdleRateHasReturned) {
  SimulatedMesh mesh(make_scenario(
      R"(event = [{ at_s = 5, action = "steal", nodes = [7], attacks = ["handshake_flood"] },
                  { at_s = 10, action = "revoke", nodes = [7], via = [1] }])",
      40s, 400s));
  const Outcome outcome = mesh.run_and_check();
  EXPECT_THAT(outcome.violations, IsEmpty());
  EXPECT_FALSE(mesh.simulation.get_node(kController).is_running());
  EXPECT_GE(outcome.report["end_s"], 100);
  EXPECT_GT(outcome.report["final_frame_rate"]["undisturbed_frames_per_s"], 0);
  EXPECT_EQ(outcome.report["final_frame_rate"]["at_s"], outcome.report["end_s"]);
}

TEST(PastRevocations, NodeWithTheInitialSnapshotFetchesTheMissedOrders) {
  SimulatedMesh mesh(build_small_scenario(R"(
    history = { revoked_count = 400, order_count = 4, missed_order_count = 1 }
    event = [{ at_s = 10, action = "restart", nodes = [7], disk = "snapshot" }])"));
  mesh.simulation.run_until(10s);
  EXPECT_EQ(mesh.get_status(kController).state.epoch, Epoch{300});
  EXPECT_THAT(mesh.run_and_check().violations, IsEmpty());
  EXPECT_EQ(mesh.get_status(kController).state.epoch, Epoch{400});
}

}  // namespace
}  // namespace fieldmesh::harness
