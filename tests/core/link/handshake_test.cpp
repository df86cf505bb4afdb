#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "harness/adversary/handshake_frames.h"
#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

constexpr std::size_t kCertificateOffset = 9 + sizeof(HandshakeNonce);

struct HandshakePair {
  bool has_shared_session() {
    const Neighbor* at_first = first.find_session(second.id);
    const Neighbor* at_second = second.find_session(first.id);
    return at_first != nullptr && at_second != nullptr &&
           at_first->session.pairwise_key == at_second->session.pairwise_key &&
           at_first->session.control_key == at_second->session.control_key;
  }
  void run_handshake() {
    first.request_session(second.id);
    mesh.run_for(1s);
  }
  /// Returns the receiver.
  ScriptedDevice& deliver_frame(const FrameBuffer& bytes) {
    ScriptedDevice& receiver =
        parse_frame(bytes).value().header.source == first.id ? second : first;
    receiver.receive_frame(bytes);
    return receiver;
  }
  void drop_frames(FrameType type) {
    mesh.should_drop = [type](const FrameHeader& header) { return header.type == type; };
  }

  TestMesh mesh;
  ScriptedDevice& first = mesh.add_device<ScriptedDevice>(NodeId{2});
  ScriptedDevice& second = mesh.add_device<ScriptedDevice>(NodeId{3}, {first.id});
};

class HandshakeTest : public testing::Test, public HandshakePair {};

TEST_F(HandshakeTest, TakesThreeFrames) {
  run_handshake();
  EXPECT_TRUE(has_shared_session());
  EXPECT_EQ(mesh.sent_frames.size(), 3U);
}

TEST_F(HandshakeTest, SimultaneousHellosGiveOneSession) {
  drop_frames(FrameType::kHello);
  second.request_session(first.id);
  run_handshake();
  for (const NodeId id : {first.id, second.id}) {
    deliver_frame(mesh.find_sent_frames(FrameType::kHello, id).at(0));
  }
  mesh.run_for(1s);
  EXPECT_TRUE(has_shared_session());
  EXPECT_EQ(first.started_session_count, 1U);
  EXPECT_EQ(second.started_session_count, 1U);
}

TEST_F(HandshakeTest, ReplayKeepsTheSession) {
  run_handshake();
  for (const FrameBuffer& frame : std::vector(mesh.sent_frames)) {
    deliver_frame(frame);
    mesh.run_for(1s);
  }
  EXPECT_TRUE(has_shared_session());
  EXPECT_EQ(first.started_session_count, 1U);
  EXPECT_EQ(second.started_session_count, 1U);
}

TEST_F(HandshakeTest, ResponderNeedsAnIntactConfirmation) {
  drop_frames(FrameType::kHelloConfirm);
  run_handshake();
  const FrameBuffer confirmation = mesh.find_sent_frames(FrameType::kHelloConfirm, first.id).at(0);
  for (std::size_t index = 0; index < confirmation.size(); ++index) {
    FrameBuffer corrupt = confirmation;
    corrupt[index] ^= 0x40U;
    second.receive_frame(corrupt);
  }
  EXPECT_EQ(second.find_session(first.id), nullptr);
  second.receive_frame(confirmation);
  EXPECT_TRUE(has_shared_session());
}

TEST_F(HandshakeTest, ForgedCertificatesGetNoReplyAndBoundedWork) {
  drop_frames(FrameType::kHello);
  run_handshake();
  FrameBuffer hello = mesh.sent_frames.at(0);
  ++hello[kCertificateOffset + 10];
  for (int attempt = 0; attempt < 100; ++attempt) second.receive_frame(hello);
  mesh.run_for(1s);
  EXPECT_EQ(mesh.sent_frames.size(), mesh.find_sent_frames(FrameType::kHello, first.id).size());
  EXPECT_EQ(mesh.crypto.get_public_key_operation_count(), std::size_t{kHandshakeRate.burst_count});
}

TEST_F(HandshakeTest, FloodOfEqualSignalStrengthDoesNotBlockTheVictimsOwnHandshake) {
  drop_frames(FrameType::kHello);
  run_handshake();
  mesh.run_for(20s);
  FrameBuffer hello = mesh.sent_frames.at(0);
  ++hello[kCertificateOffset + 10];
  mesh.should_drop = {};
  for (int attempt = 0; attempt < 100; ++attempt) second.receive_frame(hello);
  second.request_session(first.id);
  mesh.run_for(1s);
  EXPECT_TRUE(has_shared_session());
}

TEST_F(HandshakeTest, RequiredHelloIsRepeatedIfItsReplyIsLost) {
  int reply_count = 0;
  mesh.should_drop = [&](const FrameHeader& header) {
    return header.type == FrameType::kHelloReply && ++reply_count == 1;
  };
  run_handshake();
  EXPECT_TRUE(has_shared_session());
}

TEST_F(HandshakeTest, RoleIsNotTakenFromAForgedCertificate) {
  drop_frames(FrameType::kHelloReply);
  run_handshake();
  FrameBuffer reply = mesh.find_sent_frames(FrameType::kHelloReply, second.id).at(0);
  reply[kCertificateOffset + 4] = to_underlying(Role::kPump);
  first.receive_frame(reply);
  EXPECT_FALSE(first.find_neighbor(second.id)->is_pump);
}

TEST_F(HandshakeTest, ForgedHellosDoNotReplaceASharedSession) {
  run_handshake();
  second.receive_frame(harness::encode_hello(first.identity.certificate, second.id, {1}));
  mesh.run_for(1s);
  const FrameBuffer reply = mesh.find_sent_frames(FrameType::kHelloReply, second.id).back();
  const HandshakeNonce nonce =
      harness::parse_handshake_fields(parse_frame(reply).value()).value().nonce;
  first.receive_frame(harness::encode_hello(second.identity.certificate, first.id, nonce));
  mesh.run_for(1s);
  ASSERT_FALSE(mesh.find_sent_frames(FrameType::kHelloReply, first.id).empty());
  EXPECT_TRUE(has_shared_session());
  EXPECT_EQ(first.started_session_count, 1U);
  EXPECT_EQ(second.started_session_count, 1U);
}

TEST_F(HandshakeTest, FloodThatSweepsItsPowerCausesOneSignatureCheckASecond) {
  for (int step = 0; step < 5000; ++step) {
    second.receive_frame(harness::encode_hello({.id = NodeId{9}}, second.id, {1}),
                         static_cast<std::int8_t>(kTestSnrDb + step % 16));
    mesh.run_for(20ms);
  }
  EXPECT_LE(mesh.crypto.get_public_key_operation_count(), kFirstContactRate.burst_count + 100U);
}

TEST_F(HandshakeTest, FloodInARequiredNameCausesBoundedWork) {
  drop_frames(FrameType::kHello);
  run_handshake();
  const auto count_operations = [&](Duration duration) {
    const std::size_t start_count = mesh.crypto.get_public_key_operation_count();
    for (; duration > 0s; duration -= 10ms) {
      first.receive_frame(harness::encode_hello({.id = second.id}, first.id, {1}));
      mesh.run_for(10ms);
    }
    return mesh.crypto.get_public_key_operation_count() - start_count;
  };
  EXPECT_THAT(count_operations(100s), testing::AllOf(testing::Gt(900U), testing::Lt(1200U)));
  EXPECT_LT(count_operations(100s), 250U);
}

TEST_F(HandshakeTest, ForgedCertificatesInAKnownNameUseNoBudget) {
  run_handshake();
  const std::size_t operation_count = mesh.crypto.get_public_key_operation_count();
  for (int step = 0; step < 100; ++step)
    second.receive_frame(harness::encode_hello({.id = first.id}, second.id, {1}));
  EXPECT_EQ(mesh.crypto.get_public_key_operation_count(), operation_count);
  first.get_links().neighbors.remove_neighbor(*first.find_session(second.id));
  run_handshake();
  EXPECT_TRUE(has_shared_session());
}

// Frame counters restart with each session, so a repeated session key would repeat nonces.
RC_GTEST_PROP(HandshakeProperty, NoScheduleOfReplaysRepeatsASessionKey, ()) {
  HandshakePair pair;
  pair.mesh.should_drop = [](const FrameHeader& /*header*/) { return true; };
  pair.second.request_session(pair.first.id);
  pair.run_handshake();
  std::set<std::pair<NodeId, Bytes<16>>> started_keys;
  for (int step = 0; step < 30; ++step) {
    ScriptedDevice& receiver = pair.deliver_frame(pair.mesh.sent_frames[*rc::gen::resize(
        100, rc::gen::inRange<std::size_t>(0, pair.mesh.sent_frames.size()))]);
    const NodeId peer_id = &receiver == &pair.first ? pair.second.id : pair.first.id;
    if (const Neighbor* peer = receiver.find_session(peer_id)) {
      started_keys.emplace(receiver.id, peer->session.control_key);
    }
    RC_ASSERT(started_keys.size() ==
              pair.first.started_session_count + pair.second.started_session_count);
    pair.mesh.run_for(1s);
  }
}

class LostHandshakeFrameTest : public testing::TestWithParam<FrameType> {};

TEST_P(LostHandshakeFrameTest, NodesStillFormARoute) {
  TestMesh mesh;
  mesh.add_device<NodeDevice>(kMeshPumpId);
  auto& controller = mesh.add_device<NodeDevice>(NodeId{2}, {kMeshPumpId});
  int frame_count = 0;
  mesh.should_drop = [&](const FrameHeader& header) {
    return header.type == GetParam() && ++frame_count == 1;
  };
  mesh.run_for(15s);
  EXPECT_GE(frame_count, 2);
  EXPECT_EQ(controller.get_status().routes.size(), 1U);
}

INSTANTIATE_TEST_SUITE_P(EachType, LostHandshakeFrameTest,
                         testing::Values(FrameType::kHello, FrameType::kHelloReply,
                                         FrameType::kHelloConfirm),
                         [](const auto& test) {
                           return std::string(get_frame_type_name(test.param));
                         });

}  // namespace
}  // namespace fieldmesh::test
