// Duty orders that the flash refuses, and the orders that are stored before their retry.
#include "core/epoch/order_retry.h"

#include <gmock/gmock.h>

#include "core/epoch/duty_fixture.h"
#include "support/mesh/test_mesh.h"

namespace fieldmesh::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kThiefId{10};

class OrderRetryTest : public testing::Test, public Observer {
 protected:
  OrderRetryTest() {
    restart_log();
    store_order(key.get_delegation());
  }

  void on_revocation(NodeId id) override { reported_ids.push_back(id); }
  void restart_log() { log.emplace(flash, mesh.crypto, authority.get_root_key(), *this); }

  /// Adds a single-chunk order as a neighbour would deliver it.
  void store_order(ByteView order) {
    ASSERT_EQ(log->add_head(*parse_order(order)), OrderOutcome::kApplied);
  }
  void refuse_order(ByteView order) {
    flash.inject_io_errors(0, UINT32_MAX);
    const RevocationLog::Result result = log->add_head(*parse_order(order));
    flash.inject_io_errors(0, 0);
    ASSERT_EQ(result, tl::unexpected(OrderError::kStorageFailure));
    retry.record_order(result, order, Instant{});
  }
  void retry_orders() {
    retry.retry_orders(*log, Instant{});
    EXPECT_EQ(retry.get_deadline(), kNever);
  }
  void expect_durable_revocation() {
    EXPECT_FALSE(log->has_lost_orders());
    EXPECT_EQ(std::ranges::count(reported_ids, kThiefId), 1);
    restart_log();
    EXPECT_TRUE(log->is_revoked(kThiefId));
  }
  ByteVector sign_revocation(const std::vector<NodeId>& ids) {
    return authority.sign_revocation(ids)->bytes;
  }

  TestMesh mesh;
  Authority& authority = mesh.authority;
  DelegatedKey key{authority, 3};
  MemoryFlash flash;
  std::optional<RevocationLog> log;
  OrderRetry retry;
  std::vector<NodeId> reported_ids;
};

TEST_F(OrderRetryTest, DutyIdIsRefusedAtOnceAndReportedWhenItIsStored) {
  refuse_order(key.sign_ids({10}));
  EXPECT_TRUE(log->is_revoked(kThiefId) && log->may_be_revoked(kThiefId));
  EXPECT_TRUE(log->has_lost_orders());
  EXPECT_THAT(reported_ids, IsEmpty());
  EXPECT_THAT(log->get_duty_log().get_ids(), IsEmpty()) << "it would count as an id of a void key";
  retry_orders();
  expect_durable_revocation();
}

TEST_F(OrderRetryTest, RootOrderForTheSameIdEndsTheWait) {
  refuse_order(key.sign_ids({10}));
  store_order(sign_revocation({kThiefId}));
  EXPECT_FALSE(log->has_lost_orders());
  retry_orders();
  expect_durable_revocation();
}

TEST_F(OrderRetryTest, HigherEpochWithoutTheIdDoesNotEndTheWait) {
  refuse_order(key.sign_ids({10}));
  store_order(sign_revocation({NodeId{20}, NodeId{21}}));
  EXPECT_TRUE(log->has_lost_orders()) << "the thief gets the key of this state";
  retry_orders();
  expect_durable_revocation();
}

TEST_F(OrderRetryTest, SecondRefusedOrderIsAwaitedToo) {
  const ByteVector first_order = key.sign_ids({11});
  refuse_order(first_order);
  refuse_order(key.sign_ids({10}));
  store_order(first_order);
  EXPECT_TRUE(log->has_lost_orders() && log->is_revoked(kThiefId));
  retry_orders();
  expect_durable_revocation();
}

TEST_F(OrderRetryTest, OrderIsStoredAfterItsKeyIsRetired) {
  refuse_order(key.sign_ids({10}));
  store_order(authority.sign_delegation({})->bytes);
  EXPECT_TRUE(log->has_lost_orders());
  retry_orders();
  expect_durable_revocation();
  EXPECT_THAT(log->get_duty_log().read_key(1).get_ids(), ElementsAre(kThiefId));
}

TEST_F(OrderRetryTest, OrderIsStoredAfterItsKeyIsVoid) {
  refuse_order(key.sign_ids({10}));
  store_order(authority.sign_delegation({}, {}, 1)->bytes);
  EXPECT_TRUE(log->is_revoked(kThiefId));
  const StateDigest digest = log->get_state().digest;
  retry_orders();
  expect_durable_revocation();
  EXPECT_EQ(log->get_state().digest, digest);
}

TEST_F(OrderRetryTest, RepeatedHandOverIsAcceptedAfterTheKeyIsRetired) {
  const ByteVector order = key.sign_ids({10});
  refuse_order(order);
  store_order(authority.sign_delegation({})->bytes);
  EXPECT_EQ(log->add_order(key.sign_ids({11})).error(), OrderError::kDutyKeyNotInForce);
  EXPECT_EQ(log->add_order(order), OrderOutcome::kApplied);
  expect_durable_revocation();
}

TEST_F(OrderRetryTest, OrdersPastTheLimitCloseTheKeyWhicheverIsRefused) {
  refuse_order(key.sign_ids({10, 11}));
  store_order(key.sign_ids({12, 13}));
  refuse_order(key.sign_ids({14, 15}));
  retry_orders();
  EXPECT_TRUE(log->get_duty_log().get_state().is_closed());
  EXPECT_FALSE(log->has_lost_orders() || log->is_revoked(kThiefId));
  EXPECT_THAT(reported_ids, ElementsAre(NodeId{12}, NodeId{13}));
}

TEST_F(OrderRetryTest, RefusedEvidenceIsStoredWithoutANeighbor) {
  store_order(key.sign_ids({10, 11}));
  refuse_order(key.sign_ids({12, 13}));
  EXPECT_TRUE(log->has_lost_orders());
  retry_orders();
  EXPECT_TRUE(log->get_duty_log().get_state().is_closed());
  expect_durable_revocation();
}

}  // namespace
}  // namespace fieldmesh::test
