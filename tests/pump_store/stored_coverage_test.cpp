#include "pump_store/stored_coverage.h"

#include <gmock/gmock.h>

#include <random>

#include "pump/controller_record.h"
#include "pump_store/inbox_query.h"
#include "station/coverage_json.h"
#include "station/reading_alarms.h"
#include "support/pump_store_fixture.h"

namespace fieldmesh::station {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum RangeState;

struct StoredCoverageTest : testing::Test, SqliteFixture {
  void commit_ranges(std::vector<ReadingRange> ranges) {
    ASSERT_TRUE(store->commit_batch({.ranges = std::move(ranges)}));
  }

  /// Returns "STATE FIRST+COUNT" for each interval of the first controller that has messages.
  std::vector<std::string> list_intervals(const QueryParameters& parameters = {}) const {
    std::vector<std::string> texts;
    const Json coverage = query_coverage(reader, sites, NodeId{1}, parameters);
    for (const Json& interval : coverage.at("controllers").at(0).at("intervals")) {
      if (interval.at("message_count").is_null()) continue;
      texts.push_back(fmt::format("{} {}+{}", interval.at("state").get<std::string>(),
                                  interval.at("first_sequence").dump(),
                                  interval.at("message_count").dump()));
    }
    return texts;
  }

  Database reader{path, Database::Access::kReadOnly};
  SiteIndex sites;
};

TEST_F(StoredCoverageTest, RangesAreReplacedAndDeletedInOrder) {
  const ReadingRange stored = make_reading_range(kStored, 0, 9);
  commit_ranges({make_reading_range(kStored, 0, 5), make_reading_range(kPending, 5, 9)});
  commit_ranges({make_reading_range(kPending, 5, 5), make_reading_range(kStored, 0, 0), stored});
  reopen_store();
  EXPECT_THAT(store->load_ranges(NodeId{7}), ElementsAre(stored));
  EXPECT_THAT(store->load_ranges(NodeId{8}), IsEmpty());
}

TEST_F(StoredCoverageTest, RangesCommitOnlyWithTheirReadings) {
  ASSERT_TRUE(store->commit_batch({.messages = {make_message(1)}}));
  EXPECT_FALSE(store->commit_batch(
      {.messages = {make_message(1)}, .ranges = {make_reading_range(kStored, 1, 2)}}));
  EXPECT_THAT(store->load_ranges(NodeId{7}), IsEmpty());
}

TEST_F(StoredCoverageTest, PruningSplitsACompleteIntervalAndKeepsItsRange) {
  PumpBatch batch{.ranges = {make_reading_range(kStored, 1, 11)}};
  for (std::uint32_t cursor = 1; cursor <= 10; ++cursor) {
    InboxMessage& message = batch.messages.emplace_back(make_message(cursor));
    message.sent_at = make_reading_range(kStored, cursor, cursor + 1).first_sent_at;
    message.sent_error = std::chrono::milliseconds{1000 + cursor};
  }
  ASSERT_TRUE(store->commit_batch(batch));
  EXPECT_THAT(list_intervals(), ElementsAre("complete 1+10"));

  ASSERT_EQ(store->prune_inbox(InboxCursor{4}, 50).value(), 4);
  EXPECT_THAT(list_intervals(), ElementsAre("pruned 1+4", "complete 5+6"));
  const std::vector<StoredInterval> intervals = load_coverage(reader, NodeId{7});
  EXPECT_EQ(intervals.at(1).to, batch.messages[3].sent_at);
  EXPECT_EQ(intervals.at(2).from, batch.messages[4].sent_at);
  EXPECT_EQ(encode_reading(query_inbox(reader, {}).at(0), sites).at("sent_error_us"), 1'005'000);
  EXPECT_EQ(reader.query_integer<int>("SELECT count(*) FROM send_time_errors"), 6);

  ASSERT_EQ(store->prune_inbox(InboxCursor{10}, 50).value(), 6);
  EXPECT_THAT(list_intervals(), ElementsAre("pruned 1+10"));
  EXPECT_EQ(store->load_ranges(NodeId{7}), batch.ranges);
}

TEST_F(StoredCoverageTest, BackfilledReadingIsNotCompleteAfterALaterOneIsPruned) {
  InboxMessage backfilled = make_message(2);
  backfilled.id.sequence = SequenceNumber{0};
  ASSERT_TRUE(store->commit_batch(
      {.messages = {make_message(1), backfilled}, .ranges = {make_reading_range(kStored, 0, 2)}}));
  for (const InboxCursor last : {InboxCursor{1}, InboxCursor{2}}) {
    ASSERT_EQ(store->prune_inbox(last, 50).value(), 1);
    EXPECT_THAT(list_intervals(), ElementsAre("pruned 0+2"));
  }
}

TEST_F(StoredCoverageTest, SelectsByStateTimeAndSite) {
  commit_ranges({make_reading_range(kStored, 0, 60), make_reading_range(kElsewhere, 60, 120),
                 make_reading_range(kPending, 120, 180)});
  EXPECT_THAT(list_intervals({{"state", "pending,complete"}}),
              ElementsAre("complete 0+60", "pending 120+60"));
  EXPECT_THAT(list_intervals({{"from", "2024-10-04T00:01:59Z"}, {"to", "2024-10-04T00:02:00Z"}}),
              ElementsAre("elsewhere 60+60"));

  const FormerSite former{.device = NodeId{7}, .name = "Old", .moved_at = kStartTime + 90s};
  sites = SiteIndex({Site{.id = NodeId{7}, .name = "New", .former_sites = {former}}});
  EXPECT_THAT(list_intervals({{"site", "Old"}}), ElementsAre("complete 0+60", "elsewhere 60+60"));
  EXPECT_THAT(list_intervals({{"site", "New"}}), ElementsAre("elsewhere 60+60", "pending 120+60"));
  for (const char* name : {"state", "limit", "from", "unknown"})
    EXPECT_THROW(list_intervals({{name, ""}}), ServiceError) << name;
}

TEST_F(StoredCoverageTest, PagesListEachControllerOnce) {
  for (const std::uint32_t id : {3, 5, 6}) {
    ReadingRange range = make_reading_range(kStored, 0, 1);
    range.source = NodeId{id};
    commit_ranges({range});
  }
  sites = SiteIndex({Site{.id = NodeId{4}, .role = Role::kController, .pump_id = NodeId{1}},
                     Site{.id = NodeId{9}, .role = Role::kController, .pump_id = NodeId{2}}});
  std::vector<int> ids{0};
  for (bool has_more = true; has_more;) {
    const Json page = query_coverage(reader, sites, NodeId{1},
                                     {{"limit", "1"}, {"after", std::to_string(ids.back())}});
    ids.push_back(page.at("controllers").at(0).at("controller"));
    has_more = page.at("has_more");
  }
  EXPECT_THAT(ids, ElementsAre(0, 3, 4, 5, 6));
}

TEST_F(StoredCoverageTest, PageEndsAfterAControllerWithALongHistory) {
  std::vector ranges{make_reading_range(kStored, 0, 1)};
  ranges.front().source = NodeId{8};
  for (std::uint32_t boot = 0; boot < 5000; ++boot)
    ranges.push_back(make_reading_range(kStored, boot, boot + 1, StreamId{(boot + 1) << 12U}));
  commit_ranges(ranges);
  const Json page = query_coverage(reader, sites, NodeId{1}, {});
  EXPECT_EQ(page.at("controllers").size(), 1);
  EXPECT_EQ(page.at("has_more"), true);
}

TEST_F(StoredCoverageTest, LossAlarmsForAWeekAndItsCountersNeverFall) {
  commit_ranges(
      {make_reading_range(kMissing, 0, 30, kUnknownStream), make_reading_range(kStored, 30, 40)});
  EXPECT_EQ(load_reading_losses(reader, kStartTime + 167h).recently_lost_count, 30);
  const Json gap = query_gaps(reader, sites).at("gaps").at(0);
  EXPECT_EQ(gap.at("message_count"), 30);
  EXPECT_EQ(gap.at("next_message_id"), "f000000000000001-30");

  commit_ranges({make_reading_range(kMissing, 0, 20, kUnknownStream),
                 make_reading_range(kUnordered, 20, 30)});
  add_uptime(169h);
  const ReadingLosses losses = load_reading_losses(reader, kStartTime + 169h);
  EXPECT_THAT(losses.ids_with_loss, IsEmpty());
  EXPECT_EQ(losses.lost_count, 30);
  EXPECT_EQ(losses.recovered_count, 10);
  EXPECT_EQ(query_gaps(reader, sites).at("gaps").at(0).at("message_count"), 20);
}

TEST_F(StoredCoverageTest, RollbackToTheEndOfABootIsAGap) {
  std::vector ranges{make_reading_range(kStored, 0, 10, StreamId{1U << 12U}),
                     make_reading_range(kStored, 10, 20, StreamId{2U << 12U}),
                     make_reading_range(kStored, 10, 11, StreamId{3U << 12U})};
  ranges[0].detected_at = ranges[1].detected_at =
      to_pump_time(kStartTime.time_since_epoch() - 999h);
  ranges[2].first_sent_at = ranges[2].last_sent_at =
      to_pump_time(kStartTime.time_since_epoch() + 1h);
  commit_ranges(ranges);
  EXPECT_THAT(load_reading_losses(reader, kStartTime).ids_with_unverified_gap,
              ElementsAre(NodeId{7}));
}

TEST_F(StoredCoverageTest, RecordedStepNarrowsAnIntervalWithoutANewReading) {
  ReadingRange range = make_reading_range(kStored, 0, 1000);
  range.first_origin = range.last_origin = range.first_sent_at;
  clock.time += 1000s;
  commit_ranges({range});
  EXPECT_THAT(store->load_ranges(NodeId{7}), ElementsAre(range));
  EXPECT_LE(store->find_steady_clock_begin(), clock.time);
  clock.time += 300s;
  EXPECT_EQ(store->find_steady_clock_begin(), WallTime::max());
  commit_ranges({});
  const StoredInterval interval = load_coverage(reader, NodeId{7}).at(1);
  EXPECT_GT(to_wall_time(interval.from), kStartTime + 290s);
  EXPECT_EQ(interval.to, range.last_sent_at);
}

TEST_F(StoredCoverageTest, StepForwardMovesTheEndOfThePrunedPeriod) {
  PumpBatch batch{.ranges = {make_reading_range(kStored, 1, 100)}};
  ReadingRange& range = batch.ranges.front();
  range.first_origin = range.last_origin = range.first_sent_at;
  for (std::uint32_t cursor = 1; cursor < 100; ++cursor) {
    batch.messages.emplace_back(make_message(cursor)).sent_at =
        make_reading_range(kStored, cursor, cursor + 1).first_sent_at;
  }
  clock.time += 100s;
  ASSERT_TRUE(store->commit_batch(batch));
  ASSERT_EQ(store->prune_inbox(InboxCursor{50}, 50).value(), 50);
  clock.time += 30s;
  commit_ranges({});
  const StoredInterval interval = load_coverage(reader, NodeId{7}).at(2);
  EXPECT_EQ(interval.first.sequence, SequenceNumber{51});
  // The host's uptime between the two commits reduces the step.
  EXPECT_GT(to_wall_time(interval.from), kStartTime + 65s);
  EXPECT_LE(to_wall_time(interval.from), kStartTime + 81s);
}

TEST_F(StoredCoverageTest, RepeatedTimeBelongsToTheClockOfTheLastMessage) {
  const auto commit_reading = [&](std::uint32_t cursor, std::uint32_t source) {
    ReadingRange range = make_reading_range(kStored, 0, 1000);
    range.source = NodeId{source};
    range.first_origin = range.last_origin = range.first_sent_at;
    ControllerRecord record;
    record.readings.clock_series = get_series(kStream);
    ASSERT_TRUE(store->commit_batch({.messages = {make_message(cursor, source)},
                                     .controllers = {encode_controller_row(range.source, record)},
                                     .ranges = {range}}));
  };
  clock.time += 999s;
  commit_reading(1, 7);
  clock.time -= 100s;
  commit_reading(2, 8);
  add_uptime(100s);
  EXPECT_LE(to_wall_time(load_coverage(reader, NodeId{7}).at(1).to), kStartTime + 900s);
  EXPECT_EQ(to_wall_time(load_coverage(reader, NodeId{8}).at(1).to), kStartTime + 999s);
}

TEST_F(StoredCoverageTest, CandidatesIncludeEverySourceWithAnAlarm) {
  std::mt19937 random(1);
  const auto draw_below = [&random](std::uint32_t bound) {
    return static_cast<std::uint32_t>(random() % bound);
  };
  constexpr std::uint32_t kSourceCount = 3000;
  std::vector<ReadingRange> ranges;
  for (std::uint32_t source = 1; source <= kSourceCount; ++source) {
    std::uint32_t end = 0;
    for (std::uint64_t boot = 1; boot <= 3; ++boot) {
      if (draw_below(4) == 0) end = draw_below(6);
      for (std::uint32_t count = 1 + draw_below(3); count > 0; --count) {
        const std::uint32_t first = end + static_cast<std::uint32_t>(draw_below(20) == 0);
        end = first + 1 + draw_below(2);
        ReadingRange& range =
            ranges.emplace_back(make_reading_range(draw_below(40) == 0 ? kMissing : kStored, first,
                                                   end, StreamId{boot << 62U | draw_below(4096)}));
        range.source = NodeId{source};
        range.first_sent_at = range.last_sent_at = range.detected_at =
            to_pump_time(kStartTime.time_since_epoch() + 1h * ranges.size());
        // A recent first range would make every source a candidate.
        if (boot == 1) range.detected_at = {};
      }
    }
  }
  commit_ranges(ranges);

  const std::vector<NodeId> candidates = list_alarm_candidates(reader, kStartTime);
  std::size_t alarm_count = 0;
  for (const NodeId source : list_range_sources(reader, kNoNode, SIZE_MAX)) {
    if (std::ranges::all_of(load_coverage(reader, source), [](const StoredInterval& interval) {
          return interval.alarm == CoverageAlarm::kNone || interval.detected_at == PumpTime{};
        })) {
      continue;
    }
    ++alarm_count;
    EXPECT_TRUE(std::ranges::binary_search(candidates, source)) << to_underlying(source);
  }
  EXPECT_GT(alarm_count, kSourceCount / 4);
  EXPECT_LT(candidates.size(), kSourceCount * 3 / 4);
}

TEST_F(StoredCoverageTest, AlarmCostDoesNotDependOnOlderRanges) {
  InstructionCounter counter(reader);
  std::uint32_t boot = 0;
  const auto measure_after_daily_boots = [&](std::uint32_t boot_count) {
    std::vector<ReadingRange> ranges;
    for (; boot < boot_count; ++boot) {
      ranges.push_back(make_reading_range(kStored, boot, boot + 1, StreamId{(boot + 1) << 12U}));
      ranges.back().detected_at = to_pump_time(kStartTime.time_since_epoch() + 24h * boot);
    }
    clock.time = kStartTime + 24h * (boot - 8);
    commit_ranges(ranges);
    add_uptime(8 * 24h);
    counter.take_count();
    EXPECT_THAT(load_reading_losses(reader, kStartTime + 24h * boot).ids_with_unverified_gap,
                IsEmpty());
    return counter.take_count();
  };
  const std::size_t first_count = measure_after_daily_boots(10);
  EXPECT_LE(measure_after_daily_boots(3650), first_count);
}

}  // namespace
}  // namespace fieldmesh::station
