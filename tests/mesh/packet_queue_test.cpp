#include "core/routing/packet_queue.h"

#include <gmock/gmock.h>

#include "mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

using State = QueuedPacket::State;

constexpr FlowMask kDetourMask = to_mask(kDetourFlow);

class PacketQueueTest : public testing::Test {
 protected:
  static constexpr NodeId kOtherPumpId{2};
  static constexpr std::size_t kCapacity = 20;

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
  bool has_packet(std::uint8_t serial) const {
    return std::ranges::any_of(
        queue, [serial](const QueuedPacket& queued) { return queued.packet.serial == serial; });
  }
  FlowMask get_refused_flows() const { return device.listen_settings.refused_flows; }

  TestMesh mesh;
  ScriptedDevice& device = mesh.add_device<ScriptedDevice>(NodeId{5});
  std::array<QueuedPacket, kCapacity> storage{};
  PacketQueue queue{device.get_environment(), device.get_duty_cycle(), storage};
  const FlowMask upward_flow = to_mask(get_pump_flow(kMeshPumpId, /*is_downward=*/false));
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

TEST_F(PacketQueueTest, BacklogRefusesDetours) {
  fill_queue(5);
  EXPECT_EQ(get_refused_flows(), 0U);
  fill_queue(6);
  EXPECT_EQ(get_refused_flows(), kDetourMask);
}

TEST_F(PacketQueueTest, OwnPacketsDoNotEvictUnconfirmedOnes) {
  fill_queue(kCapacity, State::kUnconfirmed);
  EXPECT_FALSE(queue.has_own_capacity());
}

TEST_F(PacketQueueTest, ReadingEvictsAPathNotice) {
  const std::uint8_t notice = push_packet(State::kReady, PacketKind::kPathNotice);
  fill_queue(kCapacity);
  EXPECT_TRUE(has_packet(push_packet()));
  EXPECT_FALSE(has_packet(notice));
}

TEST_F(PacketQueueTest, NewFlowEvictsTheOldestPacketThatIsNotInFlight) {
  const std::uint8_t in_flight = push_packet(State::kInFlight);
  const std::uint8_t oldest_ready = push_packet();
  fill_queue(kCapacity);
  EXPECT_TRUE(has_packet(push_packet(State::kReady, PacketKind::kUpward, kOtherPumpId)));
  EXPECT_TRUE(has_packet(in_flight));
  EXPECT_FALSE(has_packet(oldest_ready));
}

TEST_F(PacketQueueTest, EarlySegmentEvictsNoReadyPacket) {
  fill_queue(kCapacity);
  EXPECT_FALSE(has_packet(push_packet(State::kEarly, PacketKind::kDownward)));
}

TEST_F(PacketQueueTest, BackpressureRefusesOnlyFlowsThatHaveTheirShare) {
  const FlowMask downward_flow = to_mask(get_pump_flow(kMeshPumpId, /*is_downward=*/true));
  fill_queue(7);
  EXPECT_EQ(get_refused_flows(), kDetourMask);
  push_packet();
  EXPECT_EQ(get_refused_flows(), kDetourMask | upward_flow);
  for (int count = 0; count < 6; ++count) push_packet(State::kReady, PacketKind::kDownward);
  EXPECT_EQ(get_refused_flows(), kDetourMask | upward_flow);
  push_packet(State::kReady, PacketKind::kDownward);
  EXPECT_EQ(get_refused_flows(), kDetourMask | upward_flow | downward_flow);
  queue.erase_if([](const QueuedPacket& queued) { return queued.packet.serial == 0; });
  EXPECT_EQ(get_refused_flows(), kDetourMask | upward_flow | downward_flow);
  queue.erase_if([](const QueuedPacket& queued) { return queued.packet.serial == 1; });
  EXPECT_EQ(get_refused_flows(), kDetourMask | downward_flow);
}

TEST_F(PacketQueueTest, OnlyDelayedPacketsForTheOwnPumpLimitOwnPackets) {
  push_packet(State::kReady, PacketKind::kUpward, kOtherPumpId);
  mesh.run_for(5s);
  queue.push_packet({.kind = PacketKind::kUpward, .origin = device.id, .destination = kMeshPumpId});
  EXPECT_TRUE(queue.has_own_capacity());
  mesh.run_for(5s);
  EXPECT_FALSE(queue.has_own_capacity());
}

TEST_F(PacketQueueTest, PacketsForAnotherPumpLeaveRoomForOneOwnPacket) {
  while (queue.size() < kCapacity - 2)
    push_packet(State::kReady, PacketKind::kUpward, kOtherPumpId);
  EXPECT_TRUE(queue.has_own_capacity());
  queue.push_packet({.kind = PacketKind::kUpward, .origin = device.id, .destination = kMeshPumpId});
  EXPECT_FALSE(queue.has_own_capacity());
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
  fill_queue(kCapacity - kMaxBurstFrameCount, State::kUnconfirmed);
  fill_queue(kCapacity, State::kUnroutable);
  EXPECT_EQ(get_refused_flows(), kDetourMask);
  push_packet(State::kUnconfirmed);
  EXPECT_EQ(get_refused_flows(), ~(to_mask(kControlFlow) | to_mask(kReceiptFlow)));
}

TEST_F(PacketQueueTest, StalledFullQueueRefusesOnlyHeldFlows) {
  fill_queue(kCapacity);
  mesh.run_for(5s);
  queue.erase_if([](const QueuedPacket& /*queued*/) { return false; });
  EXPECT_EQ(get_refused_flows(), upward_flow);
}

TEST_F(PacketQueueTest, OnlyAnOldBacklogDropsDiscardablePackets) {
  fill_queue(kCapacity / 2);
  EXPECT_TRUE(has_packet(push_packet(State::kReady, PacketKind::kDiscardable)));
  mesh.run_for(5s);
  EXPECT_FALSE(has_packet(push_packet(State::kReady, PacketKind::kDiscardable)));
  EXPECT_TRUE(has_packet(push_packet()));
}

TEST_F(PacketQueueTest, CongestedQueueTakesOnlyItsOwnPathNotices) {
  fill_queue(8);
  mesh.run_for(1s);
  EXPECT_FALSE(has_packet(push_packet(State::kReady, PacketKind::kPathNotice)));
  queue.push_packet(
      {.kind = PacketKind::kPathNotice, .origin = device.id, .destination = kMeshPumpId});
  EXPECT_EQ(queue.size(), 9U);
}

TEST_F(PacketQueueTest, PathNoticesLeaveRoomForTheNodesOwnPackets) {
  const Packet notice{
      .kind = PacketKind::kPathNotice, .origin = device.id, .destination = kOtherPumpId};
  for (int count = 0; count < 2; ++count) queue.push_packet(notice, State::kUnroutable);
  EXPECT_TRUE(queue.has_own_capacity());
}

}  // namespace
}  // namespace fieldmesh::test
