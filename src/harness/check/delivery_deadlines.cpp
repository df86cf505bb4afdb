#include "harness/check/delivery_deadlines.h"

#include "harness/check/failover.h"

namespace fieldmesh::harness {
namespace {

/// Half of the time that a rotation may take, so traffic that waits for one is late.
constexpr Duration kLatencyLimit = 30s;
/// After a fault that leaves the two ends connected, for routes to be repaired.
constexpr Duration kRepairLimit = 60s;
/// After a cold start, a heal, an outage or a move, for streams to reopen and backlogs to clear.
constexpr Duration kRecoveryLimit = 120s;

/// A node's frames disturb the others within this distance.
constexpr std::uint64_t kInterferenceHopCount = 3;

/// The share of a channel that the last hop to a pump can take, given the relaying around it.
constexpr double kAlwaysOnChannelShare = 0.25;
constexpr double kLowPowerChannelShare = 0.125;

/// 1.5 times the design load of a pump that has 7% more controllers than the average of 3,333. The
/// gfsk profiles must carry it at up to kDesignLoss, in either power mode.
constexpr double kRequiredMessagesPerS = 180;
constexpr double kDesignLoss = 0.2;
/// Three times the average load of a pump, with its commands. gfsk-2m must carry it at up to
/// kOrdinaryLoss, in either power mode.
constexpr double kSustainedMessagesPerS = 335;
constexpr double kOrdinaryLoss = 0.05;

double compute_capacity_per_s(const Scenario& scenario) {
  const bool is_low_power = scenario.mesh.power_mode == PowerMode::kLow;
  const double availability = std::max(1 - scenario.loss, 1e-9);
  const double estimate = (is_low_power ? kLowPowerChannelShare : kAlwaysOnChannelShare) *
                          availability /
                          to_seconds(scenario.mesh.profile.get_airtime(kMaxAirFrameBytes));
  if (scenario.mesh.profile == kOqpsk250k) return estimate;
  if (scenario.mesh.profile == kGfsk2m && scenario.loss <= kOrdinaryLoss)
    return std::max(estimate, kSustainedMessagesPerS);
  return std::max(estimate,
                  kRequiredMessagesPerS * std::min(availability / (1 - kDesignLoss), 1.0));
}

/// Returns how long the start of `phase` may delay any message.
Duration get_allowance(const Phase& phase) {
  if (phase.step == nullptr || phase.step->action == Action::kHeal) return kRecoveryLimit;
  if (phase.step->has_order()) return {};
  return phase.step->is_implicit ? kLatencyLimit : kRepairLimit;
}

/// True if routes may be far from the shortest paths after `step`.
bool distorts_routes(const Step& step) {
  return step.action == Action::kBlockLinks || step.action == Action::kSetLoss ||
         step.action == Action::kInterfere || !step.attacks.empty();
}

/// Returns twice the time in which the spare capacity carries the backlog of `outage`.
Duration get_backlog_time(Duration outage, double load) {
  load = std::min(load, 0.95);
  return from_seconds(2 * to_seconds(outage) * load / (1 - load));
}

/// As Evidence::find_hold_times() for the order of `assignment`; empty if that is null.
std::vector<ScenarioTime> find_table_hold_times(const Evidence& evidence, const Phase& phase,
                                                const Step* assignment) {
  if (assignment == nullptr) return {};
  std::vector<ScenarioTime> times = evidence.find_hold_times(phase, assignment->order);
  for (const NodeIndex node : assignment->via) {
    if (phase.step == assignment && phase.is_active(node))
      times[phase.components[node]] = phase.start;
  }
  return times;
}

}  // namespace

DeliveryDeadlines::DeliveryDeadlines(const Evidence& evidence)
    : evidence_(evidence), capacity_per_s_(compute_capacity_per_s(evidence.run.get_scenario())) {
  const Scenario& scenario = evidence.run.get_scenario();
  std::map<NodeIndex, double> final_loads;
  for (NodeIndex node = 0; node < evidence.field.get_node_count(); ++node) {
    const double rate = evidence.field.is_pump(node) ? scenario.traffic.commands_per_s
                                                     : scenario.traffic.get_readings_per_s();
    loads_[evidence.field.get_pump(node)] += rate / capacity_per_s_;
    final_loads[evidence.truth.get_final_pump(node)] += rate / capacity_per_s_;
  }
  for (auto& [pump, load] : loads_) load = std::max(load, final_loads[pump]);
  const Step* assignment = nullptr;
  for (const Phase& phase : evidence.truth.get_phases()) {
    if (phase.step != nullptr && !phase.step->pumps.empty()) assignment = phase.step;
    table_hold_times_.push_back(find_table_hold_times(evidence, phase, assignment));
    if (phase.step != nullptr && distorts_routes(*phase.step))
      first_irregular_index_ = std::min(first_irregular_index_, reassigned_pumps_.size());
    reassigned_pumps_.emplace_back();
    if (phase.step != nullptr)
      reassigned_pumps_.back() = evidence.truth.list_reassigned_pumps(*phase.step);
  }
}

std::string DeliveryDeadlines::describe_overload(NodeIndex pump) const {
  return fmt::format("pump {} is offered {:.0f} messages per second and has capacity for {:.0f}",
                     evidence_.field.get_id(pump), loads_.at(pump) * capacity_per_s_,
                     capacity_per_s_);
}

ScenarioTime DeliveryDeadlines::get_base_deadline(const MessageRecord& message) const {
  const TrafficSettings& traffic = evidence_.run.get_scenario().traffic;
  const ScenarioTime deadline = message.send_time + kLatencyLimit;
  if (!traffic.is_synchronized) return deadline;
  // One burst of readings occupies the pump for this share of the interval.
  const double load = std::min(loads_.at(message.get_pump()), 1.0);
  return deadline + from_seconds(load * to_seconds(traffic.reading_interval));
}

std::optional<ScenarioTime> DeliveryDeadlines::find_late_hold_time(std::size_t phase_index,
                                                                   NodeIndex controller) const {
  const Phase& phase = evidence_.truth.get_phases()[phase_index];
  const std::vector<ScenarioTime>& times = table_hold_times_[phase_index];
  if (times.empty() || !evidence_.truth.is_ever_moved(controller)) return std::nullopt;
  const ScenarioTime time = times[phase.components[controller]];
  return time > phase.start ? std::optional(time) : std::nullopt;
}

ScenarioTime DeliveryDeadlines::get_deadline(const MessageRecord& message) const {
  const ScenarioTime deadline = get_owner_deadline(message);
  if (message.kind != TrafficKind::kReading) return deadline;
  const auto can_take_load = [&](NodeIndex standby) {
    return loads_.at(standby) + loads_.at(message.destination) <= 1;
  };
  return std::min(deadline, find_failover_deadline(evidence_, message, can_take_load));
}

ScenarioTime DeliveryDeadlines::get_overload_deadline(const MessageRecord& message) const {
  // Messages are not served in order, so each may wait until all backlogs have cleared.
  MessageRecord last = message;
  const Duration duration = evidence_.run.get_scenario().duration;
  last.send_time =
      std::max({message.send_time, duration, evidence_.truth.get_phases().back().start});
  const ScenarioTime deadline = get_owner_deadline(last);
  if (deadline == kMaxTime) return kMaxTime;
  return deadline + from_seconds(2 * loads_.at(message.get_pump()) * to_seconds(duration));
}

bool DeliveryDeadlines::is_affected(std::size_t phase_index, const MessageRecord& message) const {
  const std::vector<Phase>& phases = evidence_.truth.get_phases();
  const Field& field = evidence_.field;
  const Step* step = phases[phase_index].step;
  if (step == nullptr || step->nodes.empty() || step->is_implicit ||
      phase_index >= first_irregular_index_ ||
      std::ranges::any_of(step->nodes, std::bind_front(&Field::is_pump, &field)))
    return true;
  const auto count_hops_from = [&](NodeIndex source, NodeIndex node) {
    const auto [entry, is_new] = hop_counts_.try_emplace({phase_index, source});
    const auto is_open = [&](NodeIndex first, NodeIndex second) {
      return phases[phase_index - 1].are_connected(first, second) ||
             phases[phase_index].are_connected(first, second);
    };
    if (is_new)
      entry->second =
          count_hops(field, is_open, source == kUnreached ? step->nodes : std::vector{source});
    return std::uint64_t{entry->second[node]};
  };
  const NodeIndex pump = message.get_pump();
  const std::uint64_t direct_count = count_hops_from(pump, message.get_controller());
  // Every path to the pump shares the air around it.
  const std::uint64_t pump_count = count_hops_from(kUnreached, pump);
  return direct_count == kUnreached || pump_count <= kInterferenceHopCount ||
         count_hops_from(kUnreached, message.get_controller()) + pump_count <=
             direct_count * 3 / 2 + 2 * kInterferenceHopCount;
}

ScenarioTime DeliveryDeadlines::get_owner_deadline(const MessageRecord& message) const {
  const std::vector<Phase>& phases = evidence_.truth.get_phases();
  ScenarioTime deadline = get_base_deadline(message);
  ScenarioTime outage_start = kMaxTime;
  for (std::size_t index = 0; index < phases.size() && phases[index].start <= deadline; ++index) {
    const Phase& phase = phases[index];
    const ScenarioTime extended_deadline = phase.start + get_allowance(phase);
    if (extended_deadline > deadline && is_affected(index, message)) deadline = extended_deadline;
    if (reassigned_pumps_[index].contains(message.get_pump()))
      deadline = std::max(deadline, phase.start + kRecoveryLimit);

    std::optional<ScenarioTime> outage_end;
    // Until a move, a reading can go only to the controller's earlier pump.
    const NodeIndex pump = message.kind == TrafficKind::kReading
                               ? evidence_.truth.get_pump(message.source, phase.start)
                               : message.source;
    if (pump != message.get_pump() && is_overloaded(pump)) deadline = std::max(deadline, phase.end);
    if (!phase.can_exchange_messages(message.get_controller(), pump)) {
      outage_end = phase.end;
    } else if (const auto hold_time = find_late_hold_time(index, message.get_controller())) {
      outage_end = std::min(*hold_time, phase.end);
    } else if (phase.restarts_node(pump)) {
      outage_end = phase.start;
    }
    if (outage_end == kMaxTime) return kMaxTime;
    outage_start = outage_end ? std::min(outage_start, phase.start) : kMaxTime;
    if (!outage_end) continue;
    const Duration backlog_time =
        get_backlog_time(*outage_end - outage_start, loads_.at(message.get_pump()));
    deadline = std::max(deadline, *outage_end + std::max(kRecoveryLimit, backlog_time));
  }
  return deadline;
}

}  // namespace fieldmesh::harness
