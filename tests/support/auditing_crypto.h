#pragma once

#include <functional>
#include <map>
#include <stdexcept>
#include <utility>
#include <vector>

#include "crypto/host_crypto.h"
#include "harness/audit/crypto_decorator.h"

namespace fieldmesh::test {

/// Real cryptography that counts public-key operations and throws std::logic_error if one key and
/// nonce seal two different inputs.
class AuditingCrypto final : public harness::CryptoDecorator {
 public:
  AuditingCrypto() : CryptoDecorator(host_) {}

  std::size_t get_public_key_operation_count() const { return public_key_operation_count_; }

  void seal_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                 ByteView plaintext, MutableByteView output) override {
    host_.seal_aead(key, nonce, associated_data, plaintext, output);
    const Digest digest = host_.compute_hash({output});
    if (sealed_digests_.try_emplace({key, nonce}, digest).first->second != digest) {
      throw std::logic_error("a key and nonce were reused");
    }
    if (!mutate_plaintext) return;
    std::vector mutated(plaintext.begin(), plaintext.end());
    mutate_plaintext(mutated);
    host_.seal_aead(key, nonce, associated_data, mutated, output);
  }
  PublicKey derive_public_key(const PrivateKey& private_key) override {
    ++public_key_operation_count_;
    return host_.derive_public_key(private_key);
  }
  std::optional<Secret<32>> compute_shared_secret(const PrivateKey& private_key,
                                                  const PublicKey& public_key) override {
    ++public_key_operation_count_;
    return host_.compute_shared_secret(private_key, public_key);
  }
  bool verify_signature(const RootPublicKey& root_key, ByteView message,
                        const Signature& signature) override {
    ++public_key_operation_count_;
    return host_.verify_signature(root_key, message, signature);
  }

  /// If set, changes each plaintext before it is sealed, as a faulty holder of the key could.
  std::function<void(MutableByteView)> mutate_plaintext;

 private:
  static inline HostCrypto host_;
  std::size_t public_key_operation_count_ = 0;
  std::map<std::pair<Bytes<16>, AeadNonce>, Digest> sealed_digests_;
};

}  // namespace fieldmesh::test
