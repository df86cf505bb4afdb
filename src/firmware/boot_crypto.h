#pragma once

#include "crypto/library_crypto.h"

namespace fieldmesh::firmware {

/// The bootloader only hashes and verifies. The other methods trap, so that their code is not
/// linked.
class BootCrypto final : public Crypto {
 public:
  Digest compute_hash(ByteParts parts) override { return LibraryCrypto::hash_parts(parts); }
  bool verify_signature(const RootPublicKey& root_key, ByteView message,
                        const Signature& signature) override {
    return LibraryCrypto::check_signature(root_key, message, signature);
  }

  Secret<32> compute_prf(ByteView /*key*/, ByteParts /*parts*/) override { __builtin_trap(); }
  void seal_aead(const SymmetricKey& /*key*/, const AeadNonce& /*nonce*/,
                 ByteView /*associated_data*/, ByteView /*plaintext*/,
                 MutableByteView /*output*/) override {
    __builtin_trap();
  }
  bool open_aead(const SymmetricKey& /*key*/, const AeadNonce& /*nonce*/,
                 ByteView /*associated_data*/, ByteView /*sealed*/,
                 MutableByteView /*output*/) override {
    __builtin_trap();
  }
  PublicKey derive_public_key(const PrivateKey& /*private_key*/) override { __builtin_trap(); }
  std::optional<Secret<32>> compute_shared_secret(const PrivateKey& /*private_key*/,
                                                  const PublicKey& /*public_key*/) override {
    __builtin_trap();
  }
};

}  // namespace fieldmesh::firmware
