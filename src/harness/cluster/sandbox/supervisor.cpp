#include "harness/cluster/sandbox/supervisor.h"

#include <asio/write.hpp>

#include "client/blocking_client.h"
#include "client/socket_address.h"
#include "harness/cluster/daemon_set.h"
#include "harness/cluster/event_loop.h"
#include "harness/cluster/sandbox/sandbox_config.h"
#include "radio/udp/endpoint.h"
#include "radio/udp/real_time_medium.h"

namespace fieldmesh::cluster {
namespace {

using asio::local::stream_protocol;

constexpr Duration kStartTimeout = 120s;
constexpr std::chrono::milliseconds kGreetingTimeout = 1s;
constexpr Duration kStartPollInterval = 10ms;
constexpr Duration kExitPollInterval = 1s;

class Supervisor {
 public:
  Supervisor(const MeshDirectory& directory, EventLoop& loop)
      : directory_(directory), loop_(loop) {}

  bool is_finished() const { return is_finished_; }

  Result<> apply_saved_config() {
    FIELDMESH_TRY_ASSIGN(const SandboxConfig config, load_sandbox_config(directory_));
    is_finished_ = !config.is_up;
    if (is_finished_) {
      daemons_.reset();
      return {};
    }
    FIELDMESH_TRY(prepare_host(config.nodes.size()));
    FIELDMESH_TRY(update_medium(config));
    if (!daemons_) {
      daemons_.emplace(directory_, radio::format_endpoint(medium_->get_endpoint()), config.mesh);
    }
    return update_nodes(config);
  }

  void log_exits() {
    if (!daemons_) return;
    for (const DaemonExit& exit : daemons_->collect_exits())
      fmt::print(stderr, "{}\n", exit.message);
  }

 private:
  Result<> update_medium(const SandboxConfig& config) {
    if (!medium_ ||
        medium_->get_medium().get_link_table().get_node_count() != config.nodes.size()) {
      restart_medium(config);
    }
    medium_->get_medium().heal_partitions();
    for (const std::vector<NodeId>& ids : config.partitions) {
      std::vector<radio::NodeIndex> nodes;
      for (const NodeId id : ids) {
        FIELDMESH_TRY_ASSIGN(nodes.emplace_back(), config.find_index(id));
      }
      medium_->get_medium().add_partition(nodes);
    }
    return {};
  }

  /// A medium's field is fixed. Running nodes attach to a new medium on the same port.
  void restart_medium(const SandboxConfig& config) {
    std::vector<NodeId> ids;
    std::vector<radio::Position> positions;
    for (const SandboxNode& node : config.nodes) {
      ids.push_back(node.id);
      positions.push_back(node.position);
    }
    const asio::ip::udp::endpoint endpoint(asio::ip::address_v4::loopback(),
                                           medium_ ? medium_->get_endpoint().port() : 0);
    medium_.emplace(loop_.get_context(), endpoint, ids,
                    radio::LinkTable(std::move(positions), config.range_m, config.seed),
                    radio::MediumOptions{config.mesh.profile, config.loss, config.seed});
  }

  Result<> update_nodes(const SandboxConfig& config) {
    log_exits();
    std::vector<NodeId> started_ids;
    for (radio::NodeIndex index = 0; index < config.nodes.size(); ++index) {
      const SandboxNode& node = config.nodes[index];
      if (node.is_stopped) {
        daemons_->kill_nodes({&node.id, 1});
        medium_->detach_node(index);
      } else if (!daemons_->is_running(node.id)) {
        FIELDMESH_TRY(daemons_->start_node(node.id));
        started_ids.push_back(node.id);
      }
    }
    for (const NodeId id : started_ids) FIELDMESH_TRY(wait_for_socket(id));
    return {};
  }

  Result<> wait_for_socket(NodeId id) {
    const auto deadline = std::chrono::steady_clock::now() + kStartTimeout;
    while (!client::BlockingClient().call_method<client::Greeting>(
        kGreetingTimeout, &client::NodeClient::connect, directory_.get_socket_path(id))) {
      const std::vector<DaemonExit> exits = daemons_->collect_exits();
      if (!exits.empty()) return make_failure("{}", exits.front().message);
      if (std::chrono::steady_clock::now() > deadline) {
        return make_failure("node {} has not opened its socket; see {}", id,
                            directory_.get_log_path(id).native());
      }
      FIELDMESH_TRY(loop_.run_for(kStartPollInterval));
    }
    return {};
  }

  const MeshDirectory& directory_;
  EventLoop& loop_;
  std::optional<radio::RealTimeMedium> medium_;
  std::optional<DaemonSet> daemons_;
  bool is_finished_ = false;
};

}  // namespace

Result<> run_supervisor(const MeshDirectory& directory) {
  FIELDMESH_TRY_ASSIGN(const FileDescriptor lock, lock_path(get_supervisor_log_path(directory)));
  const std::filesystem::path socket_path = get_supervisor_socket_path(directory);
  std::filesystem::remove(socket_path);
  FIELDMESH_TRY_ASSIGN(const auto address, client::resolve_socket_address(socket_path));
  EventLoop loop;
  stream_protocol::acceptor acceptor(loop.get_context(), address.endpoint);
  Supervisor supervisor(directory, loop);
  while (!supervisor.is_finished()) {
    bool has_connection = false;
    stream_protocol::socket connection(loop.get_context());
    acceptor.async_accept(connection, [&](std::error_code) { has_connection = true; });
    while (!has_connection) {
      FIELDMESH_TRY(loop.wait_until([&] { return has_connection; }, kExitPollInterval));
      supervisor.log_exits();
      // Without its directory, `cluster down` could not reach this process.
      if (!std::filesystem::exists(socket_path)) return {};
    }
    const Result<> result = supervisor.apply_saved_config();
    // Until the first success, interrupting `cluster up` also ends this process and the nodes.
    if (result) detach_from_parent();
    if (supervisor.is_finished()) std::filesystem::remove(socket_path);
    std::error_code ignored_error;
    asio::write(connection, asio::buffer(result ? kAppliedReply : result.error().message),
                ignored_error);
  }
  return {};
}

}  // namespace fieldmesh::cluster
