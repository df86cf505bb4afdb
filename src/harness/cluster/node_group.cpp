#include "harness/cluster/node_group.h"

#include "authority/identity_export.h"
#include "client/firmware_request.h"
#include "daemon/data_directory.h"
#include "harness/lockout_timing.h"
#include "host/site_list.h"

namespace fieldmesh::cluster {
namespace {

using harness::Action;
using harness::DiskMode;

constexpr Duration kReplyTimeout = 5s;
/// Starting 1,000 processes takes seconds, in which the first ones already deliver messages. The
/// event loop runs for this long after each start, so that their clients record those on time.
constexpr Duration kStartInterval = 1ms;

}  // namespace

Result<> check_events_supported(const harness::Scenario& scenario) {
  if (scenario.neighbor_network)
    return make_input_error("{}: only `fieldmesh sim` can run a neighbor_network", scenario.name);
  for (const harness::ScenarioEvent& event : scenario.events) {
    if (event.action == Action::kFillDisk || event.action == Action::kFreeDisk ||
        event.disk == DiskMode::kCorrupt) {
      return make_input_error(
          "{}: line {}: only `fieldmesh sim` can fill, free or corrupt a node's disk",
          scenario.name, event.line_number);
    }
  }
  return {};
}

Result<> NodeGroup::provision_nodes(const harness::ScenarioRun& run,
                                    std::span<const NodeIndex> nodes,
                                    const MeshDirectory& directory) {
  FIELDMESH_TRY(prepare_host(nodes.size()));
  disable_address_randomization();  // A scenario's keys follow from its seed.
  FIELDMESH_TRY(directory.create_directories());
  for (const NodeIndex node : nodes) {
    const Identity identity = run.issue_identity(node);
    FIELDMESH_TRY(directory.write_identity(identity));
    const harness::PastRevocations& past = run.get_past_revocations();
    if (past.get_epoch() == 0) continue;
    // A daemon refuses a flash image without the manifest that names its owner.
    FIELDMESH_TRY(daemon::DataDirectory::open_directory(
        directory.get_data_directory(identity.get_id()), identity));
    if (run.get_scenario().history.missed_order_count != 0) {
      FIELDMESH_TRY(directory.write_flash(identity.get_id(), past.get_outdated_flash()));
      FIELDMESH_TRY(directory.save_snapshot(identity.get_id()));
    }
    FIELDMESH_TRY(directory.write_flash(identity.get_id(), past.get_flash()));
  }
  return {};
}

NodeGroup::NodeGroup(const harness::ScenarioRun& run, EventLoop& loop, Settings settings)
    : run_(run),
      loop_(loop),
      settings_(std::move(settings)),
      daemons_(settings_.directory, settings_.medium_address, run.get_scenario().mesh) {
  for (const NodeIndex node : settings_.nodes) {
    members_[node].session = std::make_unique<NodeSession>(
        loop.get_context(), node, settings_.directory.get_socket_path(get_id(node)),
        settings_.clock, settings_.sink);
  }
}

Result<> NodeGroup::start_nodes(std::span<const NodeIndex> nodes) {
  for (const NodeIndex node : select_members(nodes)) {
    FIELDMESH_TRY(start_node(node));
    FIELDMESH_TRY(loop_.run_for(kStartInterval));
  }
  return {};
}

void NodeGroup::confirm_new_pumps() {
  for (const auto& [node, member] : members_) {
    // A failure shows as a pump that stores no reading.
    if (run_.get_field().is_pump(node) && member.state == State::kRunning)
      member.session->send_request({{"method", "confirm_restore"}}, [](const auto& /*reply*/) {});
  }
}

Result<> NodeGroup::install_site_list(NodeIndex pump) const {
  const std::filesystem::path directory = settings_.directory.get_data_directory(get_id(pump));
  FIELDMESH_TRY(ensure_directory(directory, kSecretDirectoryMode));
  return save_site_list(directory / kSiteListFileName, harness::list_field_sites(run_.get_field()));
}

Result<> NodeGroup::execute_step(const harness::Step& step) {
  const std::vector<NodeIndex> nodes = select_members(step.nodes);
  switch (step.action) {
    case Action::kSteal:
      if (step.attacks.empty()) return {};
      for (const NodeIndex node : nodes) FIELDMESH_TRY(convert_to_attacker(node, step.time));
      return {};
    case Action::kRevoke:
    case Action::kRotate:
    case Action::kAssign:
      return submit_order(step);
    case Action::kUpdate:
      return submit_update(step);
    case Action::kKill:
      return kill_nodes(nodes, step.time);
    case Action::kSnapshot:
      return update_disks(step);
    case Action::kRestart:
      FIELDMESH_TRY(kill_nodes(nodes, step.time));
      FIELDMESH_TRY(update_disks(step));
      return start_nodes(nodes);
    case Action::kPause:
    case Action::kResume:
      for (const NodeIndex node : nodes) set_paused(node, step.action == Action::kPause);
      return {};
    default:  // The medium executes the others.
      return {};
  }
}

Result<> NodeGroup::update_disks(const harness::Step& step) {
  for (const NodeIndex node : select_members(step.nodes)) {
    if (step.action == Action::kSnapshot) {
      FIELDMESH_TRY(save_snapshot(node));
    } else if (step.disk == DiskMode::kSnapshot) {
      FIELDMESH_TRY(settings_.directory.restore_snapshot(get_id(node)));
    } else if (step.disk == DiskMode::kEmpty) {
      FIELDMESH_TRY(settings_.directory.erase_data(get_id(node)));
    }
  }
  track_step(step);
  return {};
}

void NodeGroup::track_step(const harness::Step& step) {
  for (const NodeIndex node : select_members(step.nodes)) {
    NodeSession& session = *members_.at(node).session;
    if (step.action == Action::kSnapshot) session.handle_snapshot(step.time);
    if (step.disk == DiskMode::kSnapshot) session.handle_restore();
  }
}

void NodeGroup::send_offer(const harness::Offer& offer) {
  const auto member = members_.find(offer.node);
  if (member == members_.end() || member->second.state != State::kRunning) return;
  member->second.session->send_message(offer, get_id(offer.destination));
}

void NodeGroup::track_observation(const Observation& observation) {
  members_.at(observation.node).session->track_observation(observation);
}

void NodeGroup::request_status(NodeIndex node, const std::shared_ptr<StatusPoll>& poll) {
  const Member& member = members_.at(node);
  if (member.state != State::kRunning) return;
  ++poll->open_request_count;
  member.session->get_status([poll, node](client::Reply<client::Status> status) {
    --poll->open_request_count;
    if (status) poll->statuses.emplace(node, *std::move(status));
  });
}

Result<StatusMap> NodeGroup::fetch_statuses() {
  const auto poll = std::make_shared<StatusPoll>();
  for (const auto& [node, member] : members_) request_status(node, poll);
  FIELDMESH_TRY(loop_.wait_until([&] { return poll->open_request_count == 0; }, kReplyTimeout));
  return poll->statuses;
}

std::optional<ProcessUsage> NodeGroup::measure_usage(NodeIndex node) const {
  return daemons_.measure_usage(get_id(node));
}

std::vector<harness::Violation> NodeGroup::collect_crashes() {
  std::vector<harness::Violation> violations;
  for (DaemonExit& exit : daemons_.collect_exits()) {
    const ScenarioTime now = settings_.clock.get_time();
    Member& member = members_.at(*run_.get_field().find_index(exit.id));
    member.state = State::kStopped;
    member.session->close(now);
    violations.push_back({"process_crash", now, exit.id, std::move(exit.message)});
  }
  return violations;
}

std::vector<NodeIndex> NodeGroup::select_members(std::span<const NodeIndex> nodes) const {
  std::vector<NodeIndex> selected(nodes.begin(), nodes.end());
  std::erase_if(selected, [&](NodeIndex node) { return !members_.contains(node); });
  return selected;
}

Result<> NodeGroup::start_node(NodeIndex node) {
  Member& member = members_.at(node);
  if (member.is_attacker) {
    FIELDMESH_TRY_ASSIGN(member.thief,
                         ThiefHost::start(loop_.get_context(), run_, *settings_.adversary, node,
                                          settings_.directory, settings_.medium_address));
  } else {
    if (run_.get_field().is_pump(node)) FIELDMESH_TRY(install_site_list(node));
    FIELDMESH_TRY(daemons_.start_node(get_id(node), run_.get_field().get_node(node).is_solar));
  }
  member.state = State::kRunning;
  member.session->open();
  return {};
}

Result<> NodeGroup::kill_nodes(std::span<const NodeIndex> nodes, ScenarioTime time) {
  FIELDMESH_TRY(poll_stored_images(nodes));
  std::vector<NodeId> ids;
  for (const NodeIndex node : nodes) {
    Member& member = members_.at(node);
    member.state = State::kStopped;
    member.thief.reset();
    member.session->close(time);
    ids.push_back(get_id(node));
  }
  daemons_.kill_nodes(ids);
  for (const NodeIndex node : nodes) {
    const auto is_closed = [&] { return members_.at(node).session->is_closed(); };
    FIELDMESH_TRY_ASSIGN(const bool has_closed, loop_.wait_until(is_closed, kReplyTimeout));
    if (!has_closed) return make_failure("the socket of killed node {} stays open", get_id(node));
  }
  return {};
}

void NodeGroup::set_paused(NodeIndex node, bool is_paused) {
  Member& member = members_.at(node);
  if (member.state == State::kStopped) return;
  member.state = is_paused ? State::kPaused : State::kRunning;
  if (member.thief) member.thief->set_paused(is_paused);
  is_paused ? daemons_.pause_node(get_id(node)) : daemons_.resume_node(get_id(node));
}

// Pausing the process makes the copy equal to what SIGKILL would have left at one instant.
Result<> NodeGroup::save_snapshot(NodeIndex node) {
  const bool was_paused = members_.at(node).state == State::kPaused;
  set_paused(node, true);
  FIELDMESH_TRY(settings_.directory.save_snapshot(get_id(node)));
  set_paused(node, was_paused);
  return {};
}

Result<> NodeGroup::convert_to_attacker(NodeIndex node, ScenarioTime time) {
  Member& member = members_.at(node);
  const State state = member.state;
  if (std::exchange(member.is_attacker, true) || state == State::kStopped) return {};
  FIELDMESH_TRY(kill_nodes({&node, 1}, time));
  FIELDMESH_TRY(start_node(node));
  set_paused(node, state == State::kPaused);
  return {};
}

// The next step may kill a node that was handed something.
Result<> NodeGroup::await_submissions(std::span<const NodeIndex> nodes) {
  const std::vector<NodeIndex> selected = select_members(nodes);
  const auto is_submitting = [this](NodeIndex node) {
    const Member& member = members_.at(node);
    return member.state == State::kRunning && member.session->is_submitting();
  };
  FIELDMESH_TRY(loop_.wait_until([&] { return std::ranges::none_of(selected, is_submitting); },
                                 kReplyTimeout));
  return {};
}

Result<> NodeGroup::submit_order(const harness::Step& step) {
  for (const NodeIndex node : select_members(step.via)) {
    const Member& member = members_.at(node);
    if (member.state != State::kStopped) member.session->submit_order(step.order);
  }
  return await_submissions(step.via);
}

Result<> NodeGroup::submit_update(const harness::Step& step) {
  FIELDMESH_TRY(poll_stored_images(settings_.nodes));
  has_update_ = true;
  for (const NodeIndex node : select_members(step.via)) {
    const Member& member = members_.at(node);
    if (member.state == State::kStopped) continue;
    for (const client::Json& request : client::build_stage_requests(step.update))
      member.session->send_request(request, [](const auto& /*reply*/) {});
  }
  return await_submissions(step.via);
}

Result<> NodeGroup::poll_stored_images(std::span<const NodeIndex> nodes) {
  if (!has_update_) return {};
  for (const NodeIndex node : select_members(nodes)) {
    const Member& member = members_.at(node);
    if (member.state != State::kRunning || member.is_attacker) continue;
    const auto record_image = [this, node](const client::Reply<client::Json>& status) {
      if (!status || status->at("stored_time_us").is_null() || status->at("image").is_null() ||
          status->at("state") == "fetching")
        return;
      const Timestamp time{Duration{status->at("stored_time_us").get<std::int64_t>()}};
      stored_images_.push_back({node, status->at("image").at("serial").get<std::uint32_t>(),
                                settings_.clock.to_scenario_time(time)});
    };
    member.session->send_request({{"method", "firmware_status"}}, record_image);
  }
  return await_submissions(nodes);
}

}  // namespace fieldmesh::cluster
