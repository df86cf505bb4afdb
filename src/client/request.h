// Validation of the requests that arrive on the local socket, over HTTP or over MQTT.
#pragma once

#include <stdexcept>

#include "client/protocol_json.h"
#include "host/text.h"

namespace fieldmesh::client {

/// Thrown to answer the current request with an error.
class RequestFailure : public std::runtime_error {
 public:
  /// Shortens a `message` that quotes much of the request, so that the reply fits in one line.
  RequestFailure(const char* code, std::string_view message);
  explicit RequestFailure(SendError error);

  const char* get_code() const { return code_; }

 private:
  const char* code_;
};

inline constexpr const char* kBadRequest = "bad_request";
inline constexpr const char* kLimitExceeded = "limit_exceeded";
inline constexpr const char* kStorageFailure = "storage_failure";
inline constexpr const char* kSuperseded = "superseded";
inline constexpr const char* kVersionConflict = "version_conflict";

/// The fields of one request. Every method throws RequestFailure on bad input. T is bool,
/// std::uint64_t, seconds, std::string, ByteVector, NodeId, MessageId or BootId.
class Request {
 public:
  explicit Request(std::string_view line,
                   std::chrono::steady_clock::time_point connection_time = {},
                   InboxCursor read_cursor = {});

  /// When the node accepted the local socket connection that carries the request.
  std::chrono::steady_clock::time_point get_connection_time() const { return connection_time_; }
  /// That connection has read the present inbox up to this cursor.
  InboxCursor get_read_cursor() const { return read_cursor_; }

  template <typename T>
  std::optional<T> take_optional(const char* name) {
    const auto field = fields_.find(name);
    if (field == fields_.end()) return std::nullopt;
    T value{};
    convert_field(name, *field, value);
    fields_.erase(field);
    return value;
  }

  template <typename T>
  T take_required(const char* name) {
    std::optional<T> value = take_optional<T>(name);
    if (!value) throw RequestFailure(kBadRequest, fmt::format("{} is required", name));
    return *std::move(value);
  }

  /// Rejects the fields that were not taken. A method calls this before it changes anything.
  void reject_unknown_fields() const;

 private:
  static void convert_field(const char* name, const Json& field, bool& value);
  static void convert_field(const char* name, const Json& field, std::uint64_t& value);
  static void convert_field(const char* name, const Json& field, std::chrono::seconds& value);
  static void convert_field(const char* name, const Json& field, std::string& value);
  static void convert_field(const char* name, const Json& field, ByteVector& value);
  static void convert_field(const char* name, const Json& field, NodeId& value);
  static void convert_field(const char* name, const Json& field, MessageId& value);
  static void convert_field(const char* name, const Json& field, BootId& value);

  Json fields_;
  std::chrono::steady_clock::time_point connection_time_;
  InboxCursor read_cursor_;
};

}  // namespace fieldmesh::client
