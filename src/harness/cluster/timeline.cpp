#include "harness/cluster/timeline.h"

namespace fieldmesh::cluster {

Result<> run_timeline(harness::ScenarioRun& run, const ScenarioClock& clock, EventLoop& loop,
                      TimelineHandler& handler) {
  const ScenarioTime end_time = run.get_scenario().get_end_time();
  const auto probe = std::bind_front(&TimelineHandler::get_transmit_time, &handler);
  for (ScenarioTime tick_time = run.get_scenario().get_start_time();;) {
    const ScenarioTime step_time = run.get_next_step_time();
    const ScenarioTime offer_time = run.get_workload().get_next_time();
    const ScenarioTime next_time = std::min({step_time, offer_time, tick_time});
    FIELDMESH_TRY(loop.run_for(next_time - clock.get_time()));
    const ScenarioTime now = clock.get_time();
    if (now < next_time) continue;
    if (next_time == step_time) {
      FIELDMESH_TRY(handler.execute_step(run.take_step(now, probe)));
    } else if (next_time == offer_time) {
      handler.send_offer(run.get_workload().take_offer());
    } else {
      FIELDMESH_TRY_ASSIGN(const bool is_finished, handler.handle_tick(now));
      if (is_finished || tick_time == end_time) return {};
      tick_time = std::min(now + kTickInterval, end_time);
    }
  }
}

}  // namespace fieldmesh::cluster
