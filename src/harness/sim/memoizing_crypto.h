#pragma once

#include <string>
#include <unordered_map>

#include "harness/audit/crypto_decorator.h"

namespace fieldmesh::harness {

/// Computes once what many nodes compute. Every cache is keyed by the whole input, so each result
/// equals that of `inner`.
class MemoizingCrypto final : public CryptoDecorator {
 public:
  using CryptoDecorator::CryptoDecorator;

  /// Remembers one call: the receivers of a broadcast check its tag consecutively.
  Secret<32> compute_prf(ByteView key, ByteParts parts) override;
  PublicKey derive_public_key(const PrivateKey& private_key) override;
  /// Both ends of a pair share one entry.
  std::optional<Secret<32>> compute_shared_secret(const PrivateKey& private_key,
                                                  const PublicKey& public_key) override;
  bool verify_signature(const RootPublicKey& root_key, ByteView message,
                        const Signature& signature) override;

 private:
  template <typename Value>
  using Cache = std::unordered_map<std::string, Value>;

  void concatenate_input(ByteParts parts);
  template <typename Value, typename Compute>
  Value find_or_compute(Cache<Value>& cache, ByteParts parts, Compute compute);

  std::string input_;  // Reused, to avoid an allocation per call.
  std::string last_prf_input_;
  std::string last_prf_key_;
  Secret<32> last_prf_output_;
  Cache<PublicKey> public_keys_;
  Cache<std::optional<Secret<32>>> shared_secrets_;
  Cache<bool> signature_results_;
};

}  // namespace fieldmesh::harness
