#include "station/http_server.h"

#include <spdlog/spdlog.h>

#include "radio/udp/endpoint.h"
#include "station/request_guard.h"
#include "station/web_assets.h"

namespace fieldmesh::station {
namespace {

/// The mesh lane has a thread beyond the limits of its routes, which refuses the excess.
constexpr std::array<std::pair<HttpLane, std::size_t>, 8> kLaneThreadCounts{{
    {HttpLane::kCommand, 1},
    {HttpLane::kProgramChange, 1},
    {HttpLane::kConfiguration, 4},
    {HttpLane::kMesh, 33},
    {HttpLane::kHealth, 6},
    {HttpLane::kLockout, 4},
    {HttpLane::kNode, 8},
    {HttpLane::kDatabase, 8},
}};

/// Each thread holds at most one connection to the node. The rest is for the valve commands, the
/// background tasks and the operator, whom no number of requests may exclude.
static_assert([] {
  std::size_t count = 0;
  for (const auto& lane : kLaneThreadCounts) count += lane.second;
  return count + 48 <= client::kMaxConnectionCount;
}());

/// The token's header behind a proxy whose login occupies Authorization.
constexpr const char* kTokenHeader = "fieldmesh-token";

std::string get_token(const HttpRequest& request) {
  if (request.headers.contains(kTokenHeader)) return request.get_header(kTokenHeader);
  constexpr std::string_view kScheme = "bearer ";
  const std::string header = request.get_header("authorization");
  return to_lower_case(header).starts_with(kScheme) ? header.substr(kScheme.size()) : "";
}

/// Returns null if `request` is not for a static file.
const HttpResponse* find_static_file(const HttpRequest& request) {
  static const auto responses = [] {
    std::map<std::string_view, HttpResponse> files;
    for (const WebAsset& asset : get_web_assets())
      files[asset.url_path] = make_response(std::string(asset.contents), asset.content_type);
    files["/"] = files.at("/index.html");
    return files;
  }();
  const auto entry = responses.find(request.path);
  return request.is_query() && entry != responses.end() ? &entry->second : nullptr;
}

}  // namespace

HttpServer::HttpServer(StationContext& station, const AccessToken& token,
                       const HttpOptions& options)
    : token_(token), allowed_hosts_(options.allowed_hosts), routes_(list_http_routes(station)) {
  auto endpoint = unwrap_result(radio::resolve_endpoint(options.listen_address));
  listener_.emplace(endpoint.address().to_string(), endpoint.port(),
                    [this](HttpRequest request, const HttpResponder& responder) {
                      try {
                        dispatch_request(std::move(request), responder);
                      } catch (const std::exception& exception) {
                        responder(make_exception_response(exception));
                      }
                    });
  endpoint.port(listener_->get_port());
  url_ = "http://" + radio::format_endpoint(endpoint);
  if (!endpoint.address().is_loopback()) {
    spdlog::warn("{} is not a loopback address: others can read the data, and HTTP is unencrypted",
                 options.listen_address);
  }
  for (const auto& [lane, thread_count] : kLaneThreadCounts) queues_.emplace(lane, thread_count);
}

void HttpServer::dispatch_request(HttpRequest request, const HttpResponder& responder) {
  const HttpResponse* file = find_static_file(request);
  check_request_source(request, allowed_hosts_, /*is_static_file=*/file != nullptr);
  if (file) return responder(*file);
  const auto route = std::find_if(routes_.begin(), routes_.end(), [&](const HttpRoute& candidate) {
    return candidate.matches_request(request);
  });
  if (route == routes_.end())
    throw ServiceError("not_found", "no route for {} {}", request.method, request.path);
  if (request.headers.contains("content-encoding"))
    throw ServiceError(kBadRequest, "the body must have no Content-Encoding");
  if (request.is_query()) {
    // Thousands of queries may wait.
    request.headers.clear();
    std::string().swap(request.body);
  }
  std::string key = route->is_shareable ? request.target : "";
  auto handler = [this, route, request = std::move(request)](const HttpResponder& respond) mutable {
    if (const auto refusal = request.is_query() ? std::nullopt : check_token(request))
      return respond(*refusal);
    route->handle_request(request, respond);
  };
  queues_.at(route->lane).submit_request(std::move(key), std::move(handler), responder);
}

std::optional<HttpResponse> HttpServer::check_token(HttpRequest& request) const {
  try {
    request.holder = token_.check_candidate(get_token(request));
    return std::nullopt;
  } catch (const ServiceError& error) {
    HttpResponse refusal = make_exception_response(error);
    // Status 401 would make a browser discard its login at the proxy.
    if (refusal.status == 401 && request.headers.contains(kTokenHeader)) {
      refusal.status = 403;
      refusal.headers.erase("WWW-Authenticate");
    }
    return refusal;
  }
}

}  // namespace fieldmesh::station
