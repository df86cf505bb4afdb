#include "harness/sim/simulation.h"

#include "host/parallel.h"

namespace fieldmesh::harness {
namespace {

void apply_step_to_node(const Step& step, SimulatedNode& node) {
  switch (step.action) {
    case Action::kSteal:
      return node.surrender_to_thief();
    case Action::kKill:
      return node.cut_power();
    case Action::kSnapshot:
      return node.take_snapshot();
    case Action::kRestart:
      return node.boot_firmware(step.disk);
    case Action::kPause:
    case Action::kResume:
      return node.set_paused(step.action == Action::kPause);
    case Action::kFillDisk:
    case Action::kFreeDisk:
      return node.get_disk().set_full(step.action == Action::kFillDisk);
    case Action::kRevoke:
    case Action::kRotate:
    case Action::kPartition:
    case Action::kHeal:
    case Action::kSetLoss:
    case Action::kBlockLinks:
      return;
  }
}

/// Almost every usable link gets a session, except in a crowd.
std::vector<MemoizingCrypto::IdentityPair> predict_handshakes(const Field& field) {
  const auto is_crowded = [&](NodeIndex node) {
    return field.get_neighbors(node).size() > kMaxSessionCount;
  };
  std::vector<MemoizingCrypto::IdentityPair> pairs;
  for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
    if (is_crowded(node)) continue;
    for (const NodeIndex neighbor : field.get_neighbors(node)) {
      if (node < neighbor && !is_crowded(neighbor)) pairs.emplace_back(node, neighbor);
    }
  }
  return pairs;
}

}  // namespace

Simulation::Simulation(ScenarioRun& run)
    : world_(run, *this), nodes_(run.get_field().get_node_count()), recorder_(world_, nodes_) {
  std::vector<Identity> identities(nodes_.size());
  run_in_parallel(nodes_.size(),
                  [&](NodeIndex index) { identities[index] = run.issue_identity(index); });
  world_.memoizing_crypto.precompute_handshakes(identities, predict_handshakes(run.get_field()));
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    nodes_[index].emplace(world_, index, identities[index]).boot_firmware();
  }
}

void Simulation::run_until(ScenarioTime time) {
  if (time >= get_time()) run_scenario(time, time);
}

bool Simulation::wait_until(const std::function<bool()>& condition, Duration timeout,
                            Duration poll_interval) {
  const ScenarioTime deadline = get_time() + timeout;
  while (!condition()) {
    if (get_time() >= deadline) return false;
    run_until(std::min(get_time() + poll_interval, deadline));
  }
  return true;
}

void Simulation::run_to_end(const std::function<void()>& report_progress) {
  const Scenario& scenario = world_.run.get_scenario();
  do {
    run_scenario(std::clamp(scenario.get_end_time(), get_time(), get_time() + 1s), kMaxTime);
    report_progress();
  } while (get_time() < scenario.get_end_time() &&
           (get_time() < scenario.duration || !world_.run.is_settled(get_time())));
}

Measurements Simulation::collect_measurements() {
  Measurements measurements = recorder_.collect_measurements();
  measurements.violations = world_.violations.get_violations();
  world_.adversary.add_results(measurements);
  return measurements;
}

SimulatedNode& Simulation::get_node(NodeId id) {
  return *nodes_[world_.run.get_field().find_index(id).value()];
}

void Simulation::handle_frame_queued(NodeIndex node) { nodes_[node]->run_handlers(); }

void Simulation::handle_transmit_result(NodeIndex node, const TransmitResult& result) {
  nodes_[node]->handle_transmit_result(result);
}

void Simulation::prefetch_node(NodeIndex node) {
  world_.timers.prefetch_node(node);
  nodes_[node]->prefetch_state();
}

void Simulation::prefetch_link(NodeIndex sender, NodeIndex receiver) {
  nodes_[receiver]->prefetch_link(world_.run.get_field().get_id(sender));
}

void Simulation::run_scenario(ScenarioTime limit, ScenarioTime fault_horizon) {
  Workload& workload = world_.run.get_workload();
  while (true) {
    const ScenarioTime step_time = world_.run.get_next_step_time();
    world_.scheduler.set_horizon(std::min(step_time, fault_horizon));
    run_events(std::min({limit, step_time, workload.get_next_time(), recorder_.get_next_time()}));
    if (step_time <= get_time()) {
      execute_next_step();
    } else if (recorder_.get_next_time() <= get_time()) {
      recorder_.take_samples();
    } else if (workload.get_next_time() <= get_time()) {
      const Offer offer = workload.take_offer();
      nodes_[offer.node]->send_offer(offer);
    } else {
      return;
    }
  }
}

void Simulation::run_events(ScenarioTime limit) {
  Scheduler& scheduler = world_.scheduler;
  while (true) {
    const ScenarioTime node_time =
        std::min({limit, scheduler.get_next_effect_time(), world_.timers.get_earliest_deadline()});
    // The medium's listener may schedule effects, so the medium advances one instant at a time.
    const radio::MediumTime medium_time =
        std::min(node_time - world_.start_time, world_.medium.get_next_event_time());
    const ScenarioTime now = world_.start_time + medium_time;
    scheduler.set_time(now);
    world_.medium.advance_to(medium_time);

    if (scheduler.get_next_effect_time() <= now) {
      const DeferredEffect effect = scheduler.pop_effect();
      effect.cpu->apply_effect(effect);
    } else if (world_.timers.get_earliest_deadline() <= now) {
      run_earliest_timer();
    } else if (now == limit) {
      return;
    }
  }
}

void Simulation::run_earliest_timer() {
  const NodeIndex node = world_.timers.get_earliest_node();
  world_.timers.set_deadline(node, kMaxTime);
  const NodeIndex next_node = world_.timers.get_earliest_node();
  world_.medium.prefetch_radio(next_node);
  prefetch_node(next_node);
  nodes_[node]->run_handlers();
}

void Simulation::execute_next_step() {
  const Step& step = world_.run.take_step(
      get_time(), [this](NodeIndex node) { return world_.medium.get_usage(node).transmit_time; });
  apply_step_to_medium(step, world_.medium);
  world_.audit.handle_step(step);
  world_.adversary.handle_step(step);
  for (const NodeIndex node : step.nodes) apply_step_to_node(step, *nodes_[node]);
  for (const NodeIndex node : step.via) nodes_[node]->submit_order(step.order);
}

}  // namespace fieldmesh::harness
