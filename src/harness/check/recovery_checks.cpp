#include "harness/check/recovery_checks.h"

#include "harness/check/delivery_deadlines.h"
#include "harness/check/failover.h"
#include "harness/lockout_timing.h"

namespace fieldmesh::harness {
namespace {

/// From an order, or from the last fault, until every pump must have its final answer.
constexpr Duration kLockoutLimit = 120s;
constexpr double kMaxFrameRateRatio = 1.5;

/// Returns since when in `phase` a final answer is possible, or kMaxTime: every device that no
/// order has revoked is active and in one component, which holds every order.
ScenarioTime find_answerable_time(const Evidence& evidence, const Phase& phase) {
  std::set<NodeId> revoked_ids;
  std::vector<const SignedOrder*> orders;
  for (const Step& step : evidence.run.get_steps()) {
    if (step.time > phase.start && step.time >= phase.end) break;
    // The answer is "Unknown" until the root has cancelled that key.
    if (steals_duty_key(evidence.run.get_scenario(), step)) return kMaxTime;
    if (!step.has_order() || step.via.empty()) continue;
    revoked_ids.insert(step.order.ids.begin(), step.order.ids.end());
    orders.push_back(&step.order);
  }
  std::set<Component> components;
  bool has_controller = false;
  bool needs_failover = false;
  const auto is_revoked = [&](NodeId id) { return revoked_ids.contains(id); };
  for (NodeIndex node = 0; node < evidence.field.get_node_count(); ++node) {
    if (is_revoked(evidence.field.get_id(node))) continue;
    components.insert(phase.components[node]);
    if (evidence.field.is_pump(node)) continue;
    has_controller = true;
    // The controller of a revoked pump can confirm only to a standby.
    if (!is_revoked(evidence.field.get_id(evidence.truth.get_pump(node, phase.start)))) continue;
    if (std::ranges::all_of(evidence.run.get_standbys(node), is_revoked)) return kMaxTime;
    needs_failover = true;
  }
  if (!has_controller || components.size() != 1 || components.contains(kInactive)) return kMaxTime;
  ScenarioTime time = phase.start;
  for (const SignedOrder* order : orders)
    time = std::max(time, evidence.find_hold_times(phase, *order)[*components.begin()]);
  return needs_failover && time != kMaxTime ? time + kFailoverLimit : time;
}

/// The query that `step` has started at a pump has no answer by `deadline`.
struct OpenQuery {
  const Step* step = nullptr;
  ScenarioTime deadline{};
};

/// Returns at most one query for each pump. Its deadline may be after the end of the run.
std::map<NodeIndex, OpenQuery> list_open_queries(const Evidence& evidence,
                                                 std::span<const LockoutAnswer> answers) {
  std::map<std::pair<const Step*, NodeIndex>, ScenarioTime> answer_times;
  for (const LockoutAnswer& answer : answers)
    answer_times[{answer.step, answer.pump}] = answer.time;
  std::map<NodeIndex, OpenQuery> queries;
  for (const Phase& phase : evidence.truth.get_phases()) {
    if (phase.end <= phase.start + kLockoutLimit) continue;
    const ScenarioTime answerable_time = find_answerable_time(evidence, phase);
    if (answerable_time == kMaxTime) continue;
    for (const Step& step : evidence.run.get_steps()) {
      const ScenarioTime deadline = std::max(answerable_time, step.time) + kLockoutLimit;
      if (!starts_lockout_query(step) || deadline >= phase.end) continue;
      for (const NodeIndex pump : evidence.field.get_pumps()) {
        const auto answer = answer_times.find({&step, pump});
        if (phase.is_active(pump) && !phase.waiting_pumps.contains(pump) &&
            (answer == answer_times.end() || answer->second > deadline))
          queries.try_emplace(pump, OpenQuery{&step, deadline});
      }
    }
  }
  return queries;
}

/// True if a message of an overloaded pump is still unacknowledged after `time`, past its deadline
/// without the overload. The confirmations and summaries wait in the same queues.
bool has_overload_backlog(const Evidence& evidence, ScenarioTime time) {
  const DeliveryDeadlines deadlines(evidence);
  return std::ranges::any_of(evidence.messages, [&](const MessageRecord& message) {
    return message.is_accepted() && deadlines.is_overloaded(message.get_pump()) &&
           message.ack_time > std::max(time, deadlines.get_base_deadline(message));
  });
}

/// Describes a backlog that may still be sent in the interval before `time`, and that the
/// undisturbed run lacks.
std::optional<std::string> find_lasting_backlog(const Evidence& evidence, ScenarioTime time) {
  const DeliveryDeadlines deadlines(evidence);
  const Phase& phase = evidence.truth.get_phase(time);
  for (const MessageRecord& message : evidence.messages) {
    if (!message.is_accepted() || message.has_failed() ||
        message.ack_time < time - kFrameRateInterval ||
        evidence.truth.loses_disk_after(message.source, message.send_time) ||
        !phase.is_active(message.source) || !phase.is_active(message.destination))
      continue;
    if (deadlines.is_overloaded(message.get_pump())) return "an overloaded pump has a backlog";
    if (!phase.are_connected(message.source, message.destination))
      return "a backlog has no path of usable links";
  }
  return std::nullopt;
}

/// True if a node that is connected to a holder of an image lacks it in the interval before `time`.
bool is_image_spreading(const Evidence& evidence, std::span<const StoredImage> images,
                        ScenarioTime time) {
  const Phase& phase = evidence.truth.get_phase(time);
  std::set<Component> holder_components;
  std::set<NodeIndex> holders;
  for (const StoredImage& image : images) {
    if (!phase.is_active(image.node) || evidence.truth.loses_disk_after(image.node, image.time))
      continue;
    if (image.time > time - kFrameRateInterval) return true;
    holders.insert(image.node);
    holder_components.insert(phase.components[image.node]);
  }
  for (NodeIndex node = 0; node < evidence.field.get_node_count(); ++node) {
    if (holder_components.contains(phase.components[node]) && !holders.contains(node)) return true;
  }
  return false;
}

}  // namespace

void check_lockout_deadline(const Evidence& evidence, std::span<const LockoutAnswer> answers,
                            ViolationList& violations) {
  for (const auto& [pump, query] : list_open_queries(evidence, answers)) {
    const auto [step, deadline] = query;
    if (deadline > evidence.end_time) continue;
    if (has_overload_backlog(evidence, deadline - kLockoutLimit)) {
      violations.count_exemption("lockout_deadline",
                                 "late lockout answers while an overloaded pump has a backlog");
      continue;
    }
    violations.add_violation("lockout_deadline", deadline, evidence.field.get_id(pump),
                             "has no final answer to the query from {:.3f} s, although every "
                             "device has been connected for {:.0f} s",
                             to_seconds(step->time), to_seconds(kLockoutLimit));
  }
}

bool are_lockouts_answered(const Evidence& evidence, std::span<const LockoutAnswer> answers) {
  return std::ranges::all_of(list_open_queries(evidence, answers), [&](const auto& entry) {
    return entry.second.deadline <= evidence.end_time;
  });
}

bool is_frame_rate_restored(const FrameRates& rates) {
  return rates.measured_per_s <= std::max(kMaxFrameRateRatio * rates.undisturbed_per_s,
                                          rates.undisturbed_per_s + rates.allowance_per_s);
}

void check_frame_rate(const Evidence& evidence, const FrameRates& rates,
                      std::span<const StoredImage> images, ViolationList& violations) {
  if (is_frame_rate_restored(rates)) return;
  if (const auto reason = find_lasting_backlog(evidence, rates.time))
    return violations.count_exemption("frame_rate", "raised frame rates while " + *reason);
  if (is_image_spreading(evidence, images, rates.time))
    return violations.count_exemption("frame_rate", "raised frame rates while an update spreads");
  violations.add_violation("frame_rate", rates.time, kNoNode,
                           "honest nodes send {:.1f} frames per second, and {:.1f} undisturbed",
                           rates.measured_per_s, rates.undisturbed_per_s);
}

}  // namespace fieldmesh::harness
