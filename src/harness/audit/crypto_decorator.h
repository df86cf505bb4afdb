#pragma once

#include "core/platform/crypto.h"

namespace fieldmesh::harness {

/// Forwards every call. A subclass overrides the methods that it changes.
class CryptoDecorator : public Crypto {
 public:
  explicit CryptoDecorator(Crypto& inner) : inner_(inner) {}

  Digest compute_hash(ByteParts parts) override { return inner_.compute_hash(parts); }
  Secret<32> compute_prf(ByteView key, ByteParts parts) override {
    return inner_.compute_prf(key, parts);
  }
  void seal_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                 ByteView plaintext, MutableByteView output) override {
    inner_.seal_aead(key, nonce, associated_data, plaintext, output);
  }
  bool open_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                 ByteView sealed, MutableByteView output) override {
    return inner_.open_aead(key, nonce, associated_data, sealed, output);
  }
  PublicKey derive_public_key(const PrivateKey& private_key) override {
    return inner_.derive_public_key(private_key);
  }
  std::optional<Secret<32>> compute_shared_secret(const PrivateKey& private_key,
                                                  const PublicKey& public_key) override {
    return inner_.compute_shared_secret(private_key, public_key);
  }
  std::optional<PublicKey> convert_root_key(const RootPublicKey& root_key) override {
    return inner_.convert_root_key(root_key);
  }
  bool verify_signature(const RootPublicKey& root_key, ByteView message,
                        const Signature& signature) override {
    return inner_.verify_signature(root_key, message, signature);
  }

 protected:
  ~CryptoDecorator() = default;

 private:
  Crypto& inner_;
};

}  // namespace fieldmesh::harness
