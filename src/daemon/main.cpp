#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <asio/signal_set.hpp>
#include <csignal>

#include "daemon/controller_role.h"
#include "daemon/local_server.h"
#include "daemon/options.h"
#include "daemon/pump_role.h"
#include "host/identity_file.h"

namespace fieldmesh::daemon {
namespace {

int report_error(const Error& error) {
  fmt::print(stderr, "fieldmeshd: error: {}\n", error.message);
  return get_exit_code(error);
}

void configure_logging(const std::string& level, NodeId node_id) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(fmt::format("node {}", node_id)));
  spdlog::set_level(spdlog::level::from_str(level));
}

/// Serves the node until SIGTERM or SIGINT.
Result<> run_node(const DaemonOptions& options) {
  asio::io_context io_context(1);
  asio::signal_set stop_signals(io_context, SIGTERM, SIGINT);
  stop_signals.async_wait([&](std::error_code /*error*/, int /*signal*/) { io_context.stop(); });

  FIELDMESH_TRY_ASSIGN(const Identity identity, load_identity(options.identity_path));
  configure_logging(options.log_level, identity.get_id());
  FIELDMESH_TRY_ASSIGN(const RadioFactory create_radio, prepare_radio(io_context, options));
  FIELDMESH_TRY_ASSIGN(DataDirectory directory,
                       DataDirectory::open_directory(options.data_directory, identity));
  remove_temporary_files(options.data_directory);  // Repeated kills would fill the disk.
  // The files may be a fresh copy, and the stores sync only what they write themselves.
  if (const Result<> result = sync_files(options.data_directory); !result)
    spdlog::warn("{}", result.error().message);
  FIELDMESH_TRY_ASSIGN(FileFlash flash, FileFlash::open_image(directory.get_flash_path()));
  NodeHost host(io_context, identity, directory, flash, create_radio);
  if (!options.installer_path.empty())
    host.set_installer(options.installer_path, options.board,
                       std::chrono::seconds{options.installer_timeout_s});
  const auto create_role = [&](const RoleContext& context) {
    return identity.is_pump()
               ? create_pump_role(context, options.site_list_path, options.max_open_count)
               : create_controller_role(context, options.is_solar);
  };
  FIELDMESH_TRY(host.start_node(options.settings, create_role));
  LocalServer server(io_context, host);
  FIELDMESH_TRY(server.start_listening(options.socket_path));

  spdlog::info("{} started, listening on {}", get_role_name(identity.certificate.role),
               options.socket_path.native());
  io_context.run();
  directory.replace_anchor(/*is_final=*/true);
  if (!flash.sync_writes()) return make_failure("{}", *flash.get_error());
  spdlog::info("stopped");
  return {};
}

int run_program(int argument_count, char** arguments) {
  // A closed log pipe or a file size limit must fail one write, not end the node.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  try {
    const auto options = parse_options(argument_count, arguments);
    if (!options) return options.error();
    const Result<> result = run_node(*options);
    return result ? 0 : report_error(result.error());
  } catch (const std::exception& exception) {
    return report_error({ErrorKind::kFailure, exception.what()});
  }
}

}  // namespace
}  // namespace fieldmesh::daemon

int main(int argc, char** argv) { return fieldmesh::daemon::run_program(argc, argv); }
