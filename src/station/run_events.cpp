#include "station/run_events.h"

#include "pump_store/clock_runs.h"

namespace fieldmesh::station {
namespace {

struct EventTime {
  /// After the start of the run. It is negative for an earlier event.
  std::chrono::milliseconds elapsed;
  /// A step of the wall clock before the run was planned can leave the order in doubt.
  bool is_certain = true;
};

EventTime date_event(const ProgramRun& run, const RunOrigin& origin, const HostClocks& time) {
  const std::chrono::milliseconds wall_elapsed = time.wall_time - run.occurrence.time;
  if (time.boot_id == origin.read_at.boot_id) {
    return {time.uptime - origin.start_uptime,
            time.uptime >= origin.read_at.uptime || wall_elapsed >= -kClockJitter};
  }
  if (!origin.earlier_boot_ids.contains(time.boot_id))
    return {
        std::max(time.boot_id == run.boot_id ? time.uptime - run.start_uptime : wall_elapsed, 0ms)};
  if (origin.start_uptime >= 0ms) return {-1ms};
  // The run began before the boot that planned it, so only the wall clock relates the two.
  return time.wall_time > origin.read_at.wall_time ? EventTime{0ms, false}
                                                   : EventTime{wall_elapsed};
}

}  // namespace

std::map<NodeId, RunEvents> select_run_events(ProgramRun& run, std::span<const ValveEvent> events,
                                              const HostClocks& clocks) {
  if (!run.origin) {
    run.origin = {clocks, run.start_uptime};
    for (const ValveEvent& event : events) {
      if (event.time.boot_id != clocks.boot_id)
        run.origin->earlier_boot_ids.insert(event.time.boot_id);
    }
  }
  std::map<NodeId, RunEvents> selected;
  for (const auto& [controller, kind, time] : events) {
    const auto [elapsed, is_certain] = date_event(run, *run.origin, time);
    if (elapsed < 0ms || kind == ValveEventKind::kProgramOpen) continue;
    RunEvents& valve = selected[controller];
    if (kind == ValveEventKind::kDataLoss) {
      run.has_lost_history = true;
    } else if (kind == ValveEventKind::kOperatorOpen) {
      valve.operator_open = elapsed;
    } else if (kind == ValveEventKind::kOperatorClose && is_certain) {
      valve.operator_close = elapsed;
    } else {
      valve.foreign_movement = std::min(valve.foreign_movement.value_or(elapsed), elapsed);
    }
  }
  return selected;
}

}  // namespace fieldmesh::station
