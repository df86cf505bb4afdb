#pragma once

#include "station/service/access_token.h"
#include "station/service/header_limited_server.h"
#include "station/service/station_context.h"

namespace fieldmesh::station {

struct HttpOptions {
  std::string listen_address = "127.0.0.1:8470";
  std::vector<std::string> allowed_hosts;
};

class HttpServer {
 public:
  /// Binds the listening socket.
  HttpServer(StationContext& station, const AccessToken& token, const HttpOptions& options);

  /// Has no trailing slash.
  const std::string& get_url() const { return url_; }
  /// Returns only if the listening socket fails.
  void serve_requests() { server_.serve_connections(); }

 private:
  void bind_socket(const std::string& address);

  HeaderLimitedServer server_;
  std::string url_;
};

}  // namespace fieldmesh::station
