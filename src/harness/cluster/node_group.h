// The nodes of a scenario that run on this host: their processes and their clients.
#pragma once

#include "harness/cluster/daemon_set.h"
#include "harness/cluster/event_loop.h"
#include "harness/cluster/node_session.h"
#include "harness/cluster/thief_host.h"
#include "harness/measurements.h"
#include "harness/scenario_run.h"
#include "harness/violation.h"

namespace fieldmesh::cluster {

/// Refuses the events that only the simulator can execute.
[[nodiscard]] Result<> check_events_supported(const harness::Scenario& scenario);

using StatusMap = std::map<NodeIndex, client::Status>;

struct StatusPoll {
  StatusMap statuses;
  std::size_t open_request_count = 0;
};

class NodeGroup {
 public:
  struct Settings {
    std::vector<NodeIndex> nodes;
    MeshDirectory directory;
    std::string medium_address;
    ScenarioClock clock;
    ObservationSink sink;
    /// Required only if the scenario has attacks.
    harness::Adversary* adversary = nullptr;
  };

  /// Checks the host's limits, and writes the identities of `nodes` to `directory`.
  [[nodiscard]] static Result<> provision_nodes(const harness::ScenarioRun& run,
                                                std::span<const NodeIndex> nodes,
                                                const MeshDirectory& directory);

  /// Every node is stopped at first.
  NodeGroup(const harness::ScenarioRun& run, EventLoop& loop, Settings settings);

  // These ignore nodes of other hosts.
  [[nodiscard]] Result<> start_nodes(std::span<const NodeIndex> nodes);
  /// Ends the running pumps' wait for witnesses, as the operator of a new farm does.
  void confirm_new_pumps();
  [[nodiscard]] Result<> execute_step(const harness::Step& step);
  /// Asks the running ones of `nodes` when they stored their image, which a daemon forgets when it
  /// ends or takes the next. Does nothing before the first update.
  [[nodiscard]] Result<> poll_stored_images(std::span<const NodeIndex> nodes);
  const std::vector<harness::StoredImage>& get_stored_images() const { return stored_images_; }
  /// The part of execute_step() that changes files: a snapshot, or a restart's change of disk.
  [[nodiscard]] Result<> update_disks(const harness::Step& step);
  void send_offer(const harness::Offer& offer);

  /// See NodeSession::track_observation().
  void track_observation(const Observation& observation);
  /// Tells the sessions of a snapshot or restore that has been executed.
  void track_step(const harness::Step& step);
  /// Asks `node` for its status if it is running. The reply arrives in `poll`.
  void request_status(NodeIndex node, const std::shared_ptr<StatusPoll>& poll);
  /// Returns the statuses of the running nodes that reply within a few seconds.
  [[nodiscard]] Result<StatusMap> fetch_statuses();
  std::optional<ProcessUsage> measure_usage(NodeIndex node) const;
  /// Returns a violation for each process that has ended by itself since the last call.
  std::vector<harness::Violation> collect_crashes();

 private:
  enum class State { kStopped, kRunning, kPaused };

  struct Member {
    std::unique_ptr<NodeSession> session;
    State state = State::kStopped;
    /// A stolen node that has ever had attacks runs as `thief` instead of as a process.
    bool is_attacker = false;
    std::unique_ptr<ThiefHost> thief;
  };

  NodeId get_id(NodeIndex node) const { return run_.get_field().get_id(node); }
  std::vector<NodeIndex> select_members(std::span<const NodeIndex> nodes) const;
  Result<> start_node(NodeIndex node);
  /// The list names the witnesses of a pump that has lost its disk.
  Result<> install_site_list(NodeIndex pump) const;
  Result<> kill_nodes(std::span<const NodeIndex> nodes, ScenarioTime time);
  void set_paused(NodeIndex node, bool is_paused);
  Result<> save_snapshot(NodeIndex node);
  Result<> convert_to_attacker(NodeIndex node, ScenarioTime time);
  Result<> await_submissions(std::span<const NodeIndex> nodes);
  Result<> submit_update(const harness::Step& step);
  Result<> submit_order(const harness::Step& step);

  const harness::ScenarioRun& run_;
  EventLoop& loop_;
  Settings settings_;
  DaemonSet daemons_;
  std::vector<harness::StoredImage> stored_images_;
  bool has_update_ = false;
  std::map<NodeIndex, Member> members_;
};

}  // namespace fieldmesh::cluster
