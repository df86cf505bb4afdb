#include "core/routing/packet_queue.h"

#include <gmock/gmock.h>

#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

using State = QueuedPacket::State;

class PacketQueueTest : public testing::Test {
 protected:
  static constexpr std::size_t kCapacity = 144;

  /// Returns the packet's serial, which counts the calls.
  std::uint8_t push_packet(State state = State::kReady, PacketKind kind = PacketKind::kUpward,
                           NodeId pump_id = kMeshPumpId) {
    Packet packet{.kind = kind, .origin = NodeId{9}, .destination = pump_id, .serial = push_count};
    if (packet.is_downward()) std::swap(packet.origin, packet.destination);
    queue.push_packet(packet, state);
    return push_count++;
  }
  void fill_queue(std::size_t size, State state = State::kReady) {
    for (std::size_t count = queue.size(); count < size; ++count) push_packet(state);
  }
  /// Offers packets until the radio refuses their flow, and returns their count.
  std::size_t fill_flow(NodeId pump_id) {
    const FlowMask flow = to_mask(get_pump_flow(pump_id, /*is_downward=*/false));
    std::size_t count = 0;
    for (; (get_refused_flows() & flow) == 0 && count < kCapacity; ++count)
      push_packet(State::kReady, PacketKind::kUpward, pump_id);
    return count;
  }
  /// Ends as a failed transmission does.
  void wait_for(Duration duration) {
    mesh.run_for(duration);
    queue.erase_if([](const QueuedPacket& /*queued*/) { return false; });
  }
  void push_own_packet() { queue.push_packet({.origin = device.id, .destination = kMeshPumpId}); }
  bool has_packet(std::uint8_t serial) const {
    return std::ranges::any_of(
        queue, [serial](const QueuedPacket& queued) { return queued.packet.serial == serial; });
  }
  FlowMask get_refused_flows() const { return device.listen_settings.refused_flows; }

  TestMesh mesh;
  ScriptedDevice& device = mesh.add_device<ScriptedDevice>(NodeId{5});
  std::array<QueuedPacket, kCapacity> storage{};
  PacketQueue queue{device.get_environment(), device.get_duty_cycle(), storage};
  const Flow upward_flow = get_pump_flow(kMeshPumpId, /*is_downward=*/false);
  std::uint8_t push_count = 0;
};

TEST_F(PacketQueueTest, EvictsUnroutableThenDiscardableThenUnconfirmedPackets) {
  const std::uint8_t ready = push_packet();
  const std::uint8_t unconfirmed = push_packet(State::kUnconfirmed);
  const std::uint8_t discardable = push_packet(State::kReady, PacketKind::kDiscardable);
  const std::uint8_t unroutable = push_packet(State::kUnroutable);
  const std::uint8_t early = push_packet(State::kEarly, PacketKind::kDownward);
  fill_queue(kCapacity);
  for (const std::uint8_t victim : {unroutable, early, discardable, unconfirmed}) {
    ASSERT_TRUE(has_packet(victim));
    EXPECT_TRUE(has_packet(push_packet()));
    ASSERT_FALSE(has_packet(victim));
  }
  EXPECT_FALSE(has_packet(push_packet()));
  EXPECT_TRUE(has_packet(ready));
}

TEST_F(PacketQueueTest, PumpsOwnPacketsDoNotEvictUnconfirmedOnes) {
  auto& pump = mesh.add_device<ScriptedDevice>(kMeshPumpId);
  PacketQueue pump_queue(pump.get_environment(), pump.get_duty_cycle(), storage);
  for (std::size_t count = 0; count < kCapacity && pump_queue.has_own_capacity(); ++count)
    pump_queue.push_packet({.kind = PacketKind::kDownward, .origin = pump.id}, State::kUnconfirmed);
  EXPECT_LT(pump_queue.size(), kCapacity);
}

TEST_F(PacketQueueTest, EarlySegmentEvictsNoReadyPacket) {
  fill_queue(kCapacity);
  EXPECT_FALSE(has_packet(push_packet(State::kEarly, PacketKind::kDownward)));
}

TEST_F(PacketQueueTest, FlowBuffersALossBurstAtTheFullLoad) {
  EXPECT_EQ(fill_flow(kMeshPumpId), 109U);
  EXPECT_EQ(get_refused_flows(), to_mask(upward_flow));
}

TEST_F(PacketQueueTest, FullFlowsLeaveRoomForEveryOtherFlow) {
  std::size_t offered_count = 0;
  for (std::uint32_t pump_id = 1; pump_id <= 10; ++pump_id) {
    const std::size_t count = fill_flow(NodeId{pump_id});
    EXPECT_GT(count, 0U);
    offered_count += count;
  }
  EXPECT_EQ(queue.size(), offered_count);
}

TEST_F(PacketQueueTest, RefusedFlowTakesOneBurstOfOwnPackets) {
  fill_flow(kMeshPumpId);
  for (std::size_t count = 0; count < kMaxBurstFrameCount; ++count) {
    ASSERT_TRUE(queue.has_own_capacity());
    push_own_packet();
  }
  EXPECT_FALSE(queue.has_own_capacity());
  EXPECT_TRUE(queue.has_own_capacity(/*is_expedited=*/true));
}

TEST_F(PacketQueueTest, SmallBacklogCountsOnlyAfterACongestion) {
  const auto keep_two = [](const QueuedPacket& queued) { return queued.packet.serial >= 2; };
  fill_queue(6);
  queue.erase_if(keep_two);
  EXPECT_FALSE(queue.has_backlog());
  mesh.run_for(5s);
  fill_queue(6);
  queue.erase_if(keep_two);
  EXPECT_TRUE(queue.has_backlog());
  mesh.run_for(10s);
  EXPECT_FALSE(queue.has_backlog());
}

TEST_F(PacketQueueTest, UnconfirmedPacketsCauseBackpressureAndUnroutableOnesDoNot) {
  fill_queue(108, State::kUnconfirmed);
  fill_queue(kCapacity, State::kUnroutable);
  EXPECT_EQ(get_refused_flows(), 0U);
  push_packet(State::kUnconfirmed);
  EXPECT_EQ(get_refused_flows(), to_mask(upward_flow));
}

TEST_F(PacketQueueTest, OnlyAnOldBacklogDropsDiscardablePackets) {
  fill_queue(kCapacity / 2);
  EXPECT_TRUE(has_packet(push_packet(State::kReady, PacketKind::kDiscardable)));
  wait_for(5s);
  EXPECT_FALSE(has_packet(push_packet(State::kReady, PacketKind::kDiscardable)));
  EXPECT_TRUE(has_packet(push_packet()));
}

}  // namespace
}  // namespace fieldmesh::test
