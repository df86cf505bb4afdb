// Turns the clients' observations into history events.
#pragma once

#include <map>

#include "harness/cluster/observation.h"
#include "harness/scenario_run.h"
#include "harness/violation.h"

namespace fieldmesh::cluster {

/// The value of Measurements::max_read_lag: a delivery is timed when the daemon reads the inbox for
/// its client, which on a loaded host can be this long after it stored and acknowledged.
inline constexpr Duration kMaxReadLag = 2s;

class HistoryRecorder {
 public:
  /// A refused order and a lost message have no history event, and are appended to `violations`.
  HistoryRecorder(harness::ScenarioRun& run, std::vector<harness::Violation>& violations)
      : run_(run), history_(run.get_history()), violations_(violations) {}

  void record_observation(const Observation& observation);
  bool has_open_requests() const { return !open_requests_.empty(); }
  /// Records each send request that has no reply as unconfirmed.
  void close_open_requests();

 private:
  void record_detail(ScenarioTime time, NodeIndex node, const SendRequest& request);
  void record_detail(ScenarioTime time, NodeIndex node, const SendReply& reply);
  void record_detail(ScenarioTime time, NodeIndex node, const SubmitReply& reply);
  void record_detail(ScenarioTime time, NodeIndex node, const InboxRead& read);
  void record_detail(ScenarioTime time, NodeIndex node, const InboxLoss& loss);
  void record_detail(ScenarioTime time, NodeIndex node, const client::Event& event);
  void record_detail(ScenarioTime time, NodeIndex node, const client::CompletedEvent& completed);

  const harness::ScenarioRun& run_;
  harness::History& history_;
  std::vector<harness::Violation>& violations_;
  /// Offer::time is the time of the request.
  std::map<harness::MessageNumber, harness::Offer> open_requests_;
};

}  // namespace fieldmesh::cluster
