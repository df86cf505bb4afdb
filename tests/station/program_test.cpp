#include <gtest/gtest.h>

#include "host/time_text.h"
#include "station/valve_attempt.h"

namespace fieldmesh::station {
namespace {

WallTime parse_test_time(const std::string& text) {
  return parse_calendar_time("time", text).value();
}

std::vector<std::string> list_start_times(const char* start, const Json& days, const char* after,
                                          const char* last) {
  const Json definition{{"name", "night"},
                        {"start", start},
                        {"days", days},
                        {"time_zone", "Europe/Madrid"},
                        {"steps", Json::array({{{"block", "North"}, {"duration_s", 60}}})}};
  std::vector<std::string> times;
  for (const Occurrence& occurrence : list_occurrences(
           parse_program(definition.dump()), parse_test_time(after), parse_test_time(last))) {
    times.push_back(format_time(occurrence.time));
  }
  return times;
}

TEST(ProgramCalendarTest, SkippedStartRunsAtTheChange) {
  EXPECT_EQ(list_start_times("02:30", nullptr, "2027-03-27", "2027-03-30"),
            (std::vector<std::string>{"2027-03-27T01:30:00.000Z", "2027-03-28T01:00:00.000Z",
                                      "2027-03-29T00:30:00.000Z"}));
}

TEST(ProgramCalendarTest, RepeatedStartRunsOnce) {
  EXPECT_EQ(list_start_times("02:30", nullptr, "2027-10-31", "2027-11-02"),
            (std::vector<std::string>{"2027-10-31T00:30:00.000Z", "2027-11-01T01:30:00.000Z"}));
}

TEST(ProgramCalendarTest, DaysAreLocal) {
  EXPECT_EQ(list_start_times("00:30", Json::array({"Mon", "thursday"}), "2027-01-09", "2027-01-16"),
            (std::vector<std::string>{"2027-01-10T23:30:00.000Z", "2027-01-13T23:30:00.000Z"}));
}

TEST(ProgramRunTest, OnlyABootOfTheHostReadsTheWallClock) {
  const WallTime start = parse_test_time("2027-01-11");
  ProgramRun run{.occurrence = {"", start}};
  EXPECT_EQ(run.update_clocks({start + 5s, 1, 100s}), 5s);
  EXPECT_EQ(run.update_clocks({start + 3h, 1, 200s}), 105s);
  EXPECT_EQ(run.update_clocks({start - 1h, 1, 300s}), 205s);
  run = parse_run(serialize_run(run));
  EXPECT_EQ(run.update_clocks({start - 24h, 2, 10s}), 3min);
  EXPECT_EQ(run.update_clocks({start + 10min, 3, 10s}), 10min);
}

TEST(ProgramRunTest, BootAfterACorrectionOfTheClockKeepsTheElapsedTime) {
  const WallTime start = parse_test_time("2027-01-11");
  ProgramRun run{.occurrence = {"", start}};
  run.update_clocks({start, 1, 100s});
  EXPECT_EQ(run.update_clocks({start + 1h + 30s, 1, 130s}), 30s);
  EXPECT_EQ(parse_run(serialize_run(run)).update_clocks({start + 1h + 50s, 2, 10s}), 50s);
}

TEST(ValveAttemptTest, LatestOpenEndsWithinItsBatch) {
  for (std::chrono::milliseconds remaining = -2s; remaining < 23h; remaining += 997ms) {
    for (const bool has_expired_attempt : {false, true}) {
      const auto open = plan_open(remaining, has_expired_attempt);
      ASSERT_TRUE(open || remaining < 7s);
      if (!open) continue;
      ASSERT_TRUE(open->is_valid());
      // The pump ignores up to a second of the request's wait, and a clock may be slow.
      ASSERT_LT((open->expiry + open->duration) * 1.0001 + 1s, remaining);
    }
  }
}

class ValveAssessmentTest : public testing::Test {
 protected:
  void add_command(ValveAction action, ValveOutcome outcome, const std::string& request_id) {
    const ValveCommand valve{action, action == ValveAction::kOpen ? 590s : 0s, 10s};
    history_.push_back({.kind = MessageKind::kValve,
                        .payload = encode_valve_command(valve),
                        .request_id = request_id,
                        .valve_outcome = outcome});
  }
  void add_own_open(ValveOutcome outcome, std::size_t batch_index = 1) {
    add_command(ValveAction::kOpen, outcome, make_batch_prefix(run_, batch_index) + "2/0");
  }
  ValveAssessment assess_history(const RunEvents& events = {}) const {
    return assess_valve(run_, 1, history_, events);
  }

  ProgramRun run_{.request_prefix = "program/night/start/",
                  .batches = {{.begin = 0s, .end = 600s}, {.begin = 600s, .end = 1200s}}};
  std::vector<Command> history_;
};

TEST_F(ValveAssessmentTest, OnlyAMissOrARestartIsRetriedAndNoneAfterAnEvent) {
  using enum ValveOutcome;
  const std::set<ValveOutcome> retried{kExpired,         kInterrupted,  kUnknown,
                                       kVersionConflict, kPrecedesBoot, kLateInterrupted,
                                       kRefused,         kCancelled,    kPrecedesOtherPump};
  for (int value = 0; value <= to_underlying(kLateAbandoned); ++value) {
    const auto outcome = static_cast<ValveOutcome>(value);
    history_.clear();
    add_own_open(outcome);
    EXPECT_EQ(assess_history().is_retryable, retried.contains(outcome)) << value;
    EXPECT_NE(assess_history().result, WateringResult::kOverridden) << value;
    EXPECT_FALSE(assess_history({.operator_close = 0s}).is_retryable) << value;
    EXPECT_FALSE(assess_history({.foreign_movement = 0s}).is_retryable) << value;
    add_command(ValveAction::kClose, kNone, "");
    EXPECT_FALSE(assess_history().is_retryable) << value;
  }
}

TEST_F(ValveAssessmentTest, OnlyAnOperatorsCommandBeforeTheEndOverrides) {
  EXPECT_TRUE(assess_history({.operator_open = 10s}).is_retryable);
  EXPECT_EQ(assess_history({.operator_close = 10s}).result, WateringResult::kOverridden);
  EXPECT_EQ(assess_history({.operator_close = 1200s}).result, WateringResult::kMissed);
  EXPECT_EQ(assess_history({.foreign_movement = 10s}).result, WateringResult::kInterrupted);
  add_own_open(ValveOutcome::kInterrupted);
  add_command(ValveAction::kOpen, ValveOutcome::kApplied, "operator");
  EXPECT_EQ(assess_history({.operator_open = 700s}).result, WateringResult::kOverridden);
  EXPECT_EQ(assess_history({.operator_open = 1300s}).result, WateringResult::kInterrupted);
}

TEST_F(ValveAssessmentTest, EarlierOpenOfAnOperatorDoesNotExcuseAnotherProgramsOpen) {
  add_own_open(ValveOutcome::kApplied);
  add_command(ValveAction::kOpen, ValveOutcome::kApplied, "program/flush/start/0/2/0");
  EXPECT_EQ(assess_history({.operator_open = 10s}).result, WateringResult::kInterrupted);
}

TEST_F(ValveAssessmentTest, StopClosesUntilAnotherCommandIsApplied) {
  add_own_open(ValveOutcome::kApplied);
  for (const ValveOutcome outcome :
       {ValveOutcome::kExpired, ValveOutcome::kCancelled, ValveOutcome::kNone}) {
    add_command(ValveAction::kOpen, outcome, "operator");
    EXPECT_TRUE(assess_history({.operator_open = 700s}).needs_close);
    EXPECT_TRUE(assess_history({.operator_open = 700s}).is_in_progress);
  }
  history_.back().valve_outcome = ValveOutcome::kApplied;
  EXPECT_FALSE(assess_history({.operator_open = 700s}).needs_close);
}

TEST_F(ValveAssessmentTest, OnlyAnExpiredOpenGetsALongExpiry) {
  add_own_open(ValveOutcome::kInterrupted);
  EXPECT_EQ(plan_open(10min, assess_history().has_expired_attempt).value().expiry, 10s);
  add_own_open(ValveOutcome::kExpired);
  EXPECT_EQ(plan_open(10min, assess_history().has_expired_attempt).value().expiry, 60s);
}

TEST_F(ValveAssessmentTest, ResumedValveIsPartial) {
  add_own_open(ValveOutcome::kInterrupted);
  add_own_open(ValveOutcome::kElapsed);
  EXPECT_EQ(assess_history().result, WateringResult::kPartial);
  history_.erase(history_.begin());
  EXPECT_EQ(assess_history().result, WateringResult::kWatered);
}

}  // namespace
}  // namespace fieldmesh::station
