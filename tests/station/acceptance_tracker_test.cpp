#include "station/acceptance_tracker.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace fieldmesh::station {
namespace {

using namespace std::chrono_literals;

AcceptanceTracker::Publication make_publication(int device) {
  return {fmt::format("application/1/device/{}/event/up", device), 100};
}

TEST(AcceptanceTrackerTest, DeviceThatAppearsAfterAFullPumpsFirstEventsIsProbed) {
  AcceptanceTracker tracker;
  const AcceptanceTracker::Clock::time_point start{1h};
  auto now = start;
  for (int device = 1000; device < 4333; ++device) {
    const auto wait_time = tracker.may_be_refused(make_publication(device), now) ? 100ms : 0ms;
    now += wait_time;
    tracker.record_acceptance(make_publication(device), wait_time, now);
  }
  EXPECT_LT(now - start, 12s);
  now += 2s;
  EXPECT_FALSE(tracker.may_be_refused(make_publication(4332), now));
  EXPECT_TRUE(tracker.may_be_refused(make_publication(5000), now));
}

}  // namespace
}  // namespace fieldmesh::station
