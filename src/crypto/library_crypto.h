// The core's cryptographic primitives on libsodium and Mbed TLS. They need no operating system.
#pragma once

#include "core/platform/crypto.h"

namespace fieldmesh {

/// Stateless, so threads may share one instance.
class LibraryCrypto : public Crypto {
 public:
  /// compute_hash() and verify_signature() without an instance, which would link every method.
  static Digest hash_parts(ByteParts parts);
  static bool check_signature(const RootPublicKey& root_key, ByteView message,
                              const Signature& signature);

  Digest compute_hash(ByteParts parts) final { return hash_parts(parts); }
  Secret<32> compute_prf(ByteView key, ByteParts parts) final;
  void seal_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                 ByteView plaintext, MutableByteView output) final;
  [[nodiscard]] bool open_aead(const SymmetricKey& key, const AeadNonce& nonce,
                               ByteView associated_data, ByteView sealed,
                               MutableByteView output) final;
  PublicKey derive_public_key(const PrivateKey& private_key) override;
  std::optional<Secret<32>> compute_shared_secret(const PrivateKey& private_key,
                                                  const PublicKey& public_key) final;
  [[nodiscard]] bool verify_signature(const RootPublicKey& root_key, ByteView message,
                                      const Signature& signature) final {
    return check_signature(root_key, message, signature);
  }

 protected:
  /// A subclass initializes the libraries as its platform requires.
  LibraryCrypto() = default;
  ~LibraryCrypto() = default;
};

/// The platform defines it. A primitive fails only on a violated precondition, and its output must
/// then never be used.
[[noreturn]] void abort_on_crypto_failure(const char* description);

}  // namespace fieldmesh
