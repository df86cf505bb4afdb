#include "station/program_store.h"

#include <gtest/gtest.h>

#include "pump/memory_pump_store.h"
#include "station/program_alarm.h"
#include "station/run_decider.h"
#include "support/temporary_directory.h"

namespace fieldmesh::station {
namespace {

constexpr WallTime kMidnight{std::chrono::days(21'000)};

class ProgramStoreTest : public testing::Test {
 protected:
  ProgramStoreTest() {
    ProgramStore::create_file(PumpDirectory(directory_.get_path()));
    store_.emplace(PumpDirectory(directory_.get_path()));
    store_->save_program(program_, timetable_, read_clocks(kMidnight - 1h));
  }

  HostClocks read_clocks(WallTime time) const { return {time, /*boot_id=*/1, uptime_}; }
  void start_run(WallTime start, WallTime now) {
    uptime_ += 24h;
    store_->start_run(timetable_, list_occurrences(program_, start - 1s, start).at(0),
                      read_clocks(now));
  }
  ProgramRun load_run(const RunKey& key) const { return store_->find_run(key).value().run; }

  TemporaryDirectory directory_;
  const Program program_{"night", 0s, 0x7F, "UTC", {{"North", 60s}, {"South", 60s}}};
  const ProgramRun timetable_{.program_name = "night",
                              .time_zone = "UTC",
                              .batches = {{.begin = 0s, .end = 60s, .valves = {{NodeId{2}}}},
                                          {.begin = 60s, .end = 120s, .valves = {{NodeId{3}}}}}};
  std::chrono::milliseconds uptime_ = 1h;
  std::optional<ProgramStore> store_;
};

TEST_F(ProgramStoreTest, RunsAfterACorrectionOfTheClockAreTheLatest) {
  const WallTime future = kMidnight + std::chrono::days(300);
  start_run(kMidnight, kMidnight);
  start_run(future, future);
  start_run(kMidnight + 48h, kMidnight + 48h);
  start_run(kMidnight + 24h, kMidnight + 48h);
  for (const auto& name : {std::optional<std::string>{}, std::optional(program_.name)}) {
    std::vector<WallTime> starts;
    for (const RunKey& key : store_->list_runs(name, 10))
      starts.push_back(load_run(key).occurrence.time);
    EXPECT_EQ(starts, (std::vector<WallTime>{kMidnight + 48h, kMidnight + 24h, future, kMidnight}));
  }
}

TEST_F(ProgramStoreTest, OnlyTheUptimeEndsTheAlarmOfAFailedRun) {
  start_run(kMidnight, kMidnight);
  const RunKey key = store_->list_unfinished_runs().at(0);
  ProgramRun run = load_run(key);
  run.batches[0].valves[0].result = WateringResult::kMissed;
  store_->update_run(key, run, /*is_finished=*/true);
  RunFailureMonitor monitor;
  const auto check_runs = [&](WallTime now) {
    return monitor.check_latest_runs(*store_, store_->load_programs(),
                                     SiteIndex(std::vector<Site>{}), read_clocks(now));
  };
  EXPECT_TRUE(check_runs(kMidnight + 2 * kRunLookback));
  uptime_ += kRunLookback;
  EXPECT_FALSE(check_runs(kMidnight));
}

TEST_F(ProgramStoreTest, PauseStopsTheLaterBatchesOfARunThatIsDecidedAfterItsEnd) {
  start_run(kMidnight, kMidnight);
  uptime_ += 70s;
  store_->change_program("night", ProgramChange::kPause, read_clocks(kMidnight + 70s));
  uptime_ += 1h;
  ProgramRun run = load_run(store_->list_unfinished_runs().at(0));
  const MemoryPumpStore pump_store;
  const PumpSnapshot snapshot{.clocks = read_clocks(kMidnight + 70s + 1h),
                              .store = pump_store,
                              .has_request = [](const std::string& /*id*/) { return false; }};
  EXPECT_TRUE(RunDecider(run, snapshot).decide_commands().empty());
  EXPECT_EQ(run.batches[0].valves[0].result, WateringResult::kMissed);
  EXPECT_EQ(run.batches[1].valves[0].result, WateringResult::kStopped);
}

}  // namespace
}  // namespace fieldmesh::station
