#pragma once

#include "daemon/session.h"

namespace fieldmesh::daemon {

/// Accepts clients on the node's Unix socket, and removes the socket file when destroyed.
class LocalServer {
 public:
  LocalServer(asio::io_context& io_context, NodeHost& host);
  LocalServer(const LocalServer&) = delete;
  LocalServer& operator=(const LocalServer&) = delete;
  ~LocalServer();

  /// Replaces a socket that nobody listens on, but no other file.
  [[nodiscard]] Result<> start_listening(const std::filesystem::path& socket_path);

 private:
  Result<> remove_stale_socket(const std::filesystem::path& socket_path);
  Result<> bind_socket(const std::filesystem::path& socket_path);
  void accept_connection();
  void add_session(Session::Socket socket);

  NodeHost& host_;
  asio::local::stream_protocol::acceptor acceptor_;
  asio::steady_timer retry_timer_;
  std::filesystem::path bound_path_;
  std::vector<std::weak_ptr<Session>> sessions_;
};

}  // namespace fieldmesh::daemon
