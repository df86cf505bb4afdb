// The pace of a controller whose pump is overloaded beside one that is not.
#include "transport/testbed.h"

namespace fieldmesh::test {
namespace {

class OverloadPacerTest : public SessionTest {
 protected:
  OverloadPacerTest() { path.settings.overload_share = 2s; }

  /// Offers one message a second, which is two shares, and returns how many arrive meanwhile.
  std::size_t count_deliveries(std::chrono::seconds duration) {
    const std::size_t previous_count = pump.read_numbers().size();
    for (; duration > 0s; --duration) {
      controller.send_messages(1);
      run_for(1s);
    }
    return pump.read_numbers().size() - previous_count;
  }
};

TEST_F(OverloadPacerTest, RateRisesToOneShareWithoutQueueing) {
  count_deliveries(60s);
  EXPECT_THAT(count_deliveries(200s), testing::AllOf(testing::Ge(80U), testing::Le(100U)));
}

TEST_F(OverloadPacerTest, SlowClientIsNeitherPacedNorReported) {
  path.settings.overload_share = 100s;
  path.settings.latency = 20s;
  for (int index = 0; index < 20; ++index) {
    controller.send_messages(1);
    run_for(15s);
  }
  EXPECT_EQ(pump.read_numbers().size(), 19U);
  EXPECT_EQ(path.delay_report_count, 0U);
}

TEST_F(OverloadPacerTest, BacklogIsReportedToThePumpUntilItClears) {
  path.settings.overload_share.reset();
  controller.transport->set_battery_percent(73);
  count_deliveries(30s);
  EXPECT_EQ(path.delay_report_count, 0U);
  path.settings.latency = 4s;
  count_deliveries(30s);
  EXPECT_GT(path.delay_report_count, 0U);
  EXPECT_EQ(pump.transport->list_controllers().at(0).battery_percent, 73);
  path.settings.latency = 50ms;
  count_deliveries(30s);
  path.delay_report_count = 0;
  count_deliveries(30s);
  EXPECT_EQ(path.delay_report_count, 0U);
}

TEST_F(OverloadPacerTest, LongRoundTripsLowerTheRateBelowTheShare) {
  path.settings.latency = 2s;
  count_deliveries(30s);
  EXPECT_THAT(count_deliveries(200s), testing::AllOf(testing::Ge(4U), testing::Le(25U)));
}

TEST_F(OverloadPacerTest, SaturatedChannelLowersTheRateBelowTheShare) {
  path.settings.channel_delay = 3s;
  count_deliveries(30s);
  EXPECT_THAT(count_deliveries(200s), testing::AllOf(testing::Ge(4U), testing::Le(25U)));
}

TEST_F(OverloadPacerTest, ControllerWithinItsShareIgnoresQueueing) {
  path.settings.overload_share.reset();
  path.settings.channel_delay = 3s;
  EXPECT_EQ(count_deliveries(60s), 60U);
}

TEST_F(OverloadPacerTest, BacklogDrainsOnceTheOtherPumpIsNoLongerDelayed) {
  path.settings.channel_delay = 3s;
  ASSERT_LT(count_deliveries(100s), 50U);
  path.settings.overload_share.reset();
  run_for(60s);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 100));
}

TEST_F(OverloadPacerTest, NoPauseExceedsTheKeepaliveInterval) {
  path.settings.overload_share = 100s;
  path.settings.channel_delay = 3s;
  count_deliveries(30s);
  EXPECT_EQ(count_deliveries(480s), 10U);
  // A keepalive with a payload reports the growing outbox.
  EXPECT_TRUE(std::ranges::none_of(path.history, [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kKeepalive) &&
           datagram.bytes.size() == kSegmentOverheadBytes;
  }));
}

TEST_F(OverloadPacerTest, PumpCountsItsUnrevokedControllersAcrossARestart) {
  EXPECT_EQ(path.controller_count, 1U);
  path.controller_count = 0;
  pump.restart_node();
  run_for(1s);
  EXPECT_EQ(path.controller_count, 1U);
  revoke_node(kControllerId);
  run_for(1s);
  EXPECT_EQ(path.controller_count, 0U);
}

}  // namespace
}  // namespace fieldmesh::test
