#include <gtest/gtest.h>

#include "radio/test_field.h"

namespace fieldmesh::radio {
namespace {

/// 512 ticks of the sleep timer, so that every sample starts at its scheduled time.
constexpr Duration kPhase = 15'625us;
constexpr Duration kSampleCost = 400us + kSampleWindow;

void expect_second_sample(const ReceiverReport& report) {
  const Instant middle{kPhase + kSampleInterval + kSampleWindow / 2};
  EXPECT_LE(std::chrono::abs(report.sampled_at - middle), kMaxReceptionError);
}

/// Node 0 samples at kPhase; the others listen continuously.
class SamplingTest : public testing::Test {
 protected:
  SamplingTest() { field.medium.configure_listening(0, make_sampling_settings(0, kPhase)); }

  /// Starts `request` so that its first frame starts at `time`.
  TransmitResult send_at(MediumTime time, const TransmitRequest& request) {
    field.medium.advance_to(time - kGfsk2m.turnaround);
    return field.run_request(1, request);
  }

  /// Returns node 0's listen time from when it began to sample until `time`.
  Duration measure_listen_time(MediumTime time) {
    field.medium.advance_to(time);
    return field.medium.get_usage(0).listen_time - TestField::kStartTime;
  }

  TestField field{TestField::make_clique(3)};
};

TEST_F(SamplingTest, IdleSamplesCostEnergyButNoEvents) {
  EXPECT_EQ(field.medium.get_next_event_time(), kMaxTime);
  EXPECT_EQ(measure_listen_time(kPhase - 150us), 250us);
  EXPECT_EQ(measure_listen_time(1000 * kSampleInterval), 1000 * kSampleCost);
  const RadioUsage usage = field.medium.get_usage(0);
  EXPECT_EQ(usage.wake_up_count, 1001U);
  EXPECT_EQ(usage.listen_time + usage.sleep_time, 1000 * kSampleInterval);
  EXPECT_NEAR(usage.get_charge_millicoulombs(), 0.4706 * 6.26 + 1001 * 0.001 + 30.379 * 0.003,
              1e-9);
}

TEST_F(SamplingTest, SampleStartsAtTheNearestTickOfTheSleepTimer) {
  MediumTime tick = kPhase;
  for (const auto& [offset, expected_delay] : {std::pair{-14us, 0us}, {14us, 0us}, {17us, 30us}}) {
    field.medium.configure_listening(0, make_sampling_settings(0, kPhase + offset));
    const TransmitRequest request = make_unicast(1, 0, kDataChannel);
    EXPECT_FALSE(send_at(tick + expected_delay - 1us, request).answered_at);
    EXPECT_TRUE(send_at(tick + kSampleInterval + expected_delay, request).answered_at);
    field.run_for(1ms);
    tick += 2 * kSampleInterval;
  }
}

TEST_F(SamplingTest, UsageSeparatesTransmissionAndExcludesTimeWithoutPower) {
  field.run_request(1, make_broadcast(1));
  field.medium.advance_to(1s);
  field.medium.power_off(1);
  field.run_for(1s);
  const RadioUsage usage = field.medium.get_usage(1);
  EXPECT_EQ(usage.transmit_time, 1032us);
  EXPECT_EQ(usage.sleep_time, 0us);
  EXPECT_NEAR(usage.get_charge_millicoulombs(), 0.9996 * 6.26 + 0.001 + 0.001032 * (16.4 - 6.26),
              1e-9);
}

TEST_F(SamplingTest, AnswersOnlyCallsThatStartInAWindow) {
  MediumTime sample_time = kPhase;
  for (const auto& [offset, is_answered] :
       {std::pair{-1us, false}, {0us, true}, {470us, true}, {471us, false}}) {
    const TransmitResult result = send_at(sample_time + offset, make_unicast(1, 0, kDataChannel));
    EXPECT_EQ(result.receiver.has_value(), is_answered);
    EXPECT_EQ(result.answered_at == Instant{sample_time + offset}, is_answered);
    sample_time += kSampleInterval;
  }
  EXPECT_EQ(field.frames[0].size(), 2U);
}

TEST_F(SamplingTest, WindowsFollowTheDriftingClock) {
  field.medium.set_clock(0, {.drift_ppb = kMaxDriftPpb});
  const TransmitRequest request = make_unicast(1, 0, kDataChannel);
  EXPECT_TRUE(send_at(320s + kPhase - 12'800us + 100us, request).answered_at);
  EXPECT_FALSE(send_at(320s + kPhase + 100us, request).answered_at);
}

TEST_F(SamplingTest, RepetitionForOneIntervalReachesEveryPhase) {
  ListenSettings settings = make_sampling_settings(0, kPhase);
  settings.sample_window = kGfsk2m.get_sample_window();
  field.medium.configure_listening(0, settings);
  for (TransmitRequest request :
       {make_unicast(1, 0, kDataChannel), make_broadcast(1, kDataChannel)}) {
    request.strobe_duration = kSampleInterval + kGfsk2m.get_max_strobe_period();
    request.has_short_gaps = true;
    const MediumTime start_time = field.medium.get_time();
    field.frames[0].clear();
    for (int trial = 1; trial <= 1000; ++trial) {
      send_at(start_time + trial * (2 * kSampleInterval + 32us), request);
    }
    EXPECT_EQ(field.frames[0].size(), 1000U);
  }
}

TEST_F(SamplingTest, GaplessStrobesReachAnEnergySampleAtEveryPhase) {
  ListenSettings settings = make_sampling_settings(0, kPhase);
  settings.sample_window = kGfsk2m.energy_time;
  field.medium.configure_listening(0, settings);
  TransmitRequest request = make_broadcast(1, kDataChannel);
  request.strobe_duration = kSampleInterval + kGfsk2m.get_max_strobe_period();
  request.has_short_gaps = true;
  for (int trial = 1; trial <= 1000; ++trial)
    send_at(trial * (2 * kSampleInterval + 33us), request);
  EXPECT_EQ(field.frames[0].size(), 1000U);
  // For each broadcast: two samples, the frame, their wake-ups, and two strobes.
  EXPECT_LT(field.medium.get_usage(0).listen_time, 1000 * 3ms);
}

TEST_F(SamplingTest, PreambleCoversTheErrorOfAnEnergySampleTime) {
  ListenSettings settings = make_sampling_settings(0, kPhase);
  settings.sample_window = kGfsk2m.energy_time;
  field.medium.configure_listening(0, settings);
  TransmitRequest request = make_unicast(1, 0, kDataChannel);
  EXPECT_FALSE(send_at(kPhase - 300us, request).answered_at);
  request.preamble_duration = 400us;
  EXPECT_TRUE(send_at(kPhase + kSampleInterval - 300us, request).answered_at);
}

TEST_F(SamplingTest, UnicastThatMissesItsSampleSendsNothing) {
  TransmitRequest request = make_unicast(1, 0, kDataChannel);
  request.start = {Instant{kPhase}, kSampleInterval};
  request.strobe_duration = kGfsk2m.get_max_strobe_period() + 2 * kGfsk2m.turnaround;
  field.medium.advance_to(kPhase - 300us);
  field.medium.start_transmit(2, make_broadcast(2));
  EXPECT_EQ(field.run_request(1, request).status, TransmitStatus::kChannelBusy);
  EXPECT_EQ(field.medium.get_usage(1).transmit_time, 0us);
}

TEST_F(SamplingTest, SenderThatCannotWakeInTimeAimsAtTheNextSample) {
  field.medium.configure_listening(1, make_sampling_settings(1, 5ms));
  TransmitRequest request = make_unicast(1, 0, kDataChannel);
  request.start = {Instant{kPhase}, kSampleInterval};
  field.medium.advance_to(kPhase - 10us);
  EXPECT_EQ(field.run_request(1, request).status, TransmitStatus::kSent);
}

TEST_F(SamplingTest, ListensForOneMoreWindowAfterACallForAnotherNode) {
  send_at(kPhase + 10us, make_unicast(1, 99, kDataChannel));
  EXPECT_EQ(measure_listen_time(30ms), 400us + 10us + 64us + kSampleWindow);
}

TEST_F(SamplingTest, SleepsBetweenAnAnnouncementAndItsFrame) {
  TransmitRequest request = make_broadcast(1, kDataChannel);
  request.strobe_duration = 20ms;
  send_at(kPhase, request);
  EXPECT_EQ(field.frames[0].size(), 1U);
  // The sample lasts four windows, and until the end of an announcement that starts within them.
  constexpr MediumTime kSampleLimit = kPhase + 4 * kSampleWindow;
  MediumTime sample_end = kSampleLimit;
  for (const auto& record : field.find_records(FrameType::kBroadcastStrobe)) {
    if (record.start_time > kSampleLimit) break;
    sample_end = std::max(sample_end, record.start_time + 60us);
  }
  const Duration early_time =
      measure_listen_time(45ms) - (400us + sample_end - kPhase) - (400us + 10us + 1032us);
  EXPECT_GE(early_time, -kMaxReceptionError);
  EXPECT_LE(early_time, kSleepTimerTick + kMaxReceptionError);
}

TEST_F(SamplingTest, EnergyAtTheStartExtendsTheWindow) {
  send_at(kPhase - 500us, make_broadcast(1));
  const TransmitResult result = send_at(kPhase + 800us, make_unicast(1, 0, kDataChannel));
  EXPECT_EQ(result.status, TransmitStatus::kSent);
  expect_second_sample(result.receiver.value());
}

TEST_F(SamplingTest, EnergyCountsOnlyIfItLastsForOneMeasurement) {
  const TransmitRequest request = make_unicast(1, 99, kDataChannel);
  send_at(kPhase - 64us + 19us, request);
  EXPECT_EQ(measure_listen_time(30ms), kSampleCost);
  ListenSettings settings = make_sampling_settings(0, kPhase);
  settings.sample_window = 100us;
  field.medium.configure_listening(0, settings);
  send_at(kPhase + kSampleInterval - 64us + 20us, request);
  EXPECT_EQ(measure_listen_time(60ms), 2 * kSampleCost + 20us);
}

TEST_F(SamplingTest, AnswerReportsTheBaseScheduleAndTheLoad) {
  ListenSettings settings = make_sampling_settings(0, kPhase);
  settings.samples.interval /= 4;
  settings.load = {.level = 200, .drain_cost = 90};
  field.medium.configure_listening(0, settings);
  const auto report =
      send_at(kPhase + kSampleInterval / 4, make_unicast(1, 0, kDataChannel)).receiver.value();
  expect_second_sample(report);
  EXPECT_EQ(report.load, settings.load);
}

TEST_F(SamplingTest, UndecodableFramesExtendTheWindowByABoundedTime) {
  field.medium.set_loss(1);
  TransmitRequest request = make_unicast(1, 0, kDataChannel);
  request.strobe_duration = 20ms;
  field.run_request(1, request);
  const Duration extension = measure_listen_time(30ms) - kSampleCost;
  EXPECT_GE(extension, 3 * kSampleWindow);
  EXPECT_LE(extension, 3 * kSampleWindow + 64us);
}

TEST_F(SamplingTest, LingersAfterAnExchange) {
  ListenSettings settings = make_sampling_settings(0, kPhase);
  settings.linger = 3ms;
  field.medium.configure_listening(0, settings);
  const TransmitRequest request = make_unicast(1, 0, kDataChannel);
  send_at(kPhase, request);
  EXPECT_TRUE(send_at(field.medium.get_time() + 3ms, request).answered_at);
  EXPECT_FALSE(send_at(field.medium.get_time() + 3280us, request).answered_at);
}

TEST_F(SamplingTest, ListensContinuouslyUntilTheConfiguredInstant) {
  ListenSettings settings = make_sampling_settings(0, kPhase);
  settings.continuous_until = Instant{20ms};
  field.medium.advance_to(5ms);
  field.medium.configure_listening(0, settings);
  send_at(15ms, make_broadcast(1));
  send_at(21ms, make_broadcast(1));
  EXPECT_EQ(field.frames[0].size(), 1U);
  EXPECT_EQ(measure_listen_time(50ms), 15ms + kSampleCost);
}

TEST_F(SamplingTest, SleepingSenderPaysTheWakeUp) {
  field.medium.advance_to(2ms);
  TransmitRequest request = make_broadcast(0);
  field.run_request(0, request);
  EXPECT_EQ(field.records.back().start_time, 2ms + 400us + 100us);
  request.start = {Instant{106ms}, 100ms};
  field.run_request(0, request);
  EXPECT_EQ(field.records.back().start_time, 6ms + 100us);
  // The second wake-up is at 5,584 us, the last tick that leaves it 400 us.
  EXPECT_EQ(measure_listen_time(9ms), 2 * (400us + 100us) + 16us);
}

}  // namespace
}  // namespace fieldmesh::radio
