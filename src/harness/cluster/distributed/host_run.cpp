#include "harness/cluster/distributed/distributed_run.h"
#include "harness/cluster/node_group.h"
#include "harness/cluster/timeline.h"
#include "harness/node_condition.h"
#include "radio/udp/endpoint.h"

namespace fieldmesh::cluster {
namespace {

using harness::Action;

/// The merged history dates a power loss by the last entry, so this bounds the error.
constexpr Duration kHeartbeatInterval = 250ms;

class HostRun final : private TimelineHandler {
 public:
  HostRun(harness::ScenarioRun& run, const HostSettings& settings, HostRecordWriter record)
      : run_(run),
        clock_(run.get_scenario(), settings.identity.run.get_start_time()),
        record_(std::move(record)),
        own_nodes_(settings.identity.list_nodes(run.get_field())),
        nodes_(run, loop_,
               {own_nodes_, MeshDirectory(settings.mesh_directory), settings.medium_address, clock_,
                std::bind_front(&HostRun::record_observation, this)}) {}

  Result<> run_to_end(std::span<const RecordEntry> earlier_entries, bool has_node_data) {
    FIELDMESH_TRY(loop_.run_for(run_.get_scenario().get_start_time() - clock_.get_time()));
    for (const RecordEntry& entry : earlier_entries) {
      if (const auto* event = std::get_if<HostEvent>(&entry)) {
        for (; step_count_ < event->step_count; ++step_count_) nodes_.track_step(take_past_step());
      } else {
        nodes_.track_observation(std::get<Observation>(entry));
      }
    }
    const ScenarioTime now = clock_.get_time();
    FIELDMESH_TRY_ASSIGN(const std::vector<NodeIndex> running_nodes, skip_to(now));
    record_event(now, has_node_data ? HostEvent::Type::kBoot : HostEvent::Type::kEmptyBoot,
                 running_nodes);
    FIELDMESH_TRY(nodes_.start_nodes(running_nodes));
    if (earlier_entries.empty()) nodes_.confirm_new_pumps();
    FIELDMESH_TRY(run_timeline(run_, clock_, loop_, *this));
    FIELDMESH_TRY(nodes_.fetch_statuses());  // Drains the sockets.
    record_event(clock_.get_time(), HostEvent::Type::kHeartbeat);
    return record_.get_status();
  }

 private:
  /// Discards the offers before `now`, and executes what the missed steps do to disks. Returns
  /// the nodes that the steps so far have not stopped.
  Result<std::vector<NodeIndex>> skip_to(ScenarioTime now) {
    while (run_.get_workload().get_next_time() < now) run_.get_workload().take_offer();
    for (; run_.get_next_step_time() < now; ++step_count_) {
      FIELDMESH_TRY(nodes_.update_disks(take_past_step()));
    }
    std::map<NodeIndex, harness::NodeCondition> conditions;
    for (const harness::Step& step : run_.get_steps()) {
      for (const NodeIndex node : step.nodes) conditions[node].apply_step(step);
    }
    std::vector<NodeIndex> nodes = own_nodes_;
    std::erase_if(nodes, [&](NodeIndex node) { return conditions[node].is_stopped; });
    return nodes;
  }

  const harness::Step& take_past_step() {
    return run_.take_step(get_step_time(run_.get_next_step_time(), step_count_), {});
  }

  Result<> execute_step(const harness::Step& step) override {
    harness::Step dated_step = step;
    if (step.action == Action::kSnapshot) {
      dated_step.time = get_step_time(step.scheduled_time, step_count_);  // As after the merge.
    }
    FIELDMESH_TRY(nodes_.execute_step(dated_step));
    ++step_count_;
    if (step.action == Action::kKill || step.action == Action::kRestart) {
      record_event(step.scheduled_time, HostEvent::Type::kStop, step.nodes);
    } else {
      record_event(clock_.get_time(), HostEvent::Type::kHeartbeat);
    }
    return {};
  }

  void send_offer(const harness::Offer& offer) override { nodes_.send_offer(offer); }

  Result<bool> handle_tick(ScenarioTime now) override {
    if (!heartbeat_deadline_.check_expiry(now)) return false;
    for (const harness::Violation& crash : nodes_.collect_crashes()) {
      record_event(now, HostEvent::Type::kCrash, {*run_.get_field().find_index(crash.node)});
      fmt::print(stderr, "{}\n", crash.message);
    }
    record_event(now, HostEvent::Type::kHeartbeat);
    FIELDMESH_TRY(record_.get_status());
    return false;
  }

  void record_event(ScenarioTime time, HostEvent::Type type, std::vector<NodeIndex> nodes = {}) {
    record_.append_entry(HostEvent{time, type, step_count_, std::move(nodes)});
    record_.sync_entries();
  }

  // A message can outlive a power loss in its sender's outbox, so its request must too. The nodes
  // repeat the other observations that the checks depend on.
  void record_observation(const Observation& observation) {
    record_.append_entry(observation);
    if (std::holds_alternative<SendRequest>(observation.detail)) record_.sync_entries();
  }

  harness::ScenarioRun& run_;
  ScenarioClock clock_;
  HostRecordWriter record_;
  EventLoop loop_;
  std::vector<NodeIndex> own_nodes_;
  NodeGroup nodes_;
  std::size_t step_count_ = 0;
  PeriodicDeadline heartbeat_deadline_{kHeartbeatInterval};
};

}  // namespace

Result<> run_host(harness::ScenarioRun& run, const HostSettings& settings) {
  const HostIdentity& identity = settings.identity;
  if (identity.host_index >= identity.host_count) {
    return make_input_error("--host-index is {}, but must be below --host-count ({})",
                            identity.host_index, identity.host_count);
  }
  FIELDMESH_TRY(check_distributed_run(run.get_scenario(), identity.run));
  FIELDMESH_TRY(radio::resolve_endpoint(settings.medium_address));
  FIELDMESH_TRY(ensure_directory(settings.mesh_directory));
  FIELDMESH_TRY_ASSIGN(const FileDescriptor lock, lock_path(settings.mesh_directory));
  FIELDMESH_TRY_ASSIGN(auto record, HostRecordWriter::open(settings.record_path, identity));
  const std::vector<RecordEntry> earlier_entries = record.take_earlier_entries();
  const MeshDirectory directory(settings.mesh_directory);
  const bool has_node_data = directory.has_node_data();
  if (has_node_data && earlier_entries.empty()) {
    return make_input_error(
        "{} holds node data, but {} records no earlier start; use an empty "
        "--directory for a new run",
        settings.mesh_directory.native(), settings.record_path.native());
  }
  FIELDMESH_TRY(NodeGroup::provision_nodes(run, identity.list_nodes(run.get_field()), directory));
  return HostRun(run, settings, std::move(record)).run_to_end(earlier_entries, has_node_data);
}

}  // namespace fieldmesh::cluster
