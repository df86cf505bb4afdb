#include <gmock/gmock.h>

#include "support/storage/revocation_fixture.h"

namespace fieldmesh {
namespace {

using testing::ElementsAre;

static_assert(sizeof(RevocationLog) <= 6000 + 2 * sizeof(WideIdChecksum) + sizeof(DutyLog));
static_assert(sizeof(DutyLog) <= 1400);

class RevocationLogTest : public testing::Test {
 protected:
  void apply_order(const Revocations& revocations) {
    ASSERT_EQ(node.receive_order(revocations.sign_order()), OrderOutcome::kApplied);
    model.merge_from(revocations);
  }
  void expect_model_state() {
    EXPECT_TRUE(model.matches_state(log.get_state()));
    EXPECT_TRUE(model.matches_state(ObservedLog(flash).log.get_state()));
  }

  MemoryFlash flash;
  ObservedLog node{flash};
  RevocationLog& log = node.log;
  Revocations model;
};

TEST_F(RevocationLogTest, MergesOrdersAndReportsEachIdOnce) {
  expect_model_state();
  apply_order({{NodeId{7}, NodeId{9}}, 2});
  apply_order({{NodeId{3}, NodeId{9}}, 1});
  expect_model_state();
  EXPECT_THAT(node.reported_ids, ElementsAre(NodeId{7}, NodeId{9}, NodeId{3}));
  EXPECT_TRUE(log.is_revoked(NodeId{3}));
  EXPECT_FALSE(log.is_revoked(NodeId{8}));
  EXPECT_EQ(log.find_next_revoked(kNoNode), NodeId{3});
  EXPECT_EQ(log.find_next_revoked(NodeId{3}), NodeId{7});
  EXPECT_EQ(log.find_next_revoked(NodeId{9}), std::nullopt);
}

TEST_F(RevocationLogTest, PreviewChangesNothing) {
  apply_order(make_id_range(10, 400));
  const Revocations revocations{{NodeId{5}}, 3};
  const auto order = revocations.sign_order();
  const RevocationState preview = log.preview_state(parse_order(order).value());
  EXPECT_EQ(log.preview_epoch(parse_order(order).value()), preview.epoch);
  expect_model_state();
  model.merge_from(revocations);
  EXPECT_TRUE(model.matches_state(preview));
}

TEST_F(RevocationLogTest, RefusedAndRedundantOrdersWriteNothing) {
  apply_order(make_id_range(1, 100));
  const auto operation_count = flash.get_counters().operation_count;
  EXPECT_EQ(log.add_order(make_id_range(1, 1).sign_order(TestRoot(2))),
            tl::unexpected(OrderError::kBadSignature));
  EXPECT_EQ(node.receive_order(make_id_range(500, 1).sign_order(TestRoot(2))),
            tl::unexpected(OrderError::kBadSignature));
  auto order = make_id_range(200, 100).sign_order();
  order.back() ^= 1U;
  EXPECT_EQ(log.add_order(order), tl::unexpected(OrderError::kUnexpectedChunk));
  order.pop_back();
  EXPECT_EQ(log.add_order(order), tl::unexpected(OrderError::kTruncated));
  EXPECT_EQ(log.add_order(make_id_range(2, 90).sign_order()), OrderOutcome::kRedundant);
  EXPECT_EQ(node.receive_order(make_id_range(1, 100).sign_order(), 1), OrderOutcome::kRedundant);
  EXPECT_EQ(flash.get_counters().operation_count, operation_count);
  expect_model_state();
}

TEST_F(RevocationLogTest, PartialOrderSurvivesWrongChunkAndYieldsToVerifiedOrder) {
  const auto order = make_id_range(1, 1000).sign_order();
  const OrderHead head = parse_order(order).value();
  ASSERT_EQ(node.receive_order(order, 3), OrderOutcome::kIncomplete);
  EXPECT_EQ(log.add_chunk(head.get_layout().get_chunk(order, 4)),
            tl::unexpected(OrderError::kUnexpectedChunk));
  EXPECT_EQ(log.get_expected_chunk().value().order_id, head.id);
  EXPECT_EQ(log.get_expected_chunk().value().chunk_index, 3U);
  EXPECT_FALSE(log.is_revoked(NodeId{1}));
  apply_order(make_id_range(5000, 1));
  EXPECT_FALSE(log.get_expected_chunk());
  expect_model_state();
}

TEST_F(RevocationLogTest, RedundantMultiChunkOrderIsReceivedOnceAndNeverLoaded) {
  apply_order(make_id_range(1, 200));
  const auto order = make_id_range(1, 100).sign_order();
  EXPECT_EQ(node.receive_order(order), OrderOutcome::kRedundant);
  EXPECT_EQ(node.receive_order(order, 1), OrderOutcome::kRedundant);
  EXPECT_EQ(ObservedLog(flash).log.get_order_count(), 1U);
}

TEST_F(RevocationLogTest, FullLogRefusesOrdersUntilCumulativeOrderCompactsIt) {
  for (std::size_t id = 1; id < kMaxStoredOrderCount; ++id) apply_order(make_id_range(id, 1));
  apply_order(make_id_range(kMaxStoredOrderCount, kMaxOrderIdCount - kMaxStoredOrderCount));
  EXPECT_EQ(log.add_order(make_id_range(kMaxOrderIdCount, 1).sign_order()),
            tl::unexpected(OrderError::kLimitExceeded));
  expect_model_state();

  apply_order(make_id_range(1, kMaxOrderIdCount));
  ASSERT_EQ(log.get_order_count(), 1U);
  EXPECT_EQ(node.read_order(0), model.sign_order());
  EXPECT_EQ(node.reported_ids.size(), kMaxOrderIdCount);
  apply_order({{}, 1});
  expect_model_state();
  for (std::uint32_t id = 1; id < 2 * kMaxOrderIdCount; ++id) {
    ASSERT_EQ(log.is_revoked(NodeId{id}), id <= kMaxOrderIdCount);
  }
}

TEST_F(RevocationLogTest, OverlappingOrdersBeyondByteLimitAreRefused) {
  apply_order(make_id_range(1, 8000));
  apply_order(make_id_range(2, 8000));
  apply_order(make_id_range(3, 8000));
  EXPECT_EQ(node.receive_order(make_id_range(4, 8000).sign_order()),
            tl::unexpected(OrderError::kLimitExceeded));
  apply_order(make_id_range(1, 8003));
  expect_model_state();
}

TEST_F(RevocationLogTest, OneIdOrderWrites23WordsAndNeverErasesAfterMaintenance) {
  apply_order(make_id_range(100'000, 500));
  for (std::uint32_t round = 1; round <= 100; ++round) {
    Revocations large = make_id_range(1000, 1000);
    large.rotation_count = round;
    apply_order(large);
    finish_maintenance(log);
    const FlashCounters before = flash.get_counters();
    apply_order(make_id_range(round, 1));
    EXPECT_THAT(flash.get_counters().written_word_count - before.written_word_count,
                testing::AnyOf(23, 23 + kPageHeaderBytes / kFlashWordBytes));
    EXPECT_EQ(flash.get_counters().erase_step_count, before.erase_step_count);
  }
  EXPECT_GE(flash.get_erase_count(kOrderRegion.first_page), 2U);
  expect_model_state();
}

TEST(OrderReplayTest, ReplayedOrdersStopCausingWritesAndDoNotBlockUsefulOrder) {
  MemoryFlash flash;
  ObservedLog node(flash);
  ASSERT_EQ(node.receive_order(make_id_range(1, 1000).sign_order()), OrderOutcome::kApplied);
  const auto replay_orders = [&] {
    for (const std::size_t id_count : {800, 900}) {
      ASSERT_EQ(node.receive_order(make_id_range(1, id_count).sign_order()),
                OrderOutcome::kRedundant);
    }
  };
  replay_orders();
  const std::uint64_t operation_count = flash.get_counters().operation_count;
  for (int count = 0; count < 10; ++count) replay_orders();
  EXPECT_EQ(flash.get_counters().operation_count, operation_count);

  const auto order = make_id_range(502, 500).sign_order();  // Only its last id is new.
  EXPECT_EQ(node.receive_order(order, OrderLayout(500).get_chunk_count()),
            OrderOutcome::kIncomplete);
  EXPECT_FALSE(node.log.get_expected_chunk());
  EXPECT_EQ(node.receive_order(order), OrderOutcome::kApplied);
}

}  // namespace
}  // namespace fieldmesh
