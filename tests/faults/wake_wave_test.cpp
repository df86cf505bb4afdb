// The wave that wakes sleeping nodes ahead of an order, on the simulated channel.
#include "core/epoch/wake_wave.h"

#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

constexpr std::uint32_t kColumnCount = 60;
constexpr std::uint32_t kNodeCount = 4 * kColumnCount;

class WakeWaveHeavyTest : public testing::Test {
 protected:
  static FaultScenario build_scenario() {
    FaultScenario scenario(PowerMode::kLow, kColumnCount, kNodeCount / kColumnCount);
    scenario.traffic.reading_interval = 30s;
    scenario.add_rotation(10s, {kPump});
    return scenario;
  }
  WakeWaveHeavyTest() {
    mesh.add_frame_tap([this](NodeId sender, const Frame& frame) {
      if (frame.header.type != FrameType::kWake) return;
      strobing_ids.insert(sender);
      wake_frame.assign(frame.bytes);
    });
  }
  Duration measure_rotation() {
    mesh.simulation.run_until(15s);
    mesh.expect_common_key(1);
    return mesh.find_adoption_time(NodeId{kColumnCount}, 1) - 10s;
  }

  FaultMesh mesh{build_scenario()};
  std::set<NodeId> strobing_ids;
  FrameBuffer wake_frame;
};

TEST_F(WakeWaveHeavyTest, OnlyAnOrderStartsAWaveAndItReachesNearlyEveryNode) {
  mesh.simulation.run_until(10s);
  EXPECT_TRUE(strobing_ids.empty());
  measure_rotation();
  EXPECT_GT(strobing_ids.size(), kNodeCount * 9 / 10);
}

TEST_F(WakeWaveHeavyTest, RotationWithoutWakeFramesIsSeveralTimesSlowerButCompletes) {
  const Duration duration = measure_rotation();
  FaultMesh deaf_mesh(build_scenario());
  deaf_mesh.simulation.set_drop_predicate([](NodeId /*receiver*/, const Frame& frame) {
    return frame.header.type == FrameType::kWake;
  });
  deaf_mesh.simulation.run_until(40s);
  deaf_mesh.expect_common_key(1);
  EXPECT_GT(deaf_mesh.find_adoption_time(NodeId{kColumnCount}, 1) - 10s, 3 * duration);
}

TEST_F(WakeWaveHeavyTest, ReplayedAndForgedWakeFramesAreNotRepeated) {
  measure_rotation();
  strobing_ids.clear();
  const FrameBuffer forged = encode_wake_frame(kPump, {3});
  for (ScenarioTime time = 15s; time < 25s; time += 100ms) {
    mesh.simulation.run_until(time);
    mesh.simulation.get_node(NodeId{2}).inject_frame(wake_frame);
    mesh.simulation.get_node(NodeId{3}).inject_frame(forged);
  }
  EXPECT_TRUE(strobing_ids.empty());
}

TEST_F(WakeWaveHeavyTest, ForgedWakeFrameDoesNotHideTheWave) {
  const Duration duration = measure_rotation();
  FaultMesh woken_mesh(build_scenario());
  woken_mesh.simulation.run_until(9900ms);
  for (const NodeId id : make_id_range(2, kNodeCount))
    woken_mesh.simulation.get_node(id).inject_frame(encode_wake_frame(kPump, {3}));
  woken_mesh.simulation.run_until(20s);
  EXPECT_LT(woken_mesh.find_adoption_time(NodeId{kColumnCount}, 1) - 10s, duration * 3 / 2);
}

TEST_F(WakeWaveHeavyTest, NoBeaconSeparatesTheWaveFromTheKey) {
  std::set<NodeId> early_ids;
  mesh.add_frame_tap([&](NodeId sender, const Frame& frame) {
    if (frame.header.type == FrameType::kBeacon && strobing_ids.contains(sender) &&
        mesh.get_epoch(sender) == 0)
      early_ids.insert(sender);
  });
  measure_rotation();
  EXPECT_THAT(early_ids, testing::IsEmpty());
}

TEST(WakeWaveTest, StartsBeforeTheSignatureCheckOfTheHandOver) {
  FaultScenario scenario(PowerMode::kLow, 3, 1);
  scenario.add_rotation(10s, {NodeId{3}});
  FaultMesh mesh(scenario);
  bool has_started = false;
  mesh.add_frame_tap([&](NodeId /*sender*/, const Frame& frame) {
    has_started |= frame.header.type == FrameType::kWake;
  });
  mesh.simulation.run_until(10s + 10ms);
  EXPECT_TRUE(has_started);
}

TEST(WakeWaveRepairTest, NodeThatMissesTheFinalOffersAsksAtTheFirstFrameUnderThatKey) {
  constexpr NodeId kHandOver{10};
  FaultScenario scenario(PowerMode::kLow, 10, 3);
  scenario.add_rotation(10s, {kHandOver});
  FaultMesh mesh(scenario);
  bool has_asked = false;
  mesh.add_frame_tap([&](NodeId sender, const Frame& frame) {
    has_asked |= sender == kHandOver && frame.header.type == FrameType::kOrderRequest;
  });
  mesh.simulation.run_until(10s);
  mesh.simulation.set_drop_predicate([&](NodeId receiver, const Frame& frame) {
    const FrameType type = frame.header.type;
    return receiver == kHandOver &&
           (type == FrameType::kKeyOffer || (type == FrameType::kStatus && !has_asked));
  });
  mesh.simulation.run_until(11s);
  EXPECT_TRUE(mesh.get_status(kHandOver).is_key_final);
}

}  // namespace
}  // namespace fieldmesh::harness
