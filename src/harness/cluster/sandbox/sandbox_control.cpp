#include "harness/cluster/sandbox/sandbox_control.h"

#include <asio/io_context.hpp>
#include <asio/read.hpp>
#include <thread>

#include "client/blocking_client.h"
#include "client/socket_address.h"
#include "harness/cluster/child_process.h"
#include "harness/cluster/sandbox/supervisor.h"

namespace fieldmesh::cluster {
namespace {

constexpr Duration kStartupPollInterval = 10ms;
constexpr std::chrono::milliseconds kConfirmationTimeout = 120s;

/// Makes the supervisor apply the saved configuration. Returns nullopt if none is listening.
std::optional<Result<>> notify_supervisor(const MeshDirectory& directory) {
  const auto address = client::resolve_socket_address(get_supervisor_socket_path(directory));
  if (!address) return std::nullopt;
  asio::io_context io_context;
  asio::local::stream_protocol::socket socket(io_context);
  std::error_code error;
  socket.connect(address->endpoint, error);
  if (error) return std::nullopt;
  std::string reply;
  asio::read(socket, asio::dynamic_buffer(reply), error);
  if (reply == kAppliedReply) return Result<>();
  return make_failure("{}", reply.empty() ? "the mesh's supervisor ended without a reply" : reply);
}

Result<> apply_config(const MeshDirectory& directory, const SandboxConfig& config) {
  FIELDMESH_TRY(save_sandbox_config(directory, config));
  return notify_supervisor(directory).value_or(
      make_failure("the mesh in {} is not running; start it with `fieldmesh cluster up`",
                   directory.get_root().native()));
}

}  // namespace

bool is_sandbox_running(const MeshDirectory& directory) {
  const std::filesystem::path log_path = get_supervisor_log_path(directory);
  return std::filesystem::exists(log_path) && !lock_path(log_path);
}

Result<> start_sandbox(const MeshDirectory& directory, SandboxConfig config) {
  config.is_up = true;
  FIELDMESH_TRY(save_sandbox_config(directory, config));
  const std::filesystem::path log_path = get_supervisor_log_path(directory);
  FIELDMESH_TRY_ASSIGN(
      ChildProcess supervisor,
      ChildProcess::spawn({get_executable_path(), "cluster", "supervise",
                           "--directory=" + absolute(directory.get_root()).native()},
                          log_path, ChildProcess::Mode::kSessionLeader));
  while (!supervisor.poll_exit()) {
    if (const std::optional<Result<>> result = notify_supervisor(directory)) {
      if (*result) supervisor.release();
      if (!*result) FIELDMESH_TRY(add_context(result->error().message, stop_sandbox(directory)));
      return *result;
    }
    std::this_thread::sleep_for(kStartupPollInterval);
  }
  return make_failure("the mesh's supervisor failed to start; see {}", log_path.native());
}

Result<> confirm_new_pumps(const MeshDirectory& directory, const SandboxConfig& config) {
  for (const SandboxNode& node : config.nodes) {
    if (node.role != Role::kPump) continue;
    client::BlockingClient pump;
    const auto reply =
        pump.call_method<client::Greeting>(kConfirmationTimeout, &client::NodeClient::connect,
                                           directory.get_socket_path(node.id))
            .and_then([&](const client::Greeting& /*greeting*/) {
              return pump.send_requests(kConfirmationTimeout, {{{"method", "confirm_restore"}}})[0];
            });
    if (!reply) return make_failure("cannot confirm pump {}: {}", node.id, reply.error().message);
  }
  return {};
}

Result<> update_sandbox(const MeshDirectory& directory, const SandboxConfig& config) {
  FIELDMESH_TRY_ASSIGN(const SandboxConfig previous_config, load_sandbox_config(directory));
  Result<> result = apply_config(directory, config);
  if (!result) std::ignore = apply_config(directory, previous_config);
  return result;
}

Result<> stop_sandbox(const MeshDirectory& directory) {
  FIELDMESH_TRY_ASSIGN(SandboxConfig config, load_sandbox_config(directory));
  config.is_up = false;
  return is_sandbox_running(directory) ? apply_config(directory, config) : Result<>();
}

}  // namespace fieldmesh::cluster
