#include "harness/sim/timing_recorder.h"

#include "harness/sim/timing_report.h"

namespace fieldmesh::harness {

void TimingRecorder::handle_step(const Step& step) {
  if (!step.has_order()) return;
  end_trace(step.time);
  step_ = &step;
  traces_.assign(nodes_.size(), NodeTrace(step.time, make_lockout_query(world_.run).min_epoch));
  for (NodeIndex node = 0; node < nodes_.size(); ++node) nodes_[node]->set_trace(&traces_[node]);
}

void TimingRecorder::handle_poll(ScenarioTime now) {
  if (step_ != nullptr &&
      (poller_.get_next_time() == kMaxTime || now >= step_->time + NodeTrace::kMaxDuration))
    end_trace(now);
}

void TimingRecorder::end_trace(ScenarioTime now) {
  if (step_ == nullptr) return;
  TracedRotation rotation{*step_, now, traces_, {}, poller_.get_answers()};
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    nodes_[node]->set_trace(nullptr);
    if (nodes_[node]->is_running() && !world_.adversary.is_stolen(node) &&
        world_.run.get_field().is_connected(node))
      rotation.nodes.push_back(node);
  }
  timings_[std::exchange(step_, nullptr)] = describe_timing(world_.run, rotation);
  std::vector<NodeTrace>().swap(traces_);
}

}  // namespace fieldmesh::harness
