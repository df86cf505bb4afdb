#pragma once

#include <list>

#include "station/service/http_connection.h"

namespace fieldmesh::station {

/// Accepts connections, receives their requests and sends their responses on one thread, so that
/// no slow client occupies a thread. It is never stopped.
class ConnectionLoop {
 public:
  using Connection = std::shared_ptr<HttpConnection>;
  /// Takes whole requests in order of arrival. It must not block.
  using RequestHandler = std::function<void(const Connection&)>;

  ConnectionLoop();

  /// Returns only if poll() fails.
  void serve_connections(int listener, const RequestHandler& handle_request);
  /// Takes back a connection whose response has been written. Thread-safe.
  void return_connection(Connection connection);

 private:
  using SteadyTime = HttpConnection::SteadyTime;

  bool wait_for_activity(int listener);
  void accept_connections(int listener);
  void receive_requests(SteadyTime now);
  void finish_responses(SteadyTime now);
  /// Returns false if no connection has waited for its client for long enough.
  bool evict_connection();

  FileDescriptor wake_event_;
  bool is_accepting_ = true;
  std::list<Connection> receiving_;
  /// In order of arrival.
  std::list<Connection> received_;
  std::size_t handled_count_ = 0;
  std::list<Connection> finishing_;
  std::mutex mutex_;
  std::list<Connection> returned_;
};

}  // namespace fieldmesh::station
