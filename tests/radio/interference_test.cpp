#include <gtest/gtest.h>

#include "core/platform/phy.h"
#include "radio/test_field.h"

namespace fieldmesh::radio {
namespace {

/// Both nodes are in the rectangle.
class InterferenceTest : public testing::Test {
 protected:
  static Interference make_interference(std::uint8_t channel) {
    return {.min = {-1e6, -1e6}, .max = {1e6, 1e6}, .channels = ChannelSet().set(channel)};
  }

  /// Returns how many of 1,000 broadcasts on the data channel node 0 receives at 20 dB.
  std::size_t count_receptions() {
    field.frames[0].clear();
    for (int trial = 0; trial < 1000; ++trial) {
      field.run_request(1, make_broadcast(1, kDataChannel));
      field.run_for(1ms);
    }
    return field.frames[0].size();
  }

  Duration measure_listen_time() {
    const Duration earlier_time = field.medium.get_usage(0).listen_time;
    field.run_for(100 * kSampleInterval);
    return field.medium.get_usage(0).listen_time - earlier_time;
  }

  TestField field{TestField::make_star({20})};
};

TEST_F(InterferenceTest, DestroysFramesOnlyOnItsChannelsAndInItsRectangle) {
  Interference elsewhere = make_interference(kDataChannel);
  elsewhere.min = {5e5, 5e5};
  field.medium.add_interference(elsewhere);
  field.medium.add_interference(make_interference(kDataChannel + 1));
  EXPECT_EQ(count_receptions(), 1000U);
  field.medium.add_interference(make_interference(kDataChannel));
  EXPECT_EQ(count_receptions(), 0U);
  field.medium.stop_interference();
  EXPECT_EQ(count_receptions(), 1000U);
}

TEST_F(InterferenceTest, UnicastIsRepeatedOnItsFallbackChannel) {
  field.medium.add_interference(make_interference(kDataChannel));
  TransmitRequest request = make_unicast(1, 0, kDataChannel);
  request.fallback_channel = kDataChannel + 4;
  const TransmitResult result = field.run_request(1, request);
  EXPECT_EQ(result.status, TransmitStatus::kSent);
  EXPECT_EQ(result.failed_channel, kDataChannel);
  EXPECT_EQ(field.frames[0].size(), 1U);
}

TEST_F(InterferenceTest, RadioOfAnotherNetworkNeitherAnswersNorQueues) {
  field.medium.configure_listening(0, {.address = get_address(0), .network_tag = 1});
  EXPECT_EQ(field.run_request(1, make_unicast(1, 0, kDataChannel)).status,
            TransmitStatus::kNoAcknowledgement);
  EXPECT_EQ(count_receptions(), 0U);
  EXPECT_TRUE(field.find_records(FrameType::kLinkAck).empty());
  field.medium.configure_listening(1, {.address = get_address(1), .network_tag = 1});
  EXPECT_EQ(field.run_request(1, make_unicast(1, 0, kDataChannel)).status, TransmitStatus::kSent);
}

TEST_F(InterferenceTest, IsOnForItsShareOfTheTime) {
  Interference interference = make_interference(kDataChannel);
  interference.duty = 0.3;
  interference.burst_duration = 10ms;
  field.medium.add_interference(interference);
  // One frame in ten spans two bursts.
  EXPECT_NEAR(static_cast<double>(count_receptions()), 680, 70);
}

TEST_F(InterferenceTest, PowersAddUpInTheCarrierSense) {
  Interference interference = make_interference(kControlChannel);
  interference.snr_db = 6;
  field.medium.add_interference(interference);
  EXPECT_EQ(field.run_request(1, make_broadcast(1)).status, TransmitStatus::kSent);
  field.medium.add_interference(interference);
  EXPECT_EQ(field.run_request(1, make_broadcast(1)).status, TransmitStatus::kChannelBusy);
}

TEST_F(InterferenceTest, ExtendsEverySample) {
  field.medium.configure_listening(0, make_sampling_settings(0, 10ms));
  field.medium.add_interference(make_interference(kDataChannel));
  const Duration quiet_time = measure_listen_time();
  EXPECT_EQ(quiet_time, 100 * (kWakeUpTime + kSampleWindow));
  field.medium.add_interference(make_interference(kControlChannel));
  EXPECT_EQ(measure_listen_time(), quiet_time + 100 * kMaxSampleExtensionCount * kSampleWindow);
  field.medium.stop_interference();
  EXPECT_EQ(measure_listen_time(), quiet_time);
  EXPECT_EQ(field.medium.get_next_event_time(), kMaxTime);
}

}  // namespace
}  // namespace fieldmesh::radio
