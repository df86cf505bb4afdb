// What the commands that talk to a running fieldmeshd share.
#pragma once

#include "cli/command.h"
#include "client/command_timing.h"
#include "client/valve_client.h"

namespace fieldmesh {

struct ConnectionOptions {
  /// The local socket, or the data directory that contains it.
  std::filesystem::path socket_path;
  double timeout_s = 60;
};

/// Adds --socket and --timeout.
void add_connection_options(CLI::App& command, ConnectionOptions& options);
void add_timeout_option(CLI::App& command, double& timeout_s);

struct SelectorOptions {
  /// An id or a site name.
  std::optional<std::string> selector;
  std::optional<std::string> site_list_path;
};

/// Adds --sites, and the option or positional argument `name`, which it returns.
CLI::Option* add_selector_options(CLI::App& command, const std::string& name,
                                  SelectorOptions& options, const std::string& description);

/// A BlockingClient with the command line's timeout and error convention.
class NodeConnection {
 public:
  explicit NodeConnection(const ConnectionOptions& options);

  [[nodiscard]] Result<client::Greeting> connect_socket();
  /// When the node accepted the connection.
  const client::TimeBounds& get_accept_time() const { return accept_time_; }

  /// Returns the path of the site list beside the socket, or else that of the systemd units.
  std::filesystem::path get_site_list_path() const;
  /// Refuses the list of another network than that of the connected node.
  [[nodiscard]] Result<std::vector<Site>> load_sites(const std::filesystem::path& path) const;
  /// Returns nullopt without a selector. Reads the site list only for a site name, by default from
  /// the directory of the socket.
  [[nodiscard]] Result<std::optional<NodeId>> find_device(const SelectorOptions& options) const;

  template <typename T, typename Method, typename... Arguments>
  [[nodiscard]] Result<T> call_method(Method method, Arguments&&... arguments) {
    return client_.call_method<T>(timeout_, method, std::forward<Arguments>(arguments)...)
        .map_error(convert_error);
  }

  /// Keeps the code of an error.
  [[nodiscard]] client::Reply<client::Json> send_request(const client::Json& request) {
    return client_.call_method<client::Json>(timeout_, &client::NodeClient::send_request, request);
  }

  /// Says on stderr if the node is a pump that sends only closes, beyond an ordinary start.
  void warn_about_quarantine();

  /// For streams that wait for new items.
  void disable_timeout() { timeout_.reset(); }
  void restart_timeout() { client_.restart_timeout(); }
  void disconnect() { client_.disconnect(); }

  client::ValveClient create_valve_client(NodeId pump_id, const std::vector<Site>& sites) {
    return {client_, timeout_, pump_id, sites};
  }
  static Error convert_error(const client::RequestError& error);

 private:
  std::filesystem::path socket_path_;
  client::BlockingClient::Timeout timeout_;
  client::BlockingClient client_;
  std::optional<RootPublicKey> root_key_;
  client::TimeBounds accept_time_;
};

}  // namespace fieldmesh
