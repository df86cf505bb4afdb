#include "pump/coverage.h"

#include <gmock/gmock.h>

#include "core/transport/stream_clock.h"

namespace fieldmesh::test {
namespace {

using enum CoverageState;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kOwnId{1};

PumpTime make_time(int minute) { return minute == 0 ? PumpTime{} : to_pump_time(1min * minute); }

/// `boot` 0 is kUnknownStream, and minute 0 is an unknown time.
ReadingRange make_range(std::uint64_t boot, std::uint32_t begin, std::uint32_t end,
                        int first_minute, int last_minute, RangeState state = RangeState::kStored,
                        NodeId holder = kOwnId) {
  return {.source = NodeId{2},
          .first = {StreamId{boot << kStreamIndexBitCount}, SequenceNumber{begin}},
          .end = SequenceNumber{end},
          .state = state,
          .holder = holder,
          .first_sent_at = make_time(first_minute),
          .last_sent_at = make_time(last_minute),
          .detected_at = make_time(1000)};
}

std::vector<CoverageState> list_states(const std::vector<ReadingRange>& ranges) {
  std::vector<CoverageState> states;
  for (const CoverageInterval& interval : compute_coverage(ranges))
    states.push_back(interval.state);
  return states;
}

std::vector<CoverageAlarm> list_alarms(const std::vector<ReadingRange>& ranges) {
  std::vector<CoverageAlarm> alarms;
  for (const CoverageInterval& interval : compute_coverage(ranges)) {
    if (interval.alarm != CoverageAlarm::kNone) alarms.push_back(interval.alarm);
  }
  return alarms;
}

TEST(CoverageTest, ControllerWithoutRangesIsUnverified) {
  EXPECT_THAT(compute_coverage({}), ElementsAre(CoverageInterval{}));
}

TEST(CoverageTest, OrderedAndUnorderedRangesOfOneBootAreOneInterval) {
  const auto intervals = compute_coverage(std::vector{
      make_range(7, 5, 9, 15, 19), make_range(7, 0, 5, 10, 14, RangeState::kUnordered)});
  ASSERT_EQ(intervals.size(), 3U);
  EXPECT_EQ(intervals[1].state, kComplete);
  EXPECT_EQ(intervals[1].get_count(), 9U);
  EXPECT_EQ(intervals[1].from, make_time(10));
  EXPECT_EQ(intervals[1].to, make_time(19));
  EXPECT_EQ(intervals[0].to, make_time(10));
  EXPECT_EQ(intervals[2].from, make_time(19));
  EXPECT_EQ(intervals[2].to, PumpTime{});
}

TEST(CoverageTest, RestartIsUnverifiedWithoutAnAlarmIfTheNumbersContinue) {
  const std::vector ranges{make_range(9, 0, 5, 10, 14), make_range(3, 5, 9, 500, 504)};
  EXPECT_THAT(list_states(ranges),
              ElementsAre(kUnverified, kComplete, kUnverified, kComplete, kUnverified));
  EXPECT_EQ(compute_coverage(ranges)[2].from, make_time(14));
  EXPECT_EQ(compute_coverage(ranges)[2].to, make_time(500));
  EXPECT_THAT(list_alarms(ranges), IsEmpty());
}

TEST(CoverageTest, RestartWithOtherNumbersRaisesAnAlarmUnlessItIsShort) {
  const ReadingRange earlier = make_range(9, 0, 5, 10, 14);
  EXPECT_THAT(list_alarms({earlier, make_range(3, 0, 9, 19, 30)}), IsEmpty());
  for (const std::uint32_t begin : {0, 3}) {
    EXPECT_THAT(list_alarms({earlier, make_range(3, begin, 9, 20, 30)}),
                ElementsAre(CoverageAlarm::kReadingsUnverified));
  }
}

TEST(CoverageTest, OnlyOneRunContinuesAnEnd) {
  const ReadingRange copied = make_range(9, 0, 10, 10, 14);
  const ReadingRange replaced = make_range(3, 10, 20, 15, 19);
  EXPECT_THAT(list_alarms({copied, replaced, make_range(5, 10, 11, 30, 30)}),
              ElementsAre(CoverageAlarm::kReadingsUnverified));
  EXPECT_THAT(list_alarms({copied, replaced, make_range(5, 10, 11, 21, 21)}), IsEmpty());
}

TEST(CoverageTest, StepBackAcrossARestartNeitherRaisesNorHidesAnAlarm) {
  const ReadingRange earlier = make_range(9, 0, 5, 100, 140);
  EXPECT_THAT(list_alarms({earlier, make_range(3, 5, 9, 20, 30)}), IsEmpty());
  EXPECT_THAT(list_alarms({earlier, make_range(3, 0, 9, 138, 150)}),
              ElementsAre(CoverageAlarm::kReadingsUnverified));
}

/// Dates `range` by a clock on which the controller booted at `minute`.
ReadingRange set_origin(ReadingRange range, int minute) {
  range.first_origin = range.last_origin = make_time(minute);
  return range;
}

TEST(CoverageTest, CompleteIntervalHoldsOnBothSidesOfAClockStep) {
  const ReadingRange earlier = set_origin(make_range(7, 5, 9, 110, 150), 100);
  const auto get_times = [&](const ReadingRange& later) {
    const CoverageInterval interval = compute_coverage(std::vector{earlier, later}).at(1);
    EXPECT_EQ(interval.get_count(), 7U);
    return std::pair(interval.from, interval.to);
  };
  EXPECT_EQ(get_times(set_origin(make_range(7, 9, 12, 181, 190), 130)),
            std::pair(make_time(140), make_time(190)));
  EXPECT_EQ(get_times(set_origin(make_range(7, 9, 12, 121, 130), 70)),
            std::pair(make_time(110), make_time(130)));
  EXPECT_EQ(get_times(set_origin(make_range(7, 9, 12, 61, 70), 10)),
            std::pair(make_time(61), make_time(70)));
}

TEST(CoverageTest, StepAfterTheLastReadingOfABootNarrowsItsInterval) {
  const std::vector ranges{set_origin(make_range(7, 5, 9, 110, 150), 100)};
  const auto get_times = [&](Duration step) {
    const auto interval = compute_coverage(ranges, [=](const ReadingRange&) { return step; }).at(1);
    return std::pair(interval.from, interval.to);
  };
  EXPECT_EQ(get_times(5min), std::pair(make_time(115), make_time(150)));
  EXPECT_EQ(get_times(-5min), std::pair(make_time(110), make_time(145)));
  EXPECT_EQ(get_times(1h), std::pair(PumpTime{}, PumpTime{}));
}

TEST(CoverageTest, AbsentRangeTakesItsBoundsFromItsNeighbors) {
  const std::vector ranges{make_range(7, 0, 5, 10, 14), make_range(7, 8, 9, 30, 30),
                           make_range(7, 5, 8, 0, 0, RangeState::kElsewhere, NodeId{11})};
  const CoverageInterval assignment = compute_coverage(ranges).at(2);
  EXPECT_EQ(assignment.state, kElsewhere);
  EXPECT_EQ(assignment.holder, NodeId{11});
  EXPECT_EQ(assignment.from, make_time(14));
  EXPECT_EQ(assignment.to, make_time(30));
  EXPECT_THAT(list_alarms(ranges), IsEmpty());
}

TEST(CoverageTest, BacklogThatHasLeftWithTheControllerIsUnverified) {
  const std::vector ranges{make_range(7, 0, 5, 10, 14),
                           make_range(7, 5, 8, 0, 0, RangeState::kElsewhere, kNoNode)};
  EXPECT_THAT(list_states(ranges), ElementsAre(kUnverified, kComplete, kUnverified));
  EXPECT_THAT(list_alarms(ranges), IsEmpty());
}

TEST(CoverageTest, EvictedMessagesAreLostOnlyIfTheirHolderIsKnown) {
  std::vector ranges{make_range(7, 50, 60, 10, 0, RangeState::kPending),
                     make_range(0, 0, 50, 0, 0, RangeState::kMissing)};
  EXPECT_THAT(list_states(ranges),
              ElementsAre(kUnverified, kMissing, kUnverified, kPending, kUnverified));
  EXPECT_THAT(list_alarms(ranges), ElementsAre(CoverageAlarm::kReadingsLost));
  ranges[1].holder = kNoNode;
  EXPECT_THAT(list_alarms(ranges), ElementsAre(CoverageAlarm::kReadingsUnverified));
}

TEST(CoverageTest, MigratedRangesRaiseNoAlarm) {
  std::vector ranges{make_range(0, 0, 50, 0, 0, RangeState::kMigrated), make_range(4, 50, 70, 0, 0),
                     make_range(5, 0, 20, 0, 0)};
  for (ReadingRange& range : ranges) range.detected_at = {};
  ranges.push_back(make_range(6, 20, 30, 10, 20));
  EXPECT_THAT(list_alarms(ranges), IsEmpty());
  EXPECT_EQ(std::ranges::count(list_states(ranges), kComplete), 3);
}

}  // namespace
}  // namespace fieldmesh::test
