#include "station/access_token.h"

#include "crypto/host_crypto.h"
#include "host/file.h"
#include "host/token_file.h"
#include "station/named_token.h"
#include "station/service_error.h"

namespace fieldmesh::station {
namespace {

constexpr std::size_t kMinTokenBytes = 16;
constexpr std::size_t kMaxTokenBytes = 1024;

/// A damaged file often has bytes that anyone can guess: zeros, or another repeated value.
bool is_damaged_token(std::string_view text) {
  constexpr std::string_view kErasedBytes = "\xFF\xFF";
  return std::ranges::any_of(text, [](unsigned char byte) { return std::iscntrl(byte) != 0; }) ||
         text.find(kErasedBytes) != std::string_view::npos ||
         text.find_first_not_of(text.front()) == std::string_view::npos;
}

}  // namespace

AccessToken::AccessToken(std::filesystem::path path) : path_(std::move(path)) { reload_text(); }

std::string AccessToken::load_text() const {
  if (!std::filesystem::exists(path_)) unwrap_result(create_token_file(path_));
  std::string text(trim_whitespace(unwrap_result(read_file(path_, kMaxTokenBytes))));
  if (text.size() < kMinTokenBytes) {
    throw ServiceError(kBadRequest, "{} has fewer than {} characters; delete it to get a new token",
                       path_.native(), kMinTokenBytes);
  }
  if (is_damaged_token(text)) {
    throw ServiceError(kBadRequest,
                       "{} is damaged: it has control characters or only one repeated character; "
                       "delete it to get a new token",
                       path_.native());
  }
  return text;
}

std::string AccessToken::reload_text() const {
  const std::scoped_lock lock(mutex_);
  std::error_code error;
  try {
    last_text_ = load_text();
    last_write_time_ = std::filesystem::last_write_time(path_, error);
  } catch (const std::exception&) {
    const auto write_time = std::filesystem::last_write_time(path_, error);
    if (error ? error == std::errc::no_such_file_or_directory : write_time != last_write_time_)
      last_text_.clear();
    if (last_text_.empty()) throw;
  }
  return last_text_;
}

TokenHolder AccessToken::check_candidate(std::string_view candidate) const {
  const std::string text = reload_text();
  if (is_equal_constant_time(to_bytes(candidate), to_bytes(text))) return {};
  if (auto holder = NamedTokens(path_).find_holder(candidate, text)) return *std::move(holder);
  throw ServiceError("unauthorized", "the token is missing or wrong; use the one in the pump's {}",
                     path_.filename().native());
}

}  // namespace fieldmesh::station
