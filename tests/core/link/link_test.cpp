// The replay window, the rate limiter and the neighbour table.
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "core/link/neighbor_table.h"

namespace fieldmesh {
namespace {

TEST(ReplayWindow, AcceptsTheFirstAndLastCounterOnce) {
  ReplayWindow window;
  for (const std::uint32_t counter : {0U, UINT32_MAX}) {
    EXPECT_TRUE(window.accept_counter(counter));
    EXPECT_FALSE(window.accept_counter(counter));
  }
  EXPECT_FALSE(window.accept_counter(1)) << "the counter must not wrap";
}

TEST(ReplayWindow, Spans512Counters) {
  ReplayWindow window;
  ASSERT_TRUE(window.accept_counter(548));
  EXPECT_FALSE(window.accept_counter(36));
  EXPECT_TRUE(window.accept_counter(37));
  EXPECT_FALSE(window.accept_counter(37));
}

TEST(ReplayWindow, RejectsADuplicateAfterAJumpNearTheWindowSize) {
  for (const std::uint32_t jump : {511, 512, 513, 1024}) {
    ReplayWindow window;
    ASSERT_TRUE(window.accept_counter(5));
    EXPECT_TRUE(window.accept_counter(5 + jump));
    EXPECT_FALSE(window.accept_counter(5));
    EXPECT_TRUE(window.accept_counter(4 + jump));
  }
}

RC_GTEST_PROP(ReplayWindow, MatchesASetOfCounters, ()) {
  const auto counters = *rc::gen::container<std::vector<int>>(rc::gen::inRange(0, 1500));
  ReplayWindow window;
  std::set<int> accepted;
  for (const int counter : counters) {
    const bool is_in_window = accepted.empty() || counter > *accepted.rbegin() - 512;
    const bool is_expected = is_in_window && accepted.insert(counter).second;
    RC_ASSERT(window.accept_counter(counter) == is_expected);
  }
}

TEST(ReplayWindow, DetectsAnAcknowledgedGapOnlyAfterTheFirstFrame) {
  ReplayWindow window;
  const auto has_gap_before = [&](std::uint32_t counter) {
    return window.accept_counter(counter) && window.has_acknowledged_gap();
  };
  EXPECT_FALSE(has_gap_before(3));
  EXPECT_FALSE(has_gap_before(4));
  EXPECT_FALSE(has_gap_before(2 * kCounterAlignment));
  EXPECT_TRUE(has_gap_before(201));
  EXPECT_TRUE(window.contains(4));
}

constexpr RateLimit kTestRate{3, 100ms};

int drain_tokens(RateLimiter<kTestRate>& limiter, Instant now) {
  int token_count = 0;
  while (limiter.try_consume_token(now)) ++token_count;
  return token_count;
}

TEST(RateLimiter, StartsFullAndRefillsUpToTheBurstCount) {
  RateLimiter<kTestRate> limiter;
  EXPECT_EQ(drain_tokens(limiter, Instant{}), 3);
  EXPECT_EQ(limiter.get_available_time(), Instant{100ms});
  EXPECT_EQ(drain_tokens(limiter, Instant{100ms - 1us}), 0);
  EXPECT_EQ(drain_tokens(limiter, Instant{100ms}), 1);
  EXPECT_EQ(drain_tokens(limiter, Instant{1h}), 3);
}

TEST(RateLimiter, RefundsDoNotAccumulate) {
  RateLimiter<kTestRate> limiter;
  limiter.refund_tokens(100);
  EXPECT_EQ(drain_tokens(limiter, Instant{}), 3);
  limiter.refund_tokens(2);
  EXPECT_EQ(drain_tokens(limiter, Instant{}), 2);
}

RC_GTEST_PROP(RateLimiter, BoundsEveryInterval, (const std::vector<std::uint8_t>& delays_ms)) {
  RateLimiter<kTestRate> limiter;
  Instant now{};
  std::vector<Instant> grant_times;
  for (const int delay_ms : delays_ms) {
    now += delay_ms * 1ms;
    if (limiter.try_consume_token(now)) grant_times.push_back(now);
    auto grant_count = std::ssize(grant_times);
    for (const Instant start : grant_times) {
      RC_ASSERT(grant_count <= kTestRate.burst_count + (now - start) / kTestRate.interval);
      --grant_count;
    }
  }
}

TEST(NeighborSet, SuccessorWrapsAround) {
  NeighborSet set;
  set.insert(31);
  EXPECT_EQ(set.get_successor(31), 31);
  set.insert(0);
  EXPECT_EQ(set.get_successor(31), 0);
  EXPECT_EQ(set.get_successor(0), 31);
}

/// Holds kMaxSessionCount sessions. Id n was last used at n ms.
class FullNeighborTableTest : public testing::Test {
 protected:
  FullNeighborTableTest() {
    for (std::uint32_t id = 1; id <= kMaxSessionCount; ++id) add_session(id, Instant{id * 1ms});
  }
  void add_session(std::uint32_t id, Instant now) {
    table.start_session(table.add_neighbor(NodeId{id}, now), {.send_counter = 7}, 20, now);
    collect_closed_ids();
  }
  void collect_closed_ids() {
    while (const auto event = table.pop_event()) {
      if (event->type == LinkEvent::Type::kStateChange && !event->has_session())
        closed_ids.push_back(to_underlying(event->id));
    }
  }

  std::vector<std::uint32_t> closed_ids;
  NeighborTable table;
};

TEST_F(FullNeighborTableTest, UnauthenticatedNeighborsEvictNoSession) {
  for (std::uint32_t id = 100; id < 200; ++id) table.add_neighbor(NodeId{id}, Instant{id * 1s});
  for (std::uint32_t id = 1; id <= kMaxSessionCount; ++id) {
    EXPECT_NE(table.find_session(NodeId{id}), nullptr);
  }
  EXPECT_EQ(table.find_neighbor(NodeId{100}), nullptr);
  EXPECT_NE(table.find_neighbor(NodeId{199}), nullptr);
}

TEST_F(FullNeighborTableTest, EvictsSilentAndThenLeastRecentlyUsedSessions) {
  table.set_state(*table.find_session(NodeId{9}), LinkState::kSilent);
  table.find_session(NodeId{1})->used_at = Instant{1h};
  add_session(100, Instant{1h});
  add_session(101, Instant{1h});
  EXPECT_THAT(closed_ids, testing::ElementsAre(9, 2));
  EXPECT_EQ(table.get_sessions().size(), kMaxSessionCount);
}

TEST_F(FullNeighborTableTest, EvictedNeighborIsNeverAFalsePositiveOfTheFilter) {
  for (std::uint32_t id = 100; id < 400; ++id) {
    add_session(id, Instant{id * 1s});
    ASSERT_FALSE(table.build_filter().contains(NodeId{closed_ids.back()}));
  }
}

TEST_F(FullNeighborTableTest, CanEvictOnlyAnIdleOrSilentSession) {
  EXPECT_FALSE(table.can_evict(Instant{1s}, 5s));
  EXPECT_TRUE(table.can_evict(Instant{1h}, 5s));
  table.set_state(*table.find_session(NodeId{9}), LinkState::kSilent);
  EXPECT_TRUE(table.can_evict(Instant{1s}, 5s));
}

TEST_F(FullNeighborTableTest, ReplacedSessionClosesOnlyItself) {
  table.start_session(*table.find_session(NodeId{9}), {}, 20, Instant{1h});
  collect_closed_ids();
  EXPECT_THAT(closed_ids, testing::ElementsAre(9));
  EXPECT_EQ(table.get_sessions().size(), kMaxSessionCount);
}

TEST_F(FullNeighborTableTest, RemovalClearsTheSession) {
  Neighbor& neighbor = *table.find_session(NodeId{9});
  table.remove_neighbor(neighbor);
  collect_closed_ids();
  EXPECT_THAT(closed_ids, testing::ElementsAre(9));
  EXPECT_EQ(neighbor.session.send_counter, 0U);
  EXPECT_EQ(table.find_neighbor(NodeId{9}), nullptr);
  EXPECT_EQ(table.find_neighbor(kNoNode), nullptr);
}

}  // namespace
}  // namespace fieldmesh
