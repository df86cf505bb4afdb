// The station's services throw on failure. Each request and background task has one handler.
#pragma once

#include "client/request.h"
#include "host/result.h"

namespace fieldmesh::station {

using client::Json;
using client::kBadRequest;
using client::kLimitExceeded;
inline constexpr const char* kInternalError = "internal_error";

class ServiceError : public std::runtime_error {
 public:
  template <typename... Arguments>
  ServiceError(std::string code, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)),
        code_(std::move(code)) {}

  const std::string& get_code() const { return code_; }

 private:
  std::string code_;
};

template <typename T>
T unwrap_result(Result<T> result) {
  if (!result) {
    throw ServiceError(result.error().kind == ErrorKind::kBadInput ? kBadRequest : kInternalError,
                       "{}", result.error().message);
  }
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

/// An exception that has no error code gets kInternalError.
client::RequestError describe_exception(const std::exception& exception);

/// Replaces invalid UTF-8, which an error message may quote from a request.
std::string serialize_json(const Json& json);

}  // namespace fieldmesh::station
