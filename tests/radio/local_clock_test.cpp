#include "radio/local_clock.h"

#include <gtest/gtest.h>

namespace fieldmesh::radio {
namespace {

TEST(LocalClockTest, StartsAtZeroAndDrifts) {
  const LocalClock clock{.boot_time = 7s, .drift_ppb = kMaxDriftPpb};
  EXPECT_EQ(clock.to_local_time(7s), Instant{});
  EXPECT_EQ(clock.to_local_time(1007s), Instant{1000s + 40ms});
  EXPECT_EQ(clock.to_medium_time(kNever), kMaxTime);
}

TEST(LocalClockTest, InverseIsTheFirstTimeThatReachesTheInstant) {
  for (const std::int32_t drift_ppb : {-kMaxDriftPpb, -1, 0, 12'345, kMaxDriftPpb}) {
    const LocalClock clock{3s, drift_ppb};
    for (const Instant base : {Instant{-30ms}, Instant{100'000h}}) {
      for (Instant instant = base; instant < base + 60ms; instant += 1us) {
        const MediumTime time = clock.to_medium_time(instant);
        ASSERT_GE(clock.to_local_time(time), instant);
        ASSERT_LT(clock.to_local_time(time - 1us), instant);
      }
    }
  }
}

}  // namespace
}  // namespace fieldmesh::radio
