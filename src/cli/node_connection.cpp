#include "cli/node_connection.h"

#include <set>
#include <thread>

#include "host/site_list.h"
#include "host/site_list_path.h"

namespace fieldmesh {
namespace {

/// Lets a script run a command directly after it starts the daemon in the background.
constexpr int kConnectAttemptCount = 20;
constexpr auto kConnectRetryDelay = 50ms;

}  // namespace

void add_connection_options(CLI::App& command, ConnectionOptions& options) {
  command
      .add_option("-s,--socket,-d,--data-directory", options.socket_path,
                  "The node's local socket or data directory")
      ->type_name("PATH")
      ->envname("FIELDMESH_SOCKET")
      ->required();
  add_timeout_option(command, options.timeout_s);
}

void add_timeout_option(CLI::App& command, double& timeout_s) {
  command.add_option("--timeout", timeout_s, "How long to wait for each reply")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.001, 1e6).description(""))
      ->capture_default_str();
}

CLI::Option* add_selector_options(CLI::App& command, const std::string& name,
                                  SelectorOptions& options, const std::string& description) {
  // CLI11 would store an empty argument as nullopt.
  const auto store_selector = [&options](const std::string& text) { options.selector = text; };
  CLI::Option* option = command.add_option_function<std::string>(name, store_selector, description);
  command
      .add_option("--sites", options.site_list_path,
                  "Site list that resolves a site name (default: sites.json beside the socket)")
      ->type_name("FILE");
  return option->type_name("ID|SITE");
}

NodeConnection::NodeConnection(const ConnectionOptions& options)
    : socket_path_(options.socket_path),
      timeout_(std::chrono::ceil<std::chrono::milliseconds>(
          std::chrono::duration<double>(options.timeout_s))) {
  std::error_code ignored;
  if (std::filesystem::is_directory(socket_path_, ignored)) socket_path_ /= client::kSocketFileName;
}

Result<client::Greeting> NodeConnection::connect_socket() {
  for (int attempt_count = 1;; ++attempt_count) {
    const auto started_at = std::chrono::steady_clock::now();
    const auto greeting =
        client_.call_method<client::Greeting>(timeout_, &client::NodeClient::connect, socket_path_);
    if (greeting) {
      accept_time_ = client::bound_accept_time(started_at, *greeting);
      root_key_ = greeting->root_key;
      return *greeting;
    }
    if (greeting.error().code != client::kNotConnected || attempt_count == kConnectAttemptCount) {
      return make_failure("{}; check that fieldmeshd is running", greeting.error().message);
    }
    std::this_thread::sleep_for(kConnectRetryDelay);
  }
}

std::filesystem::path NodeConnection::get_site_list_path() const {
  return find_site_list_path(socket_path_.parent_path());
}

Result<std::vector<Site>> NodeConnection::load_sites(const std::filesystem::path& path) const {
  return load_site_list(path, root_key_);
}

Result<std::optional<NodeId>> NodeConnection::find_device(const SelectorOptions& options) const {
  if (!options.selector) return std::nullopt;
  if (!is_site_name(*options.selector)) return resolve_device(*options.selector, {});
  const auto sites = load_sites(options.site_list_path.value_or(get_site_list_path()));
  if (!sites) {
    return make_input_error("cannot resolve site name {:?}: {}; pass --sites or give an id",
                            *options.selector, sites.error().message);
  }
  return resolve_device(*options.selector, *sites);
}

void NodeConnection::warn_about_quarantine() {
  const auto status = call_method<client::Status>(&client::NodeClient::get_status);
  if (const auto notice = status ? client::describe_quarantine(*status) : std::nullopt)
    fmt::print(stderr, "Warning: pump {}: {}\n", status->node, *notice);
}

Error NodeConnection::convert_error(const client::RequestError& error) {
  const std::set<std::string_view> input_codes{
      "bad_request", "cursor_ahead",       "payload_too_large", "invalid_destination",
      "id_conflict", "unknown_controller", "unknown_block"};
  const bool is_bad_input = input_codes.contains(error.code) || error.code.starts_with("order_");
  return {is_bad_input ? ErrorKind::kBadInput : ErrorKind::kFailure, error.message};
}

}  // namespace fieldmesh
