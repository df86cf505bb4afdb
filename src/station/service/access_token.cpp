#include "station/service/access_token.h"

#include "crypto/host_crypto.h"
#include "host/file.h"
#include "station/service/service_error.h"

namespace fieldmesh::station {
namespace {

constexpr std::size_t kMinTokenBytes = 16;
constexpr std::size_t kMaxTokenBytes = 1024;

}  // namespace

AccessToken::AccessToken(const std::filesystem::path& path) : file_name_(path.filename()) {
  if (!std::filesystem::exists(path)) {
    Bytes<16> random_bytes{};
    SystemEntropy().fill_random(random_bytes);
    unwrap_result(write_file_atomically(path, encode_hex(random_bytes) + '\n',
                                        {.mode = kSecretFileMode, .overwrite = false}));
  }
  text_ = trim_whitespace(unwrap_result(read_file(path, kMaxTokenBytes)));
  if (text_.size() < kMinTokenBytes) {
    throw ServiceError(kBadRequest, "{} has fewer than {} characters; delete it to get a new token",
                       path.native(), kMinTokenBytes);
  }
}

void AccessToken::check_candidate(std::string_view candidate) const {
  if (is_equal_constant_time(to_bytes(candidate), to_bytes(text_))) return;
  throw ServiceError("unauthorized", "the token is missing or wrong; use the one in the pump's {}",
                     file_name_);
}

}  // namespace fieldmesh::station
