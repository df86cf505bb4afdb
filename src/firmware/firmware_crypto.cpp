#include "firmware/firmware_crypto.h"

#include <mbedtls/memory_buffer_alloc.h>

#include <algorithm>

namespace fieldmesh {

// libsodium's portable implementations need no sodium_init(), which needs an operating system.
firmware::FirmwareCrypto::FirmwareCrypto() {
  mbedtls_memory_buffer_alloc_init(context_buffer_.data(), context_buffer_.size());
}

PublicKey firmware::FirmwareCrypto::derive_public_key(const PrivateKey& private_key) {
  constexpr PublicKey kBasePoint{9};
  const auto product = compute_shared_secret(private_key, kBasePoint);
  if (!product) abort_on_crypto_failure("X25519 base point");
  PublicKey public_key;
  std::ranges::copy(*product, public_key.begin());
  return public_key;
}

void abort_on_crypto_failure(const char* /*description*/) { __builtin_trap(); }

}  // namespace fieldmesh
