#include "core/link/restart_watch.h"

#include <gtest/gtest.h>

namespace fieldmesh {
namespace {

TEST(RestartWatch, LateRepetitionDoesNotProlongTheAnnouncement) {
  const Instant restart_time{1h};
  RestartWatch first;
  first.handle_status(0, RestartWatch::kMaxRadius, 0, /*has_many_links=*/false, restart_time);
  const Instant now = restart_time + 20s;
  ASSERT_TRUE(first.repeat_announcement(now));
  RestartWatch second;
  second.handle_status(0, first.get_radius(now), first.get_age_s(now), false, now);
  EXPECT_TRUE(second.take_announcement());
  EXPECT_TRUE(second.repeat_announcement(restart_time + 29s));
  EXPECT_FALSE(second.repeat_announcement(restart_time + 31s));
}

TEST(RestartWatch, NeighborThatIsHeardAfterTheHoldTimeHasNotRestarted) {
  const Instant warned_at{1h};
  RestartWatch watch;
  watch.handle_status(0, RestartWatch::kMaxRadius, 0, /*has_many_links=*/false, warned_at);
  EXPECT_TRUE(watch.may_have_restarted(warned_at + 18s, warned_at + 60s));
  EXPECT_FALSE(watch.may_have_restarted(warned_at + 25s, warned_at + 60s));
  EXPECT_FALSE(watch.may_have_restarted(warned_at, warned_at + 80s));
}

int count_relays(bool has_many_links) {
  const Instant now{1h};
  std::uint8_t radius = RestartWatch::kMaxRadius;
  for (int relay_count = 0;; ++relay_count) {
    RestartWatch watch;
    watch.handle_status(0, radius, 0, has_many_links, now);
    if (!watch.take_announcement()) return relay_count;
    radius = watch.get_radius(now);
  }
}

TEST(RestartWatch, AnnouncementTakesFewHopsWhereNodesHaveManyLinks) {
  EXPECT_EQ(count_relays(/*has_many_links=*/false), 14);
  EXPECT_EQ(count_relays(/*has_many_links=*/true), 3);
}

TEST(RestartWatch, EachNeighborIsWarnedOncePerAnnouncement) {
  const Instant now{1h};
  RestartWatch watch;
  watch.handle_status(1, 5, 0, /*has_many_links=*/false, now);
  watch.handle_status(2, 0, 0, /*has_many_links=*/false, now + 1s);
  EXPECT_FALSE(watch.try_warn_neighbor(1));
  EXPECT_FALSE(watch.try_warn_neighbor(2));
  EXPECT_TRUE(watch.try_warn_neighbor(3));
  EXPECT_FALSE(watch.try_warn_neighbor(3));
  watch.handle_status(1, RestartWatch::kMaxRadius, 0, /*has_many_links=*/false, now + 2s);
  EXPECT_TRUE(watch.try_warn_neighbor(3));
}

}  // namespace
}  // namespace fieldmesh
