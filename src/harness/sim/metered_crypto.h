#pragma once

#include "harness/sim/cpu.h"

namespace fieldmesh::harness {

/// Charges each operation to one node's CPU, whether or not `inner` has memoized it.
class MeteredCrypto final : public Crypto {
 public:
  MeteredCrypto(Crypto& inner, Cpu& cpu) : inner_(inner), cpu_(cpu) {}

  Digest compute_hash(ByteParts parts) override {
    return charge_cost(&CostModel::symmetric_operation).compute_hash(parts);
  }
  Secret<32> compute_prf(ByteView key, ByteParts parts) override {
    return charge_cost(&CostModel::symmetric_operation).compute_prf(key, parts);
  }
  void seal_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                 ByteView plaintext, MutableByteView output) override {
    charge_cost(&CostModel::symmetric_operation)
        .seal_aead(key, nonce, associated_data, plaintext, output);
  }
  bool open_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                 ByteView sealed, MutableByteView output) override {
    return charge_cost(&CostModel::symmetric_operation)
        .open_aead(key, nonce, associated_data, sealed, output);
  }
  PublicKey derive_public_key(const PrivateKey& private_key) override {
    return charge_cost(&CostModel::x25519).derive_public_key(private_key);
  }
  std::optional<Secret<32>> compute_shared_secret(const PrivateKey& private_key,
                                                  const PublicKey& public_key) override {
    return charge_cost(&CostModel::x25519).compute_shared_secret(private_key, public_key);
  }
  bool verify_signature(const RootPublicKey& root_key, ByteView message,
                        const Signature& signature) override {
    return charge_cost(&CostModel::signature_check).verify_signature(root_key, message, signature);
  }

 private:
  Crypto& charge_cost(Duration CostModel::*operation) {
    cpu_.charge_time(cpu_.get_costs().*operation);
    return inner_;
  }

  Crypto& inner_;
  Cpu& cpu_;
};

}  // namespace fieldmesh::harness
