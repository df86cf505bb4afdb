#include "firmware/firmware_crypto.h"

#include <mbedtls/memory_buffer_alloc.h>

namespace fieldmesh {

// libsodium's portable implementations need no sodium_init(), which needs an operating system.
firmware::FirmwareCrypto::FirmwareCrypto() {
  mbedtls_memory_buffer_alloc_init(context_buffer_.data(), context_buffer_.size());
}

void abort_on_crypto_failure(const char* /*description*/) { __builtin_trap(); }

}  // namespace fieldmesh
