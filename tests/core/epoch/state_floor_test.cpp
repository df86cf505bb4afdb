// A node whose flash has lost an order, or refuses one, does not serve the ids in it.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "core/epoch/order_messages.h"
#include "core/storage/page_map.h"
#include "core/wire/codec.h"
#include "support/mesh/node_device.h"
#include "support/storage/first_release_pages.h"
#include "support/storage/flash_faults.h"

namespace fieldmesh::test {
namespace {

/// Flips one bit in the middle of the first copy of `bytes` on the flash of `device`.
void corrupt_record(NodeDevice& device, ByteView bytes) {
  const ByteVector image = read_region(device.flash, {0, kFlashPageCount});
  const auto stored = std::search(image.begin(), image.end(), bytes.begin(), bytes.end());
  ASSERT_NE(stored, image.end());
  device.flash.corrupt_byte(stored - image.begin() + bytes.size() / 2, 1);
}

/// The pump, the relay and the thief all hear each other.
class StateFloorTest : public testing::Test {
 protected:
  StateFloorTest() { mesh.run_for(30s); }

  /// The thief never hears the order, so it keeps its key.
  void isolate_thief() {
    mesh.disconnect_devices(thief.id, pump.id);
    mesh.disconnect_devices(thief.id, relay.id);
  }
  void submit_at_pump(ByteView order) {
    ASSERT_EQ(pump.get_node().submit_order(order), OrderOutcome::kApplied);
    mesh.run_for(10s);
  }
  /// Leaves the relay restarted, with one flipped bit in the second of two orders, beside the
  /// thief.
  void corrupt_revocation_of_thief() {
    submit_at_pump(mesh.sign_revocation(NodeId{99}));
    isolate_thief();
    const ByteVector order = mesh.sign_revocation(thief.id);
    submit_at_pump(order);
    corrupt_record(relay, order);
    mesh.disconnect_devices(pump.id, relay.id);
    mesh.connect_devices(thief.id, relay.id);
    relay.restart_node();
  }
  void expect_recovery(NodeDevice& device) {
    mesh.connect_devices(pump.id, relay.id);
    mesh.run_for(60s);
    EXPECT_TRUE(device.get_revocation_log().is_revoked(thief.id));
    EXPECT_TRUE(device.get_status().key_commitment);
    EXPECT_EQ(relay.get_status().key_commitment, pump.get_status().key_commitment);
  }
  void set_pump_writes_failing(bool is_failing) {
    pump.flash.inject_io_errors(0, is_failing ? UINT32_MAX : 0);
    pump.get_pump_store().set_disk_full(is_failing);
  }
  void send_reading(NodeDevice& device) {
    ASSERT_TRUE(device.get_node().send_message(pump.id, to_bytes("reading")));
    mesh.run_for(2s);
  }
  std::vector<NodeId> list_reading_sources() {
    std::vector<NodeId> sources;
    for (auto message = pump.get_node().read_inbox({}); message;
         message = pump.get_node().read_inbox(message->cursor)) {
      sources.push_back(message->source);
    }
    return sources;
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& relay = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
  NodeDevice& thief = mesh.add_device<NodeDevice>(NodeId{5000}, {pump.id, relay.id});
};

TEST_F(StateFloorTest, NodeWithACorruptOrderTakesNoKeyAfterARestart) {
  corrupt_revocation_of_thief();
  mesh.run_for(60s);
  EXPECT_FALSE(relay.get_status().key_commitment);
  expect_recovery(relay);
}

TEST_F(StateFloorTest, NewerOrdersDoNotHideTheCorruptOne) {
  corrupt_revocation_of_thief();
  for (const std::uint32_t id : {100, 101, 102}) {
    ASSERT_TRUE(relay.get_node().submit_order(mesh.sign_revocation(NodeId{id})));
    relay.restart_node();
    mesh.run_for(20s);
    EXPECT_FALSE(relay.get_status().key_commitment);
  }
  expect_recovery(relay);
}

TEST_F(StateFloorTest, ThiefWithNewerOrdersCannotVouchForTheState) {
  corrupt_revocation_of_thief();
  for (const std::uint32_t id : {100, 101}) {
    const ByteVector order = mesh.sign_revocation(NodeId{id});
    ASSERT_TRUE(thief.get_node().submit_order(order));
    ASSERT_TRUE(relay.get_node().submit_order(order));
  }
  mesh.run_for(200s);
  ASSERT_EQ(relay.get_status().state.epoch, Epoch{3});
  EXPECT_FALSE(relay.get_status().key_commitment);
}

TEST_F(StateFloorTest, NewerIdsWithEveryRemainderDoNotHideTheCorruptOrder) {
  corrupt_revocation_of_thief();
  std::vector<NodeId> ids;
  while (ids.size() < 128) ids.push_back(static_cast<NodeId>(6000 + ids.size()));
  const ByteVector order = mesh.authority.sign_revocation(ids)->bytes;
  ASSERT_TRUE(thief.get_node().submit_order(order));
  ASSERT_TRUE(relay.get_node().submit_order(order));
  for (int boot = 0; boot < 2; ++boot) {
    mesh.run_for(100s);
    ASSERT_EQ(relay.get_status().state.digest, thief.get_status().state.digest);
    EXPECT_FALSE(relay.get_status().key_commitment);
    relay.restart_node();
  }
  expect_recovery(relay);
}

TEST_F(StateFloorTest, ThousandsOfOtherIdsDoNotHideTheCorruptOrder) {
  const auto sign_id_range = [this](std::uint32_t first_id) {
    std::vector<NodeId> ids;
    while (ids.size() < 4000) ids.push_back(static_cast<NodeId>(first_id + ids.size()));
    return mesh.authority.sign_revocation(ids)->bytes;
  };
  submit_at_pump(sign_id_range(10'000));
  mesh.run_for(30s);
  corrupt_revocation_of_thief();
  const ByteVector order = sign_id_range(20'000);
  ASSERT_TRUE(thief.get_node().submit_order(order));
  ASSERT_TRUE(relay.get_node().submit_order(order));
  for (int boot = 0; boot < 3; ++boot) {
    mesh.run_for(100s);
    EXPECT_FALSE(relay.get_status().key_commitment);
    relay.restart_node();
  }
  expect_recovery(relay);
}

TEST_F(StateFloorTest, CorruptOrderStillExcludesAfterARestart) {
  corrupt_revocation_of_thief();
  mesh.run_for(60s);
  EXPECT_EQ(relay.get_status().neighbor_count, 0U);
}

TEST_F(StateFloorTest, AbandonedOrderStillExcludesAfterARestart) {
  isolate_thief();
  mesh.disconnect_devices(pump.id, relay.id);
  const ByteVector order = mesh.sign_revocation(thief.id);
  ASSERT_TRUE(relay.get_node().submit_order(order));
  mesh.run_for(10s);
  corrupt_record(relay, order);
  relay.restart_node();
  for (const std::uint32_t id : {100, 101}) submit_at_pump(mesh.sign_revocation(NodeId{id}));
  mesh.connect_devices(pump.id, relay.id);
  mesh.run_for(300s);
  ASSERT_EQ(relay.get_status().key_commitment, pump.get_status().key_commitment);

  mesh.connect_devices(thief.id, relay.id);
  for (int boot = 0; boot < 2; ++boot) {
    relay.restart_node();
    EXPECT_TRUE(relay.get_status().key_commitment);
    mesh.run_for(100s);
    EXPECT_EQ(thief.get_status().state.epoch, Epoch{0});
  }
}

/// Returns the next id in the bucket of `id` of the wide checksum, from `first_id` on.
NodeId find_id_in_bucket(NodeId id, std::uint32_t first_id) {
  while (WideIdChecksum::get_bucket(NodeId{first_id}) != WideIdChecksum::get_bucket(id)) ++first_id;
  return NodeId{first_id};
}

/// The parameter is the number of ids that one bucket loses. One is identified, each of two can be
/// verified, and three are only suspected.
class AbandonedOrderTest : public testing::TestWithParam<std::size_t> {
 protected:
  AbandonedOrderTest() {
    mesh.run_for(30s);
    mesh.disconnect_devices(pump.id, relay.id);
  }

  /// Revokes `first_id` and further ids of its bucket.
  ByteVector sign_order(NodeId first_id) {
    std::vector ids{first_id};
    while (ids.size() < GetParam())
      ids.push_back(find_id_in_bucket(first_id, to_underlying(ids.back()) + 1));
    return mesh.authority.sign_revocation(ids)->bytes;
  }
  void store_and_corrupt_order(NodeDevice& device, const ByteVector& order,
                               Duration restart_delay = 10s) {
    ASSERT_TRUE(device.get_node().submit_order(order));
    mesh.run_for(restart_delay);
    corrupt_record(device, order);
    device.restart_node();
  }
  /// `device` has lost the order that revokes the leaf.
  void expect_leaf_refused(NodeDevice& device) {
    ASSERT_TRUE(leaf.get_node().send_message(pump.id, to_bytes("stolen")));
    for (int boot = 0; boot < 2; ++boot) {
      std::ignore = pump.get_node().send_message(leaf.id, to_bytes("command"));
      mesh.run_for(120s);
      EXPECT_FALSE(pump.get_node().read_inbox({}));
      EXPECT_FALSE(leaf.get_node().read_inbox({}));
      EXPECT_TRUE(device.get_status().is_missing_orders);
      device.restart_node();
    }
  }
  /// `device` takes the key of `witness`, which has other orders.
  void abandon_order(NodeDevice& device, NodeDevice& witness) {
    for (const std::uint32_t id : {100, 101, 102})
      ASSERT_TRUE(witness.get_node().submit_order(mesh.sign_revocation(NodeId{id})));
    mesh.connect_devices(pump.id, relay.id);
    mesh.run_for(120s);
    ASSERT_EQ(device.get_status().key_commitment, witness.get_status().key_commitment);
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& relay = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
  NodeDevice& leaf = mesh.add_device<NodeDevice>(NodeId{5002}, {relay.id});
};
INSTANTIATE_TEST_SUITE_P(LostIdCounts, AbandonedOrderTest, testing::Values(1, 2, 3));

TEST_P(AbandonedOrderTest, PumpRefusesTheThiefBehindARelay) {
  store_and_corrupt_order(pump, sign_order(leaf.id));
  abandon_order(pump, relay);
  expect_leaf_refused(pump);
  ASSERT_TRUE(relay.get_node().send_message(pump.id, to_bytes("honest")));
  mesh.run_for(60s);
  EXPECT_TRUE(pump.get_node().read_inbox({}));
}

TEST_P(AbandonedOrderTest, RestartRightAfterTheOrderKeepsItsIds) {
  store_and_corrupt_order(pump, sign_order(leaf.id), 300ms);
  abandon_order(pump, relay);
  expect_leaf_refused(pump);
}

TEST_P(AbandonedOrderTest, RestartRightAfterALaterOrderKeepsItsIds) {
  mesh.disconnect_devices(relay.id, leaf.id);
  const ByteVector order = sign_order(leaf.id);
  ASSERT_TRUE(relay.get_node().submit_order(order));
  mesh.run_for(10s);
  std::vector<NodeId> ids;
  while (ids.size() < 1000) ids.push_back(static_cast<NodeId>(100'000 + ids.size()));
  const ByteVector later_order = mesh.authority.sign_revocation(ids)->bytes;
  ASSERT_TRUE(pump.get_node().submit_order(later_order));
  ASSERT_TRUE(relay.get_node().submit_order(later_order));
  mesh.run_for(300ms);
  corrupt_record(relay, order);
  relay.restart_node();
  abandon_order(relay, pump);
  mesh.connect_devices(relay.id, leaf.id);
  expect_leaf_refused(relay);
}

TEST_P(AbandonedOrderTest, RestartBeforeTheKeyOfTheOrderKeepsItsIds) {
  mesh.disconnect_devices(relay.id, leaf.id);
  const ByteVector order = sign_order(leaf.id);
  relay.receive_frame(encode_order_broadcast(
      pump.id, {static_cast<Epoch>(GetParam()), {parse_order(order)->id, 0}, order}));
  mesh.run_for(100ms);
  ASSERT_TRUE(relay.get_revocation_log().is_revoked(leaf.id));
  ASSERT_FALSE(relay.get_status().key_commitment);
  corrupt_record(relay, order);
  relay.restart_node();
  abandon_order(relay, pump);
  mesh.connect_devices(relay.id, leaf.id);
  expect_leaf_refused(relay);
}

TEST_P(AbandonedOrderTest, OrderWhoseSumsAreLostTooIsNeverAbandoned) {
  const ByteVector order = sign_order(leaf.id);
  ASSERT_TRUE(pump.get_node().submit_order(order));
  mesh.run_for(10s);
  ByteBuffer<8> sum;
  Writer(sum).write_u64(pump.get_revocation_log().compute_wide_checksum().get_sum(leaf.id));
  corrupt_record(pump, order);
  // The first copy is in the wide checksum. The key's record has the second.
  corrupt_record(pump, sum);
  pump.restart_node();
  for (const std::uint32_t id : {100, 101, 102})
    ASSERT_TRUE(relay.get_node().submit_order(mesh.sign_revocation(NodeId{id})));
  mesh.connect_devices(pump.id, relay.id);
  expect_leaf_refused(pump);

  ASSERT_TRUE(relay.get_node().submit_order(order));
  mesh.run_for(60s);
  EXPECT_EQ(pump.get_status().key_commitment, relay.get_status().key_commitment);
}

TEST_P(AbandonedOrderTest, ThiefThatLinksWhileTheNodeWaitsGetsNoKey) {
  mesh.disconnect_devices(relay.id, leaf.id);
  store_and_corrupt_order(relay, sign_order(leaf.id));
  mesh.connect_devices(relay.id, leaf.id);
  mesh.run_for(10s);
  abandon_order(relay, pump);
  ASSERT_TRUE(leaf.get_node().send_message(pump.id, to_bytes("stolen")));
  mesh.run_for(120s);
  EXPECT_NE(leaf.get_status().key_commitment, relay.get_status().key_commitment);
  EXPECT_FALSE(pump.get_node().read_inbox({}));
}

TEST_P(AbandonedOrderTest, OrderReturnsFromANeighborInTheBucketOfItsIds) {
  mesh.disconnect_devices(relay.id, leaf.id);
  const NodeId stolen_id = find_id_in_bucket(leaf.id, 6000);
  const ByteVector order = sign_order(stolen_id);
  ASSERT_TRUE(leaf.get_node().submit_order(order));
  store_and_corrupt_order(relay, order);
  abandon_order(relay, pump);
  mesh.connect_devices(relay.id, leaf.id);
  ASSERT_TRUE(leaf.get_node().send_message(pump.id, to_bytes("honest")));
  mesh.run_for(60s);
  EXPECT_TRUE(pump.get_revocation_log().is_revoked(stolen_id));
  EXPECT_TRUE(pump.get_node().read_inbox({}));
  EXPECT_FALSE(relay.get_status().is_missing_orders);
}

using SuspectedIdTest = AbandonedOrderTest;
INSTANTIATE_TEST_SUITE_P(LostIdCounts, SuspectedIdTest, testing::Values(3));

TEST_P(SuspectedIdTest, RelayForwardsNoCommandToTheThief) {
  // The order must not be able to name the pump, which is the witness.
  std::uint32_t thief_id = 7000;
  while (IdChecksum::get_bucket(NodeId{thief_id}) == IdChecksum::get_bucket(pump.id)) ++thief_id;
  auto& thief = mesh.add_device<NodeDevice>(NodeId{thief_id});
  mesh.disconnect_devices(relay.id, leaf.id);
  store_and_corrupt_order(relay, sign_order(thief.id));
  abandon_order(relay, pump);
  mesh.connect_devices(relay.id, leaf.id);
  mesh.connect_devices(leaf.id, thief.id);
  std::ignore = pump.get_node().send_message(thief.id, to_bytes("command"));
  mesh.run_for(120s);
  EXPECT_FALSE(thief.get_node().read_inbox({}));
}

TEST_P(SuspectedIdTest, HonestIdOfTheBucketTakesALongerPathAroundTheRelay) {
  auto& honest = mesh.add_device<NodeDevice>(find_id_in_bucket(leaf.id, 900'000), {leaf.id});
  mesh.disconnect_devices(relay.id, leaf.id);
  std::uint32_t thief_id = 7000;
  while (WideIdChecksum::get_bucket(NodeId{thief_id}) != WideIdChecksum::get_bucket(honest.id))
    ++thief_id;
  auto& junction = mesh.add_device<NodeDevice>(NodeId{10}, {relay.id, honest.id});
  mesh.disconnect_devices(relay.id, junction.id);
  store_and_corrupt_order(relay, sign_order(NodeId{thief_id}));
  abandon_order(relay, pump);
  mesh.connect_devices(relay.id, junction.id);
  mesh.run_for(60s);
  mesh.add_device<NodeDevice>(NodeId{11}, {pump.id});
  mesh.add_device<NodeDevice>(NodeId{12}, {NodeId{11}});
  mesh.add_device<NodeDevice>(NodeId{13}, {NodeId{12}, junction.id});
  mesh.run_for(60s);
  ASSERT_TRUE(honest.get_node().send_message(pump.id, to_bytes("honest")));
  mesh.run_for(60s);
  EXPECT_TRUE(pump.get_node().read_inbox({}));
}

using IdentifiedIdTest = AbandonedOrderTest;
INSTANTIATE_TEST_SUITE_P(LostIdCounts, IdentifiedIdTest, testing::Values(1));

TEST_P(IdentifiedIdTest, OtherIdsOfTheBucketAreServedAfterNewerOrdersAndRestarts) {
  store_and_corrupt_order(pump, sign_order(find_id_in_bucket(leaf.id, 6000)));
  abandon_order(pump, relay);
  for (std::uint32_t index = 1; index <= 12; ++index) {
    const NodeId id = find_id_in_bucket(leaf.id, 10'000 * index);
    ASSERT_TRUE(relay.get_node().submit_order(mesh.sign_revocation(id)));
    mesh.run_for(10s);
    pump.restart_node();
    mesh.run_for(20s);
  }
  EXPECT_TRUE(pump.get_revocation_log().is_excluded(find_id_in_bucket(leaf.id, 6000)));
  ASSERT_TRUE(leaf.get_node().send_message(pump.id, to_bytes("honest")));
  mesh.run_for(60s);
  EXPECT_TRUE(pump.get_node().read_inbox({}));
}

TEST_P(IdentifiedIdTest, RelayForwardsNothingForTheThief) {
  auto& thief = mesh.add_device<NodeDevice>(find_id_in_bucket(leaf.id, 6000));
  mesh.disconnect_devices(relay.id, leaf.id);
  store_and_corrupt_order(relay, sign_order(thief.id));
  abandon_order(relay, pump);
  mesh.connect_devices(relay.id, leaf.id);
  mesh.connect_devices(leaf.id, thief.id);
  ASSERT_TRUE(thief.get_node().send_message(pump.id, to_bytes("stolen")));
  mesh.run_for(120s);
  ASSERT_EQ(thief.get_status().key_commitment, pump.get_status().key_commitment);
  EXPECT_FALSE(pump.get_node().read_inbox({}));
}

TEST_F(StateFloorTest, RevokedPumpGetsNoReadingAfterTheLossOfItsOrderAndOfTheKey) {
  isolate_thief();
  mesh.disconnect_devices(pump.id, relay.id);
  const ByteVector order = mesh.sign_revocation(pump.id);
  ASSERT_TRUE(relay.get_node().submit_order(order));
  send_reading(relay);
  corrupt_record(relay, order);
  corrupt_record(relay, relay.get_status().state.digest);
  relay.forget_observed_state();
  relay.restart_node();
  mesh.connect_devices(pump.id, relay.id);
  mesh.run_for(120s);
  ASSERT_EQ(relay.get_status().key_commitment, pump.get_status().key_commitment);
  EXPECT_THAT(list_reading_sources(), testing::IsEmpty());
}

/// The pump alone has the order that revokes the thief, and a key record as 0.1.0 wrote it.
class FirstReleaseFloorTest : public StateFloorTest {
 protected:
  /// The order revokes `id_count` consecutive ids, from the thief's on.
  explicit FirstReleaseFloorTest(std::uint32_t id_count = 1)
      : order(sign_id_range(to_underlying(thief.id), id_count)) {
    isolate_thief();
    mesh.disconnect_devices(pump.id, relay.id);
    submit_at_pump(order);
    PageMap pages(pump.flash);
    const StoredKey stored = KeyStore(pages).load_key().value();
    for (std::size_t index = 0; index < kKeyRegion.page_count; ++index) {
      while (pages.step_erase(kKeyRegion.first_page + index) != EraseProgress::kComplete) {
      }
    }
    ByteBuffer<kMaxRecordPayloadBytes> payload(stored.key);
    Writer(payload).write_u24(to_underlying(stored.epoch)).write_bytes(stored.state_digest);
    EXPECT_TRUE(RecordLog(pages, kKeyRegion, 1).append_record(RecordType::kEpochKey, payload));
  }

  ByteVector sign_id_range(std::uint32_t first_id, std::uint32_t id_count) {
    std::vector<NodeId> ids;
    while (ids.size() < id_count) ids.push_back(static_cast<NodeId>(first_id + ids.size()));
    return mesh.authority.sign_revocation(ids)->bytes;
  }
  void upgrade_with_corrupt_order() {
    corrupt_record(pump, order);
    pump.restart_node();
    mesh.connect_devices(pump.id, relay.id);
    mesh.connect_devices(thief.id, relay.id);
  }
  void submit_at_relay(const Result<SignedOrder>& signed_order) {
    ASSERT_TRUE(relay.get_node().submit_order(signed_order->bytes));
    mesh.run_for(10s);
  }
  void revoke_other_ids() {
    for (std::uint32_t id = 100; id < 110; ++id)
      submit_at_relay(mesh.authority.sign_revocation(std::array{NodeId{id}}));
  }
  void expect_thief_refused() {
    send_reading(thief);
    for (int boot = 0; boot < 2; ++boot) {
      mesh.run_for(120s);
      EXPECT_THAT(list_reading_sources(), testing::IsEmpty());
      EXPECT_TRUE(pump.get_status().is_missing_orders);
      pump.restart_node();
    }
  }

  Authority earlier_copy = mesh.authority;
  ByteVector order;
};

class FirstReleaseRemnantTest : public FirstReleaseFloorTest {
 protected:
  FirstReleaseRemnantTest() : FirstReleaseFloorTest(20) { downgrade_order_pages(pump.flash); }
};

TEST_F(FirstReleaseRemnantTest, CorruptOrderOutlastsNewerOrdersAndRestarts) {
  upgrade_with_corrupt_order();
  submit_at_relay(mesh.authority.sign_rotation());
  expect_thief_refused();
  sign_id_range(100, 20);
  submit_at_relay(mesh.authority.sign_cumulative_rotation());
  expect_recovery(pump);
}

TEST_F(FirstReleaseFloorTest, RotationsDoNotHideACorruptOrder) {
  upgrade_with_corrupt_order();
  for (int rotation = 0; rotation < 2; ++rotation) submit_at_relay(mesh.authority.sign_rotation());
  submit_at_relay(mesh.authority.sign_revocation(std::array{NodeId{100}}));
  expect_thief_refused();
  ASSERT_TRUE(relay.get_node().submit_order(order));
  expect_recovery(pump);
}

TEST_F(FirstReleaseFloorTest, OnlyACurrentCumulativeOrderWithFurtherIdsEndsTheWait) {
  upgrade_with_corrupt_order();
  revoke_other_ids();
  expect_thief_refused();
  submit_at_relay(earlier_copy.sign_cumulative_rotation());
  EXPECT_FALSE(pump.get_status().key_commitment);
  submit_at_relay(mesh.authority.sign_cumulative_rotation(2));
  expect_recovery(pump);
}

TEST_F(FirstReleaseFloorTest, CumulativeOrderThatDoesNotRaiseTheEpochProvesNothing) {
  upgrade_with_corrupt_order();
  submit_at_relay(earlier_copy.sign_cumulative_rotation());
  submit_at_relay(earlier_copy.sign_rotation());
  expect_thief_refused();
}

TEST_F(FirstReleaseFloorTest, CumulativeOrderOfAnOutdatedCopyDoesNotEndTheWait) {
  upgrade_with_corrupt_order();
  for (int rotation = 0; rotation < 2; ++rotation) ASSERT_TRUE(earlier_copy.sign_rotation());
  ASSERT_TRUE(earlier_copy.sign_revocation(std::array{NodeId{200}, NodeId{201}}));
  submit_at_relay(earlier_copy.sign_cumulative_rotation());
  expect_thief_refused();
  submit_at_relay(mesh.authority.sign_cumulative_rotation(4));
  expect_recovery(pump);
}

TEST_F(FirstReleaseFloorTest, LostIdIsFoundAmongNewerIdsThatTheNodeHasNeverHad) {
  upgrade_with_corrupt_order();
  for (std::uint32_t id = 100; id < 400; ++id)
    ASSERT_TRUE(mesh.authority.sign_revocation(std::array{NodeId{id}}));
  submit_at_relay(mesh.authority.sign_cumulative_rotation());
  expect_recovery(pump);
}

TEST_F(FirstReleaseFloorTest, ProofSurvivesAStopBetweenTheCumulativeOrderAndItsKey) {
  corrupt_record(pump, order);
  ASSERT_TRUE(mesh.authority.sign_revocation(std::array{NodeId{100}, NodeId{101}}));
  PageMap pages(pump.flash);
  struct : Observer {
  } observer;
  RevocationLog log(pages, mesh.crypto, mesh.authority.get_root_key(), observer);
  ASSERT_TRUE(log.add_order(mesh.authority.sign_cumulative_rotation()->bytes));
  pump.restart_node();
  EXPECT_FALSE(pump.get_status().is_missing_orders);
}

TEST_F(FirstReleaseFloorTest, OrderFromAfterTheKeyIsNoLoss) {
  // Each order covers the one before it.
  for (const std::uint32_t id : {100, 101}) {
    PageMap pages(pump.flash);
    struct : Observer {
    } observer;
    RevocationLog log(pages, mesh.crypto, mesh.authority.get_root_key(), observer);
    ASSERT_TRUE(
        log.add_order(mesh.authority.sign_revocation(std::array{thief.id, NodeId{id}})->bytes));
  }
  pump.restart_node();
  EXPECT_FALSE(pump.get_status().is_missing_orders);
  expect_recovery(pump);
}

TEST_F(FirstReleaseFloorTest, IntactUpgradeKeepsTheKeyAndRecordsTheIds) {
  const auto commitment = pump.get_status().key_commitment;
  pump.restart_node();
  EXPECT_EQ(pump.get_status().key_commitment, commitment);
  PageMap pages(pump.flash);
  EXPECT_TRUE(KeyStore(pages).load_key().value().has_id_summary);
  upgrade_with_corrupt_order();
  revoke_other_ids();
  expect_thief_refused();
}

TEST_F(StateFloorTest, FailedWipeOfAnEarlierKeyIsRetriedWithoutAnOrder) {
  submit_at_pump(mesh.sign_revocation(NodeId{99}));
  // Each attempt whose write fails destroys at most one of these keys.
  PageMap pages(relay.flash);
  RecordLog log(pages, kKeyRegion, 1);
  Record current = log.find_record(0).value();
  while (current.type != RecordType::kEpochKey)
    current = log.find_record(current.get_end()).value();
  auto earlier = current.payload;
  earlier[0] ^= 1;
  for (int count = 0; count < 4; ++count) ASSERT_TRUE(log.append_record(current.type, earlier));
  ASSERT_TRUE(log.append_record(current.type, current.payload));
  const auto has_earlier_key = [&] {
    const ByteVector image = read_region(relay.flash, {0, kFlashPageCount});
    const ByteView key = ByteView(earlier).first(sizeof(SymmetricKey));
    return std::search(image.begin(), image.end(), key.begin(), key.end()) != image.end();
  };

  relay.flash.inject_io_errors(0, UINT32_MAX);
  relay.restart_node();
  mesh.run_for(5s);
  ASSERT_TRUE(has_earlier_key());
  relay.flash.inject_io_errors(0, 0);
  mesh.run_for(30s);
  EXPECT_FALSE(has_earlier_key());
  EXPECT_EQ(relay.get_status().key_commitment, pump.get_status().key_commitment);
}

TEST_F(StateFloorTest, EverySubmittedOrderIsRetried) {
  set_pump_writes_failing(true);
  for (const std::uint32_t id : {100, 101, 102}) {
    ASSERT_FALSE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{id})));
    mesh.run_for(2s);
  }
  set_pump_writes_failing(false);
  mesh.run_for(30s);
  EXPECT_EQ(relay.get_status().state.revoked_count, 3U);
  EXPECT_EQ(relay.get_status().key_commitment, pump.get_status().key_commitment);
}

TEST_F(StateFloorTest, SubmittedOrderOfSeveralChunksIsRetried) {
  std::vector ids{thief.id};
  while (ids.size() < 200) ids.push_back(static_cast<NodeId>(6000 + ids.size()));
  set_pump_writes_failing(true);
  ASSERT_FALSE(pump.get_node().submit_order(mesh.authority.sign_revocation(ids)->bytes));
  set_pump_writes_failing(false);
  mesh.run_for(50s);
  EXPECT_EQ(pump.get_status().key_commitment, relay.get_status().key_commitment);
  EXPECT_EQ(relay.get_status().state.revoked_count, ids.size());
}

TEST_F(StateFloorTest, NodeHasNoKeyUntilItGetsARefusedLargeOrderAgain) {
  std::vector ids{thief.id};
  while (ids.size() < 4000) ids.push_back(static_cast<NodeId>(100 + ids.size()));
  const ByteVector order = mesh.authority.sign_revocation(ids)->bytes;
  set_pump_writes_failing(true);
  ASSERT_FALSE(pump.get_node().submit_order(order));
  set_pump_writes_failing(false);
  send_reading(thief);
  send_reading(relay);
  mesh.run_for(100s);
  EXPECT_FALSE(pump.get_status().key_commitment);
  ASSERT_TRUE(relay.get_node().submit_order(order));
  expect_recovery(pump);
  EXPECT_THAT(list_reading_sources(), testing::ElementsAre(relay.id));
}

TEST_F(StateFloorTest, RefusedOrderTakesEffectWithItsLastChunk) {
  std::vector ids{thief.id};
  while (ids.size() < 50) ids.push_back(static_cast<NodeId>(100 + ids.size()));
  const ByteVector order = mesh.authority.sign_revocation(ids)->bytes;
  const OrderHead head = parse_order(order).value();
  relay.flash.inject_io_errors(0, UINT32_MAX);
  for (const std::size_t index : {0, 1}) {
    EXPECT_TRUE(relay.get_status().key_commitment);
    relay.receive_frame(encode_order_broadcast(
        pump.id, {Epoch{}, {head.id, index}, head.get_layout().get_chunk(order, index)}));
    mesh.run_for(30s);
  }
  EXPECT_FALSE(relay.get_status().key_commitment);
  relay.flash.inject_io_errors(0, 0);
  expect_recovery(relay);
}

TEST_F(StateFloorTest, PumpWithAnEmptyFlashTakesItsFloorFromItsDatabase) {
  isolate_thief();
  submit_at_pump(mesh.sign_revocation(thief.id));
  send_reading(relay);
  mesh.disconnect_devices(pump.id, relay.id);
  mesh.connect_devices(pump.id, thief.id);
  pump.flash = {};
  pump.restart_node();
  send_reading(thief);
  mesh.run_for(60s);
  EXPECT_FALSE(pump.get_status().key_commitment);
  expect_recovery(pump);
  EXPECT_THAT(list_reading_sources(), testing::ElementsAre(relay.id));
}

TEST_F(StateFloorTest, SubmittedOrderExcludesWhileWritesFailAndIsStoredLater) {
  send_reading(thief);
  set_pump_writes_failing(true);
  send_reading(thief);
  EXPECT_EQ(pump.get_node().submit_order(mesh.sign_revocation(thief.id)),
            tl::unexpected(OrderError::kStorageFailure));
  EXPECT_EQ(pump.get_node().send_message(thief.id, to_bytes("command")),
            tl::unexpected(SendError::kDestinationRevoked));
  send_reading(thief);
  send_reading(relay);
  set_pump_writes_failing(false);
  expect_recovery(pump);
  EXPECT_THAT(list_reading_sources(), testing::ElementsAre(thief.id, relay.id));
}

/// The parameter is the number of ids in the order. The thief's is the last.
class UnstoredOrderTest : public StateFloorTest,
                          public testing::WithParamInterface<std::uint32_t> {};
INSTANTIATE_TEST_SUITE_P(IdCounts, UnstoredOrderTest, testing::Values(1, 200));

TEST_P(UnstoredOrderTest, ReceivedOrderIsStoredAfterItsSenderIsGone) {
  mesh.disconnect_devices(thief.id, pump.id);
  set_pump_writes_failing(true);
  std::vector<NodeId> ids;
  while (ids.size() < GetParam()) ids.push_back(static_cast<NodeId>(100 + ids.size()));
  ASSERT_TRUE(relay.get_node().submit_order(mesh.authority.sign_revocation(ids)->bytes));
  mesh.run_for(10s);
  ASSERT_FALSE(pump.get_status().key_commitment);
  mesh.disconnect_devices(relay.id, pump.id);
  set_pump_writes_failing(false);
  mesh.run_for(30s);
  EXPECT_EQ(pump.get_status().state.revoked_count, GetParam());
  EXPECT_TRUE(pump.get_status().key_commitment);
}

TEST_P(UnstoredOrderTest, OrderFromANeighborExcludesWhileWritesFail) {
  send_reading(thief);
  send_reading(relay);
  mesh.disconnect_devices(thief.id, relay.id);
  set_pump_writes_failing(true);
  send_reading(thief);
  send_reading(relay);
  std::vector ids{thief.id};
  while (ids.size() < GetParam()) ids.push_back(static_cast<NodeId>(100 + ids.size()));
  ASSERT_TRUE(relay.get_node().submit_order(mesh.authority.sign_revocation(ids)->bytes));
  mesh.run_for(10s);
  EXPECT_FALSE(pump.get_status().key_commitment);
  pump.get_pump_store().set_disk_full(false);  // The flash recovers later than the database.
  send_reading(thief);
  set_pump_writes_failing(false);
  expect_recovery(pump);
  EXPECT_THAT(list_reading_sources(), testing::ElementsAre(thief.id, relay.id, relay.id));
}

}  // namespace
}  // namespace fieldmesh::test
