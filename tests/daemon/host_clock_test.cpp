#include "daemon/host_clock.h"

#include <gtest/gtest.h>

namespace fieldmesh::daemon {
namespace {

TEST(HostClockTest, AdjustmentMovesDeadlinesButNeverReversesTheClock) {
  HostClock clock;
  const auto host_deadline = clock.to_host_time(Instant{10h});
  clock.adjust_time(2h);
  const Instant advanced_time = clock.get_time();
  EXPECT_GE(advanced_time, Instant{2h});

  clock.adjust_time(-1h);
  EXPECT_EQ(clock.get_time(), advanced_time);
  EXPECT_EQ(clock.to_host_time(Instant{10h}), host_deadline - 1h);
}

}  // namespace
}  // namespace fieldmesh::daemon
