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

TEST_F(WakeWaveHeavyTest, NodesStayAwakeForTheConfirmationsAndThenSleep) {
  const auto measure_sleep_share = [&](ScenarioTime from, ScenarioTime to) {
    const auto sum_sleep_times = [&](ScenarioTime time) {
      mesh.simulation.run_until(time);
      Duration sum{};
      for (const NodeId id : make_id_range(2, kNodeCount))
        sum += mesh.simulation.get_node(id).get_radio_usage().sleep_time;
      return sum;
    };
    const Duration start_sum = sum_sleep_times(from);
    return to_seconds(sum_sleep_times(to) - start_sum) / to_seconds((kNodeCount - 1) * (to - from));
  };
  EXPECT_LT(measure_sleep_share(11s, 12500ms), 0.02);
  EXPECT_GT(measure_sleep_share(18s, 20s), 0.8);
}

TEST_F(WakeWaveHeavyTest, ConfirmationsReachThePumpInFewFramesSoonAfterTheKey) {
  mesh.simulation.run_until(10s);
  std::size_t frame_count = 0;
  mesh.add_frame_tap([&](NodeId /*sender*/, const Frame& frame) {
    frame_count += frame.header.type == FrameType::kPacket && frame.header.destination == kPump;
  });
  const auto is_confirmed = [&] {
    return std::ranges::all_of(mesh.simulation.get_node(kPump).get_pump().list_controllers(),
                               &ControllerStatus::has_current_key);
  };
  mesh.simulation.run_until(10100ms);
  ASSERT_TRUE(mesh.simulation.wait_until(is_confirmed, 5s, 10ms));
  EXPECT_LT(mesh.simulation.get_time(), mesh.find_adoption_time(NodeId{kColumnCount}, 1) + 500ms);
  EXPECT_LT(frame_count, kNodeCount / 4);
}

TEST_F(WakeWaveHeavyTest, FewStatusesRepairTheKeyEvenWithoutARouteRefresh) {
  // The pump's beacons would start the refresh.
  mesh.simulation.run_until(10s);
  mesh.simulation.set_drop_predicate([](NodeId /*receiver*/, const Frame& frame) {
    return frame.header.type == FrameType::kBeacon && frame.header.source == kPump;
  });
  std::size_t status_count = 0;
  mesh.add_frame_tap([&](NodeId /*sender*/, const Frame& frame) {
    status_count += frame.header.type == FrameType::kStatus;
  });
  mesh.simulation.run_until(12s);
  mesh.expect_common_key(1);
  EXPECT_LT(status_count, 2 * kNodeCount);
}

TEST_F(WakeWaveHeavyTest, BeaconsHaveShortStrobesWhileTheMeshIsAwake) {
  std::size_t beacon_count = 0;
  std::size_t strobe_count = 0;
  mesh.simulation.run_until(11500ms);
  mesh.simulation.add_tap([&](const radio::Transmission& transmission) {
    beacon_count += FrameType{transmission.bytes[0]} == FrameType::kBeacon;
    strobe_count += FrameType{transmission.bytes[0]} == FrameType::kBroadcastStrobe;
  });
  mesh.simulation.run_until(12500ms);
  EXPECT_GT(beacon_count, 0);
  EXPECT_LT(strobe_count, 30 * beacon_count);  // A full strobe has about 180.
}

TEST(WakeWaveTest, PacketsAvoidAFailedLinkWhileTheMeshIsAwake) {
  FaultScenario scenario(PowerMode::kLow, 4, 3);
  scenario.traffic.reading_interval = 1h;
  scenario.add_rotation(10s, {kPump});
  FaultMesh mesh(scenario);
  constexpr NodeId kSender{4};
  std::optional<NodeId> next_hop;
  std::size_t strobe_count = 0;
  std::size_t packet_count = 0;
  mesh.add_frame_tap([&](NodeId sender, const Frame& frame) {
    if (sender != kSender || frame.header.type != FrameType::kPacket) return;
    ++packet_count;
    if (!next_hop) next_hop = frame.header.destination;
  });
  const auto send_reading = [&](ScenarioTime time) {
    mesh.simulation.run_until(time);
    mesh.simulation.get_node(kSender).post_call(
        [](Node& node) { ASSERT_TRUE(node.send_message(kPump, to_bytes("reading"))); });
  };
  mesh.simulation.run_until(11400ms);
  next_hop.reset();
  send_reading(11400ms);
  mesh.simulation.run_until(11500ms);
  mesh.set_link_blocked(kSender, next_hop.value(), true);
  mesh.simulation.add_tap([&](const radio::Transmission& transmission) {
    strobe_count += mesh.run->get_field().get_id(transmission.sender) == kSender &&
                    FrameType{transmission.bytes[0]} == FrameType::kStrobe &&
                    Reader(transmission.bytes.subspan(1)).read_node_id() == next_hop;
  });
  packet_count = 0;
  for (ScenarioTime time = 11500ms; time < 11600ms; time += 20ms) send_reading(time);
  mesh.simulation.run_until(11610ms);
  EXPECT_GE(packet_count, 5);
  EXPECT_EQ(strobe_count, 4);  // The attempts of the first request.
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

TEST(WakeWaveRepairTest, RelayThatLacksTheKeyRefusesPacketsInsteadOfDroppingThem) {
  constexpr NodeId kSender{3};
  constexpr std::size_t kReadingCount = 8;
  FaultScenario scenario(PowerMode::kLow, 3, 1);
  scenario.traffic.reading_interval = 1h;
  scenario.add_rotation(10s, {kSender});
  FaultMesh mesh(scenario);
  mesh.restrict_to_chain();
  mesh.simulation.run_until(10s);
  // Node 2 gets neither the order nor the key, and no status tells the sender.
  mesh.simulation.set_drop_predicate([](NodeId /*receiver*/, const Frame& frame) {
    return frame.header.type != FrameType::kPacket;
  });
  std::size_t frame_count = 0;
  mesh.add_frame_tap([&](NodeId sender, const Frame& frame) {
    frame_count += sender == kSender && frame.header.type == FrameType::kPacket;
  });
  for (std::size_t index = 0; index < kReadingCount; ++index) {
    mesh.simulation.run_until(10200ms + static_cast<int>(index) * 40ms);
    mesh.simulation.get_node(kSender).post_call(
        [](Node& node) { ASSERT_TRUE(node.send_message(kPump, to_bytes("reading"))); });
  }
  mesh.simulation.run_until(10600ms);
  EXPECT_THAT(frame_count, testing::AllOf(testing::Gt(0U), testing::Lt(3U)));
  // The refusal ends by itself, since the frame may have been forged.
  mesh.simulation.run_until(11500ms);
  EXPECT_GE(frame_count, 3U);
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
