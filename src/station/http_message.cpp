#include "station/http_message.h"

#include <spdlog/spdlog.h>

#include "host/text.h"

namespace fieldmesh::station {
namespace {

int get_http_status(std::string_view code) {
  static const std::map<std::string_view, int> statuses{
      {"unauthorized", 401},       {"forbidden", 403},        {"not_found", 404},
      {"unknown_controller", 404}, {"unknown_block", 404},    {"id_conflict", 409},
      {"body_too_large", 413},     {"header_too_large", 431}, {"internal_error", 500},
      {"not_connected", 503},      {"storage_failure", 503},  {"outbox_full", 503},
      {"limit_exceeded", 503},     {"timed_out", 504},        {"connection_lost", 504},
      {"no_answer", 504},          {"not_replicated", 504},   {"superseded", 409},
      {"identity_cloned", 409},    {"moves_superseded", 409}, {"outcome_unknown", 504},
      {"version_conflict", 412},   {"open_limit", 409},       {"standby_only", 409}};
  const auto entry = statuses.find(code);
  return entry == statuses.end() ? 400 : entry->second;
}

/// A percent sign without two hexadecimal digits stands for itself, as in browsers.
std::string decode_percent_escapes(std::string_view text) {
  std::string decoded;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const auto byte = text[index] == '%' ? decode_hex(text.substr(index + 1, 2)) : std::nullopt;
    const bool is_escape = byte && byte->size() == 1;
    decoded += is_escape ? static_cast<char>(byte->front()) : text[index];
    if (is_escape) index += 2;
  }
  return decoded;
}

/// Removes the text up to and including the first `separator` from `text`, and returns it without
/// the separator.
std::string_view take_prefix(std::string_view& text, char separator) {
  const std::string_view prefix = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), prefix.size() + 1));
  return prefix;
}

}  // namespace

void HttpRequest::set_target(std::string_view text) {
  target = text;
  text = take_prefix(text, '#');
  path = decode_percent_escapes(take_prefix(text, '?'));
  std::string query(text);
  std::replace(query.begin(), query.end(), '+', ' ');
  for (std::string_view rest = query; !rest.empty();) {
    std::string_view value = take_prefix(rest, '&');
    if (value.empty()) continue;
    const std::string_view name = take_prefix(value, '=');
    parameters.emplace(decode_percent_escapes(name), decode_percent_escapes(value));
  }
}

std::string HttpRequest::get_header(const std::string& name) const {
  return headers.contains(name) ? headers.lower_bound(name)->second : "";
}

HttpResponse make_response(std::string body, std::string content_type) {
  return {.headers = {{"Content-Type", std::move(content_type)}},
          .body = std::make_shared<const std::string>(std::move(body))};
}

HttpResponse make_json_response(const Json& json) {
  return make_response(serialize_json(json), "application/json");
}

HttpResponse make_error_response(const client::RequestError& error) {
  HttpResponse response = make_json_response({{"error", error}});
  response.status = get_http_status(error.code);
  if (response.status == 401) response.headers["WWW-Authenticate"] = R"(Bearer realm="fieldmesh")";
  return response;
}

HttpResponse make_exception_response(const std::exception& exception) {
  HttpResponse response = make_error_response(describe_exception(exception));
  if (response.status == 500) spdlog::error("request failed: {}", exception.what());
  return response;
}

}  // namespace fieldmesh::station
