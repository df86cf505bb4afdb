// A mesh under an honest duty key, and under a stolen one.
#include <gtest/gtest.h>
#include <sodium.h>

#include "core/epoch/duty_fixture.h"
#include "core/wire/codec.h"
#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

/// An Ed25519 signer whose nonce is 1, so that the first half of each signature is the same.
struct FixedNonceSigner final : RootSigner {
  FixedNonceSigner() {
    std::ignore = crypto_scalarmult_ed25519_base_noclamp(public_key.data(), scalar.data());
  }

  Signature sign_message(ByteView message) const override {
    const Bytes<32> nonce{1};
    Signature signature{};
    std::ignore = crypto_scalarmult_ed25519_base_noclamp(signature.data(), nonce.data());
    ByteVector input(signature.begin(), signature.begin() + 32);
    input.insert(input.end(), public_key.begin(), public_key.end());
    input.insert(input.end(), message.begin(), message.end());
    Bytes<64> hash;
    crypto_hash_sha512(hash.data(), input.data(), input.size());
    Bytes<32> challenge;
    Bytes<32> product;
    crypto_core_ed25519_scalar_reduce(challenge.data(), hash.data());
    crypto_core_ed25519_scalar_mul(product.data(), challenge.data(), scalar.data());
    crypto_core_ed25519_scalar_add(&signature[32], product.data(), nonce.data());
    return signature;
  }

  Bytes<32> scalar{7};
  RootPublicKey public_key{};
};

/// The line 1 - 2 - 3 - 4, and device 5 in range of 2 and 3.
class DutyKeyTest : public testing::Test {
 protected:
  DutyKeyTest() {
    mesh.run_for(10s);
    submit_order(pump, key.get_delegation());
  }

  void submit_order(NodeDevice& device, const ByteVector& order) {
    ASSERT_TRUE(device.get_node().submit_order(order));
    mesh.run_for(5s);
  }
  void set_connected(bool is_connected) {
    for (const NodeId id : {west.id, stolen.id}) {
      is_connected ? mesh.connect_devices(id, east.id) : mesh.disconnect_devices(id, east.id);
    }
  }
  /// Expects that the line shares a key, which device 5 lacks.
  void expect_lockout(std::uint32_t epoch) {
    const auto commitment = pump.get_status().key_commitment;
    ASSERT_TRUE(commitment);
    for (NodeDevice* device : {&pump, &west, &east, &leaf}) {
      EXPECT_EQ(device->get_status().state.epoch, Epoch{epoch});
      EXPECT_EQ(device->get_status().key_commitment, commitment);
    }
    EXPECT_NE(stolen.get_status().key_commitment, commitment);
  }

  TestMesh mesh;
  DelegatedKey key{mesh.authority, 2};
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& west = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
  NodeDevice& east = mesh.add_device<NodeDevice>(NodeId{3}, {west.id});
  NodeDevice& leaf = mesh.add_device<NodeDevice>(NodeId{4}, {east.id});
  NodeDevice& stolen = mesh.add_device<NodeDevice>(NodeId{5}, {west.id, east.id});
};

TEST_F(DutyKeyTest, OrdersAreRelayedBeforeTheirSignatureCheckAlsoAfterARestart) {
  for (const std::uint32_t id : {100U, 5U}) {
    mesh.sent_frames.clear();
    submit_order(leaf, key.sign_ids({id}));
    const auto frames = mesh.find_sent_frames(FrameType::kOrderBroadcast, east.id);
    ASSERT_FALSE(frames.empty());
    EXPECT_EQ(parse_order_chunk_message(parse_frame(frames[0])->body)->unverified_hop_count, 1);
    east.restart_node();
    mesh.run_for(10s);
  }
  expect_lockout(3);
}

TEST_F(DutyKeyTest, OrdersThatWereSignedWithOneNonceMerge) {
  const FixedNonceSigner signer;
  submit_order(pump, mesh.authority.sign_delegation({2, NodeId{100}, signer.public_key})->bytes);
  set_connected(false);
  for (const auto& [device, id] : {std::pair(&west, stolen.id), std::pair(&east, NodeId{99})}) {
    const EncodedId words = encode_node_id(id);
    const OrderContents contents{.kind = OrderKind::kDuty, .duty_serial = 2, .duty_words = words};
    ByteVector order(contents.get_layout().get_total_size());
    encode_order(mesh.crypto, signer, contents, order);
    submit_order(*device, order);
  }
  set_connected(true);
  mesh.run_for(60s);
  expect_lockout(4);
}

TEST_F(DutyKeyTest, AnswerHasTheDelegationBeforeItsOrders) {
  set_connected(false);
  DelegatedKey next_key(mesh.authority, kMaxDutyIdCount, {}, 2);
  submit_order(pump, next_key.get_delegation());
  for (std::uint32_t id = 100; id < 120; ++id) submit_order(pump, next_key.sign_ids({id}));
  mesh.disconnect_devices(west.id, stolen.id);
  mesh.sent_frames.clear();
  mesh.connect_devices(west.id, east.id);
  mesh.run_for(60s);
  ASSERT_EQ(east.get_status().state.digest, pump.get_status().state.digest);
  EXPECT_LE(mesh.find_sent_frames(FrameType::kOrderChunk, west.id).size(), 28U);
}

TEST_F(DutyKeyTest, NodeThatMissedTheDelegationCatchesUp) {
  NodeDevice& late = mesh.add_device<NodeDevice>(NodeId{6});
  submit_order(leaf, key.sign_ids({5}));
  mesh.run_for(60s);
  for (const NodeId id : {leaf.id, stolen.id}) mesh.connect_devices(id, late.id);
  mesh.run_for(60s);
  expect_lockout(2);
  EXPECT_EQ(late.get_status().key_commitment, pump.get_status().key_commitment);
}

TEST_F(DutyKeyTest, NodeWithACorruptOrderHoldsNoKeyUntilItHasFetchedIt) {
  const ByteVector order = key.sign_ids({5});
  submit_order(leaf, order);
  for (const ByteVector& corrupt : {order, key.get_delegation()}) {
    corrupt_order(east.flash, corrupt);
    for (const NodeId id : {west.id, leaf.id, stolen.id}) mesh.disconnect_devices(id, east.id);
    east.restart_node();
    mesh.run_for(60s);
    EXPECT_FALSE(east.get_status().key_commitment);

    for (const NodeId id : {west.id, leaf.id, stolen.id}) mesh.connect_devices(id, east.id);
    mesh.run_for(60s);
    expect_lockout(2);
  }
}

TEST_F(DutyKeyTest, TwoSetsOfAStolenKeyMergeWithoutTheRoot) {
  submit_order(pump, key.sign_ids({5}));
  set_connected(false);
  submit_order(pump, key.sign_ids({100}));
  submit_order(leaf, key.sign_ids({200}));
  ASSERT_NE(pump.get_status().state.digest, leaf.get_status().state.digest);
  set_connected(true);
  mesh.run_for(60s);
  expect_lockout(1 + DutyState::kClosingIncrement);
  EXPECT_FALSE(pump.get_revocation_log().is_revoked(NodeId{200}));
  EXPECT_FALSE(leaf.get_revocation_log().is_revoked(NodeId{100}));

  east.flash = {};
  east.forget_observed_state();
  east.restart_node();
  mesh.run_for(60s);
  expect_lockout(1 + DutyState::kClosingIncrement);
}

TEST_F(DutyKeyTest, OrderThatCrossesTheCancellationLocksOutItsDevice) {
  set_connected(false);
  submit_order(pump, mesh.authority.sign_delegation({})->bytes);
  submit_order(leaf, key.sign_ids({5}));
  ASSERT_EQ(stolen.get_status().key_commitment, pump.get_status().key_commitment);
  for (NodeDevice* device : {&pump, &west, &east, &leaf}) device->restart_node();
  set_connected(true);
  mesh.run_for(60s);
  expect_lockout(3);
  EXPECT_TRUE(pump.get_revocation_log().is_revoked(stolen.id));
}

TEST_F(DutyKeyTest, LateOrderReachesANodeThatNeverHadItsDelegationAndKeepsTheFastPath) {
  set_connected(false);
  submit_order(leaf, key.sign_ids({5}));
  DelegatedKey next(mesh.authority, 2, {pump.id}, 2);
  for (NodeDevice* device : {&pump, &west, &stolen}) {
    device->flash = {};
    device->forget_observed_state();
    device->restart_node();
  }
  submit_order(pump, next.get_delegation());
  set_connected(true);
  mesh.run_for(60s);
  expect_lockout(3);

  mesh.sent_frames.clear();
  submit_order(leaf, next.sign_ids({100}));
  const auto frames = mesh.find_sent_frames(FrameType::kOrderBroadcast, west.id);
  ASSERT_FALSE(frames.empty());
  EXPECT_EQ(parse_order_chunk_message(parse_frame(frames[0])->body)->unverified_hop_count, 2);
}

TEST_F(DutyKeyTest, CancelledKeyRevokesNobodyByBroadcast) {
  const auto broadcast_order = [&](const ByteVector& order) {
    const OrderChunkMessage message{Epoch{9}, {parse_order(order)->id, 0}, order};
    west.receive_frame(encode_order_broadcast(east.id, message));
    mesh.run_for(20s);
  };
  broadcast_order(key.sign_ids({5}));
  submit_order(pump, mesh.authority.sign_delegation({})->bytes);
  broadcast_order(key.sign_ids({4}));
  expect_lockout(3);
  EXPECT_FALSE(west.get_revocation_log().is_revoked(leaf.id));
}

TEST_F(DutyKeyTest, OrderOfAVoidKeyDoesNotSplitTheMesh) {
  submit_order(pump, key.sign_ids({5}));
  set_connected(false);
  submit_order(pump, mesh.authority.sign_delegation({}, {}, 1)->bytes);
  submit_order(leaf, key.sign_ids({200}));
  set_connected(true);
  mesh.run_for(60s);
  expect_lockout(DutyState::kEpochsPerSerial + 1);
  EXPECT_FALSE(pump.get_revocation_log().is_revoked(NodeId{200}));
  EXPECT_TRUE(leaf.get_revocation_log().is_revoked(NodeId{200}));
}

TEST_F(DutyKeyTest, TakeOverGivesTheStateItsFinalKey) {
  mesh.authority.set_pumps({{pump.id, {pump.identity.certificate.public_key}}});
  submit_order(leaf, mesh.authority.sign_rotation()->bytes);
  EXPECT_TRUE(leaf.get_status().is_key_final);
  const ByteVector order = key.sign_ids({5});
  submit_order(leaf, order);
  EXPECT_FALSE(leaf.get_status().is_key_final);

  mesh.authority.merge_order(parse_order(order).value(), order);
  submit_order(leaf, mesh.sign_revocation(stolen.id));
  expect_lockout(4);
  EXPECT_TRUE(leaf.get_status().is_key_final);
}

}  // namespace
}  // namespace fieldmesh::test
