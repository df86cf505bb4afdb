// The final key: pumps open it, it spreads hop by hop, and no insider replaces it.
#include <gtest/gtest.h>

#include "core/storage/page_map.h"
#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

/// pump - relay - leaf - far, and an insider that has a link to the leaf.
class FinalKeyTest : public testing::Test {
 protected:
  FinalKeyTest() {
    mesh.authority.set_pumps({{pump.id, {pump.identity.certificate.public_key}}});
    insider.request_session(leaf.id);
    mesh.run_for(10s);
  }

  void submit_order(NodeDevice& device, ByteView order) {
    ASSERT_TRUE(device.get_node().submit_order(order));
    mesh.run_for(10s);
  }
  /// Offers, until it would have completed, a key whose commitment beats that of every other.
  KeyCommitment offer_better_key() {
    const RevocationState state = leaf.get_status().state;
    const KeyCommitment rank_to_beat =
        std::min(leaf.get_status().key_commitment.value(),
                 mesh.authority.derive_final_key().key.commitment, has_better_rank);
    EpochKey key{.commitment = rank_to_beat};
    while (!has_better_rank(key.commitment, rank_to_beat)) {
      key = bind_key(mesh.crypto, state.epoch, state.digest,
                     mesh.entropy.generate_array<SymmetricKey>());
    }
    for (int offer_count = 0; offer_count < 3; ++offer_count) {
      insider.offer_key(leaf, state, key);
      mesh.run_for(2 * kKeyStabilizationTime);
    }
    return key.commitment;
  }
  void expect_final_key(std::initializer_list<NodeDevice*> devices) {
    for (NodeDevice* device : devices) {
      EXPECT_TRUE(device->get_status().is_key_final) << to_underlying(device->id);
      EXPECT_EQ(device->get_status().key_commitment,
                mesh.authority.derive_final_key().key.commitment);
    }
  }
  void expect_final_key() { expect_final_key({&pump, &relay, &leaf, &far}); }
  /// Signs the revocation of `id` as an earlier release does, and leaves the authority unchanged.
  ByteVector sign_without_final_key(NodeId id) const {
    Authority copy = mesh.authority;
    copy.set_pumps({});
    return copy.sign_revocation(std::array{id}).value().bytes;
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& relay = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
  NodeDevice& leaf = mesh.add_device<NodeDevice>(NodeId{3}, {relay.id});
  NodeDevice& far = mesh.add_device<NodeDevice>(NodeId{4}, {leaf.id});
  ScriptedDevice& insider = mesh.add_device<ScriptedDevice>(NodeId{5}, {leaf.id});
};

TEST_F(FinalKeyTest, PumpThatIsHandedTheOrderDrawsNoKey) {
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{99})));
  expect_final_key({&pump});
}

TEST_F(FinalKeyTest, LinkLeavesADrawnKeyThatItsOtherEndNeverGot) {
  std::vector<KeyId> packet_key_ids;
  mesh.should_drop = [&](const FrameHeader& header) {
    if (header.source == relay.id && header.type == FrameType::kPacket)
      packet_key_ids.push_back(header.key_id);
    // The relay hears only the pump's offers, so nothing but the adoption can switch the link.
    return header.source != pump.id || header.type != FrameType::kKeyOffer;
  };
  const ByteVector order = mesh.sign_revocation(NodeId{99});
  ASSERT_TRUE(relay.get_node().submit_order(order));
  ASSERT_TRUE(relay.get_node().send_message(pump.id, to_bytes("reading")));
  mesh.run_for(200ms);
  ASSERT_FALSE(packet_key_ids.empty());
  ASSERT_EQ(packet_key_ids.back(), get_key_id(relay.get_status().key_commitment.value()));

  ASSERT_TRUE(pump.get_node().submit_order(order));
  mesh.run_for(100ms);
  expect_final_key({&relay});
  packet_key_ids.clear();
  mesh.run_for(1s);
  ASSERT_FALSE(packet_key_ids.empty());
  EXPECT_EQ(packet_key_ids.front(), get_key_id(pump.get_status().key_commitment.value()));
}

TEST_F(FinalKeyTest, InsiderCannotReplaceItEvenAfterARestart) {
  submit_order(far, mesh.sign_revocation(NodeId{99}));
  expect_final_key();
  mesh.run_for(61s);
  offer_better_key();
  expect_final_key();

  leaf.restart_node();
  mesh.run_for(10s);
  insider.request_session(leaf.id);
  mesh.run_for(10s);
  offer_better_key();
  expect_final_key();
}

TEST_F(FinalKeyTest, PartitionWithoutAPumpDrawsAKeyUntilTheHeal) {
  mesh.disconnect_devices(relay.id, leaf.id);
  submit_order(far, mesh.sign_revocation(NodeId{99}));
  const KeyCommitment insider_key = offer_better_key();
  EXPECT_EQ(far.get_status().key_commitment, insider_key);
  EXPECT_FALSE(far.get_status().is_key_final);

  mesh.connect_devices(relay.id, leaf.id);
  mesh.run_for(60s);
  expect_final_key();
}

TEST_F(FinalKeyTest, MergedStateHasTheFinalKeyOfTheLaterOrder) {
  mesh.disconnect_devices(relay.id, leaf.id);
  const ByteVector earlier_order = mesh.sign_revocation(NodeId{98});
  submit_order(pump, mesh.sign_revocation(NodeId{99}));
  submit_order(far, earlier_order);
  // The pump's state does not revoke id 98 yet, so it must not use the key in its seal.
  EXPECT_FALSE(pump.get_status().is_key_final);
  EXPECT_TRUE(pump.get_status().key_commitment);

  mesh.connect_devices(relay.id, leaf.id);
  mesh.run_for(60s);
  expect_final_key();
}

TEST_F(FinalKeyTest, PumpOpensItsSealAfterAPowerLossBeforeTheKey) {
  const ByteVector order = mesh.sign_revocation(NodeId{99});
  struct : Observer {
  } observer;
  PageMap pages(pump.flash);
  ASSERT_TRUE(RevocationLog(pages, mesh.crypto, pump.identity.root_key, observer).add_order(order));
  pump.restart_node();
  mesh.run_for(10ms);
  expect_final_key({&pump});
}

TEST_F(FinalKeyTest, OrderThatOnlyNamesTheKeyDisplacesThatOfAnInsider) {
  submit_order(far, sign_without_final_key(NodeId{99}));
  const ByteVector order = mesh.sign_revocation(NodeId{99});
  const KeyCommitment insider_key = offer_better_key();
  ASSERT_EQ(pump.get_status().key_commitment, insider_key);

  submit_order(pump, order);
  mesh.run_for(50s);
  expect_final_key();
}

}  // namespace
}  // namespace fieldmesh::test
