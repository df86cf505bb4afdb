#include "harness/cluster/cluster_run.h"

#include <numeric>

#include "harness/cluster/air_audit.h"
#include "harness/cluster/history_recorder.h"
#include "harness/cluster/lockout_queries.h"
#include "harness/cluster/resource_monitor.h"
#include "harness/cluster/scenario_medium.h"
#include "harness/cluster/timeline.h"

namespace fieldmesh::cluster {
namespace {

std::vector<NodeIndex> list_all_nodes(const harness::ScenarioRun& run) {
  std::vector<NodeIndex> nodes(run.get_field().get_node_count());
  std::iota(nodes.begin(), nodes.end(), 0);
  return nodes;
}

/// The cold start is the moment of construction.
class ClusterRun final : private TimelineHandler {
 public:
  ClusterRun(harness::ScenarioRun& run, EventLoop& loop, const MeshDirectory& directory,
             RunListener& listener)
      : run_(run),
        loop_(loop),
        directory_(directory),
        listener_(listener),
        recorder_(run, measurements_.violations),
        audit_(run, [this](const Frame& frame) { return adversary_.find_key_epoch(frame); }),
        adversary_(run),
        medium_(run, {asio::ip::address_v4::loopback(), 0}),
        clock_(run.get_scenario(), get_unix_time()),
        nodes_(run, loop,
               {list_all_nodes(run), directory, medium_.get_address(), clock_,
                std::bind_front(&ClusterRun::handle_observation, this), &adversary_}),
        resources_(run, nodes_) {
    medium_.add_tap(std::bind_front(&AirAudit::check_transmission, &audit_));
    medium_.add_tap(std::bind_front(&harness::Adversary::record_transmission, &adversary_));
  }

  Result<harness::Measurements> run_to_end(const std::filesystem::path& pcap_path) {
    if (!pcap_path.empty()) FIELDMESH_TRY(medium_.start_capture(pcap_path));
    medium_.update_measurements(clock_.get_time(), measurements_);
    FIELDMESH_TRY(nodes_.start_nodes(list_all_nodes(run_)));
    nodes_.confirm_new_pumps();
    FIELDMESH_TRY(run_timeline(run_, clock_, loop_, *this));
    measurements_.lockout_answers = lockouts_.collect_answers();

    // A status reply follows everything that the node wrote earlier, so this drains the sockets.
    FIELDMESH_TRY_ASSIGN(const StatusMap statuses, nodes_.fetch_statuses());
    FIELDMESH_TRY(nodes_.poll_stored_images(list_all_nodes(run_)));
    measurements_.stored_images = nodes_.get_stored_images();
    recorder_.close_open_requests();
    FIELDMESH_TRY(medium_.finish_measurements(clock_.get_time(), measurements_));
    measurements_.extra["processes"] = resources_.create_report();
    add_drop_counts(select_honest(statuses));
    add_violations(nodes_.collect_crashes());
    add_violations(audit_.get_violations());
    adversary_.add_results(measurements_);
    listener_.on_finish(statuses);
    return std::move(measurements_);
  }

 private:
  Result<> execute_step(const harness::Step& step) override {
    listener_.on_step(step);
    medium_.flush_taps();
    adversary_.handle_step(step);
    if (step.action == harness::Action::kSteal) {
      for (const NodeIndex node : step.nodes) {
        const NodeId id = run_.get_field().get_id(node);
        disclose_flash(adversary_, node, directory_.get_data_directory(id));
      }
    }
    resources_.handle_step(step);
    lockouts_.handle_step(step);
    medium_.apply_step(step);
    FIELDMESH_TRY(nodes_.execute_step(step));
    if (step.action == harness::Action::kKill) medium_.detach_nodes(step.nodes);
    audit_.handle_step(step);
    return {};
  }

  void send_offer(const harness::Offer& offer) override { nodes_.send_offer(offer); }

  Result<bool> handle_tick(ScenarioTime now) override {
    medium_.flush_taps();
    medium_.update_measurements(now, measurements_);
    resources_.update_samples(now);
    listener_.on_tick(now);
    // No status is requested during the warm-up, in which the idle CPU time is measured.
    if (now >= 0s) poll_routes(now);
    if (!health_deadline_.check_expiry(now)) return false;
    add_violations(nodes_.collect_crashes());
    return now >= run_.get_scenario().duration && !recorder_.has_open_requests() &&
           run_.is_quiescent(now);
  }

  Duration get_transmit_time(NodeIndex node) override { return medium_.get_transmit_time(node); }

  /// Spreads each sample over most of its interval, because a burst of requests delays the mesh.
  void poll_routes(ScenarioTime now) {
    constexpr Duration kInterval = harness::LoopAudit::kSampleInterval;
    constexpr Duration kRequestDuration = kInterval * 4 / 5;
    const Duration elapsed = now - route_poll_started_at_ + 1us;
    const std::int64_t due_count =
        std::min(elapsed, kRequestDuration) * run_.get_field().get_node_count() / kRequestDuration;
    while (polled_node_count_ < due_count) nodes_.request_status(polled_node_count_++, route_poll_);
    if (elapsed < kInterval) return;
    audit_.check_routes(now, select_honest(route_poll_->statuses));
    route_poll_ = std::make_shared<StatusPoll>();
    route_poll_started_at_ = now;
    polled_node_count_ = 0;
  }

  void handle_observation(const Observation& observation) {
    recorder_.record_observation(observation);
    audit_.record_observation(observation);
    listener_.on_observation(observation);
  }

  StatusMap select_honest(StatusMap statuses) const {
    std::erase_if(statuses, [&](const auto& entry) { return adversary_.is_stolen(entry.first); });
    return statuses;
  }

  void add_drop_counts(const StatusMap& statuses) {
    for (const auto& [node, status] : statuses) {
      for (std::size_t reason = 0; reason < kDropReasonNames.size(); ++reason) {
        const auto count = status.drop_counts.find(std::string(kDropReasonNames[reason]));
        if (count != status.drop_counts.end()) measurements_.drop_counts[reason] += count->second;
      }
    }
  }

  void add_violations(const std::vector<harness::Violation>& violations) {
    std::ranges::copy(violations, std::back_inserter(measurements_.violations));
  }

  harness::ScenarioRun& run_;
  EventLoop& loop_;
  const MeshDirectory& directory_;
  RunListener& listener_;
  harness::Measurements measurements_{.backend = "cluster", .max_read_lag = kMaxReadLag};
  HistoryRecorder recorder_;
  AirAudit audit_;
  harness::Adversary adversary_;
  ScenarioMedium medium_;
  ScenarioClock clock_;
  NodeGroup nodes_;
  ResourceMonitor resources_;
  LockoutQueries lockouts_{run_, directory_, clock_};
  PeriodicDeadline health_deadline_{1s};
  std::shared_ptr<StatusPoll> route_poll_ = std::make_shared<StatusPoll>();
  ScenarioTime route_poll_started_at_{};
  NodeIndex polled_node_count_ = 0;
};

}  // namespace

Result<harness::Measurements> run_cluster(harness::ScenarioRun& run, const ClusterPaths& paths,
                                          RunListener& listener) {
  FIELDMESH_TRY(check_events_supported(run.get_scenario()));
  EventLoop loop;
  const MeshDirectory directory(paths.mesh_directory);
  FIELDMESH_TRY(NodeGroup::provision_nodes(run, list_all_nodes(run), directory));
  return ClusterRun(run, loop, directory, listener).run_to_end(paths.pcap_path);
}

}  // namespace fieldmesh::cluster
