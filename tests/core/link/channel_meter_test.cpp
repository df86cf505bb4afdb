#include "core/link/channel_meter.h"

#include <gtest/gtest.h>

namespace fieldmesh {
namespace {

/// Records 100 accesses, of which every `period`th finds the channel busy.
void record_accesses(ChannelMeter& meter, int period) {
  for (int index = 1; index <= 100; ++index) meter.record_access(index % period == 0, kOqpsk250k);
}

TEST(ChannelMeter, AddsNoDelayOnALightlyUsedChannel) {
  ChannelMeter meter;
  record_accesses(meter, 5);
  EXPECT_FALSE(meter.is_congested());
  EXPECT_EQ(meter.get_delay(), Duration{});
}

TEST(ChannelMeter, OnlyLastingCongestionIsSaturation) {
  ChannelMeter meter;
  for (int count = 0; count < 8; ++count) meter.record_access(true, kGfsk2m);
  EXPECT_TRUE(meter.is_congested());
  EXPECT_FALSE(meter.is_saturated());
  for (int count = 0; count < 8; ++count) meter.record_access(true, kGfsk2m);
  EXPECT_TRUE(meter.is_saturated());
}

TEST(ChannelMeter, BoundsItsDelayAndRecoversAfterCongestion) {
  ChannelMeter meter;
  record_accesses(meter, 2);
  EXPECT_TRUE(meter.is_congested());
  EXPECT_EQ(meter.get_delay(), 3s);
  record_accesses(meter, 1000);
  EXPECT_FALSE(meter.is_congested());
  EXPECT_EQ(meter.get_delay(), Duration{});
}

}  // namespace
}  // namespace fieldmesh
