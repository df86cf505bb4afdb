#include "station/program_scheduler.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "pump_store/system_wall_clock.h"
#include "station/run_executor.h"

namespace fieldmesh::station {
namespace {

/// Missed starts and timetables take this long in each call, after the runs that water now.
constexpr std::chrono::milliseconds kBacklogTimeSlice{200};
/// The programs that start together share one reading of the node's state.
constexpr std::chrono::milliseconds kMaxStartPlannerAge{400};
constexpr std::chrono::seconds kTimetableUpdateInterval{5};
/// A run that is planned later also accounts for the valves of the stored timetable.
constexpr std::chrono::seconds kMaxStartDelay{10};

}  // namespace

ProgramAlarms ProgramScheduler::advance_programs() {
  if (!lock_) {
    const FileDescriptor file(::open(directory_.get_scheduler_lock_path().c_str(),
                                     O_CREAT | O_RDONLY | O_CLOEXEC, kSecretFileMode));
    if (auto lock = lock_path(directory_.get_scheduler_lock_path())) lock_ = *std::move(lock);
  }
  failure_.reset();
  stopped_run_ids_.clear();
  try_task([this] {
    if (!std::filesystem::exists(directory_.get_program_path())) return;
    ProgramStore store(directory_);
    advance_store(store);
  });
  if (failure_ && failure_ != alarms_.failure) spdlog::warn("{}", *failure_);
  alarms_.failure = failure_;
  return alarms_;
}

void ProgramScheduler::try_task(const std::function<void()>& task) {
  try {
    task();
  } catch (const std::exception& exception) {
    failure_ = fmt::format("cannot run the programs: {}", exception.what());
  }
}

void ProgramScheduler::advance_store(ProgramStore& store) {
  advance_stopped_runs(store);
  store.abandon_restored_runs();
  if (const WallTime now = get_system_time(); now >= kMinProgramTime)
    try_task([&] { store.record_clock(now); });
  const std::vector<StoredProgram> programs = store.load_programs();
  std::vector<std::vector<Occurrence>> missed_starts(programs.size());
  std::vector<bool> is_started(programs.size());
  for (std::size_t index = 0; index < programs.size(); ++index) {
    try_task([&] {
      missed_starts[index] = start_current_runs(store, programs[index]);
      is_started[index] = true;
    });
  }
  for (const RunKey& key : store.list_unfinished_runs()) {
    advance_stopped_runs(store);
    if (!key.is_missed && !stopped_run_ids_.contains(key.id)) advance_run(store, key);
  }

  const SteadyTime deadline = std::chrono::steady_clock::now() + kBacklogTimeSlice;
  for (std::size_t index = 0; index < programs.size(); ++index) {
    if (!is_started[index] || std::chrono::steady_clock::now() >= deadline) continue;
    try_task([&, &stored = programs[index]] {
      // The stored timetable changes only once it is no start's record any more.
      if (missed_starts[index].empty()) return update_timetable(store, stored);
      const ProgramRun timetable = store.load_timetable(stored.program);
      for (const Occurrence& start : missed_starts[index])
        store.start_run(timetable, start, read_host_clocks(get_system_time()));
    });
  }
  advance_missed_runs(store, std::chrono::steady_clock::now() + kBacklogTimeSlice);
  alarms_.incomplete_run = failure_monitor_.check_latest_runs(
      store, programs, *sites_.get_loaded_index(), read_host_clocks(get_system_time()));
  store.check_damage();
}

void ProgramScheduler::advance_run(ProgramStore& store, const RunKey& key) {
  try_task([&] {
    std::optional<StoredRun> stored = store.find_run(key);
    if (!stored) return;
    RunProgress progress;
    // The clocks are stored even while the node is down.
    stored->run.update_clocks(read_host_clocks(get_system_time()));
    try_task([&] { progress = execute_run(directory_, stored->run); });
    store.update_run(key, stored->run, progress.is_finished);
    if (progress.error) throw std::runtime_error(*progress.error);
  });
}

void ProgramScheduler::advance_stopped_runs(ProgramStore& store) {
  for (const RunKey& key : store.list_unfinished_runs()) {
    if (key.is_stopped && stopped_run_ids_.insert(key.id).second) advance_run(store, key);
  }
}

std::vector<Occurrence> ProgramScheduler::start_current_runs(ProgramStore& store,
                                                             const StoredProgram& stored) {
  if (stored.is_paused) return {};
  if (!stored.error.empty()) throw std::runtime_error(stored.error);
  const WallTime now = get_system_time();
  if (now < kMinProgramTime) throw std::runtime_error("the clock is before 2020; set it");
  const Program& program = stored.program;
  std::vector<Occurrence> starts = store.list_due_starts(stored, now);
  std::ranges::reverse(starts);
  if (starts.empty()) return starts;
  const auto delay = now - starts.front().time;
  if (delay >=
      std::min<std::chrono::seconds>(stored.duration.value_or(kMaxRunDuration), kMaxRunDuration))
    return starts;
  std::optional<ProgramRun> expected;
  if (delay > kMaxStartDelay) expected = store.load_timetable(program);
  update_planner(kMaxStartPlannerAge);
  if (!planner_) throw std::runtime_error(planner_error_);
  const ProgramRun timetable = planner_->plan_timetable(program, expected ? &*expected : nullptr);
  store.start_run(timetable, starts.front(), read_host_clocks(get_system_time()));
  spdlog::info("program {:?} of {} has started", program.name, starts.front().local_time);
  starts.erase(starts.begin());
  return starts;
}

void ProgramScheduler::advance_missed_runs(ProgramStore& store, SteadyTime deadline) {
  std::vector<RunKey> keys = store.list_unfinished_runs();
  std::erase_if(keys, [](const RunKey& key) { return !key.is_missed; });
  const auto next = std::ranges::upper_bound(keys, last_missed_run_id_, {}, &RunKey::id);
  std::rotate(keys.begin(), next, keys.end());
  for (const RunKey& key : keys) {
    if (std::chrono::steady_clock::now() >= deadline) return;
    advance_run(store, key);
    last_missed_run_id_ = key.id;
  }
}

void ProgramScheduler::update_timetable(ProgramStore& store, const StoredProgram& stored) {
  // This thread also closes the valves of a paused program, so it waits for no site list here.
  if (!stored.error.empty() || !sites_.try_get_snapshot()) return;
  // An outage of the node has an alarm of its own, and leaves the stored timetable as it is.
  update_planner(kTimetableUpdateInterval);
  const Program& program = stored.program;
  const auto planned = planned_programs_.find(program.name);
  if (!planner_ || (planned != planned_programs_.end() && planned->second == stored.effective_at))
    return;
  store.save_timetable(program, planner_->plan_timetable(program));
  planned_programs_[program.name] = stored.effective_at;
}

void ProgramScheduler::update_planner(std::chrono::milliseconds max_age) {
  if (std::chrono::steady_clock::now() < planner_read_at_ + max_age) return;
  try {
    RunPlanner planner(directory_, sites_.get_snapshot().index);
    // The previous one has its blocks cached.
    if (!planner_ || !planner_->has_same_inputs(planner)) {
      planner_ = std::move(planner);
      planned_programs_.clear();
    }
  } catch (const ServiceError& error) {
    planner_.reset();
    planner_error_ = error.what();
  }
  planner_read_at_ = std::chrono::steady_clock::now();
}

bool is_scheduler_running(const PumpDirectory& directory) {
  return std::filesystem::exists(directory.get_scheduler_lock_path()) &&
         !lock_path(directory.get_scheduler_lock_path());
}

}  // namespace fieldmesh::station
