#include "harness/report/traffic_report.h"

#include <algorithm>

namespace fieldmesh::harness {
namespace {

constexpr std::int64_t kMaxBucketCount = 3600;
/// An interruption is measured on the messages sent up to this long after it.
constexpr Duration kInterruptionWindow = 10s;
/// A backlog has cleared when no undelivered message is older than this.
constexpr Duration kBacklogAge = 5s;

bool interrupts_traffic(Action action) {
  return action == Action::kKill || action == Action::kRevoke || action == Action::kPause ||
         action == Action::kPartition || action == Action::kAssign;
}

}  // namespace

TimeBuckets::TimeBuckets(ScenarioTime end_time)
    : width(1s * (std::max(end_time, 0us) / (kMaxBucketCount * 1s) + 1)),
      count(std::max(end_time - 1us, 0us) / width + 1) {}

std::size_t TimeBuckets::get_index(ScenarioTime time) const {
  return std::min<std::size_t>(std::max(time, 0us) / width, count - 1);
}

TrafficReport::TrafficReport(const Evidence& evidence) : evidence_(evidence) {
  const std::vector<NodeIndex> components =
      label_components(evidence.field, [&](NodeIndex first, NodeIndex second) {
        return !evidence.truth.is_ever_stolen(first) && !evidence.truth.is_ever_stolen(second);
      });
  for (const MessageRecord& message : evidence.messages) {
    if (components[message.source] != components[message.destination]) continue;
    if (message.is_accepted()) accepted_.push_back(&message);
    if (message.outcome == SendOutcome::kRefused) ++refused_counts_[to_underlying(message.kind)];
  }
}

Json TrafficReport::describe_totals(TrafficKind kind) const {
  std::size_t delivered_count = 0;
  std::size_t acked_count = 0;
  std::size_t failed_count = 0;
  std::vector<double> ack_latencies;
  for (const MessageRecord* message : accepted_) {
    if (message->kind != kind) continue;
    delivered_count += message->is_delivered();
    acked_count += message->is_acknowledged();
    failed_count += message->has_failed();
    ack_latencies.push_back(evidence_.get_elapsed_s(message->send_time, message->ack_time));
  }
  const std::size_t sent_count = ack_latencies.size();
  return {{"sent", sent_count},
          {"refused", refused_counts_[to_underlying(kind)]},
          {"delivered", delivered_count},
          {"acked", acked_count},
          {"failed", failed_count},
          {"latency_s", describe_latency(kind, ScenarioTime::min(), kMaxTime)},
          {"ack_latency_s", summarize_distribution(std::move(ack_latencies))}};
}

Json TrafficReport::describe_latency(TrafficKind kind, ScenarioTime from,
                                     ScenarioTime until) const {
  std::vector<double> latencies;
  for (const MessageRecord* message : accepted_) {
    if (message->kind != kind || message->send_time < from || message->send_time >= until) continue;
    latencies.push_back(evidence_.get_elapsed_s(message->send_time, message->delivery_time));
  }
  return summarize_distribution(std::move(latencies));
}

Json TrafficReport::describe_timeline(const TimeBuckets& buckets) const {
  const double weight = 1 / to_seconds(buckets.width);
  std::vector<double> send_rates(buckets.count);
  std::vector<double> delivery_rates(buckets.count);
  std::vector<std::vector<double>> latencies(buckets.count);
  for (const MessageRecord* message : accepted_) {
    const std::size_t index = buckets.get_index(message->send_time);
    send_rates[index] += weight;
    latencies[index].push_back(evidence_.get_elapsed_s(message->send_time, message->delivery_time));
    if (!message->is_delivered()) continue;
    delivery_rates[buckets.get_index(message->delivery_time)] += weight;
  }
  Json timeline{{"interval_s", to_seconds(buckets.width)},
                {"sent_per_s", send_rates},
                {"delivered_per_s", delivery_rates}};
  for (std::vector<double>& values : latencies) {
    std::ranges::sort(values);
    timeline["latency_p50_s"].push_back(values.empty() ? Json() : Json(get_percentile(values, 50)));
    timeline["latency_p99_s"].push_back(values.empty() ? Json() : Json(get_percentile(values, 99)));
  }
  return timeline;
}

Json TrafficReport::describe_recoveries() const {
  Json recoveries = Json::array();
  for (const Step& step : evidence_.run.get_steps()) {
    Json recovery{{"action", kActionNames[to_underlying(step.action)]},
                  {"at_s", to_seconds(step.scheduled_time)}};
    if (interrupts_traffic(step.action)) {
      recovery["flow_restored_s"] = measure_interruption_s(step.time);
    } else if (step.ends_outage()) {
      recovery["backlog_cleared_s"] = measure_backlog_s(step.time);
    } else {
      continue;
    }
    if (!step.pumps.empty()) recovery.update(describe_move(step));
    recoveries.push_back(std::move(recovery));
  }
  return recoveries;
}

std::vector<double> TrafficReport::get_max_latencies() const {
  std::vector<double> latencies(evidence_.field.get_node_count(), std::nan(""));
  for (const MessageRecord* message : accepted_) {
    double& latency = latencies[message->get_controller()];
    latency =
        std::fmax(latency, evidence_.get_elapsed_s(message->send_time, message->delivery_time));
  }
  return latencies;
}

bool TrafficReport::is_deliverable(const MessageRecord& message, const Phase& phase) const {
  // The old pump fails its commands for a controller that moves.
  if (message.has_failed() && evidence_.truth.is_ever_moved(message.destination)) return false;
  return phase.are_connected(message.source, message.destination) &&
         (message.is_delivered() ||
          !evidence_.truth.loses_disk_after(message.source, message.send_time));
}

double TrafficReport::measure_interruption_s(ScenarioTime time) const {
  const Phase& first_phase = evidence_.truth.get_phase(time);
  const Phase& last_phase = evidence_.truth.get_phase(time + kInterruptionWindow);
  double longest_s = 0;
  for (const MessageRecord* message : accepted_) {
    if (message->send_time > time + kInterruptionWindow) break;
    if (!is_deliverable(*message, first_phase) || !is_deliverable(*message, last_phase)) continue;
    const ScenarioTime start = std::max(time, message->send_time);
    longest_s = std::max(longest_s, evidence_.get_elapsed_s(start, message->delivery_time));
  }
  return longest_s;
}

Json TrafficReport::describe_move(const Step& step) const {
  const GroundTruth& truth = evidence_.truth;
  std::map<NodeId, ScenarioTime> arrival_times;
  for (NodeIndex node = 0; node < step.pumps.size(); ++node) {
    if (step.pumps[node] != truth.get_pump(node, step.time - 1us) &&
        truth.get_phase(step.time).are_connected(node, step.pumps[node])) {
      arrival_times[evidence_.field.get_id(node)] = kMaxTime;
    }
  }
  for (const HistoryEvent& event : evidence_.events) {
    if (event.type != EventType::kDeliver || event.time < step.time) continue;
    const auto entry = arrival_times.find(event.peer);
    if (entry == arrival_times.end()) continue;
    if (event.node == step.pumps[evidence_.field.find_index(event.peer).value()])
      entry->second = std::min(entry->second, event.time);
  }
  std::vector<double> delays;
  delays.reserve(arrival_times.size());
  for (const auto& [id, time] : arrival_times)
    delays.push_back(evidence_.get_elapsed_s(step.time, time));
  return {{"moved_count", arrival_times.size()},
          {"first_reading_s", summarize_distribution(std::move(delays))}};
}

double TrafficReport::measure_backlog_s(ScenarioTime time) const {
  const Phase& phase = evidence_.truth.get_phase(time);
  ScenarioTime cleared_at = time;
  for (const MessageRecord* message : accepted_) {
    if (message->send_time > std::max(time, cleared_at - kBacklogAge)) break;
    if (is_deliverable(*message, phase)) cleared_at = std::max(cleared_at, message->delivery_time);
  }
  return evidence_.get_elapsed_s(time, cleared_at);
}

}  // namespace fieldmesh::harness
