// Packed orders, and states with more ids than one order holds.
#include <gtest/gtest.h>

#include <random>

#include "support/storage/revocation_fixture.h"

namespace fieldmesh {
namespace {

class LargeStateTest : public testing::Test {
 protected:
  /// Draws ids that `model` lacks.
  Revocations draw_ids(std::size_t id_count, std::uint32_t max_id = kIndexedIdLimit - 1) {
    Revocations order;
    while (order.ids.size() < id_count) {
      const NodeId id{std::uniform_int_distribution<std::uint32_t>(1, max_id)(random)};
      if (!model.ids.contains(id)) order.ids.insert(id);
    }
    return order;
  }
  void apply_order(const Revocations& order) {
    ASSERT_EQ(node->receive_order(order.sign_packed_order()), OrderOutcome::kApplied);
    model.merge_from(order);
  }
  /// As KeyManager does with the records of the key store.
  void restart_node(const StateFloor& floor, const IdChecksum& checksum,
                    const WideIdChecksum& wide_checksum) {
    node.emplace(flash);
    node->log.raise_floor(floor, checksum);
    node->log.await_ids(wide_checksum, /*is_abandoned=*/false);
  }
  void corrupt_order(const Revocations& order) {
    const auto bytes = order.sign_packed_order();
    std::vector<std::uint8_t> image(kFlashPageCount * kFlashPageBytes);
    flash.read_bytes(0, image);
    const auto match = std::search(image.begin(), image.end(), bytes.begin(), bytes.begin() + 80);
    ASSERT_NE(match, image.end());
    flash.corrupt_byte(match - image.begin() + 30, 1);
  }

  std::mt19937 random{1};
  MemoryFlash flash;
  std::optional<ObservedLog> node{std::in_place, flash};
  Revocations model;
};

TEST_F(LargeStateTest, PackedOrdersOfAnyDensityHaveExactlyTheirIds) {
  for (const std::uint32_t max_id : {9000U, 40'000U, kIndexedIdLimit + 5000, kMaxNodeId}) {
    for (const std::size_t id_count : {31, 33, 90, 279, 280, 2000}) {
      Revocations order = draw_ids(id_count, max_id);
      order.ids.insert(NodeId{max_id});
      apply_order(order);
      ASSERT_TRUE(model.matches_state(node->log.get_state())) << max_id << ' ' << id_count;
    }
  }
  EXPECT_EQ(std::set(node->reported_ids.begin(), node->reported_ids.end()), model.ids);
  EXPECT_EQ(node->reported_ids.size(), model.ids.size());
  node.emplace(flash);
  EXPECT_TRUE(model.matches_state(node->log.get_state()));
  NodeId previous = kNoNode;
  for (const NodeId id : model.ids) {
    ASSERT_EQ(node->log.find_next_revoked(previous), id);
    ASSERT_TRUE(node->log.is_revoked(id));
    const NodeId neighbor{to_underlying(id) - 1};
    ASSERT_EQ(node->log.is_revoked(neighbor), model.ids.contains(neighbor));
    previous = id;
  }
  EXPECT_EQ(node->log.find_next_revoked(previous), std::nullopt);
}

TEST_F(LargeStateTest, PackedOrderReplacesTheOrdersThatItCovers) {
  ASSERT_EQ(node->receive_order(make_id_range(500'000, 700, 9).sign_order()),
            OrderOutcome::kApplied);
  model = make_id_range(500'000, 700, 9);
  apply_order(draw_ids(3000, 600'000));
  Revocations cumulative = model;
  apply_order(draw_ids(400, 600'000));
  cumulative.merge_from(draw_ids(1));
  apply_order(cumulative);
  EXPECT_EQ(node->log.get_order_count(), 2U);
  EXPECT_EQ(ObservedLog(flash).log.get_order_count(), 2U);
}

TEST_F(LargeStateTest, RefusesSignedChunksThatDoNotDecodeToTheIdCount) {
  const Revocations order = make_id_range(1, 600, 3);
  const std::vector ids(order.ids.begin(), order.ids.end());
  std::vector<std::uint8_t> buffer(ids.size() * kRevokedIdBytes);
  const std::size_t size = pack_order_ids(ids, buffer).size();
  // The first id, its index, the id count and the Rice parameter of the first packed chunk.
  for (const auto& [offset, value] :
       {std::pair{2, 0}, {4, 25}, {5, 0}, {5, 200}, {6, 23}, {6, 24}}) {
    std::vector words(buffer.data(), buffer.data() + size);
    words[offset] = static_cast<std::uint8_t>(value);
    const OrderContents contents{.ids = ids, .packed_words = words};
    std::vector<std::uint8_t> bytes(contents.get_layout().get_total_size());
    encode_order(test_crypto, kTestRoot, contents, bytes);
    EXPECT_EQ(node->log.add_order(bytes), tl::unexpected(OrderError::kMalformed)) << offset;
  }
  EXPECT_EQ(node->log.get_state().epoch, Epoch{0});
}

TEST_F(LargeStateTest, PreviewAndDigestFollowTheDefinitionAcrossTheChainLimit) {
  apply_order(draw_ids(kMaxChainedIdCount - 4));
  for (const std::uint32_t max_id : {9000U, kMaxNodeId, 9000U, kMaxNodeId, kIndexedIdLimit}) {
    Revocations order = draw_ids(2, max_id);
    order.rotation_count = model.rotation_count + 1;
    const auto bytes = order.sign_order();
    const RevocationState preview = node->log.preview_state(parse_order(bytes).value());
    apply_order(order);
    EXPECT_TRUE(model.matches_state(preview));
    EXPECT_TRUE(model.matches_state(node->log.get_state()));
  }
}

TEST_F(LargeStateTest, HoldsTheMostIdsAndReadsLittleForOneMore) {
  while (model.ids.size() + kMaxOrderIdCount <= kMaxRevokedCount) apply_order(draw_ids(8191));
  for (std::size_t count = 0; count < 7; ++count) apply_order(draw_ids(1));
  finish_maintenance(node->log);
  const std::uint64_t read_byte_count = flash.get_counters().read_byte_count;
  apply_order(draw_ids(1));
  EXPECT_LT(flash.get_counters().read_byte_count - read_byte_count, 3 * kFlashPageBytes);
  EXPECT_EQ(model.ids.size(), kMaxRevokedCount);
  EXPECT_EQ(node->log.add_order(draw_ids(1).sign_order()),
            tl::unexpected(OrderError::kLimitExceeded));
  EXPECT_FALSE(node->log.has_lost_orders());
  EXPECT_TRUE(model.matches_state(ObservedLog(flash).log.get_state()));
}

TEST_F(LargeStateTest, MaintenanceFindsAnOldCorruptOrderAfterANewOne) {
  const Revocations oldest = draw_ids(100);
  apply_order(oldest);
  for (int count = 0; count < 3; ++count) apply_order(draw_ids(8000));
  finish_maintenance(node->log);
  corrupt_order(oldest);
  apply_order(draw_ids(1));
  EXPECT_TRUE(model.matches_state(node->log.get_state()));
  finish_maintenance(node->log);
  EXPECT_TRUE(node->log.has_lost_orders());
  ASSERT_EQ(node->receive_order(oldest.sign_packed_order()), OrderOutcome::kApplied);
  EXPECT_FALSE(node->log.has_lost_orders());
}

TEST_F(LargeStateTest, OrderWhoseCompactionFindsCorruptionCountsOnlyTheIntactIds) {
  const Revocations oldest = draw_ids(100);
  apply_order(oldest);
  for (int count = 0; count < 3; ++count) apply_order(draw_ids(8000));
  finish_maintenance(node->log);
  corrupt_order(oldest);
  const std::uint32_t load_count = node->log.get_load_count();
  // Each order covers the previous one, and no maintenance runs, so one of them has to compact.
  Revocations repeated = draw_ids(4000);
  for (int count = 0; count < 100 && node->log.get_load_count() == load_count; ++count) {
    repeated.merge_from(draw_ids(1));
    ASSERT_EQ(node->log.add_order(repeated.sign_packed_order()), OrderOutcome::kApplied);
    model.merge_from(repeated);
  }
  ASSERT_NE(node->log.get_load_count(), load_count);
  EXPECT_EQ(node->log.get_state().revoked_count, model.ids.size() - oldest.ids.size());
  EXPECT_TRUE(node->log.has_lost_orders());
  ASSERT_EQ(node->receive_order(oldest.sign_packed_order()), OrderOutcome::kApplied);
  EXPECT_TRUE(model.matches_state(node->log.get_state()));
  EXPECT_FALSE(node->log.has_lost_orders());
}

class LargeStateLossTest : public LargeStateTest,
                           public testing::WithParamInterface<std::size_t> {};

TEST_P(LargeStateLossTest, NewerIdsDoNotHideACorruptOrderAndItsReturnEndsTheWait) {
  const Revocations lost = draw_ids(GetParam());
  apply_order(lost);
  for (int count = 0; count < 5; ++count) apply_order(draw_ids(8000));
  const StateFloor floor = node->log.get_floor();
  const IdChecksum checksum = node->log.get_id_checksum();
  const WideIdChecksum wide_checksum = node->log.compute_wide_checksum();
  corrupt_order(lost);
  restart_node(floor, checksum, wide_checksum);
  apply_order(draw_ids(GetParam() + 100));
  ASSERT_GT(node->log.get_state().epoch, floor.epoch);
  restart_node(floor, checksum, node->log.compute_wide_checksum());

  EXPECT_TRUE(node->log.has_lost_orders());
  for (const NodeId id : lost.ids) {
    ASSERT_TRUE(node->log.may_be_revoked(id) && node->log.may_have_lost_id(id));
  }
  ASSERT_EQ(node->receive_order(lost.sign_packed_order()), OrderOutcome::kApplied);
  EXPECT_FALSE(node->log.is_missing_orders());
  EXPECT_TRUE(model.matches_state(node->log.get_state()));
}

INSTANTIATE_TEST_SUITE_P(IdCounts, LargeStateLossTest, testing::Values(1, 300, 6000));

TEST_F(LargeStateTest, OrderFromAfterTheChecksumIsNoLoss) {
  for (int count = 0; count < 4; ++count) apply_order(draw_ids(8000));
  const StateFloor floor = node->log.get_floor();
  const IdChecksum checksum = node->log.get_id_checksum();
  const WideIdChecksum wide_checksum = node->log.compute_wide_checksum();
  apply_order(draw_ids(kMaxOrderIdCount));
  restart_node(floor, checksum, wide_checksum);
  EXPECT_FALSE(node->log.is_missing_orders());
}

}  // namespace
}  // namespace fieldmesh
