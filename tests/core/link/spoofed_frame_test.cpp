// Hellos, beacons and offers that another transmitter sends in a neighbour's name.
#include <gtest/gtest.h>

#include "core/routing/beacon.h"
#include "harness/adversary/handshake_frames.h"
#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

class SpoofedHelloTest : public testing::Test {
 protected:
  void deliver_spoofed_hello(ScriptedDevice& receiver, const ScriptedDevice& source) {
    receiver.receive_frame(harness::encode_hello(source.identity.certificate, receiver.id, {1}));
  }
  /// Returns the initiator's hello, which has not been delivered.
  FrameBuffer capture_hello() {
    mesh.should_drop = [](const FrameHeader& header) { return header.type == FrameType::kHello; };
    initiator.request_session(responder.id);
    mesh.run_for(100ms);
    return mesh.find_sent_frames(FrameType::kHello, initiator.id).at(0);
  }
  void expect_session() {
    mesh.run_for(1s);
    EXPECT_NE(initiator.find_session(responder.id), nullptr);
    EXPECT_NE(responder.find_session(initiator.id), nullptr);
  }

  TestMesh mesh;
  ScriptedDevice& initiator = mesh.add_device<ScriptedDevice>(NodeId{2});
  ScriptedDevice& responder = mesh.add_device<ScriptedDevice>(NodeId{3}, {initiator.id});
};

TEST_F(SpoofedHelloTest, DoesNotDisplaceAPendingReply) {
  responder.receive_frame(capture_hello());
  deliver_spoofed_hello(responder, initiator);
  expect_session();
}

TEST_F(SpoofedHelloTest, DoesNotSuppressTheReplyToALaterHello) {
  const FrameBuffer hello = capture_hello();
  deliver_spoofed_hello(responder, initiator);
  responder.receive_frame(hello);
  expect_session();
}

TEST_F(SpoofedHelloTest, DoesNotDisplaceAPendingConfirmation) {
  responder.receive_frame(capture_hello());
  mesh.should_drop = [](const FrameHeader& header) {
    return header.type != FrameType::kHelloConfirm;
  };
  mesh.run_for(10ms);
  initiator.receive_frame(mesh.find_sent_frames(FrameType::kHelloReply, responder.id).at(0));
  deliver_spoofed_hello(initiator, responder);
  expect_session();
}

TEST(SpoofedHelloFlood, OnlyNewNeighborBringsTheKeyWithinTheDeadline) {
  TestMesh mesh;
  auto& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  auto& controller = mesh.add_device<NodeDevice>(NodeId{2});
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{100})));
  mesh.run_for(30s);
  mesh.connect_devices(pump.id, controller.id);
  // Each genuine hello or reply follows a forged hello in the same name and at the same strength.
  mesh.should_drop = [&](const FrameHeader& header) {
    if (is_handshake(header.type)) {
      NodeDevice& receiver = header.source == pump.id ? controller : pump;
      for (int count = 0; count <= kHandshakeRate.burst_count; ++count)
        receiver.receive_frame(harness::encode_hello({.id = header.source}, receiver.id, {1}));
    }
    return false;
  };
  mesh.run_for(60s);
  EXPECT_EQ(controller.get_status().key_commitment, pump.get_status().key_commitment)
      << "the flood has blocked the handshake";
}

/// Whether the forged hellos carry the genuine certificate of the node that they name.
class SteadyHelloFloodTest : public testing::TestWithParam<bool> {};

TEST_P(SteadyHelloFloodTest, OnlyNewNeighborBringsTheKeyWithinTheDeadline) {
  TestMesh mesh;
  auto& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  auto& controller = mesh.add_device<NodeDevice>(NodeId{2});
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{100})));
  std::uint32_t hello_count = 0;
  const auto deliver_hello = [&](const NodeDevice& source, NodeDevice& receiver) {
    const Certificate certificate =
        GetParam() ? source.identity.certificate : Certificate{.id = source.id};
    HandshakeNonce nonce{};
    std::ranges::copy(encode_integer<4>(++hello_count), nonce.begin());
    receiver.receive_frame(harness::encode_hello(certificate, receiver.id, nonce));
  };
  // 330 hellos a second take a fifth of the airtime of gfsk-2m.
  const auto run_flood = [&](Duration duration) {
    for (; duration > 0s; duration -= 6ms) {
      deliver_hello(pump, controller);
      deliver_hello(controller, pump);
      mesh.run_for(6ms);
    }
  };
  run_flood(30s);
  mesh.connect_devices(pump.id, controller.id);
  run_flood(60s);
  EXPECT_EQ(controller.get_status().key_commitment, pump.get_status().key_commitment);
}

INSTANTIATE_TEST_SUITE_P(Certificates, SteadyHelloFloodTest, testing::Bool());

TEST(SpoofedBeacon, FalseSamplePhaseCostsOneAttempt) {
  TestMesh mesh;
  mesh.settings.power_mode = PowerMode::kLow;
  auto& caller = mesh.add_device<ScriptedDevice>(NodeId{2});
  auto& callee = mesh.add_device<ScriptedDevice>(NodeId{3}, {caller.id});
  caller.request_session(callee.id);
  mesh.run_for(1s);
  Neighbor& neighbor = *caller.find_session(callee.id);
  const Duration interval = caller.get_environment().get_sample_interval();
  const Instant true_phase = caller.get_time();
  // Returns true if the strobe starts near a sample of the callee, which then answers it.
  const auto send_unicast = [&] {
    TransmitRequest request;
    caller.get_duty_cycle().aim_unicast(neighbor, request);
    const Duration error = wrap_offset(request.start.value().anchor - true_phase, interval);
    const bool is_answered = std::chrono::abs(error) < interval / 8;
    TransmitResult result{TransmitStatus::kNoAcknowledgement};
    if (is_answered) {
      result = {.status = TransmitStatus::kSent, .acknowledged_count = 1};
      result.answered_at = true_phase;
      result.receiver = {true_phase};
    }
    EXPECT_TRUE(caller.get_duty_cycle().record_result(neighbor, result));
    neighbor.quality.record_result(result, kControlFlow, caller.get_time(), 1ms);
    return is_answered;
  };
  caller.get_duty_cycle().record_phase(neighbor, true_phase);
  ASSERT_TRUE(send_unicast());

  caller.get_duty_cycle().record_phase(neighbor, true_phase + interval / 2);
  EXPECT_FALSE(send_unicast());
  EXPECT_TRUE(send_unicast());
  EXPECT_TRUE(send_unicast());
}

TEST(SpoofedOffer, DoesNotKeepTheKeyFromTheNeighborThatItNames) {
  TestMesh mesh;
  auto& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  auto& relay = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
  auto& leaf = mesh.add_device<NodeDevice>(NodeId{3}, {relay.id});
  mesh.run_for(30s);
  // Without beacons, only the relay's offers and statuses can bring the key.
  mesh.should_drop = [&](const FrameHeader& header) {
    if (header.type == FrameType::kKeyOffer && header.source == pump.id) {
      const MeshStatus status = pump.get_status();
      relay.receive_frame(
          encode_key_offer(leaf.id, {status.state.epoch, status.key_commitment.value()}));
    }
    return header.type == FrameType::kBeacon ||
           (header.type == FrameType::kOrderBroadcast && header.source == relay.id);
  };
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{100})));
  mesh.run_for(3s);
  EXPECT_EQ(leaf.get_status().key_commitment, pump.get_status().key_commitment);
}

}  // namespace
}  // namespace fieldmesh::test
