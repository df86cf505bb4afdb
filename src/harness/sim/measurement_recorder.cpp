#include "harness/sim/measurement_recorder.h"

#include "core/storage/page_map.h"

namespace fieldmesh::harness {
namespace {

/// A short run may erase nothing, so each page of written bytes counts as the erase that it will
/// need.
double compute_erases_per_page(const FlashWear& start, const FlashWear& end) {
  const std::uint64_t worn_byte_count =
      std::max(end.written_byte_count - start.written_byte_count,
               (end.erase_count - start.erase_count) * kFlashPageBytes);
  return static_cast<double>(worn_byte_count) / (kLevelledPageCount * kFlashPageBytes);
}

}  // namespace

MeasurementRecorder::MeasurementRecorder(World& world, const Regions& regions,
                                         const SimulatedNodes& nodes, RegionVisitor visit_regions)
    : world_(world),
      regions_(regions),
      nodes_(nodes),
      visit_regions_(std::move(visit_regions)),
      loop_audit_(world.run.get_field(), world.violations),
      radio_sampler_(world.run),
      charge_sampler_(world.run),
      next_route_time_(world.start_time) {}

ScenarioTime MeasurementRecorder::get_next_time() const {
  return std::min(
      {radio_sampler_.get_next_time(), next_route_time_, charge_sampler_.get_next_time()});
}

void MeasurementRecorder::take_samples(ScenarioTime now) {
  if (now >= radio_sampler_.get_next_time()) radio_samples_.push_back(sample_radios(now));
  if (now >= next_route_time_) {
    next_route_time_ += LoopAudit::kSampleInterval;
    sample_routes(now);
  }
  if (now >= charge_sampler_.get_next_time()) {
    charge_sampler_.take_sample(now, probe_);
    if (now == 0s || now == world_.run.get_scenario().duration)
      wear_samples_.push_back(sample_wear());
  }
}

template <typename Reader>
auto MeasurementRecorder::read_nodes(Reader read_node) const {
  std::vector<std::invoke_result_t<Reader, NodeIndex>> results(nodes_.size());
  visit_regions_([&](const Region& region) {
    for (const NodeIndex node : region.get_own_nodes()) results[node] = read_node(node);
  });
  return results;
}

Consumption MeasurementRecorder::get_consumption(NodeIndex node) const {
  const radio::RadioUsage usage = nodes_[node]->get_radio_usage();
  const double cpu_charge = to_seconds(nodes_[node]->get_cpu().get_busy_time()) * kCpuCurrentMa;
  return {usage.transmit_time, usage.get_charge_millicoulombs() + cpu_charge,
          usage.sent_frame_count};
}

RadioSample MeasurementRecorder::sample_radios(ScenarioTime now) {
  radio::MediumCounters counters;
  for (const auto& region : regions_) {
    if (&region->get_world() == &world_) counters += region->get_medium().get_counters();
  }
  const std::vector<Consumption> consumptions = read_nodes(probe_);
  return radio_sampler_.take_sample(now, counters,
                                    [&](NodeIndex node) { return consumptions[node]; });
}

void MeasurementRecorder::sample_routes(ScenarioTime now) {
  const auto routes = read_nodes([this](NodeIndex index) -> std::vector<RouteStatus> {
    const SimulatedNode& node = *nodes_[index];
    if (!node.is_running() || node.is_paused() || world_.adversary.is_stolen(index)) return {};
    const NodeStatus status = node.get_firmware().get_status();
    return {status.mesh.routes.begin(), status.mesh.routes.end()};
  });
  for (NodeIndex index = 0; index < routes.size(); ++index)
    loop_audit_.add_routes(index, routes[index]);
  loop_audit_.check_sample(now);
}

std::vector<FlashWear> MeasurementRecorder::sample_wear() const {
  std::vector<FlashWear> sample;
  for (const SimulatedNode* node : nodes_) sample.push_back(node->get_disk().get_wear());
  return sample;
}

std::vector<NodeUsage> MeasurementRecorder::compute_usage(ScenarioTime now) const {
  // A test may call this before Scenario::duration and then continue, so it ends copies.
  ChargeSampler charge_sampler = charge_sampler_;
  charge_sampler.take_sample(now, probe_);
  std::vector<std::vector<FlashWear>> wear = wear_samples_;
  wear.resize(2, sample_wear());
  std::vector<NodeUsage> usage = charge_sampler.get_usage();
  for (NodeIndex node = 0; node < usage.size(); ++node) {
    usage[node].erases_per_page = compute_erases_per_page(wear[0][node], wear[1][node]);
  }
  return usage;
}

Measurements MeasurementRecorder::collect_measurements(ScenarioTime now) {
  Measurements measurements{.backend = "sim",
                            .end_time = now,
                            .radio_samples = radio_samples_,
                            .usage = compute_usage(now)};
  measurements.radio_samples.push_back(sample_radios(now));
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    if (world_.adversary.is_stolen(index)) continue;
    std::ranges::transform(measurements.drop_counts, nodes_[index]->get_drop_counts(),
                           measurements.drop_counts.begin(), std::plus{});
  }
  return measurements;
}

}  // namespace fieldmesh::harness
