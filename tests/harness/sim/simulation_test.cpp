#include <gmock/gmock.h>

#include "support/simulated_mesh.h"

namespace fieldmesh::harness {
namespace {

using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

constexpr NodeId kPump{1};
constexpr NodeId kController{2};
constexpr std::string_view kRevocation =
    R"({ at_s = 10, action = "revoke", nodes = [3], via = [2] })";

template <typename... Events>
std::string build_scenario(const Events&... events) {
  const std::array<std::string_view, sizeof...(events)> tables{events...};
  return build_small_scenario(fmt::format("event = [{}]", fmt::join(tables, ", ")));
}

std::string record_air(std::uint64_t seed) {
  SimulatedMesh mesh(build_small_scenario(
      R"(event = [{ at_s = 1, action = "steal", nodes = [3], attacks = ["replay", "forge_epoch"] },
                  { at_s = 2, action = "restart", nodes = [1, 2] }])",
      seed));
  std::string air;
  mesh.simulation.get_medium().add_tap([&](const radio::Transmission& transmission) {
    air += fmt::format("{} {}\n", transmission.start_time.count(), encode_hex(transmission.bytes));
  });
  mesh.simulation.run_until(10s);
  return air;
}

TEST(SimulationTest, SeedDeterminesEveryFrame) {
  const std::string air = record_air(1);
  EXPECT_TRUE(air == record_air(1));
  EXPECT_FALSE(air == record_air(2));
}

TEST(SimulationTest, RevocationWaitsForSignatureCheckOnEachNode) {
  SimulatedMesh mesh(build_scenario(kRevocation));
  const Outcome outcome = mesh.run_and_check();
  EXPECT_THAT(outcome.violations, IsEmpty());
  EXPECT_EQ(outcome.report["rotations"][0]["adopted_count"], 11);
  EXPECT_EQ(outcome.report["readings"]["acked"], 80);
  EXPECT_GE(mesh.find_events(EventType::kRevocation, kController).at(0).time, 10s + 28ms);
  EXPECT_LT(mesh.simulation.get_time(), mesh.run->get_scenario().get_end_time());
}

TEST(SimulationTest, EnergyCoversTrafficPhaseOnly) {
  SimulatedMesh mesh(build_scenario(R"({ at_s = 10, action = "kill", nodes = [2] })"));
  mesh.simulation.run_until(50s);
  const Measurements measurements = mesh.simulation.collect_measurements();
  // A receiver that is always on draws 6.26 mA.
  EXPECT_NEAR(measurements.usage[1].charge_millicoulombs, 6.36 * 10, 0.1 * 10);
  EXPECT_NEAR(measurements.usage[2].charge_millicoulombs, 6.36 * 40, 0.1 * 40);
  EXPECT_GT(measurements.usage[2].erases_per_page, 0);
}

Outcome run_interference(std::string_view channels) {
  const std::string event = fmt::format(
      R"({{ at_s = 5, action = "interfere", rect = [-9e3, -9e3, 9e3, 9e3], channels = {} }})",
      channels);
  return SimulatedMesh(build_scenario(event, kRevocation)).run_and_check();
}

TEST(SimulationTest, ChecksExcuseOnlyInterferenceOnMoreThanFourAdjacentChannels) {
  EXPECT_LE(run_interference("[0, 1, 2, 3, 4]").report["rotations"][0]["eligible_count"], 1);
  const Outcome jammed = run_interference("[0, 1, 2, 3, 4, 5, 6, 7, 8]");
  EXPECT_THAT(jammed.violations, IsEmpty());
  EXPECT_LT(jammed.report["readings"]["acked"], 20);
  EXPECT_LE(jammed.report["rotations"][0]["eligible_count"], 1);
  const Outcome narrow = run_interference("[0, 1, 2, 3]");
  EXPECT_THAT(narrow.violations, IsEmpty());
  EXPECT_EQ(narrow.report["readings"]["acked"], 80);
  EXPECT_EQ(narrow.report["rotations"][0]["eligible_count"], 11);
  EXPECT_EQ(narrow.report["rotations"][0]["adopted_count"], 11);
}

TEST(SimulationTest, KillDuringSignatureCheckHidesWholeHandler) {
  SimulatedMesh mesh(
      build_scenario(kRevocation, R"({ at_s = 10.02, action = "restart", nodes = [2] })"));
  mesh.simulation.run_until(30s);
  EXPECT_THAT(mesh.find_events(EventType::kRevocation, kController), IsEmpty());
  EXPECT_THAT(mesh.find_events(EventType::kSubmit, kController), IsEmpty());
  EXPECT_EQ(mesh.get_status(kController).state.epoch, Epoch{0});
}

class DiskModeTest : public testing::TestWithParam<std::pair<std::string, Epoch>> {};

TEST_P(DiskModeTest, NodeStartsFromDiskAndCatchesUp) {
  const auto& [disk, expected_epoch] = GetParam();
  SimulatedMesh mesh(build_scenario(
      R"({ at_s = 2, action = "rotate", via = [4] })",
      R"({ at_s = 8, action = "snapshot", nodes = [1, 2] })", kRevocation,
      fmt::format(R"({{ at_s = 20, action = "restart", nodes = [1, 2], disk = "{}" }})", disk)));
  mesh.simulation.run_until(20s);
  for (const NodeId id : {kPump, kController})
    EXPECT_EQ(mesh.get_status(id).state.epoch, expected_epoch);
  EXPECT_THAT(mesh.run_and_check().violations, IsEmpty());
  for (const NodeId id : {kPump, kController}) EXPECT_EQ(mesh.get_status(id).state.epoch, Epoch{2});
}

INSTANTIATE_TEST_SUITE_P(Disks, DiskModeTest,
                         testing::Values(std::pair{"keep", Epoch{2}},
                                         std::pair{"snapshot", Epoch{1}},
                                         std::pair{"empty", Epoch{0}}),
                         [](const auto& test) { return test.param.first; });

TEST(SimulationTest, CorruptDiskChangesFlash) {
  SimulatedMesh mesh(build_small_scenario());
  mesh.simulation.run_until(20s);
  SimulatedNode& node = mesh.simulation.get_node(kController);
  node.cut_power();
  ByteVector before(kFlashPageCount * kFlashPageBytes);
  ByteVector after = before;
  node.get_disk().read_bytes(0, before);
  radio::Random random(1);
  node.get_disk().corrupt_flash(random);
  node.get_disk().read_bytes(0, after);
  EXPECT_FALSE(before == after);
}

TEST(SimulationTest, PausedNodeHandlesNothingUntilResumed) {
  SimulatedMesh mesh(build_scenario(R"({ at_s = 5, action = "pause", nodes = [4] })", kRevocation,
                                    R"({ at_s = 25, action = "resume", nodes = [4] })"));
  EXPECT_THAT(mesh.run_and_check().violations, IsEmpty());
  EXPECT_GT(mesh.find_events(EventType::kRevocation, NodeId{4}).at(0).time, 25s);
  EXPECT_THAT(mesh.find_events(EventType::kSend, NodeId{4}), SizeIs(4));
}

TEST(SimulationTest, FullDiskRefusesMessages) {
  SimulatedMesh mesh(build_scenario(R"({ at_s = 10, action = "fill_disk", nodes = [2] })",
                                    R"({ at_s = 20, action = "free_disk", nodes = [2] })"));
  EXPECT_THAT(mesh.run_and_check().violations, IsEmpty());
  EXPECT_THAT(mesh.find_events(EventType::kRefuse, kController), SizeIs(2));
}

TEST(SimulationTest, DropPredicateWithholdsAcknowledgements) {
  SimulatedMesh mesh(build_small_scenario());
  mesh.simulation.set_drop_predicate([](NodeId receiver, const Frame& frame) {
    return receiver == kController && uses_traffic_key(frame.header.type);
  });
  mesh.simulation.run_until(15s);
  EXPECT_THAT(mesh.find_events(EventType::kAck, kController), IsEmpty());
  mesh.simulation.set_drop_predicate({});
  mesh.simulation.run_to_end();
  EXPECT_THAT(mesh.find_events(EventType::kAck, kController), SizeIs(8));
}

TEST(SimulationTest, InjectedFrameReachesFirmware) {
  SimulatedMesh mesh(build_small_scenario());
  SimulatedNode& node = mesh.simulation.get_node(kController);
  node.inject_frame(to_bytes("not a frame"));
  mesh.simulation.run_until(-19s);
  EXPECT_EQ(node.get_drop_counts()[to_underlying(DropReason::kMalformed)], 1U);
}

TEST(SimulationTest, ScheduledPowerLossInterruptsSend) {
  SimulatedMesh mesh(build_small_scenario());
  SimulatedNode& node = mesh.simulation.get_node(kController);
  mesh.simulation.run_until(-5s);
  node.schedule_power_loss(0);
  node.post_call([](Node& firmware) { EXPECT_TRUE(firmware.send_message(kPump, to_bytes("x"))); });
  EXPECT_TRUE(mesh.simulation.wait_until([&] { return !node.is_running(); }, 100ms));
  node.boot_firmware();
  mesh.simulation.run_until(30s);
  EXPECT_THAT(mesh.find_events(EventType::kAck, kController), Not(IsEmpty()));
}

/// A disk that is replaced outside the scenario looks to the audit like firmware that forgets.
TEST(SimulationTest, AuditDetectsNodesThatForgetRevocation) {
  SimulatedMesh mesh(build_scenario(kRevocation));
  mesh.simulation.run_until(20s);
  for (const FieldNode& node : mesh.run->get_field().get_nodes()) {
    mesh.simulation.get_node(node.id).boot_firmware(DiskMode::kEmpty);
  }
  mesh.simulation.run_until(40s);
  EXPECT_THAT(collect_check_names(mesh.simulation.collect_measurements().violations),
              testing::ElementsAre("retired_key", "revoked_accepted", "revoked_addressed",
                                   "revoked_forwarded", "revoked_wrapped", "superseded_key"));
}

}  // namespace
}  // namespace fieldmesh::harness
