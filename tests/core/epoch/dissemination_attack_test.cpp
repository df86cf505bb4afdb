// Forged orders, false sources and ground keys from a neighbour that holds real keys.
#include <gmock/gmock.h>

#include "core/epoch/order_messages.h"
#include "core/epoch/status_message.h"
#include "core/epoch/token_window.h"
#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

/// pump - relay - leaf, and an insider that has a link to the relay.
class DisseminationAttackTest : public testing::Test {
 protected:
  DisseminationAttackTest() {
    insider.request_session(relay.id);
    mesh.run_for(10s);
  }

  /// Returns `order` with another id, and with its token and signature.
  static ByteVector alter_order(ByteVector order, std::uint8_t variant = 1) {
    order[order.size() - sizeof(Signature) - kRevokedIdBytes] += variant;
    return order;
  }
  std::size_t count_frames(FrameType type, NodeId source, Duration duration) {
    mesh.sent_frames.clear();
    mesh.run_for(duration);
    return mesh.find_sent_frames(type, source).size();
  }
  /// Returns keys that all beat the pump's, the best first.
  std::vector<EpochKey> generate_better_keys(std::size_t key_count) {
    const RevocationState state = relay.get_status().state;
    std::vector<EpochKey> keys;
    while (keys.size() < key_count) {
      const EpochKey key =
          generate_key(mesh.crypto, mesh.entropy, state, KeyOrigin::kHandOver, kNoKeyId);
      if (has_better_rank(key.commitment, *pump.get_status().key_commitment)) keys.push_back(key);
    }
    std::ranges::sort(keys, has_better_rank, &EpochKey::commitment);
    return keys;
  }
  void expect_common_key() {
    ASSERT_TRUE(pump.get_status().key_commitment);
    EXPECT_EQ(relay.get_status().key_commitment, pump.get_status().key_commitment);
    EXPECT_EQ(leaf.get_status().key_commitment, pump.get_status().key_commitment);
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& relay = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
  NodeDevice& leaf = mesh.add_device<NodeDevice>(NodeId{3}, {relay.id});
  ScriptedDevice& insider = mesh.add_device<ScriptedDevice>(NodeId{4}, {relay.id});
  const ByteVector revocation = mesh.sign_revocation(insider.id);
};

TEST_F(DisseminationAttackTest, ForgeryWithoutAGenuineTokenIsNotRelayed) {
  const ByteVector order = Authority(mesh.entropy).sign_revocation(std::array{leaf.id})->bytes;
  insider.send_offer(relay, order);
  EXPECT_EQ(count_frames(FrameType::kOrderBroadcast, relay.id, 30s), 0U);
  EXPECT_EQ(relay.get_drop_count(DropReason::kBadOrder), 1U);
  expect_common_key();
  EXPECT_EQ(relay.get_status().key_commitment, insider.get_initial_key().commitment);
}

TEST_F(DisseminationAttackTest, ForgeriesWithAGenuineTokenCrossTheMeshTwiceAndChangeNothing) {
  NodeId far_id = leaf.id;
  for (std::uint32_t id = 10; id < 10 + TokenWindow::kMaxUnverifiedHopCount; ++id)
    far_id = mesh.add_device<NodeDevice>(NodeId{id}, {far_id}).id;
  mesh.add_device<NodeDevice>(NodeId{30}, {far_id});
  mesh.run_for(30s);
  mesh.sent_frames.clear();
  for (std::uint8_t variant = 1; variant < 10; ++variant) {
    insider.broadcast_head(relay, alter_order(revocation, variant));
    mesh.run_for(30s);
  }
  EXPECT_EQ(mesh.find_sent_frames(FrameType::kOrderBroadcast, relay.id).size(),
            TokenWindow::kMaxEarlyRelayCount);
  EXPECT_EQ(mesh.find_sent_frames(FrameType::kOrderBroadcast, far_id).size(),
            TokenWindow::kMaxEarlyRelayCount - 1);
  expect_common_key();
  EXPECT_EQ(leaf.get_status().key_commitment, insider.get_initial_key().commitment);
}

TEST_F(DisseminationAttackTest, ForgeryWithTheTokenOfAStoredOrderIsNotRelayed) {
  ByteVector order = mesh.sign_revocation(NodeId{99});
  ASSERT_TRUE(pump.get_node().submit_order(order));
  mesh.run_for(1s);
  for (int attempt = 0; attempt < 10; ++attempt) {
    insider.broadcast_head(relay, alter_order(order));
    EXPECT_EQ(count_frames(FrameType::kOrderBroadcast, relay.id, 10s), 0U);
    ++order[order.size() - sizeof(Signature)];  // The first attempt has the stored order's id.
  }
}

TEST_F(DisseminationAttackTest, ReplayOfARelayedForgeryCostsNothingAndDoesNotDelayTheOrder) {
  insider.broadcast_head(relay, alter_order(revocation));
  ASSERT_EQ(count_frames(FrameType::kOrderBroadcast, relay.id, 100ms), 1U);
  const FrameBuffer recorded = mesh.find_sent_frames(FrameType::kOrderBroadcast, relay.id)[0];
  const auto replay_forgery = [&](Duration duration) {
    for (; duration > 0s; duration -= 5ms) {
      leaf.receive_frame(recorded);
      mesh.run_for(5ms);
    }
  };
  const std::size_t initial_operation_count = mesh.crypto.get_public_key_operation_count();
  replay_forgery(1s);
  EXPECT_LE(mesh.crypto.get_public_key_operation_count() - initial_operation_count, 1U);
  EXPECT_EQ(leaf.get_drop_count(DropReason::kBadOrder), 1U);

  ASSERT_TRUE(pump.get_node().submit_order(revocation));
  replay_forgery(100ms);
  expect_common_key();
}

TEST_F(DisseminationAttackTest, ForgeryWithoutAGenuineTokenDoesNotDelayTheNextOrder) {
  insider.send_offer(relay, Authority(mesh.entropy).sign_revocation(std::array{leaf.id})->bytes);
  mesh.run_for(100ms);
  ASSERT_TRUE(pump.get_node().submit_order(revocation));
  mesh.run_for(50ms);
  expect_common_key();
}

TEST_F(DisseminationAttackTest, SpoofedHeadsCauseNoScanOfALargeRevocationLog) {
  std::vector ids{insider.id};
  while (ids.size() < 500) ids.push_back(static_cast<NodeId>(1000 + ids.size()));
  ASSERT_TRUE(leaf.get_node().submit_order(mesh.authority.sign_revocation(ids).value().bytes));
  const ByteVector order = Authority(mesh.entropy).sign_revocation(std::array{pump.id})->bytes;
  const FrameBuffer frame =
      encode_order_broadcast(relay.id, {Epoch{501}, {parse_order(order)->id, 0}, order});
  const std::uint64_t initial_count = leaf.flash.get_counters().read_byte_count;
  for (int count = 0; count < 100; ++count) {
    leaf.receive_frame(frame);
    leaf.receive_frame(encode_key_offer(relay.id, {Epoch{501}}));
  }
  EXPECT_LT(leaf.flash.get_counters().read_byte_count - initial_count,
            10 * ids.size() * kRevokedIdBytes);
}

TEST_F(DisseminationAttackTest, KeyOfferedWithTheSendersOwnRevocationIsNotTaken) {
  const KeyCommitment offered = insider.send_offer(relay, revocation);
  EXPECT_EQ(relay.get_status().state.epoch, Epoch{1});
  EXPECT_FALSE(relay.get_status().key_commitment);
  mesh.run_for(10s);
  expect_common_key();
  EXPECT_NE(relay.get_status().key_commitment, offered);
}

TEST_F(DisseminationAttackTest, NothingIsWrappedForTheNodeThatTheOrderRevokes) {
  mesh.sent_frames.clear();
  ASSERT_TRUE(pump.get_node().submit_order(revocation));
  mesh.run_for(10s);
  std::set<ShortId> receivers;
  for (const FrameBuffer& bytes : mesh.find_sent_frames(FrameType::kKeyOffer, relay.id)) {
    const KeyOffer offer = parse_key_offer(parse_frame(bytes).value()).value();
    for (const KeyOffer::Wrap& wrap : offer.wraps) receivers.insert(wrap.receiver);
  }
  EXPECT_THAT(receivers, testing::ElementsAre(get_short_id(leaf.id)));
}

TEST_F(DisseminationAttackTest, RetriedOrderWithdrawsAFrameForANodeThatItRevokes) {
  auto& thief = mesh.add_device<ScriptedDevice>(NodeId{5000}, {relay.id});
  thief.request_session(relay.id);
  mesh.run_for(10s);
  std::vector ids{thief.id};  // The highest id is not excluded before the order is stored.
  while (ids.size() < 50) ids.push_back(static_cast<NodeId>(100 + ids.size()));
  relay.flash.inject_io_errors(0, UINT32_MAX);
  ASSERT_FALSE(relay.get_node().submit_order(mesh.authority.sign_revocation(ids).value().bytes));
  relay.flash.inject_io_errors(0, 0);
  mesh.run_for(kOrderRetryInterval - 500us);
  thief.send_frame(relay, FrameType::kStatus, encode_status({.is_query = true}));
  mesh.sent_frames.clear();
  mesh.run_for(10ms);
  ASSERT_TRUE(relay.get_revocation_log().is_revoked(thief.id));
  for (const FrameBuffer& frame : mesh.sent_frames)
    EXPECT_NE(parse_frame(frame).value().header.destination, thief.id);
}

TEST_F(DisseminationAttackTest, KeysOfEverBetterRankCauseBoundedReplacements) {
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{99})));
  mesh.run_for(1s);
  EXPECT_EQ(relay.get_status().key_suspect, kNoNode);
  const RevocationState state = relay.get_status().state;
  std::vector<EpochKey> keys = generate_better_keys(300);

  std::optional<KeyCommitment> agreed;
  for (int second = 0; !keys.empty(); ++second, keys.pop_back()) {
    insider.offer_key(relay, state, keys.back());
    mesh.run_for(1s);
    if (second < 30) continue;
    expect_common_key();
    if (!agreed) agreed = pump.get_status().key_commitment;
    ASSERT_EQ(pump.get_status().key_commitment, agreed) << "after " << second << " s";
  }
  EXPECT_EQ(relay.get_status().key_suspect, insider.id);
}

TEST_F(DisseminationAttackTest, HonestLinkAgreesAlthoughInsidersHaveUsedUpItsQuota) {
  ScriptedDevice& accomplice = mesh.add_device<ScriptedDevice>(NodeId{5}, {relay.id});
  accomplice.request_session(relay.id);
  mesh.run_for(10s);
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{99})));
  mesh.run_for(1s);
  const RevocationState state = relay.get_status().state;
  std::vector<EpochKey> keys = generate_better_keys(std::size_t{2} * kLateKeyQuota);
  for (; !keys.empty(); keys.pop_back()) {
    for (int offer_count = 0; offer_count < 2; ++offer_count) {
      (keys.size() % 2 == 0 ? insider : accomplice).offer_key(relay, state, keys.back());
      mesh.run_for(kKeyStabilizationTime + 500ms);
    }
    ASSERT_EQ(relay.get_status().key_commitment, keys.back().commitment);
  }
  mesh.run_for(60s);
  expect_common_key();
}

TEST_F(DisseminationAttackTest, FalseSourceDoesNotStallAFetch) {
  std::vector<NodeId> ids;
  while (ids.size() < 300) ids.push_back(static_cast<NodeId>(1000 + ids.size()));
  mesh.should_drop = [](const FrameHeader& header) {
    return header.type == FrameType::kOrderBroadcast;
  };
  const auto pose_as_source = [&](Duration duration) {
    for (std::uint32_t epoch = 1000; duration > 0s; duration -= 20ms) {
      insider.send_frame(relay, FrameType::kOrderChunk,
                         encode_order_chunk_message({Epoch{epoch}, {OrderId{1}, 1}}));
      insider.send_frame(relay, FrameType::kStatus,
                         encode_status({.snr_db = INT8_MAX, .epoch = Epoch{++epoch}}));
      mesh.run_for(20ms);
    }
  };
  pose_as_source(10s);
  ASSERT_TRUE(pump.get_node().submit_order(mesh.authority.sign_revocation(ids).value().bytes));
  pose_as_source(1s);
  expect_common_key();
}

TEST(KeyReplacement, LateKeyKeepsNoReceiverAwake) {
  TestMesh mesh;
  mesh.settings.power_mode = PowerMode::kLow;
  auto& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  auto& relay = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
  auto& leaf = mesh.add_device<NodeDevice>(NodeId{3}, {relay.id});
  auto& insider = mesh.add_device<ScriptedDevice>(NodeId{4}, {pump.id});
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{99})));
  mesh.run_for(60s);
  insider.request_session(pump.id);
  mesh.run_for(1s);
  const RevocationState state = pump.get_status().state;
  EpochKey key{.commitment = pump.get_status().key_commitment.value()};
  while (!has_better_rank(key.commitment, *pump.get_status().key_commitment))
    key = generate_key(mesh.crypto, mesh.entropy, state, KeyOrigin::kHandOver, kNoKeyId);

  const Instant awake_until = leaf.listen_settings.continuous_until;
  insider.offer_key(pump, state, key);
  mesh.run_for(5s);
  EXPECT_EQ(leaf.get_status().key_commitment, key.commitment);
  EXPECT_EQ(leaf.listen_settings.continuous_until, awake_until);
}

}  // namespace
}  // namespace fieldmesh::test
