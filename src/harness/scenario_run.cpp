#include "harness/scenario_run.h"

#include "harness/check/checks.h"
#include "harness/check/recovery_checks.h"
#include "harness/layout.h"
#include "harness/random_streams.h"
#include "harness/seeded_entropy.h"
#include "harness/step_resolver.h"

namespace fieldmesh::harness {
namespace {

/// The history of this many messages takes about 10 GiB.
constexpr double kMaxMessageCount = 1e8;

Authority create_authority(std::uint64_t seed) {
  SeededEntropy entropy(create_random(seed, RandomStream::kAuthority));
  return Authority(entropy);
}

StandbyMap choose_field_standbys(const Field& field) {
  std::map<NodeId, std::optional<SitePosition>> positions;
  for (const NodeIndex pump : field.get_pumps()) {
    const FieldNode& node = field.get_node(pump);
    positions[node.id] = SitePosition{node.position.x_m, node.position.y_m};
  }
  return choose_standbys(positions);
}

SealReceivers list_seal_receivers(const ScenarioRun& run) {
  SealReceivers pumps;
  for (NodeIndex index = 0; index < run.get_field().get_node_count(); ++index) {
    const FieldNode& node = run.get_field().get_node(index);
    if (!node.is_pump()) continue;
    pumps[node.id] = {run.issue_identity(index).certificate.public_key,
                      SitePosition{node.position.x_m, node.position.y_m}};
  }
  return pumps;
}

Result<> check_message_count(const Scenario& scenario) {
  const TrafficSettings& traffic = scenario.traffic;
  const double rate = traffic.commands_per_s * double(scenario.field.pump_count) +
                      traffic.get_readings_per_s() * double(scenario.field.node_count);
  const double count = rate * to_seconds(scenario.duration);
  if (count <= kMaxMessageCount) return {};
  return make_input_error("duration_s and [traffic] give {:.0f} messages; the limit is {:.0f}",
                          count, kMaxMessageCount);
}

Result<> check_neighbor_network(Scenario scenario) {
  scenario.field = scenario.neighbor_network.value().field;
  scenario.seed = get_neighbor_seed(scenario.seed);
  FIELDMESH_TRY(check_message_count(scenario));
  if (const auto nodes = generate_layout(scenario); !nodes)
    return make_input_error("neighbor_network: {}", nodes.error().message);
  return {};
}

}  // namespace

Result<std::unique_ptr<ScenarioRun>> ScenarioRun::create(Scenario scenario) {
  FIELDMESH_TRY(check_message_count(scenario));
  if (scenario.neighbor_network) FIELDMESH_TRY(check_neighbor_network(scenario));
  FIELDMESH_TRY_ASSIGN(std::vector<FieldNode> nodes, generate_layout(scenario));
  std::unique_ptr<ScenarioRun> run(new ScenarioRun(std::move(scenario), std::move(nodes)));
  run->authority_.set_pumps(list_seal_receivers(*run));
  FIELDMESH_TRY_ASSIGN(run->past_,
                       PastRevocations::create(run->scenario_, run->field_, run->authority_));
  run->resolver_ = std::make_unique<StepResolver>(run->field_, run->authority_,
                                                  run->scenario_.history.missed_order_count != 0);
  FIELDMESH_TRY(run->check_events());
  return run;
}

ScenarioRun::ScenarioRun(Scenario scenario, std::vector<FieldNode> nodes)
    : scenario_(std::move(scenario)),
      field_(std::move(nodes), scenario_.range_m, scenario_.signal_seed.value_or(scenario_.seed)),
      standbys_(scenario_.field.has_standbys ? choose_field_standbys(field_) : StandbyMap{}),
      workload_(scenario_, field_),
      history_(field_, past_),
      authority_(create_authority(scenario_.seed)) {}

ScenarioRun::~ScenarioRun() = default;

Result<> ScenarioRun::check_events() {
  StepResolver resolver = *resolver_;
  for (const ScenarioEvent& event : scenario_.events) {
    const auto steps = resolver.resolve_event(event, [](NodeIndex) { return Duration{}; });
    if (!steps) return make_input_error("line {}: {}", event.line_number, steps.error().message);
    if (event.has_via() && steps->back().via.empty()) {
      return make_input_error("line {}: via selects no running node", event.line_number);
    }
    if (!event.move_to) continue;
    std::span<const NodeIndex> nodes = steps->back().nodes;
    if (const auto* relay = std::get_if<BusiestRelaySelector>(&event.nodes.value())) {
      nodes = field_.get_neighbors(field_.find_index(relay->pump_id).value());
    }
    moves_.push_back({{nodes.begin(), nodes.end()}, *event.move_to});
  }
  return {};
}

Identity ScenarioRun::issue_identity(NodeIndex node) const {
  SeededEntropy entropy(create_random(scenario_.seed, RandomStream::kIdentity).derive_stream(node));
  const FieldNode& entry = field_.get_node(node);
  Identity identity = authority_.issue_identity(entropy, entry.id, entry.role, entry.pump_id);
  identity.standbys = get_standbys(node);
  return identity;
}

Standbys ScenarioRun::get_standbys(NodeIndex node) const {
  const auto entry = standbys_.find(field_.get_node(node).pump_id);
  return entry == standbys_.end() ? Standbys{} : to_standbys(entry->second);
}

ScenarioTime ScenarioRun::get_next_step_time() const {
  if (!resolved_steps_.empty()) return resolved_steps_.front().time;
  if (next_event_index_ == scenario_.events.size()) return kMaxTime;
  return scenario_.events[next_event_index_].time;
}

const Step& ScenarioRun::take_step(ScenarioTime now, const TransmitTimeProbe& probe) {
  if (resolved_steps_.empty()) {
    auto steps = resolver_->resolve_event(scenario_.events.at(next_event_index_++), probe);
    // Only busiest_relay can resolve differently than it did in create().
    if (!steps) throw std::runtime_error(steps.error().message);
    resolved_steps_ = std::move(*steps);
  }
  Step step = std::move(resolved_steps_.front());
  resolved_steps_.pop_front();
  if (step.has_order()) {
    std::erase_if(step.order.ids, [this](NodeId id) { return past_.contains_id(id); });
    step.order.rotation_count += past_.get_epoch();
  }
  step.scheduled_time = std::exchange(step.time, now);
  return add_step(std::move(step));
}

const Step& ScenarioRun::add_step(Step step) {
  if (!step.pumps.empty()) workload_.assign_pumps(step.pumps);
  history_.record_fault(step.time, steps_.size());
  return steps_.emplace_back(std::move(step));
}

bool ScenarioRun::is_quiescent(ScenarioTime now,
                               const std::vector<LockoutAnswer>* lockout_answers) {
  if (get_next_step_time() != kMaxTime || workload_.get_next_time() != kMaxTime) return false;
  history_.sort_events();
  const Evidence evidence(*this, now, /*read_lag=*/{});
  return is_traffic_complete(evidence) && are_keys_stable(evidence) &&
         (lockout_answers == nullptr || are_lockouts_answered(evidence, *lockout_answers));
}

std::chrono::duration<double> ScenarioRun::get_wall_time() const {
  return std::chrono::steady_clock::now() - created_at_;
}

}  // namespace fieldmesh::harness
