#pragma once

#include "station/access_token.h"
#include "station/http_listener.h"
#include "station/http_routes.h"
#include "station/request_queue.h"

namespace fieldmesh::station {

struct HttpOptions {
  std::string listen_address = "127.0.0.1:8470";
  std::vector<std::string> allowed_hosts;
};

/// Checks the source and the token of each request, and runs its route in the route's lane.
class HttpServer {
 public:
  /// Binds the listening socket, and starts the threads of the lanes.
  HttpServer(StationContext& station, const AccessToken& token, const HttpOptions& options);

  /// Has no trailing slash.
  const std::string& get_url() const { return url_; }
  /// Never returns.
  void serve_requests() { listener_->serve_connections(); }

 private:
  void dispatch_request(HttpRequest request, const HttpResponder& responder);
  /// Returns the refusal, or else sets `request.holder`.
  std::optional<HttpResponse> check_token(HttpRequest& request) const;

  const AccessToken& token_;
  const std::vector<std::string> allowed_hosts_;
  const std::vector<HttpRoute> routes_;
  std::optional<HttpListener> listener_;
  std::map<HttpLane, RequestQueue> queues_;
  std::string url_;
};

}  // namespace fieldmesh::station
