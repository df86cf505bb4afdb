#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "radio/profile_names.h"
#include "radio/test_field.h"

namespace fieldmesh::radio {
namespace {

constexpr int kTrialCount = 2000;
constexpr double kRatioTolerance = 0.04;

double get_expected_ratio(double sinr_db) { return 1 / (1 + std::exp(-(sinr_db - 8) / 0.75)); }

double get_power(double snr_db) { return std::pow(10, snr_db / 10); }

/// Node 1 sends full frames to node 0. Each further node sends a short frame during each of them,
/// `spacing` after the previous node. Returns the share of node 1's frames that are delivered.
double measure_delivery_ratio(const std::vector<float>& snrs_db, Duration spacing = 1us) {
  TestField field(TestField::make_star(snrs_db));
  field.isolate_senders();
  for (int trial = 0; trial < kTrialCount; ++trial) {
    field.medium.start_transmit(1, make_broadcast(1));
    for (NodeIndex node = 2; node <= snrs_db.size(); ++node) {
      field.run_for(spacing);
      field.medium.start_transmit(node, make_broadcast(node, kControlChannel, 10));
    }
    field.run_for(2ms);
  }
  return static_cast<double>(field.frames[0].size()) / kTrialCount;
}

/// Returns true if node 0 defers while all other nodes send. If `wakes_up_late` is true, it misses
/// the start of their frames and so cannot lock on.
bool defers_to(const std::vector<float>& snrs_db, bool wakes_up_late) {
  TestField field(TestField::make_star(snrs_db));
  if (wakes_up_late) field.medium.configure_listening(0, make_sampling_settings(0));
  for (NodeIndex node = 1; node <= snrs_db.size(); ++node) {
    field.medium.start_transmit(node, make_broadcast(node));
  }
  field.run_for(100us);
  field.run_request(0, make_broadcast(0));
  return field.records.back().start_time > TestField::kStartTime + kGfsk2m.get_airtime(250);
}

bool can_reach(TestField& field, NodeIndex sender, NodeIndex receiver) {
  field.frames[receiver].clear();
  field.run_request(sender, make_broadcast(sender));
  field.run_for(1ms);
  return !field.frames[receiver].empty();
}

TEST(ChannelTest, FrameAndAcknowledgementFollowTheTimingOfEachProfile) {
  for (const auto& [name, turnaround, frame_airtime, ack_airtime] :
       {std::tuple{"gfsk-2m", 100us, 1032us, 52us},
        {"gfsk-1m", 100us, 2064us, 104us},
        {"oqpsk-250k", 192us, 8256us, 416us}}) {
    TestField field(TestField::make_clique(2), {.profile = find_profile(name).value()});
    EXPECT_EQ(field.run_request(1, make_unicast(1, 0)).status, TransmitStatus::kSent);
    ASSERT_EQ(field.records.size(), 2U);
    EXPECT_EQ(field.records[0].start_time, TestField::kStartTime + turnaround);
    EXPECT_EQ(field.records[1].start_time,
              field.records[0].start_time + frame_airtime + turnaround);
    EXPECT_EQ(field.records[1].air_bytes, 5U);
    EXPECT_EQ(field.medium.get_time(), field.records[1].start_time + ack_airtime);
  }
}

TEST(ChannelTest, CountsFramesByTypeAndSizeWithTheChecksum) {
  TestField field(TestField::make_clique(2));
  field.run_request(1, make_unicast(1, 0, kDataChannel));
  const MediumCounters& counters = field.medium.get_counters();
  const std::map<std::string, std::uint64_t> expected{
      {"strobe", 1}, {"link_ack", 2}, {"packet", 1}};
  EXPECT_EQ(counters.get_counts_by_type_name(), expected);
  EXPECT_EQ(counters.frame_count, 4U);
  EXPECT_EQ(counters.max_frame_bytes, 250U);
}

TEST(ChannelTest, ReportsSignalStrengthAndLocalStartTime) {
  TestField field(TestField::make_star({23}));
  field.medium.set_clock(0, {.boot_time = 400us});
  field.run_request(1, make_broadcast(1));
  ASSERT_EQ(field.frames[0].size(), 1U);
  EXPECT_EQ(field.frames[0][0].snr_db, 23);
  EXPECT_LE(std::chrono::abs(field.frames[0][0].received_at - Instant{700us}), 3us);
}

TEST(ChannelTest, ReportsEachReceptionUpTo3UsEarlyOrLate) {
  TestField field(TestField::make_clique(2));
  std::set<std::int64_t> errors_us;
  for (int trial = 0; trial < 200; ++trial) {
    field.run_request(1, make_broadcast(1));
    field.run_for(1ms);
    errors_us.insert(
        (field.frames[0].back().received_at - Instant{field.records.back().start_time}).count());
  }
  EXPECT_EQ(errors_us, (std::set<std::int64_t>{-3, -2, -1, 0, 1, 2, 3}));
}

TEST(ChannelTest, DeliveryFollowsTheLogisticCurveAboveTheLockThreshold) {
  for (const float snr_db : {6.5F, 8.0F, 9.0F, 14.0F}) {
    EXPECT_NEAR(measure_delivery_ratio({snr_db}), get_expected_ratio(snr_db), kRatioTolerance);
  }
  EXPECT_GT(measure_delivery_ratio({5.1F}), 0);
  EXPECT_EQ(measure_delivery_ratio({4.9F}), 0);
}

TEST(ChannelTest, ConcurrentInterferersAddUpAndSuccessiveOnesDoNot) {
  const double one_db = 10 * std::log10(1 + get_power(3));
  const double two_db = 10 * std::log10(1 + 2 * get_power(3));
  EXPECT_NEAR(measure_delivery_ratio({14, 3, 3}, 79us), get_expected_ratio(14 - two_db),
              kRatioTolerance);
  EXPECT_NEAR(measure_delivery_ratio({14, 3, 3}, 80us), get_expected_ratio(14 - one_db),
              kRatioTolerance);
}

TEST(ChannelTest, InterferenceCountsDownToMinusSixDecibels) {
  EXPECT_NEAR(measure_delivery_ratio({8, -5.9F}),
              get_expected_ratio(8 - 10 * std::log10(1 + get_power(-5.9))), kRatioTolerance);
  EXPECT_NEAR(measure_delivery_ratio({8, -6.1F, -6.1F}), 0.5, kRatioTolerance);
}

TEST(ChannelTest, LaterStrongerFrameDoesNotCaptureTheReceiver) {
  TestField field(TestField::make_star({20, 50}));
  field.isolate_senders();
  field.medium.start_transmit(1, make_broadcast(1));
  field.run_for(500us);
  field.run_request(2, make_broadcast(2));
  EXPECT_TRUE(field.frames[0].empty());
  EXPECT_EQ(field.medium.get_counters().collision_count, 1U);
}

TEST(ChannelTest, FrameThatStartedBeforeTheWakeUpInterferesButDoesNotLock) {
  for (const auto& [snr_db, expected_count] : {std::pair{30.0F, 0U}, {55.0F, 1U}}) {
    TestField field(TestField::make_star({30, snr_db}));
    field.isolate_senders();
    field.medium.configure_listening(0, make_sampling_settings(0, TestField::kStartTime + 400us));
    field.medium.start_transmit(1, make_broadcast(1));
    field.run_for(400us);
    field.run_request(2, make_broadcast(2));
    EXPECT_EQ(field.frames[0].size(), expected_count);
  }
}

TEST(ChannelTest, CarrierIsBusyFromEightDecibelsOrWhileLocked) {
  EXPECT_FALSE(defers_to({4.9F}, false));
  EXPECT_TRUE(defers_to({5.1F}, false));
  EXPECT_FALSE(defers_to({7.9F}, true));
  EXPECT_TRUE(defers_to({8.1F}, true));
  EXPECT_FALSE(defers_to({4, 4}, false));
  EXPECT_TRUE(defers_to({4, 4, 4}, false));
}

TEST(ChannelTest, RadiosThatSenseWithinOneTurnaroundBothSendAndHearNothing) {
  TestField field(TestField::make_clique(2));
  field.medium.start_transmit(0, make_broadcast(0));
  field.run_for(59us);
  field.run_request(1, make_broadcast(1));
  EXPECT_EQ(field.records[1].start_time - field.records[0].start_time, 59us);
  EXPECT_TRUE(field.frames[0].empty());
  EXPECT_TRUE(field.frames[1].empty());
}

TEST(ChannelTest, ExchangesOnDifferentChannelsDoNotInterfere) {
  TestField field(TestField::make_clique(4));
  field.medium.start_transmit(0, make_unicast(0, 1, 1, 4));
  field.run_for(400us);
  EXPECT_EQ(field.run_request(2, make_unicast(2, 3, 15, 4)).transmission_count, 4);
  EXPECT_EQ(field.frames[1].size(), 4U);
  EXPECT_EQ(field.frames[3].size(), 4U);
  EXPECT_LT(field.medium.get_time(), TestField::kStartTime + 6ms);
}

TEST(ChannelTest, BadStateDropsEveryFrame) {
  TestField field(TestField::make_clique(3));
  field.medium.set_loss(1, std::vector<NodeIndex>{2});
  EXPECT_TRUE(can_reach(field, 0, 1));
  EXPECT_FALSE(can_reach(field, 0, 2));
  field.medium.set_loss(0);
  EXPECT_TRUE(can_reach(field, 0, 2));
}

TEST(ChannelTest, PartitionsAccumulateAndHealWithoutUnblockingLinks) {
  TestField field(LinkTable({{30, 0}, {10, 0}, {20, 0}, {0, 0}}, 268, 1));
  field.medium.set_link_blocked(3, 2, true);
  field.medium.add_partition(std::vector<NodeIndex>{0, 1});
  EXPECT_TRUE(can_reach(field, 0, 1));
  field.medium.add_partition(std::vector<NodeIndex>{0});
  EXPECT_FALSE(can_reach(field, 0, 1));
  EXPECT_FALSE(can_reach(field, 1, 2));
  EXPECT_TRUE(can_reach(field, 2, 3));
  field.medium.heal_partitions();
  EXPECT_TRUE(can_reach(field, 0, 3));
  EXPECT_FALSE(can_reach(field, 3, 2));
  field.medium.set_link_blocked(3, 2, false);
  EXPECT_TRUE(can_reach(field, 3, 2));
}

TEST(ChannelTest, PartitionStopsInterferenceAndCarrierSense) {
  TestField field(TestField::make_clique(3));
  field.medium.add_partition(std::vector<NodeIndex>{2});
  field.medium.start_transmit(2, make_broadcast(2));
  field.run_for(100us);
  EXPECT_TRUE(can_reach(field, 0, 1));
  EXPECT_EQ(field.records[1].start_time - field.records[0].start_time, 100us);
}

TEST(ChannelTest, PartitionDuringAFrameLosesIt) {
  TestField field(TestField::make_clique(2));
  field.medium.start_transmit(0, make_broadcast(0));
  field.run_for(500us);
  field.medium.add_partition(std::vector<NodeIndex>{0});
  field.wait_for_result(0);
  EXPECT_TRUE(field.frames[1].empty());
}

TEST(ChannelTest, MovedNodeChangesItsNeighbors) {
  TestField field(LinkTable({{0, 0}, {10, 0}, {-20'000, 9000}}, 268, 1));
  field.medium.start_transmit(0, make_broadcast(0));
  field.run_for(500us);
  field.medium.move_node(0, {-20'010, 9010});
  field.wait_for_result(0);
  EXPECT_EQ(field.medium.get_link_table().get_position(0), (Position{-20'010, 9010}));
  EXPECT_TRUE(can_reach(field, 0, 2));
  EXPECT_TRUE(can_reach(field, 2, 0));
  EXPECT_FALSE(can_reach(field, 0, 1));
  EXPECT_FALSE(can_reach(field, 1, 0));
}

TEST(ChannelTest, PowerLossTruncatesTheFrameAndItsInterference) {
  TestField field(TestField::make_clique(3));
  field.medium.configure_listening(2, make_sampling_settings(2));
  field.medium.start_transmit(0, make_broadcast(0));
  field.run_for(200us);
  field.medium.power_off(0);
  field.run_request(2, make_broadcast(2));
  EXPECT_EQ(field.records[1].start_time, TestField::kStartTime + 200us + 400us + 100us);
  EXPECT_TRUE(field.frames[1].empty());
  EXPECT_TRUE(field.results[0].empty());
  EXPECT_EQ(field.medium.get_usage(0).transmit_time, 100us);
}

TEST(AttenuationTest, LowersTheSignalOfOneRequest) {
  TestField field(TestField::make_star({30}));
  for (const int attenuation_db : {12, 26, 0}) {
    TransmitRequest request = make_broadcast(1);
    request.attenuation_db = static_cast<std::uint8_t>(attenuation_db);
    field.run_request(1, request);
    field.run_for(2ms);
  }
  ASSERT_EQ(field.frames[0].size(), 2);
  EXPECT_EQ(field.frames[0][0].snr_db, 18);
  EXPECT_EQ(field.frames[0][1].snr_db, 30);
}

}  // namespace
}  // namespace fieldmesh::radio
