#pragma once

#include "station/http_message.h"

namespace fieldmesh::station {

/// Accepts connections, receives their requests and sends their responses on one thread, so that
/// no slow client occupies a thread. Each connection carries one request.
class HttpListener {
 public:
  /// Must not block. Requests other than queries are passed in order of arrival.
  using RequestHandler = std::function<void(HttpRequest, HttpResponder)>;

  /// Binds the socket, or throws ServiceError. `address` is an IP address. Raises the process's
  /// limit of file descriptors.
  HttpListener(const std::string& address, std::uint16_t port, RequestHandler handle_request);
  ~HttpListener();

  std::uint16_t get_port() const;
  /// Never returns.
  void serve_connections();

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fieldmesh::station
