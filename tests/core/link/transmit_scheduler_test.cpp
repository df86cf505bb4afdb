#include "core/link/transmit_scheduler.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

using enum TrafficClass;

/// Appends its name to `log` for each frame, in upper case for a background frame.
struct FakeSource final : FrameSource {
  FakeSource(TransmitScheduler& test_scheduler, std::string& test_log, char source_name)
      : scheduler(test_scheduler), log(test_log), name(source_name) {}

  Instant get_transmit_deadline() const override { return deadline; }
  void transmit_next(Instant /*now*/) override {
    log += name;
    scheduler.record_start();
  }
  bool has_background_frame() const override { return has_background; }
  void transmit_background_frame(Instant /*now*/) override {
    log += static_cast<char>(std::toupper(name));
    scheduler.record_start();
  }
  void handle_transmit_result(Neighbor* /*neighbor*/, const TransmitResult& /*result*/) override {}

  TransmitScheduler& scheduler;
  std::string& log;
  char name;
  Instant deadline{};
  bool has_background = false;
};

class TransmitSchedulerTest : public testing::Test {
 protected:
  FakeSource& add_source(char name, TrafficClass traffic_class, Readiness required = {}) {
    scheduler.add_source(sources.emplace_back(scheduler, log, name), traffic_class, required);
    return sources.back();
  }
  std::string run_turns(int turn_count, Readiness readiness = Readiness::kReconciled) {
    for (int turn = 0; turn < turn_count; ++turn) {
      scheduler.start_next_transmission(readiness);
      if (!scheduler.is_idle()) scheduler.record_result({});
    }
    return std::exchange(log, {});
  }
  void record_beacons(std::uint32_t node_count, bool is_authentic = true) {
    for (std::uint32_t id = 1; id <= node_count; ++id)
      scheduler.record_beacon(NodeId{id}, 0, is_authentic, {});
  }

  TestMesh mesh;
  TransmitScheduler scheduler{mesh.add_device<ScriptedDevice>(NodeId{2}).get_environment()};
  std::string log;
  std::deque<FakeSource> sources;
};

TEST_F(TransmitSchedulerTest, ClassesAndKeySourcesHaveStrictPriority) {
  add_source('a', kKey);
  add_source('b', kKey);
  add_source('c', kControl);
  add_source('d', kData);
  for (FakeSource& source : sources) {
    EXPECT_EQ(run_turns(2), std::string(2, source.name));
    source.deadline = kNever;
  }
}

TEST_F(TransmitSchedulerTest, SourcesOfOneClassTakeTurns) {
  for (const char name : {'a', 'b', 'c'}) add_source(name, kData);
  EXPECT_EQ(run_turns(6), "abcabc");
}

TEST_F(TransmitSchedulerTest, SourceWaitsForItsReadiness) {
  add_source('a', kControl, Readiness::kReconciled);
  EXPECT_EQ(run_turns(1, Readiness::kBooted), "");
  add_source('b', kData, Readiness::kBooted);
  EXPECT_EQ(run_turns(1, Readiness::kBooted), "b");
  EXPECT_EQ(run_turns(1, Readiness::kReconciled), "a");
}

TEST_F(TransmitSchedulerTest, ReturnsTheEarliestDeadlineOnlyWhileTheRadioIsIdle) {
  add_source('a', kKey).deadline = Instant{2s};
  add_source('b', kData).deadline = Instant{1s};
  EXPECT_EQ(scheduler.start_next_transmission(Readiness::kBooted), Instant{1s});
  scheduler.record_start();
  EXPECT_EQ(scheduler.start_next_transmission(Readiness::kBooted), kNever);
}

TEST_F(TransmitSchedulerTest, DensitySpacesBackgroundFrames) {
  FakeSource& source = add_source('a', kControl);
  source.deadline = kNever;
  source.has_background = true;
  add_source('b', kData);
  record_beacons(15);
  EXPECT_EQ(run_turns(3), "AAA");
  record_beacons(120);
  EXPECT_EQ(run_turns(3), "Abb");
  mesh.run_for(1s);
  EXPECT_EQ(run_turns(3), "Abb");
}

TEST_F(TransmitSchedulerTest, CongestionSpacesBackgroundFramesAndBeacons) {
  FakeSource& source = add_source('a', kControl);
  source.deadline = kNever;
  source.has_background = true;
  EXPECT_EQ(scheduler.get_beacon_delay(), Duration{});
  for (int count = 0; count < 100; ++count) scheduler.record_result({.was_channel_busy = true});
  EXPECT_GT(scheduler.get_beacon_delay(), 5s);
  EXPECT_EQ(run_turns(3), "A");
}

TEST_F(TransmitSchedulerTest, OnlyTheAuthenticBeaconsOfADepotSlowBeaconsAndRetries) {
  const auto draw_backoff_unit = [this] {
    return scheduler.draw_backoff_unit(kData, TransmitStatus::kNoAcknowledgement, {});
  };
  record_beacons(1000, /*is_authentic=*/false);
  EXPECT_LT(scheduler.get_beacon_delay(), 30s);
  EXPECT_LT(draw_backoff_unit(), 10ms);
  record_beacons(1000);
  EXPECT_GT(scheduler.get_beacon_delay(), 100s);
  EXPECT_GT(draw_backoff_unit(), 100ms);
}

TEST_F(TransmitSchedulerTest, DataRetriesYieldToKeysInASaturatedDenseLayout) {
  const auto sum_backoff_units = [this](TrafficClass traffic_class) {
    Duration sum{};
    for (int count = 0; count < 100; ++count)
      sum += scheduler.draw_backoff_unit(traffic_class, TransmitStatus::kNoAcknowledgement, {});
    return sum;
  };
  record_beacons(120);
  EXPECT_LT(sum_backoff_units(kData), sum_backoff_units(kKey));
  for (int count = 0; count < 40; ++count) scheduler.record_result({.was_channel_busy = true});
  EXPECT_GT(sum_backoff_units(kData), 2 * sum_backoff_units(kKey));
}

TEST_F(TransmitSchedulerTest, FewNodesOfADenseLayoutRespondUnlessTheSenderHearsFew) {
  const auto count_responses = [this](std::uint8_t sender_density) {
    int response_count = 0;
    for (int count = 0; count < 1200; ++count)
      response_count += scheduler.draw_response(sender_density, 1) ? 1 : 0;
    return response_count;
  };
  EXPECT_EQ(count_responses(78), 1200);
  record_beacons(120);
  EXPECT_NEAR(count_responses(78), 40, 25);
  EXPECT_EQ(count_responses(5), 1200);
}

}  // namespace
}  // namespace fieldmesh::test
