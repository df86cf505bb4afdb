#include "station/service/access_token.h"

#include "crypto/host_crypto.h"
#include "host/file.h"
#include "station/service/service_error.h"
#include "station/token_file.h"

namespace fieldmesh::station {
namespace {

constexpr std::size_t kMinTokenBytes = 16;
constexpr std::size_t kMaxTokenBytes = 1024;

}  // namespace

AccessToken::AccessToken(std::filesystem::path path) : path_(std::move(path)) { load_text(); }

std::string AccessToken::load_text() const {
  if (!std::filesystem::exists(path_)) unwrap_result(create_token_file(path_));
  std::string text(trim_whitespace(unwrap_result(read_file(path_, kMaxTokenBytes))));
  if (text.size() < kMinTokenBytes) {
    throw ServiceError(kBadRequest, "{} has fewer than {} characters; delete it to get a new token",
                       path_.native(), kMinTokenBytes);
  }
  return text;
}

void AccessToken::check_candidate(std::string_view candidate) const {
  if (is_equal_constant_time(to_bytes(candidate), to_bytes(load_text()))) return;
  throw ServiceError("unauthorized", "the token is missing or wrong; use the one in the pump's {}",
                     path_.filename().native());
}

}  // namespace fieldmesh::station
