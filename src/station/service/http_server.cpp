#include "station/service/http_server.h"

#include <spdlog/spdlog.h>

#include "radio/udp/endpoint.h"
#include "station/service/http_routes.h"
#include "station/service/request_guard.h"

namespace fieldmesh::station {
namespace {

using httplib::Request;
using httplib::Response;

constexpr std::size_t kMaxBodyBytes = RequestBuffer::kMaxBodyBytes;

int get_http_status(std::string_view code) {
  static const std::map<std::string_view, int> statuses{
      {"unauthorized", 401},       {"forbidden", 403},        {"not_found", 404},
      {"unknown_controller", 404}, {"unknown_block", 404},    {"id_conflict", 409},
      {"body_too_large", 413},     {"header_too_large", 431}, {"internal_error", 500},
      {"not_connected", 503},      {"storage_failure", 503},  {"outbox_full", 503},
      {"limit_exceeded", 503},     {"timed_out", 504},        {"connection_lost", 504},
      {"no_answer", 504},          {"not_replicated", 504},   {"superseded", 409},
      {"identity_cloned", 409},    {"moves_superseded", 409}, {"outcome_unknown", 504}};
  const auto entry = statuses.find(code);
  return entry == statuses.end() ? 400 : entry->second;
}

void set_error(Response& response, const client::RequestError& error) {
  response.status = get_http_status(error.code);
  response.set_content(serialize_json({{"error", error}}), "application/json");
}

void handle_exception(const Request& /*request*/, Response& response,
                      const std::exception_ptr& pointer) {
  try {
    std::rethrow_exception(pointer);
  } catch (const std::exception& exception) {
    set_error(response, describe_exception(exception));
    if (response.status == 500) spdlog::error("request failed: {}", exception.what());
  }
}

/// Adds a body to the errors that the library detects.
void handle_error_status(const Request& request, Response& response) {
  if (!response.body.empty()) return;
  if (response.status == 404) {
    set_error(response,
              {"not_found", fmt::format("no route for {} {}", request.method, request.path)});
  } else if (response.status == 413) {
    set_error(response, {"body_too_large",
                         fmt::format("the body must be application/json of at most {} bytes",
                                     kMaxBodyBytes)});
  } else if (response.status == 414) {
    set_error(response,
              {"header_too_large", fmt::format("the request line may have at most {} bytes",
                                               CPPHTTPLIB_REQUEST_URI_MAX_LENGTH)});
  } else {
    set_error(response, {kBadRequest, "the HTTP request is malformed"});
  }
}

// The library has no setting for either feature. It compresses with Brotli's slowest level
// (journal/station.md), and it would apply a byte range to content that changes between requests.
void disable_compression_and_ranges(const Request& request) {
  auto& mutable_request = const_cast<Request&>(request);
  mutable_request.headers.erase("Accept-Encoding");
  mutable_request.ranges.clear();
}

}  // namespace

HttpServer::HttpServer(StationContext& station, const AccessToken& token,
                       const HttpOptions& options) {
  server_.set_payload_max_length(kMaxBodyBytes);
  server_.set_tcp_nodelay(true);
  server_.set_default_headers(
      {{"Cache-Control", "no-store"},
       {"Content-Security-Policy",
        "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'self'; "
        "frame-ancestors 'none'"},
       {"Cross-Origin-Resource-Policy", "same-origin"},
       {"X-Content-Type-Options", "nosniff"}});
  server_.set_exception_handler(handle_exception);
  server_.set_error_handler(handle_error_status);
  server_.set_pre_routing_handler(
      [allowed_hosts = options.allowed_hosts](const Request& request, Response& /*response*/) {
        disable_compression_and_ranges(request);
        check_request_headers(request, allowed_hosts);
        return httplib::Server::HandlerResponse::Unhandled;
      });
  add_http_routes(server_, station, token);
  bind_socket(options.listen_address);
}

void HttpServer::bind_socket(const std::string& address) {
  auto endpoint = unwrap_result(radio::resolve_endpoint(address));
  const auto descriptor = std::make_shared<int>();
  // The library's default, SO_REUSEPORT, would let two stations share a port and its commands.
  server_.set_socket_options([descriptor](int socket) {
    const int is_enabled = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
    *descriptor = socket;
  });
  auto size = static_cast<socklen_t>(endpoint.capacity());
  // The second listen() raises the library's backlog of 5, which one page load can exceed.
  if (!server_.bind_to_port(endpoint.address().to_string(), endpoint.port()) ||
      ::listen(*descriptor, SOMAXCONN) != 0 ||
      ::getsockname(*descriptor, endpoint.data(), &size) != 0) {
    throw ServiceError(kInternalError, "cannot listen on {}: {}; choose another --listen address",
                       address, describe_errno());
  }
  url_ = "http://" + radio::format_endpoint(endpoint);
  if (!endpoint.address().is_loopback()) {
    spdlog::warn("{} is not a loopback address: others can read the data, and HTTP is unencrypted",
                 address);
  }
}

}  // namespace fieldmesh::station
