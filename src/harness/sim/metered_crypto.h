#pragma once

#include "harness/sim/cpu.h"

namespace fieldmesh::harness {

/// Charges each operation to one node's CPU, whether or not `inner` has memoized it.
class MeteredCrypto final : public Crypto {
 public:
  MeteredCrypto(Crypto& inner, Cpu& cpu) : inner_(inner), cpu_(cpu) {}

  Digest compute_hash(ByteParts parts) override {
    return charge_cost(get_hash_cost(count_bytes(parts), /*is_keyed=*/false)).compute_hash(parts);
  }
  Secret<32> compute_prf(ByteView key, ByteParts parts) override {
    return charge_cost(get_hash_cost(count_bytes(parts), /*is_keyed=*/true))
        .compute_prf(key, parts);
  }
  void seal_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                 ByteView plaintext, MutableByteView output) override {
    charge_cost(get_aead_cost(associated_data.size(), plaintext.size()))
        .seal_aead(key, nonce, associated_data, plaintext, output);
  }
  bool open_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                 ByteView sealed, MutableByteView output) override {
    return charge_cost(get_aead_cost(associated_data.size(), output.size()))
        .open_aead(key, nonce, associated_data, sealed, output);
  }
  PublicKey derive_public_key(const PrivateKey& private_key) override {
    return charge_cost(kX25519Cost).derive_public_key(private_key);
  }
  std::optional<Secret<32>> compute_shared_secret(const PrivateKey& private_key,
                                                  const PublicKey& public_key) override {
    return charge_cost(kX25519Cost).compute_shared_secret(private_key, public_key);
  }
  /// Its subgroup check is one scalar multiplication.
  std::optional<PublicKey> convert_root_key(const RootPublicKey& root_key) override {
    return charge_cost(kX25519Cost).convert_root_key(root_key);
  }
  bool verify_signature(const RootPublicKey& root_key, ByteView message,
                        const Signature& signature) override {
    return charge_cost(kSignatureCheckCost).verify_signature(root_key, message, signature);
  }

 private:
  static std::size_t count_bytes(ByteParts parts) {
    std::size_t byte_count = 0;
    for (const ByteView part : parts) byte_count += part.size();
    return byte_count;
  }
  Crypto& charge_cost(CpuTime cost) {
    cpu_.charge_computation(cost);
    return inner_;
  }

  Crypto& inner_;
  Cpu& cpu_;
};

}  // namespace fieldmesh::harness
