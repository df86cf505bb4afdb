#include "crypto/library_crypto.h"

#include <mbedtls/ccm.h>
#include <sodium.h>

#include "core/limits.h"

namespace fieldmesh {
namespace {

void require_condition(bool condition, const char* description) {
  if (!condition) abort_on_crypto_failure(description);
}

void compute_blake2b(ByteView key, ByteParts parts, MutableByteView output) {
  crypto_generichash_state state;
  require_condition(crypto_generichash_init(&state, key.data(), key.size(), output.size()) == 0,
                    "BLAKE2b key size");
  for (const ByteView part : parts) crypto_generichash_update(&state, part.data(), part.size());
  crypto_generichash_final(&state, output.data(), output.size());  // Also wipes `state`.
}

/// Holds an AES key schedule for one operation, so that none outlives its key.
class CcmContext {
 public:
  explicit CcmContext(const SymmetricKey& key) {
    mbedtls_ccm_init(&context_);
    require_condition(mbedtls_ccm_setkey(&context_, MBEDTLS_CIPHER_ID_AES, key.data(), 128) == 0,
                      "mbedtls_ccm_setkey");
  }
  CcmContext(const CcmContext&) = delete;
  CcmContext& operator=(const CcmContext&) = delete;
  ~CcmContext() { mbedtls_ccm_free(&context_); }

  mbedtls_ccm_context* get() { return &context_; }

 private:
  mbedtls_ccm_context context_;
};

}  // namespace

Digest LibraryCrypto::hash_parts(ByteParts parts) {
  Digest digest;
  compute_blake2b({}, parts, digest);
  return digest;
}

Secret<32> LibraryCrypto::compute_prf(ByteView key, ByteParts parts) {
  require_condition(key.size() >= crypto_generichash_KEYBYTES_MIN, "PRF key size");
  Secret<32> output;
  compute_blake2b(key, parts, output);
  return output;
}

void LibraryCrypto::seal_aead(const SymmetricKey& key, const AeadNonce& nonce,
                              ByteView associated_data, ByteView plaintext,
                              MutableByteView output) {
  require_condition(output.size() >= plaintext.size() + kTagBytes, "seal_aead output size");
  const int status = mbedtls_ccm_encrypt_and_tag(
      CcmContext(key).get(), plaintext.size(), nonce.data(), nonce.size(), associated_data.data(),
      associated_data.size(), plaintext.data(), output.data(), output.data() + plaintext.size(),
      kTagBytes);
  require_condition(status == 0, "mbedtls_ccm_encrypt_and_tag");
}

bool LibraryCrypto::open_aead(const SymmetricKey& key, const AeadNonce& nonce,
                              ByteView associated_data, ByteView sealed, MutableByteView output) {
  if (sealed.size() < kTagBytes) return false;
  const std::size_t plaintext_size = sealed.size() - kTagBytes;
  require_condition(output.size() >= plaintext_size, "open_aead output size");
  return mbedtls_ccm_auth_decrypt(CcmContext(key).get(), plaintext_size, nonce.data(), nonce.size(),
                                  associated_data.data(), associated_data.size(), sealed.data(),
                                  output.data(), sealed.data() + plaintext_size, kTagBytes) == 0;
}

PublicKey LibraryCrypto::derive_public_key(const PrivateKey& private_key) {
  PublicKey public_key;
  crypto_scalarmult_base(public_key.data(), private_key.data());
  return public_key;
}

std::optional<Secret<32>> LibraryCrypto::compute_shared_secret(const PrivateKey& private_key,
                                                               const PublicKey& public_key) {
  Secret<32> secret;
  if (crypto_scalarmult(secret.data(), private_key.data(), public_key.data()) != 0) {
    return std::nullopt;
  }
  return secret;
}

bool LibraryCrypto::check_signature(const RootPublicKey& root_key, ByteView message,
                                    const Signature& signature) {
  return crypto_sign_verify_detached(signature.data(), message.data(), message.size(),
                                     root_key.data()) == 0;
}

}  // namespace fieldmesh
