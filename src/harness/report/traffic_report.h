// Counts and latencies of the messages between connected nodes that are never stolen.
#pragma once

#include "harness/check/evidence.h"
#include "harness/report/distribution.h"

namespace fieldmesh::harness {

/// Equal intervals from time 0 to the end of the run.
struct TimeBuckets {
  explicit TimeBuckets(ScenarioTime end_time);
  std::size_t get_index(ScenarioTime time) const;

  Duration width;
  std::size_t count;
};

class TrafficReport {
 public:
  explicit TrafficReport(const Evidence& evidence);

  Json describe_totals(TrafficKind kind) const;
  /// Covers the messages sent in [from, until).
  Json describe_latency(TrafficKind kind, ScenarioTime from, ScenarioTime until) const;
  Json describe_timeline(const TimeBuckets& buckets) const;
  /// For each step that interrupts or restores traffic, how long the traffic took to recover.
  Json describe_recoveries() const;
  /// The longest latency of each controller's messages, in seconds; NaN if it has none.
  std::vector<double> get_max_latencies() const;

 private:
  bool is_deliverable(const MessageRecord& message, const Phase& phase) const;
  double measure_interruption_s(ScenarioTime time) const;
  Json describe_move(const Step& step) const;
  double measure_backlog_s(ScenarioTime time) const;

  const Evidence& evidence_;
  std::vector<const MessageRecord*> accepted_;   // In send order.
  std::array<std::size_t, 2> refused_counts_{};  // By TrafficKind.
};

}  // namespace fieldmesh::harness
