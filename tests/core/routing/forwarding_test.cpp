// Packets and routes of production nodes while links and relays fail.
#include <gtest/gtest.h>

#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

class ForwardingTest : public testing::Test {
 protected:
  /// Adds `count` controllers in a line that starts at `first`, and returns the last.
  NodeDevice& add_chain(NodeDevice& first, int count) {
    NodeDevice* last = &first;
    for (; count > 0; --count) last = &mesh.add_device<NodeDevice>(NodeId{++last_id_}, {last->id});
    return *last;
  }
  /// Seven hops, each with a second branch, which a first search does not cross.
  void add_bypass_beyond_search_radius(NodeDevice& first, const NodeDevice& last) {
    NodeDevice* node = &first;
    for (int count = 0; count < 7; ++count) {
      node = &add_chain(*node, 1);
      add_chain(*node, 1);
    }
    mesh.connect_devices(node->id, last.id);
  }
  bool run_until_stored(NodeDevice& device, std::uint64_t count, Duration timeout) {
    const Instant deadline = mesh.get_time() + timeout;
    while (count_stored(device) < count && mesh.get_time() < deadline) mesh.run_for(10ms);
    return count_stored(device) == count;
  }
  /// Forms the mesh, and opens the streams in both directions between the pump and `leaf`.
  void open_streams(NodeDevice& leaf) {
    mesh.run_for(20s);
    send_message(pump, leaf);
    send_message(leaf, pump);
    mesh.run_for(5s);
    ASSERT_EQ(count_stored(leaf), 1U);
    ASSERT_EQ(count_stored(pump), 1U);
    mesh.sent_frames.clear();
  }
  static void send_message(NodeDevice& sender, const NodeDevice& receiver) {
    ASSERT_TRUE(sender.get_node().send_message(receiver.id, to_bytes("payload")));
  }
  static std::uint64_t count_stored(NodeDevice& device) {
    return to_underlying(device.get_node().get_status().last_inbox_cursor);
  }
  static bool has_route(NodeDevice& device) { return !device.get_status().routes.empty(); }
  std::vector<FrameBuffer> find_packets(const NodeDevice& sender) const {
    return mesh.find_sent_frames(FrameType::kPacket, sender.id);
  }
  /// Any upward packet of `leaf` would repair the path, so none may precede the command.
  void expect_command_before_any_upward_packet(NodeDevice& leaf) {
    send_message(pump, leaf);
    const Instant deadline = mesh.get_time() + 2s;
    while (count_stored(leaf) == 1) {
      ASSERT_TRUE(find_packets(leaf).empty());
      ASSERT_LT(mesh.get_time(), deadline);
      mesh.run_for(1ms);
    }
  }
  /// `leaf` confirms a new state, and answers the pump's pings. That must not repair its path.
  void drop_upward_packets(const NodeDevice& leaf) {
    mesh.should_drop = [id = leaf.id](const FrameHeader& header) {
      return header.source == id && header.type == FrameType::kPacket;
    };
  }
  void expect_command_delivery(NodeDevice& leaf, Duration timeout = 2s) {
    send_message(pump, leaf);
    EXPECT_TRUE(run_until_stored(leaf, 2, timeout));
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);

 private:
  std::uint32_t last_id_ = to_underlying(kMeshPumpId);
};

TEST_F(ForwardingTest, ForgedLinkAcknowledgementsLoseNoPacketOnceDetected) {
  constexpr std::size_t kReadingCount = 20;
  NodeDevice& relay = add_chain(pump, 1);
  NodeDevice& leaf = add_chain(relay, 1);
  open_streams(leaf);
  int packet_count = 0;
  mesh.should_drop = [&](const FrameHeader& header) {
    return header.type == FrameType::kPacket && header.destination == pump.id &&
           ++packet_count % 2 == 1;
  };
  const auto send_readings = [&](std::size_t count) {
    for (; count > 0; --count) {
      send_message(leaf, pump);
      mesh.run_for(5s);
    }
  };
  send_readings(2);  // One gap in kCounterAlignment goes undetected.

  mesh.sent_frames.clear();
  send_readings(kReadingCount);
  EXPECT_EQ(count_stored(pump), 3 + kReadingCount);
  EXPECT_EQ(find_packets(leaf).size(), kReadingCount) << "end-to-end retransmissions";
}

TEST_F(ForwardingTest, CommandCrossesADeadRelayWithoutAKeepalive) {
  // The bypass has two nodes, so a detour over a common neighbour cannot replace the search.
  NodeDevice& upstream = add_chain(pump, 1);
  NodeDevice& relay = add_chain(upstream, 1);
  NodeDevice& downstream = add_chain(relay, 1);
  NodeDevice& leaf = add_chain(downstream, 2);
  mesh.connect_devices(add_chain(upstream, 2).id, downstream.id);
  open_streams(leaf);
  mesh.disconnect_devices(relay.id, upstream.id);
  mesh.disconnect_devices(relay.id, downstream.id);
  expect_command_before_any_upward_packet(leaf);
}

TEST_F(ForwardingTest, CommandCrossesARestartedRelayWithoutAKeepalive) {
  NodeDevice& relay = add_chain(pump, 2);
  NodeDevice& leaf = add_chain(relay, 3);
  open_streams(leaf);
  relay.restart_node();
  mesh.run_for(10s);
  expect_command_before_any_upward_packet(leaf);
}

TEST_F(ForwardingTest, CommandCrossesThePumpsRevokedFirstHopWithoutAKeepalive) {
  NodeDevice& relay = add_chain(pump, 1);
  NodeDevice& downstream = add_chain(relay, 1);
  NodeDevice& leaf = add_chain(downstream, 2);
  mesh.connect_devices(add_chain(pump, 2).id, downstream.id);
  open_streams(leaf);
  drop_upward_packets(leaf);
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(relay.id)));
  mesh.run_for(500ms);
  expect_command_delivery(leaf);
}

TEST_F(ForwardingTest, PumpSearchesForAPathThatANewNeighborHasRemoved) {
  NodeDevice& relay = add_chain(pump, 1);
  NodeDevice& downstream = add_chain(relay, 1);
  NodeDevice& leaf = add_chain(downstream, 2);
  mesh.run_for(kBootSearchTime);
  open_streams(leaf);
  drop_upward_packets(leaf);
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(relay.id)));
  mesh.run_for(100ms);
  // It takes the revoked relay's index in the pump's neighbour table.
  mesh.connect_devices(add_chain(pump, 1).id, downstream.id);
  mesh.run_for(10s);
  // A retry could arrive over a bypass, without the search.
  expect_command_delivery(leaf, kMinRetransmitTimeout / 2);
}

TEST_F(ForwardingTest, CommandPassesARevokedRelayBeyondTheFirstSearchRadius) {
  NodeDevice& relay = add_chain(pump, 1);
  NodeDevice& child = add_chain(relay, 1);
  NodeDevice& leaf = add_chain(child, 2);
  add_bypass_beyond_search_radius(pump, child);
  open_streams(leaf);
  drop_upward_packets(leaf);
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(relay.id)));
  mesh.run_for(3s);
  expect_command_delivery(leaf);
}

TEST_F(ForwardingTest, CommandPassesADistantDeadRelayBeyondTheFirstSearchRadius) {
  NodeDevice& upstream = add_chain(pump, 2);
  NodeDevice& relay = add_chain(upstream, 1);
  NodeDevice& child = add_chain(relay, 1);
  NodeDevice& leaf = add_chain(child, 2);
  add_bypass_beyond_search_radius(upstream, child);
  open_streams(leaf);
  mesh.disconnect_devices(relay.id, upstream.id);
  mesh.disconnect_devices(relay.id, child.id);
  send_message(child, pump);
  ASSERT_TRUE(run_until_stored(pump, 2, 20s));
  expect_command_before_any_upward_packet(leaf);
}

TEST_F(ForwardingTest, ChildrenOfADeadRelayShareOneSuspicionTimeout) {
  NodeDevice& relay = add_chain(pump, 1);
  std::vector<NodeDevice*> children;
  for (int count = 0; count < 5; ++count) {
    NodeDevice& child = add_chain(relay, 1);
    for (const NodeDevice* sibling : children) mesh.connect_devices(child.id, sibling->id);
    children.push_back(&child);
  }
  mesh.connect_devices(add_chain(pump, 6).id, children.back()->id);
  open_streams(*children.front());
  mesh.disconnect_devices(relay.id, pump.id);
  for (const NodeDevice* child : children) mesh.disconnect_devices(relay.id, child->id);

  send_message(*children.front(), pump);
  EXPECT_TRUE(run_until_stored(pump, 2, 1500ms));
}

TEST_F(ForwardingTest, PacketDoesNotCirculateBetweenDetoursToADeadRelay) {
  NodeDevice& relay = add_chain(pump, 1);
  NodeDevice& first = add_chain(relay, 1);
  NodeDevice& second = add_chain(relay, 1);
  mesh.connect_devices(first.id, second.id);
  open_streams(first);
  mesh.disconnect_devices(relay.id, first.id);
  mesh.disconnect_devices(relay.id, second.id);

  send_message(first, pump);
  mesh.run_for(3s);
  const auto is_returned = [&](const FrameBuffer& frame) {
    return parse_frame(frame).value().header.destination == first.id;
  };
  EXPECT_LE(std::ranges::count_if(find_packets(second), is_returned), 5);
}

/// The node count of the bypass, and the delay in seconds that shifts the phase of the beacons.
class StalledRelayTest : public ForwardingTest,
                         public testing::WithParamInterface<std::tuple<int, int>> {};

// A bypass of 6 nodes itself routes through the leaf at first.
INSTANTIATE_TEST_SUITE_P(, StalledRelayTest,
                         testing::Combine(testing::Values(2, 6), testing::Range(0, 8, 2)));

TEST_P(StalledRelayTest, RouteAvoidsANextHopThatCannotStoreAnOrder) {
  const auto [bypass_node_count, delay_s] = GetParam();
  NodeDevice& relay = add_chain(pump, 1);
  NodeDevice& leaf = add_chain(relay, 1);
  mesh.connect_devices(add_chain(pump, bypass_node_count).id, leaf.id);
  open_streams(leaf);
  mesh.run_for(delay_s * 1s);
  relay.flash.inject_io_errors(0, UINT32_MAX);
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{100})));
  mesh.run_for(1s);
  ASSERT_EQ(leaf.get_status().key_commitment, pump.get_status().key_commitment);
  send_message(leaf, pump);
  mesh.run_for(9s);
  EXPECT_EQ(count_stored(pump), 2U);
}

TEST_F(ForwardingTest, ReorderedCommandsAreNotSentAgain) {
  NodeDevice& leaf = add_chain(pump, 1);
  open_streams(leaf);
  mesh.should_drop = [](const FrameHeader& header) { return header.type == FrameType::kPacket; };
  for (int count = 0; count < 3; ++count) send_message(pump, leaf);
  mesh.run_for(100ms);
  mesh.should_drop = {};
  const std::vector<FrameBuffer> frames = find_packets(pump);
  for (const std::size_t index : {2, 1, 0}) leaf.receive_frame(frames.at(index));
  EXPECT_EQ(count_stored(leaf), 4U);

  mesh.run_for(10s);
  EXPECT_EQ(pump.get_node().get_status().queued_message_count, 0U);
  EXPECT_EQ(find_packets(pump).size(), 3U);
}

TEST_F(ForwardingTest, LossBurstOnASoleLinkRetractsNoRoute) {
  NodeDevice& relay = add_chain(pump, 1);
  NodeDevice& leaf = add_chain(relay, 1);
  open_streams(leaf);
  mesh.disconnect_devices(pump.id, relay.id);
  send_message(leaf, pump);
  for (Duration elapsed{}; elapsed < 5s; elapsed += 10ms) {
    mesh.run_for(10ms);
    ASSERT_TRUE(has_route(relay) && has_route(leaf)) << "after " << elapsed / 1ms << " ms";
  }
  mesh.connect_devices(pump.id, relay.id);
  mesh.run_for(500ms);
  EXPECT_EQ(count_stored(pump), 2U);
}

TEST_F(ForwardingTest, RetractionCrossesALongStripQuickly) {
  constexpr int kHopCount = 30;
  NodeDevice& relay = add_chain(pump, 1);
  NodeDevice& leaf = add_chain(relay, kHopCount);
  mesh.run_for(30s);
  open_streams(leaf);
  mesh.disconnect_devices(pump.id, relay.id);
  send_message(relay, pump);
  for (Duration elapsed{}; has_route(relay); elapsed += 10ms) {
    ASSERT_TRUE(has_route(leaf));
    ASSERT_LT(elapsed, kLinkFailureTimeout + 1s);
    mesh.run_for(10ms);
  }
  mesh.run_for(kHopCount * 5ms);
  EXPECT_FALSE(has_route(leaf));
}

TEST_F(ForwardingTest, ForgedSerialDoesNotOutliveTheRevocation) {
  NodeDevice& leaf = add_chain(pump, 2);
  NodeDevice& other_relay = add_chain(pump, 1);
  auto& insider = mesh.add_device<ScriptedDevice>(NodeId{100}, {other_relay.id});
  insider.request_session(other_relay.id);
  open_streams(leaf);

  // The forged serial falls until the next packets of `leaf` seem to precede it.
  const auto is_reading_acknowledged = [&] {
    send_message(leaf, pump);
    mesh.run_for(500ms);
    return leaf.get_node().get_status().queued_message_count == 0;
  };
  Packet packet{.origin = leaf.id, .destination = pump.id, .rank = kInfiniteCost - 1};
  for (int count = 0; is_reading_acknowledged(); ++count) {
    ASSERT_LT(count, kSerialCount);
    packet.serial = static_cast<std::uint8_t>((kSerialCount - count) % kSerialCount);
    insider.send_frame(other_relay, FrameType::kPacket, encode_packet(packet));
    mesh.run_for(10ms);
  }
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(insider.id)));
  mesh.run_for(1s);
  EXPECT_TRUE(is_reading_acknowledged());
}

}  // namespace
}  // namespace fieldmesh::test
