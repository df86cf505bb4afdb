// The error convention of host code: return Result<T>, and propagate with FIELDMESH_TRY.
#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <tl/expected.hpp>

namespace fieldmesh {

enum class ErrorKind {
  kBadInput,  // The user must change an argument or a file; exit code 2.
  kFailure,   // The input is valid, but the operation failed; exit code 1.
};

struct Error {
  ErrorKind kind = ErrorKind::kFailure;
  /// Names the offending value and, if there is one, the fix. Lower case, with no final period.
  std::string message;
};

inline constexpr int kExitFailure = 1;
inline constexpr int kExitBadInput = 2;

inline int get_exit_code(const Error& error) {
  return error.kind == ErrorKind::kBadInput ? kExitBadInput : kExitFailure;
}

template <typename T = void>
using Result = tl::expected<T, Error>;

template <typename... Arguments>
tl::unexpected<Error> make_input_error(fmt::format_string<Arguments...> format,
                                       Arguments&&... arguments) {
  return tl::unexpected(
      Error{ErrorKind::kBadInput, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

template <typename... Arguments>
tl::unexpected<Error> make_failure(fmt::format_string<Arguments...> format,
                                   Arguments&&... arguments) {
  return tl::unexpected(
      Error{ErrorKind::kFailure, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

inline std::string describe_errno() { return std::generic_category().message(errno); }

/// Prefixes the message of a failed `result` with `context`, such as a file name.
template <typename T>
Result<T> add_context(std::string_view context, Result<T> result) {
  if (!result) result.error().message = fmt::format("{}: {}", context, result.error().message);
  return result;
}

}  // namespace fieldmesh

/// Returns from the enclosing function if `expression` yields an error.
#define FIELDMESH_TRY(expression)                                \
  do {                                                           \
    if (auto try_result = (expression); !try_result) {           \
      return tl::make_unexpected(std::move(try_result.error())); \
    }                                                            \
  } while (false)

/// As FIELDMESH_TRY, and otherwise moves the value to `target`, which may be a declaration:
///   FIELDMESH_TRY_ASSIGN(const std::string text, read_file(path));
#define FIELDMESH_TRY_ASSIGN(target, expression) \
  FIELDMESH_TRY_ASSIGN_VIA(FIELDMESH_CONCATENATE(try_result_, __LINE__), target, expression)

// NOLINTBEGIN(bugprone-macro-parentheses): `name` and `target` are declarators.
#define FIELDMESH_TRY_ASSIGN_VIA(name, target, expression)        \
  auto name = (expression);                                       \
  if (!name) return tl::make_unexpected(std::move(name.error())); \
  target = std::move(*name)
// NOLINTEND(bugprone-macro-parentheses)
#define FIELDMESH_CONCATENATE(left, right) FIELDMESH_CONCATENATE_TOKENS(left, right)
#define FIELDMESH_CONCATENATE_TOKENS(left, right) left##right
