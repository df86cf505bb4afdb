// The output of `fieldmesh demo`. Every figure in it comes from the nodes' local sockets.
#pragma once

#include "cli/harness/demo_valve.h"
#include "cli/status_line.h"
#include "harness/cluster/cluster_run.h"
#include "harness/cluster/run_progress.h"

namespace fieldmesh {

/// Follows a scenario with one theft and one revocation.
class DemoNarrator final : public cluster::RunListener {
 public:
  DemoNarrator(const harness::ScenarioRun& run, cluster::MeshDirectory directory,
               std::FILE* stream);

  void print_introduction();
  /// `report` is the run's report.json.
  void print_thief_report(const nlohmann::ordered_json& report);

  void on_step(const harness::Step& step) override;
  void on_observation(const cluster::Observation& observation) override;
  void on_tick(harness::ScenarioTime now) override;
  void on_finish(const cluster::StatusMap& statuses) override { final_statuses_ = statuses; }

 private:
  NodeId get_id(harness::NodeIndex node) const { return run_.get_field().get_id(node); }
  void print_event(harness::ScenarioTime time, std::string_view text);
  void print_delivery(const cluster::Observation& observation, const InboxMessage& message);
  void print_adoption_progress();
  void print_thief_traffic();
  void print_final_status(harness::NodeIndex node);

  const harness::ScenarioRun& run_;
  cluster::MeshDirectory directory_;
  StatusLine status_line_;
  std::optional<DemoValve> valve_;
  cluster::RunProgress progress_;
  std::map<harness::MessageNumber, harness::ScenarioTime> send_times_;
  /// By the destination's role: until when no further delivery is shown.
  std::map<Role, harness::ScenarioTime> next_sample_times_;
  harness::NodeIndex thief_ = 0;
  harness::ScenarioTime revocation_time_{};
  harness::ScenarioTime last_adoption_time_{};
  std::size_t printed_adopter_count_ = 0;
  cluster::StatusMap final_statuses_;
};

}  // namespace fieldmesh
