#include "harness/sim/memoizing_crypto.h"

#include <algorithm>

#include "host/parallel.h"
#include "host/text.h"

namespace fieldmesh::harness {
namespace {

/// Above the pair count of 100,000 nodes. It bounds the memory that forged input can take.
constexpr std::size_t kMaxCacheEntryCount = 2'000'000;

}  // namespace

void MemoizingCrypto::concatenate_input(ByteParts parts) {
  input_.clear();
  for (const ByteView part : parts) input_ += to_string_view(part);
}

template <typename Value, typename Compute>
Value MemoizingCrypto::find_or_compute(Cache<Value>& cache, ByteParts parts, Compute compute) {
  if (cache.size() == kMaxCacheEntryCount) cache.clear();
  concatenate_input(parts);
  const auto [entry, is_new] = cache.try_emplace(input_);
  if (is_new) entry->second = compute();
  return entry->second;
}

template <typename Compute>
std::optional<Secret<32>> MemoizingCrypto::find_or_compute_secret(const PrivateKey& private_key,
                                                                  const PublicKey& public_key,
                                                                  Compute compute) {
  const PublicKey own_key = derive_public_key(private_key);
  const auto [lower_key, higher_key] = std::minmax(own_key, public_key);
  return find_or_compute(shared_secrets_, {lower_key, higher_key}, compute);
}

void MemoizingCrypto::precompute_handshakes(std::span<const Identity> identities,
                                            std::span<const IdentityPair> pairs) {
  precompute_identities(identities);
  const auto get_keys = [&](std::size_t index) {
    return std::tie(identities[pairs[index].first].private_key,
                    identities[pairs[index].second].certificate.public_key);
  };
  std::vector<std::optional<Secret<32>>> secrets(pairs.size());
  run_in_parallel(pairs.size(), [&](std::size_t index) {
    const auto [private_key, public_key] = get_keys(index);
    secrets[index] = CryptoDecorator::compute_shared_secret(private_key, public_key);
  });
  for (std::size_t index = 0; index < pairs.size(); ++index) {
    const auto [private_key, public_key] = get_keys(index);
    find_or_compute_secret(private_key, public_key, [&] { return secrets[index]; });
  }
}

void MemoizingCrypto::precompute_identities(std::span<const Identity> identities) {
  struct Results {
    PublicKey public_key;
    bool has_valid_signature;
  };
  std::vector<Results> results(identities.size());
  run_in_parallel(identities.size(), [&](std::size_t index) {
    const Identity& identity = identities[index];
    const Certificate& certificate = identity.certificate;
    results[index] = {CryptoDecorator::derive_public_key(identity.private_key),
                      CryptoDecorator::verify_signature(
                          identity.root_key, build_signed_message(certificate), certificate.signature)};
  });
  for (std::size_t index = 0; index < identities.size(); ++index) {
    const Identity& identity = identities[index];
    const Certificate& certificate = identity.certificate;
    find_or_compute(public_keys_, {identity.private_key}, [&] { return results[index].public_key; });
    find_or_compute(signature_results_,
                    {identity.root_key, certificate.signature, build_signed_message(certificate)},
                    [&] { return results[index].has_valid_signature; });
  }
}

Secret<32> MemoizingCrypto::compute_prf(ByteView key, ByteParts parts) {
  concatenate_input(parts);
  if (input_ != last_prf_input_ || to_string_view(key) != last_prf_key_) {
    last_prf_input_.swap(input_);
    last_prf_key_ = to_string_view(key);
    last_prf_output_ = CryptoDecorator::compute_prf(key, parts);
  }
  return last_prf_output_;
}

PublicKey MemoizingCrypto::derive_public_key(const PrivateKey& private_key) {
  return find_or_compute(public_keys_, {private_key},
                         [&] { return CryptoDecorator::derive_public_key(private_key); });
}

std::optional<Secret<32>> MemoizingCrypto::compute_shared_secret(const PrivateKey& private_key,
                                                                 const PublicKey& public_key) {
  return find_or_compute_secret(private_key, public_key, [&] {
    return CryptoDecorator::compute_shared_secret(private_key, public_key);
  });
}

bool MemoizingCrypto::verify_signature(const RootPublicKey& root_key, ByteView message,
                                       const Signature& signature) {
  return find_or_compute(signature_results_, {root_key, signature, message}, [&] {
    return CryptoDecorator::verify_signature(root_key, message, signature);
  });
}

}  // namespace fieldmesh::harness
