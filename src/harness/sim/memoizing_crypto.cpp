#include "harness/sim/memoizing_crypto.h"

#include <algorithm>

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
  const PublicKey own_key = derive_public_key(private_key);
  const auto [lower_key, higher_key] = std::minmax(own_key, public_key);
  return find_or_compute(shared_secrets_, {lower_key, higher_key}, [&] {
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
