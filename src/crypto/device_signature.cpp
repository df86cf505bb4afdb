#include "crypto/device_signature.h"

#include <sodium.h>

#include <algorithm>

#include "crypto/library_crypto.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kSignBit = 0x80;

/// Returns the SHA-512 of `parts`, modulo the group order.
Secret<32> hash_to_scalar(ByteParts parts) {
  crypto_hash_sha512_state state;
  crypto_hash_sha512_init(&state);
  for (const ByteView part : parts) crypto_hash_sha512_update(&state, part.data(), part.size());
  Secret<64> hash;
  crypto_hash_sha512_final(&state, hash.data());  // Also wipes `state`.
  Secret<32> scalar;
  crypto_core_ed25519_scalar_reduce(scalar.data(), hash.data());
  return scalar;
}

Bytes<32> multiply_base_point(const Secret<32>& scalar) {
  Bytes<32> point{};
  if (crypto_scalarmult_ed25519_base_noclamp(point.data(), scalar.data()) != 0)
    abort_on_crypto_failure("Ed25519 scalar is zero");
  return point;
}

}  // namespace

DeviceSigner::DeviceSigner(const PrivateKey& private_key) {
  Secret<64> clamped;  // As X25519 uses it.
  std::ranges::copy(private_key, clamped.begin());
  clamped[0] &= 0xF8U;
  clamped[31] = (clamped[31] & 0x7FU) | 0x40U;
  crypto_core_ed25519_scalar_reduce(scalar_.data(), clamped.data());
  if ((multiply_base_point(scalar_).back() & kSignBit) != 0)
    crypto_core_ed25519_scalar_negate(scalar_.data(), scalar_.data());
  verification_key_ = multiply_base_point(scalar_);
}

Signature DeviceSigner::sign_message(ByteView message) const {
  const Secret<32> nonce =
      hash_to_scalar({to_bytes("fieldmesh signature nonce:"), scalar_, message});
  const Bytes<32> commitment = multiply_base_point(nonce);
  const Secret<32> challenge = hash_to_scalar({commitment, verification_key_, message});
  Secret<32> product;
  crypto_core_ed25519_scalar_mul(product.data(), challenge.data(), scalar_.data());
  Signature signature{};
  std::ranges::copy(commitment, signature.begin());
  crypto_core_ed25519_scalar_add(&signature[commitment.size()], nonce.data(), product.data());
  return signature;
}

bool is_verification_key_of(const VerificationKey& verification_key, const PublicKey& public_key) {
  PublicKey converted{};
  return (verification_key.back() & kSignBit) == 0 &&
         crypto_sign_ed25519_pk_to_curve25519(converted.data(), verification_key.data()) == 0 &&
         converted == public_key;
}

}  // namespace fieldmesh
