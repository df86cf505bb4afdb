// The core's cryptographic primitives and entropy, on libsodium and Mbed TLS.
#pragma once

#include "core/platform/platform.h"

namespace fieldmesh {

/// Stateless, so threads may share one instance.
class HostCrypto final : public Crypto {
 public:
  HostCrypto();

  Digest compute_hash(ByteParts parts) override;
  Secret<32> compute_prf(ByteView key, ByteParts parts) override;
  void seal_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                 ByteView plaintext, MutableByteView output) override;
  [[nodiscard]] bool open_aead(const SymmetricKey& key, const AeadNonce& nonce,
                               ByteView associated_data, ByteView sealed,
                               MutableByteView output) override;
  PublicKey derive_public_key(const PrivateKey& private_key) override;
  std::optional<Secret<32>> compute_shared_secret(const PrivateKey& private_key,
                                                  const PublicKey& public_key) override;
  [[nodiscard]] bool verify_signature(const RootPublicKey& root_key, ByteView message,
                                      const Signature& signature) override;
};

/// The operating system's random number generator.
class SystemEntropy final : public Entropy {
 public:
  SystemEntropy();

  void fill_random(MutableByteView output) override;
};

}  // namespace fieldmesh
