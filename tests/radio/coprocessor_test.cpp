#include <gmock/gmock.h>

#include "core/mac/air_frame.h"
#include "radio/test_field.h"

namespace fieldmesh::radio {
namespace {

class UnicastTest : public testing::TestWithParam<std::uint8_t> {
 protected:
  TestField field{TestField::make_clique(3)};
};

INSTANTIATE_TEST_SUITE_P(Channels, UnicastTest, testing::Values(kControlChannel, kDataChannel),
                         [](const auto& test) { return std::to_string(test.param); });

TEST_P(UnicastTest, BurstArrivesInOrderAtItsDestinationOnly) {
  const TransmitResult result = field.run_request(0, make_unicast(0, 1, GetParam(), 4));
  EXPECT_EQ(result.status, TransmitStatus::kSent);
  EXPECT_EQ(result.acknowledged_count, 4);
  EXPECT_EQ(result.transmission_count, 4);
  ASSERT_EQ(field.frames[1].size(), 4U);
  for (std::uint32_t index = 0; index < 4; ++index) {
    EXPECT_EQ(get_sequence(field.frames[1][index].bytes), index);
  }
  EXPECT_TRUE(field.frames[2].empty());
  EXPECT_EQ(field.records.back().channel, GetParam());
  const Duration call_time = GetParam() == kControlChannel ? 0us : 316us;
  EXPECT_EQ(field.medium.get_time(), TestField::kStartTime + call_time + 4 * 1284us);
}

TEST_P(UnicastTest, FullReceiveQueueAcknowledgesNothing) {
  field.reads_frames = false;
  const TransmitRequest request = make_unicast(0, 1, GetParam(), 3);
  for (const int expected_count : {3, 3, 2, 0}) {
    EXPECT_EQ(field.run_request(0, request).acknowledged_count, expected_count);
    field.run_for(1ms);
  }
  EXPECT_EQ(field.results[0].back().status, TransmitStatus::kNoAcknowledgement);
  EXPECT_FALSE(field.results[0].back().answered_at);
  EXPECT_EQ(field.medium.get_queued_frames(1).size(), 8U);
  field.medium.pop_frame(1);
  EXPECT_EQ(field.run_request(0, request).acknowledged_count, 1);
}

TEST(CoprocessorTest, BackpressureRefusesOnlyTheListedFlows) {
  TestField field{TestField::make_clique(3)};
  field.medium.configure_listening(1,
                                   {.address = get_address(1), .refused_flows = to_mask(Flow{31})});
  TransmitRequest request = make_unicast(0, 1, kDataChannel);
  request.flow = Flow{31};
  request.max_attempt_count = 3;
  EXPECT_EQ(field.run_request(0, request).status, TransmitStatus::kReceiverBusy);
  EXPECT_EQ(field.find_records(FrameType::kLinkBusy).size(), 1U);
  EXPECT_TRUE(field.frames[1].empty());
  request.flow = Flow{15};
  EXPECT_EQ(field.run_request(0, request).status, TransmitStatus::kSent);
}

TEST_P(UnicastTest, AbsentDestinationUsesEveryAttempt) {
  TransmitRequest request = make_unicast(0, 99, GetParam());
  request.max_attempt_count = 5;
  const TransmitResult result = field.run_request(0, request);
  EXPECT_EQ(result.status, TransmitStatus::kNoAcknowledgement);
  EXPECT_EQ(result.transmission_count, GetParam() == kControlChannel ? 5 : 0);
  EXPECT_EQ(field.records.size(), 5U);
}

TEST_P(UnicastTest, ConsecutiveRequestsNeedNoBackoff) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(field.run_request(0, make_unicast(0, 1, GetParam())).status, TransmitStatus::kSent);
  }
}

TEST_P(UnicastTest, PromiscuousRadioAcknowledgesAnyAddress) {
  field.medium.set_promiscuous(2, true);
  EXPECT_EQ(field.run_request(0, make_unicast(0, 99, GetParam())).status, TransmitStatus::kSent);
  EXPECT_EQ(field.frames[2].size(), 1U);
}

TEST_P(UnicastTest, CancelCompletesTheCurrentFrameOnly) {
  field.medium.start_transmit(0, make_unicast(0, 1, GetParam(), 4));
  field.run_for(500us);
  field.medium.cancel_transmit(0);
  const TransmitResult result = field.wait_for_result(0);
  EXPECT_EQ(result.status, TransmitStatus::kCancelled);
  EXPECT_EQ(result.acknowledged_count, 1);
  field.run_for(10ms);
  EXPECT_EQ(field.frames[1].size(), 1U);
  EXPECT_EQ(field.run_request(1, make_unicast(1, 0, GetParam())).status, TransmitStatus::kSent);
}

TEST_P(UnicastTest, WaitingSenderReceivesAndThenResumes) {
  TransmitRequest scheduled = make_unicast(0, 1);
  scheduled.start = {Instant{20ms}, 1s};
  TransmitRequest backing_off = make_unicast(0, 1);
  backing_off.backoff_slot_count = UINT16_MAX;
  for (const TransmitRequest& request : {scheduled, backing_off}) {
    field.medium.start_transmit(0, request);
    EXPECT_EQ(field.run_request(2, make_unicast(2, 0, GetParam())).status, TransmitStatus::kSent);
    EXPECT_EQ(field.wait_for_result(0).status, TransmitStatus::kSent);
  }
}

TEST(CoprocessorTest, NodesThatCallEachOtherBothSucceed) {
  TestField field(TestField::make_clique(2));
  for (int trial = 0; trial < 100; ++trial) {
    for (const NodeIndex node : {0U, 1U}) {
      TransmitRequest request = make_unicast(node, 1 - node, kDataChannel);
      request.strobe_duration = 30ms;
      field.medium.start_transmit(node, request);
    }
    field.run_for(50ms);
  }
  EXPECT_EQ(field.frames[0].size(), 100U);
  EXPECT_EQ(field.frames[1].size(), 100U);
}

TEST(CoprocessorTest, CallsRepeatWithAtMostOneSlotOfJitter) {
  TestField field(TestField::make_clique(1));
  TransmitRequest request = make_unicast(0, 99, kDataChannel);
  request.strobe_duration = 100ms;
  field.run_request(0, request);
  for (std::size_t index = 1; index < field.records.size(); ++index) {
    const Duration gap = field.records[index].start_time - field.records[index - 1].start_time;
    EXPECT_GE(gap, 332us);
    EXPECT_LE(gap, 452us);
    EXPECT_EQ(field.records[index].air_bytes, 8U);
  }
  const Duration span = field.records.back().start_time - field.records.front().start_time;
  EXPECT_GT(span, 100ms - 452us);
  EXPECT_LE(span, 100ms);
}

TEST(CoprocessorTest, SingleBroadcastStrobeLeavesTimeToRetune) {
  TestField field(TestField::make_clique(2));
  for (int trial = 0; trial < 100; ++trial) {
    field.run_request(0, make_broadcast(0, kDataChannel));
    field.run_for(1ms);
  }
  EXPECT_EQ(field.find_records(FrameType::kBroadcastStrobe).size(), 100U);
  EXPECT_EQ(field.frames[1].size(), 100U);
}

TEST(CoprocessorTest, LostAcknowledgementIsRetriedInTheSameVisitWithoutADuplicate) {
  TestField field(TestField::make_clique(2));
  field.medium.start_transmit(0, make_unicast(0, 1, kDataChannel));
  field.run_for(500us);
  field.medium.set_link_blocked(1, 0, true);
  field.run_for(1500us);
  field.medium.set_link_blocked(1, 0, false);
  const TransmitResult result = field.wait_for_result(0);
  EXPECT_EQ(result.status, TransmitStatus::kSent);
  EXPECT_EQ(result.transmission_count, 2);
  EXPECT_EQ(field.find_records(FrameType::kStrobe).size(), 1U);
  EXPECT_EQ(field.frames[1].size(), 1U);
}

TEST(CoprocessorTest, BothEndsReturnToTheControlChannelWhenTheLinkFails) {
  TestField field(TestField::make_clique(3));
  field.medium.start_transmit(0, make_unicast(0, 1, kDataChannel));
  field.run_for(kGfsk2m.get_strobe_period());
  field.medium.set_link_blocked(0, 1, true);
  field.run_for(100us);
  EXPECT_EQ(field.run_request(2, make_unicast(2, 1)).status, TransmitStatus::kSent);
  EXPECT_EQ(field.wait_for_result(0).transmission_count, 8);
  EXPECT_EQ(field.run_request(2, make_unicast(2, 0)).status, TransmitStatus::kSent);
}

TEST(CoprocessorTest, SenderDefersToTheAcknowledgementOfAnOverheardFrame) {
  TestField field(TestField::make_clique(3));
  field.medium.start_transmit(0, make_unicast(0, 1));
  field.run_for(100us + 1032us + 10us);
  field.run_request(2, make_broadcast(2));
  EXPECT_GE(field.records[2].start_time, field.records[1].start_time + 52us);
}

TEST(CoprocessorTest, SixteenBusyCarrierSensesFailTheAttempt) {
  TestField field(TestField::make_clique(2), {.profile = kGfsk1m});
  field.medium.start_transmit(0, make_broadcast(0));
  field.run_for(100us);
  TransmitRequest request = make_broadcast(1);
  request.start = {{}, 1us};  // Starts at once, and keeps its backoff window.
  EXPECT_EQ(field.run_request(1, request).status, TransmitStatus::kChannelBusy);
  EXPECT_EQ(field.medium.get_time(), TestField::kStartTime + 100us + 15 * 120us);
}

TEST(CoprocessorTest, BackoffWindowGrowsUntilTheCarrierIsClear) {
  TestField field(TestField::make_clique(2), {.profile = kOqpsk250k});
  field.medium.start_transmit(0, make_broadcast(0));  // Lasts 26 slots.
  field.run_for(300us);
  EXPECT_EQ(field.run_request(1, make_broadcast(1)).status, TransmitStatus::kSent);
}

TEST(CoprocessorTest, BackoffWindowStopsGrowingAtItsLimit) {
  TestField field(TestField::make_clique(2), {.profile = kOqpsk250k});
  field.medium.start_transmit(0, make_broadcast(0));  // Lasts 26 slots.
  field.run_for(300us);
  TransmitRequest request = make_broadcast(1);
  request.max_backoff_slot_count = 1;
  EXPECT_EQ(field.run_request(1, request).status, TransmitStatus::kChannelBusy);
}

TEST(CoprocessorTest, ResultReportsABusyChannelAtTheFirstAccess) {
  TestField field(TestField::make_clique(2), {.profile = kOqpsk250k});
  field.medium.start_transmit(0, make_broadcast(0));
  field.run_for(300us);
  EXPECT_TRUE(field.run_request(1, make_broadcast(1)).was_channel_busy);
  field.run_for(10ms);
  EXPECT_FALSE(field.run_request(1, make_broadcast(1)).was_channel_busy);
}

TEST(CoprocessorTest, BusyCarrierDoesNotDelayTheFrameOfAScheduledBroadcast) {
  const auto measure_start_time = [](bool is_carrier_busy) {
    TestField field(TestField::make_clique(2));
    if (is_carrier_busy) field.medium.start_transmit(0, make_broadcast(0));
    field.run_for(200us);
    TransmitRequest request = make_broadcast(1, kDataChannel);
    request.start = {{}, 1us};
    request.strobe_duration = 20ms;
    EXPECT_EQ(field.run_request(1, request).status, TransmitStatus::kSent);
    return field.records.back().start_time;
  };
  EXPECT_EQ(measure_start_time(true), measure_start_time(false));
}

TEST(CoprocessorTest, BroadcastThatIsDelayedPastItsEndFinishesItsPaddedStrobeFirst) {
  TestField field(TestField::make_clique(2));
  field.medium.start_transmit(0, make_broadcast(0));
  field.run_for(200us);
  TransmitRequest request = make_broadcast(1, kDataChannel);
  request.start = {{}, 1us};
  request.strobe_duration = 1us;
  request.has_short_gaps = true;
  EXPECT_EQ(field.run_request(1, request).status, TransmitStatus::kSent);
  ASSERT_EQ(field.records.size(), 3U);
  EXPECT_GE(field.records[2].start_time - field.records[1].start_time,
            kGfsk2m.turnaround + kGfsk2m.get_min_countdown());
}

TEST(CoprocessorTest, BackoffIsUniformInSlots) {
  TestField field(TestField::make_clique(1));
  TransmitRequest request = make_broadcast(0);
  request.backoff_slot_count = 4;
  std::map<Duration, int> counts;
  for (int trial = 0; trial < 1000; ++trial) {
    const MediumTime request_time = field.medium.get_time();
    field.run_request(0, request);
    ++counts[field.records.back().start_time - request_time];
    field.run_for(1ms);
  }
  ASSERT_EQ(counts.size(), 4U);
  for (int slot = 0; slot < 4; ++slot) EXPECT_NEAR(counts[100us + slot * 120us], 250, 50);
}

TEST(CoprocessorTest, CancelBeforeTheStartSendsNothingAndGivesOneResult) {
  TestField field(TestField::make_clique(1));
  TransmitRequest request = make_broadcast(0);
  request.start = {Instant{20ms}, 1s};
  field.medium.start_transmit(0, request);
  field.medium.cancel_transmit(0);
  EXPECT_EQ(field.wait_for_result(0).status, TransmitStatus::kCancelled);
  field.medium.cancel_transmit(0);
  field.run_for(2s);
  EXPECT_EQ(field.results[0].size(), 1U);
  EXPECT_TRUE(field.records.empty());
  EXPECT_EQ(field.run_request(0, request).status, TransmitStatus::kSent);
}

TEST(CoprocessorTest, OneAnnouncementReachesContinuousReceivers) {
  TestField field(TestField::make_clique(3));
  field.run_request(0, make_broadcast(0, kDataChannel));
  ASSERT_EQ(field.records.size(), 2U);
  EXPECT_EQ(field.records[1].channel, kDataChannel);
  EXPECT_EQ(field.frames[1].size(), 1U);
  EXPECT_EQ(field.frames[2].size(), 1U);
}

TEST(CoprocessorTest, OneAnnouncementCoversABurst) {
  TestField field(TestField::make_clique(3));
  TransmitRequest request = make_broadcast(0, kDataChannel);
  while (request.frames.size() < kMaxBurstFrameCount) request.frames.push_back(request.frames[0]);
  EXPECT_EQ(field.run_request(0, request).status, TransmitStatus::kSent);
  EXPECT_EQ(field.records.size(), 1 + kMaxBurstFrameCount);
  EXPECT_EQ(field.frames[1].size(), kMaxBurstFrameCount);
  EXPECT_EQ(field.frames[2].size(), kMaxBurstFrameCount);
}

TEST(CoprocessorTest, ContinuousReceiverStaysCallableDuringACountdown) {
  TestField field(TestField::make_clique(3));
  TransmitRequest broadcast = make_broadcast(0, kDataChannel);
  broadcast.strobe_duration = 30ms;
  field.medium.start_transmit(0, broadcast);
  field.run_for(2ms);
  TransmitRequest unicast = make_unicast(1, 2, 3);
  unicast.strobe_duration = 10ms;
  EXPECT_EQ(field.run_request(1, unicast).status, TransmitStatus::kSent);
  field.wait_for_result(0);
  EXPECT_EQ(field.frames[1].size(), 1U);
  EXPECT_EQ(field.frames[2].size(), 2U);
}

TEST(CoprocessorTest, AnnouncementOnADataChannelIsIgnored) {
  TestField field(TestField::make_clique(2));
  TransmitRequest request = make_broadcast(0, kDataChannel);
  request.frames[0].assign(mac::encode_broadcast_strobe(kDataChannel, 1s));
  field.run_request(0, request);
  EXPECT_EQ(field.medium.get_next_event_time(), kMaxTime);
}

TEST(CoprocessorTest, RefusesInvalidRequests) {
  TestField field(TestField::make_clique(1));
  std::vector<TransmitRequest> requests(6, make_broadcast(0));
  requests[0].frames.clear();
  requests[1].frames[0].clear();
  requests[2].frames.push_back(requests[2].frames[0]);
  requests[3].channel = kChannelCount;
  requests[4].start.emplace();
  requests[5].strobe_duration = 17s;
  for (const TransmitRequest& request : requests) {
    EXPECT_THROW(field.medium.start_transmit(0, request), std::invalid_argument);
  }
  field.medium.start_transmit(0, make_broadcast(0));
  EXPECT_THROW(field.medium.start_transmit(0, make_broadcast(0)), std::invalid_argument);
}

TEST(CoprocessorTest, BytesWithoutAHeaderAreDeliveredAsABroadcast) {
  TestField field(TestField::make_clique(2));
  TransmitRequest request = make_broadcast(0);
  request.frames[0].assign(to_bytes("x"));
  field.run_request(0, request);
  ASSERT_EQ(field.frames[1].size(), 1U);
  EXPECT_THAT(field.frames[1][0].bytes, testing::ElementsAre('x'));
}

constexpr NodeIndex kRandomNodeCount = 6;

TransmitRequest draw_request(Random& random, NodeIndex node) {
  const auto channel = static_cast<std::uint8_t>(random.draw_below(3));
  TransmitRequest request = random.draw_below(3) == 0
                                ? make_broadcast(node, channel, 10 + random.draw_below(200))
                                : make_unicast(node, random.draw_below(kRandomNodeCount), channel,
                                               1 + random.draw_below(4));
  request.flow = static_cast<Flow>(random.draw_below(2));
  request.backoff_slot_count = static_cast<std::uint16_t>(random.draw_below(10));
  request.max_attempt_count = static_cast<std::uint8_t>(random.draw_below(3));
  request.strobe_duration = random.draw_below(4) * 1ms;
  if (random.draw_below(3) == 0) request.start = {Instant{}, Duration{1 + random.draw_below(5000)}};
  // A node may also send the radio's own frames.
  const auto named_channel = static_cast<std::uint8_t>(random.draw_below(3));
  if (const std::uint32_t choice = random.draw_below(12); choice == 0) {
    request.frames[0].assign(
        mac::encode_broadcast_strobe(named_channel, Duration{random.draw_below(400)}));
  } else if (choice == 1) {
    request.frames[0].assign(
        mac::encode_strobe(make_unicast(node, 0, named_channel), random.draw_below(8), 0));
  }
  return request;
}

ListenSettings draw_settings(Random& random, NodeIndex node) {
  return {.address = get_address(node),
          .continuous_until = Instant{random.draw_below(3) * 100ms},
          .samples = {Instant{Duration{random.draw_below(9000)}}, random.draw_below(8) * 400us},
          .sample_window = random.draw_below(4) * 200us,
          .sample_extension = kSampleWindow,
          .base_interval = node % 2 * kSampleInterval,
          .linger = random.draw_below(2) * 500us,
          .refused_flows = random.draw_below(4) == 0 ? to_mask(Flow{1}) : 0};
}

TEST(CoprocessorTest, RandomCommandsGiveEachRequestOneResultAndKeepRadiosHalfDuplex) {
  for (const RadioProfile& profile : {kGfsk2m, kGfsk1m, kOqpsk250k}) {
    TestField field(TestField::make_star({40, 30, 20, 12, 9}), {.profile = profile, .loss = 0.1});
    Random random(profile.bits_per_second);
    std::array<std::size_t, kRandomNodeCount> request_counts{};
    std::array<MediumTime, kRandomNodeCount> ready_times{};
    field.medium.add_tap([&](const Transmission& transmission) {
      ASSERT_GE(transmission.start_time, ready_times[transmission.sender]);
      ready_times[transmission.sender] =
          transmission.start_time + profile.turnaround +
          profile.get_airtime(transmission.bytes.size() + kChecksumBytes);
    });
    for (int step = 0; step < 100'000; ++step) {
      field.run_for(random.draw_below(1000) * profile.backoff_slot / 80);
      const NodeIndex node = random.draw_below(kRandomNodeCount);
      if (const std::uint32_t choice = random.draw_below(50); choice == 0) {
        field.medium.power_on(
            node, {field.medium.get_time(), node % 2 == 0 ? kMaxDriftPpb : -kMaxDriftPpb});
        field.medium.set_promiscuous(node, random.draw_below(8) == 0);
        request_counts[node] = field.results[node].size();
        ready_times[node] = {};
      } else if (choice < 4) {
        field.medium.cancel_transmit(node);
      } else if (choice < 20) {
        field.medium.configure_listening(node, draw_settings(random, node));
      } else if (request_counts[node] == field.results[node].size()) {
        field.medium.start_transmit(node, draw_request(random, node));
        ++request_counts[node];
      }
    }
    field.run_for(1s);
    EXPECT_EQ(field.medium.get_next_event_time(), kMaxTime);
    for (NodeIndex node = 0; node < kRandomNodeCount; ++node) {
      EXPECT_EQ(field.results[node].size(), request_counts[node]);
      field.medium.configure_listening(node, {.continuous_until = Instant{}});
      const Duration listen_time = field.medium.get_usage(node).listen_time;
      field.run_for(1s);
      EXPECT_EQ(field.medium.get_usage(node).listen_time, listen_time);
    }
  }
}

}  // namespace
}  // namespace fieldmesh::radio
