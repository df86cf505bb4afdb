#pragma once

#include "crypto/host_crypto.h"
#include "host/file.h"
#include "host/text.h"

namespace fieldmesh {

/// Writes a random access token to `path`, which must not exist.
[[nodiscard]] inline Result<> create_token_file(const std::filesystem::path& path) {
  Bytes<16> random_bytes{};
  SystemEntropy().fill_random(random_bytes);
  return write_file_atomically(path, encode_hex(random_bytes) + '\n',
                               {.mode = kSecretFileMode, .overwrite = false});
}

}  // namespace fieldmesh
