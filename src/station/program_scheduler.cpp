#include "station/program_scheduler.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "pump_store/disk_loss_log.h"
#include "pump_store/system_wall_clock.h"
#include "station/device_list.h"
#include "station/run_executor.h"

namespace fieldmesh::station {
namespace {

/// A start that is older gets no run, and a run that is older raises no alarm.
constexpr std::chrono::days kRunLookback{7};
/// A host without a battery for its clock starts in 1970.
constexpr std::chrono::sys_days kMinProgramTime = std::chrono::year(2020) / 1 / 1;

void finish_run(ProgramStore& store, ProgramRun& run, WateringResult result) {
  for (RunBatch& batch : run.batches) {
    for (RunValve& valve : batch.valves) {
      if (!is_final_result(valve.result)) valve.result = result;
    }
  }
  store.update_run(run, /*is_finished=*/true);
}

/// The disk that was lost at `lost_at` may have opened the valves that this one records as missed.
void mark_missed_valves_unknown(ProgramStore& store, WallTime lost_at) {
  const WallTime earliest = lost_at - kRunLookback;
  for (std::size_t count = 8;; count *= 8) {
    std::vector<StoredRun> runs = store.load_runs(std::nullopt, count);
    if (runs.size() == count && runs.back().run.occurrence.time >= earliest) continue;
    for (auto& [run, is_finished] : runs) {
      if (run.occurrence.time < earliest || run.occurrence.time > lost_at) continue;
      for (RunBatch& batch : run.batches) {
        for (RunValve& valve : batch.valves) {
          if (valve.result == WateringResult::kMissed) valve.result = WateringResult::kUnknown;
        }
      }
      store.update_run(run, is_finished);
    }
    return;
  }
}

/// A clock that was ahead has recorded starts as missed that are still to come.
void delete_premature_runs(ProgramStore& store, const std::string& name, WallTime now) {
  const auto is_missed = [](const RunBatch& batch) {
    return std::ranges::all_of(batch.valves, [](const RunValve& valve) {
      return valve.result == WateringResult::kMissed;
    });
  };
  // One run is enough to read while the clock is right.
  for (std::size_t count = 1;; count *= 8) {
    const std::vector<StoredRun> runs = store.load_runs(name, count);
    if (runs.size() == count && runs.back().run.occurrence.time > now) continue;
    for (const auto& [run, is_finished] : runs) {
      if (is_finished && run.occurrence.time > now && std::ranges::all_of(run.batches, is_missed))
        store.delete_run(run);
    }
    return;
  }
}

std::optional<std::string> describe_run_failures(const ProgramRun& run, const SiteIndex& sites) {
  std::map<WateringResult, std::vector<NodeId>> ids;
  std::vector<std::string> parts;
  for (const RunBatch& batch : run.batches) {
    if (!batch.error.empty()) parts.push_back(batch.error);
    for (const auto& [controller, result] : batch.valves) {
      if (is_failed_result(result)) ids[result].push_back(controller);
    }
  }
  for (const auto& [result, controllers] : ids) {
    parts.push_back(fmt::format("{} {} ({})", controllers.size(), get_result_name(result),
                                format_device_list(controllers, sites)));
  }
  if (parts.empty()) return std::nullopt;
  return fmt::format("program {:?} of {}: {}", run.program_name,
                     format_local_time(run.occurrence.time, run.time_zone), fmt::join(parts, ", "));
}

/// A program's alarm lasts until a later run has finished.
std::optional<std::string> check_latest_runs(const ProgramStore& store,
                                             const std::vector<StoredProgram>& programs,
                                             const SiteIndex& sites) {
  std::vector<std::string> messages;
  for (const StoredProgram& stored : programs) {
    for (const auto& [run, is_finished] : store.load_runs(stored.program.name, 2)) {
      const auto message = describe_run_failures(run, sites);
      if (message && get_system_time() - run.occurrence.time < kRunLookback)
        messages.push_back(*message);
      if (message || is_finished) break;
    }
  }
  if (messages.empty()) return std::nullopt;
  return fmt::to_string(fmt::join(messages, "; "));
}

}  // namespace

ProgramAlarms ProgramScheduler::advance_programs() {
  std::optional<std::string> failure;
  // One program's failure must not stop the others.
  const auto try_task = [&failure](const auto& task) {
    try {
      task();
    } catch (const std::exception& exception) {
      failure = fmt::format("cannot run the programs: {}", exception.what());
    }
  };
  if (!lock_) {
    const FileDescriptor file(::open(directory_.get_scheduler_lock_path().c_str(),
                                     O_CREAT | O_RDONLY | O_CLOEXEC, kSecretFileMode));
    if (auto lock = lock_path(directory_.get_scheduler_lock_path())) lock_ = *std::move(lock);
  }
  try_task([&] {
    if (!std::filesystem::exists(directory_.get_program_path())) return;
    ProgramStore store(directory_);
    const auto sites = sites_.get_snapshot().index;
    abandon_lost_runs(store, store.load_programs());
    const std::vector<StoredProgram> programs = store.load_programs();
    for (const StoredProgram& stored : programs)
      try_task([&] { start_due_runs(store, stored, *sites); });
    for (ProgramRun& run : store.load_unfinished_runs()) {
      try_task([&] {
        RunExecutor executor(directory_, run);
        const bool is_finished = executor.advance_run();
        store.update_run(run, is_finished);
        if (executor.get_error()) throw std::runtime_error(*executor.get_error());
      });
    }
    alarms_.incomplete_run = check_latest_runs(store, programs, *sites);
  });
  if (failure && failure != alarms_.failure) spdlog::warn("{}", *failure);
  alarms_.failure = failure;
  return alarms_;
}

// A history that is lost may have held an open that has run, or an operator's close.
void ProgramScheduler::abandon_lost_runs(ProgramStore& store,
                                         const std::vector<StoredProgram>& programs) {
  const WallTime now = get_system_time();
  const std::optional<DiskLoss> loss = load_disk_loss(directory_.open_database());
  // A clock that was ahead at the loss must not stop the programs until it is reached.
  const WallTime lost_at = loss && loss->started_at <= now ? loss->started_at : WallTime::min();
  const bool is_restored = std::ranges::any_of(programs, &StoredProgram::is_restored);
  for (ProgramRun& run : store.load_unfinished_runs()) {
    if (is_restored || run.occurrence.time <= lost_at)
      finish_run(store, run, WateringResult::kUnknown);
  }
  if (lost_at != WallTime::min() && lost_at != handled_loss_at_) {
    mark_missed_valves_unknown(store, lost_at);
    handled_loss_at_ = lost_at;
  }
  for (const StoredProgram& stored : programs) {
    if (now < kMinProgramTime) break;
    if (stored.is_restored || stored.effective_at > now) {
      store.set_effective_time(stored.program.name, now);
    } else if (stored.effective_at < lost_at) {
      store.set_effective_time(stored.program.name, lost_at);
    }
  }
}

void ProgramScheduler::start_due_runs(ProgramStore& store, const StoredProgram& stored,
                                      const SiteIndex& sites) const {
  if (stored.is_paused) return;
  const Program& program = stored.program;
  const WallTime now = get_system_time();
  if (now < kMinProgramTime) throw std::runtime_error("the clock is before 2020; set it");
  delete_premature_runs(store, program.name, now);
  for (const Occurrence& occurrence :
       list_occurrences(program, std::max(stored.effective_at, now - kRunLookback), now)) {
    if (store.has_run(program.name, occurrence)) continue;
    PumpClient pump(directory_);
    ProgramRun run = plan_run(program, occurrence, pump, sites);
    const HostClocks clocks = read_host_clocks();
    run.update_clocks(clocks);
    // After a step forward of the clock or a change of the start, an earlier run may still water.
    bool is_overlapping = false;
    for (ProgramRun& earlier : store.load_unfinished_runs()) {
      is_overlapping |= earlier.program_name == program.name && !earlier.is_stopped &&
                        earlier.update_clocks(clocks) < earlier.batches.back().end;
    }
    if (is_overlapping) {
      for (RunBatch& batch : run.batches) {
        for (RunValve& valve : batch.valves) valve.result = WateringResult::kMissed;
      }
    }
    store.insert_run(run);
    if (is_overlapping) store.update_run(run, /*is_finished=*/true);
    spdlog::info("program {:?} of {} has started", program.name, occurrence.local_time);
  }
}

bool is_scheduler_running(const PumpDirectory& directory) {
  return std::filesystem::exists(directory.get_scheduler_lock_path()) &&
         !lock_path(directory.get_scheduler_lock_path());
}

}  // namespace fieldmesh::station
