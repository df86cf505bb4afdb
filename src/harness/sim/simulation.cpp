#include "harness/sim/simulation.h"

namespace fieldmesh::harness {
namespace {

/// All regions stop after each batch of this virtual duration, and hand over their reports.
constexpr Duration kBatchDuration = 8ms;
/// An attacker learns of a frame from the recording only after its batch.
constexpr Duration kAttackBatchDuration = 2ms;
/// Enough to balance the most threads.
constexpr std::size_t kMaxRegionCount = 8 * WorkerPool::kMaxThreadCount;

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
      node.get_update_flash().set_full(step.action == Action::kFillDisk);
      return node.get_disk().set_full(step.action == Action::kFillDisk);
    case Action::kRevoke:
    case Action::kRotate:
    case Action::kAssign:
    case Action::kPartition:
    case Action::kHeal:
    case Action::kSetLoss:
    case Action::kBlockLinks:
    case Action::kInterfere:
    case Action::kStopInterference:
    case Action::kUpdate:
      return;
  }
}

Regions create_regions(World& world, NeighborNetwork* neighbor_network,
                       const SimulationOptions& options) {
  const Field& field = world.run.get_field();
  const bool is_divided = field.get_node_count() >= options.min_divided_node_count;
  const std::size_t region_count = std::clamp<std::size_t>(
      field.get_node_count() / options.region_node_count, 1, kMaxRegionCount);
  Regions regions;
  for (RegionLayout& layout : is_divided ? divide_field(field, world.run.get_moves(), region_count)
                                         : std::vector{select_whole_field(field)}) {
    if (neighbor_network != nullptr) neighbor_network->extend_halo(layout);
    regions.push_back(std::make_unique<Region>(
        world, neighbor_network != nullptr ? neighbor_network->get_links() : field.get_links(),
        get_medium_options(world.run.get_scenario()), std::move(layout)));
  }
  if (neighbor_network != nullptr) regions.push_back(neighbor_network->create_region());
  return regions;
}

std::vector<RadioSample> simulate_radio_samples(SimulationOptions options, Scenario scenario) {
  options.records_timing = false;
  const auto run = ScenarioRun::create(std::move(scenario)).value();
  Simulation simulation(*run, options);
  simulation.run_until(run->get_scenario().get_end_time());
  return simulation.get_radio_samples();
}

}  // namespace

Simulation::Simulation(ScenarioRun& run, const SimulationOptions& options)
    : world_(run),
      neighbor_network_(run.get_scenario().neighbor_network ? std::make_unique<NeighborNetwork>(run)
                                                            : nullptr),
      regions_(create_regions(world_, neighbor_network_.get(), options)),
      nodes_(run.get_field().get_node_count()),
      recorder_(world_, regions_, nodes_, std::bind_front(&Simulation::visit_regions, this)),
      frame_rate_monitor_(run, recorder_.get_radio_samples(),
                          std::bind_front(simulate_radio_samples, options)),
      now_(world_.start_time),
      workers_(regions_.size() + 1, std::min(regions_.size(), options.max_thread_count)) {
  visit_regions([this](Region& region) {
    // The checkpoints of one boot take as much memory as the node.
    if (regions_.size() > 1) region.get_scheduler().set_horizon(world_.run.get_next_step_time());
    region.create_nodes(nodes_);
  });
  for (const auto& region : regions_) {
    for (const auto& source : regions_) region->subscribe_to_signals(*source);
  }
  if (options.records_timing) {
    timing_recorder_.emplace(world_, nodes_, lockout_poller_);
    visit_regions(&Region::trace_transmissions);
  }
  deliver_reports();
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
           (get_time() < scenario.duration || advance_drain()));
}

bool Simulation::advance_drain() {
  if (frame_rate_monitor_.is_pending(now_) ||
      !world_.run.is_quiescent(now_, &lockout_poller_.get_answers()))
    return true;
  if (!frame_rate_monitor_.awaits_thieves()) return false;
  // The checks count a stolen node as inactive, so this is no fault for them.
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (world_.adversary.is_stolen(node)) nodes_[node]->cut_power();
  }
  frame_rate_monitor_.handle_stopped_thieves(now_);
  return true;
}

Measurements Simulation::collect_measurements() {
  deliver_reports();
  Measurements measurements = recorder_.collect_measurements(now_);
  measurements.lockout_answers = lockout_poller_.get_answers();
  measurements.final_frame_rates = frame_rate_monitor_.measure_rates(now_);
  if (timing_recorder_) {
    timing_recorder_->end_trace(now_);
    measurements.rotation_timings = timing_recorder_->get_timings();
  }
  measurements.stored_images = world_.stored_images;
  measurements.violations = world_.violations.get_violations();
  world_.adversary.add_results(measurements);
  return measurements;
}

SimulatedNode& Simulation::get_node(NodeId id) {
  return *nodes_[world_.run.get_field().find_index(id).value()];
}

void Simulation::add_tap(radio::Tap tap) {
  taps_.push_back(std::move(tap));
  visit_regions([this](Region& region) { region.add_tap(taps_.back()); });
}

radio::Medium& Simulation::get_medium() {
  if (regions_.size() > 1) {
    throw std::logic_error(fmt::format("get_medium() needs 1 region, not {}", regions_.size()));
  }
  return regions_[0]->get_medium();
}

void Simulation::run_scenario(ScenarioTime limit, ScenarioTime fault_horizon) {
  while (true) {
    const ScenarioTime step_time = world_.run.get_next_step_time();
    for (const auto& region : regions_) {
      region->get_scheduler().set_horizon(std::min(step_time, fault_horizon));
    }
    run_traffic(limit, step_time);
    deliver_reports();
    if (step_time > now_) return;
    execute_next_step();
  }
}

void Simulation::run_traffic(ScenarioTime limit, ScenarioTime step_time) {
  Workload& workload = world_.run.get_workload();
  while (true) {
    run_events(
        std::min({limit, step_time, recorder_.get_next_time(), lockout_poller_.get_next_time()}));
    if (step_time <= now_) return;
    if (recorder_.get_next_time() <= now_) {
      recorder_.take_samples(now_);
    } else if (lockout_poller_.get_next_time() <= now_) {
      lockout_poller_.poll_pumps(now_);
      if (timing_recorder_) timing_recorder_->handle_poll(now_);
    } else if (workload.get_next_time() <= now_) {
      const Offer offer = workload.take_offer();
      nodes_[offer.node]->send_offer(offer);
    } else {
      return;
    }
  }
}

void Simulation::run_events(ScenarioTime limit) {
  Workload& workload = world_.run.get_workload();
  const Duration batch_duration = regions_.size() == 1 ? limit - now_ : get_batch_duration();
  do {
    now_ = std::min(now_ + batch_duration, limit);
    while (workload.get_next_time() < now_) {
      const Offer offer = workload.take_offer();
      nodes_[offer.node]->get_region().schedule_offer(*nodes_[offer.node], offer);
    }
    if (neighbor_network_) neighbor_network_->schedule_offers(now_);
    run_batch();
  } while (now_ < limit);
}

Duration Simulation::get_batch_duration() const {
  return attacked_regions_.empty() ? kBatchDuration : kAttackBatchDuration;
}

void Simulation::run_batch() {
  for (const auto& region : regions_) region->start_batch();
  workers_.run_tasks([this](std::size_t task_index) { return resume_task(task_index); });
}

TaskStatus Simulation::resume_task(std::size_t task_index) {
  const std::size_t report_task_index = regions_.size();
  if (task_index == report_task_index) return deliver_previous_reports();
  if (attacked_regions_.contains(regions_[task_index].get()) &&
      !workers_.is_finished(report_task_index))
    return TaskStatus::kBlocked;
  return regions_[task_index]->advance_towards(now_);
}

TaskStatus Simulation::deliver_previous_reports() {
  if (report_merger_.is_idle()) world_.adversary.synchronize_replicas();
  report_merger_.deliver_part(regions_);
  return report_merger_.is_idle() ? TaskStatus::kFinished : TaskStatus::kAdvanced;
}

void Simulation::deliver_reports() {
  for (const auto& region : regions_) region->start_batch();
  while (deliver_previous_reports() != TaskStatus::kFinished) continue;
}

void Simulation::visit_regions(const RegionFunction& function) {
  workers_.run_tasks([&](std::size_t task_index) {
    if (task_index < regions_.size() && &regions_[task_index]->get_world() == &world_)
      function(*regions_[task_index]);
    return TaskStatus::kFinished;
  });
}

void Simulation::execute_next_step() {
  const Step& step = world_.run.take_step(
      now_, [this](NodeIndex node) { return nodes_[node]->get_radio_usage().transmit_time; });
  for (const auto& region : regions_) region->apply_step_to_medium(step);
  if (step.action == Action::kSteal && world_.adversary.has_attacks())
    add_thief_regions(step.nodes);
  world_.audit.handle_step(step);
  lockout_poller_.handle_step(step);
  if (timing_recorder_) timing_recorder_->handle_step(step);
  world_.adversary.handle_step(step);
  for (const NodeIndex node : step.nodes) apply_step_to_node(step, *nodes_[node]);
  world_.adversary.synchronize_replicas();
  for (const NodeIndex node : step.via) {
    step.has_order() ? nodes_[node]->submit_order(step.order)
                     : nodes_[node]->submit_update(step.update);
  }
}

void Simulation::add_thief_regions(std::span<const NodeIndex> thieves) {
  for (const NodeIndex thief : thieves) {
    Region& region = nodes_[thief]->get_region();
    if (attacked_regions_.insert(&region).second && attacked_regions_.size() > 1)
      region.set_adversary(world_.adversary.create_replica());
  }
}

}  // namespace fieldmesh::harness
