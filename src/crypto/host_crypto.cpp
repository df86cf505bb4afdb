#include "crypto/host_crypto.h"

#include <sodium.h>

#include <cstdio>
#include <cstdlib>

namespace fieldmesh {
namespace {

void initialize_sodium() {
  if (sodium_init() < 0) abort_on_crypto_failure("sodium_init");
}

}  // namespace

void abort_on_crypto_failure(const char* description) {
  std::fprintf(stderr, "fieldmesh: cryptographic precondition failed: %s\n", description);
  std::abort();
}

HostCrypto::HostCrypto() { initialize_sodium(); }

std::optional<PublicKey> HostCrypto::convert_root_key(const RootPublicKey& root_key) {
  PublicKey public_key;
  if (crypto_sign_ed25519_pk_to_curve25519(public_key.data(), root_key.data()) != 0)
    return std::nullopt;
  return public_key;
}

SystemEntropy::SystemEntropy() { initialize_sodium(); }

void SystemEntropy::fill_random(MutableByteView output) {
  if (!output.empty()) randombytes_buf(output.data(), output.size());
}

}  // namespace fieldmesh
