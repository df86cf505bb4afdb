// Requests and responses as the routes see them, without the types of the HTTP library.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>

#include "station/service_error.h"
#include "station/token_holder.h"

namespace fieldmesh::station {

struct HttpRequest {
  /// Percent-decodes `target` into `path` and `parameters`.
  void set_target(std::string_view text);
  /// `name` is in lower case. Returns the first value, or an empty string.
  std::string get_header(const std::string& name) const;
  bool is_query() const { return method == "GET" || method == "HEAD"; }

  std::string method;
  std::string target;
  std::string path;
  std::multimap<std::string, std::string> parameters;
  /// The names are in lower case.
  std::multimap<std::string, std::string> headers;
  std::string body;
  std::string remote_address;
  /// Set for a POST, once its token has been checked.
  TokenHolder holder;
  /// When the kernel received the last byte, to kArrivalResolution.
  std::chrono::steady_clock::time_point arrival_time;
};

/// Copies share their body.
struct HttpResponse {
  int status = 200;
  std::map<std::string, std::string> headers;
  std::shared_ptr<const std::string> body;
  /// If set, it replaces `body`, and is called until it returns an empty string. It may block. If
  /// it throws, the client sees that the response is incomplete.
  std::function<std::string()> read_chunk;
};

/// Sends the response to one request. Call it once, from any thread.
using HttpResponder = std::function<void(HttpResponse)>;

HttpResponse make_response(std::string body, std::string content_type);
HttpResponse make_json_response(const Json& json);
/// The status follows from `error.code`, as in docs/station-api.md.
HttpResponse make_error_response(const client::RequestError& error);
/// As make_error_response(), and logs an internal error.
HttpResponse make_exception_response(const std::exception& exception);

}  // namespace fieldmesh::station
