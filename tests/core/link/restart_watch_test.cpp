#include "core/link/restart_watch.h"

#include <gtest/gtest.h>

namespace fieldmesh {
namespace {

TEST(RestartWatch, LateRepetitionDoesNotProlongTheAnnouncement) {
  const Instant restart_time{1h};
  RestartWatch first;
  first.handle_radius(RestartWatch::kMaxRadius, 0, restart_time);
  const Instant now = restart_time + 20s;
  ASSERT_TRUE(first.repeat_announcement(now));
  RestartWatch second;
  second.handle_radius(first.get_radius(now), first.get_age_s(now), now);
  EXPECT_TRUE(second.take_announcement());
  EXPECT_TRUE(second.repeat_announcement(restart_time + 29s));
  EXPECT_FALSE(second.repeat_announcement(restart_time + 31s));
}

}  // namespace
}  // namespace fieldmesh
