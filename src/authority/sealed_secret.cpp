#include "authority/sealed_secret.h"

#include <sodium.h>

namespace fieldmesh {
namespace {

// Part of the authority file's format: a change needs a new format version.
constexpr unsigned kArgon2PassCount = 3;
constexpr std::size_t kArgon2MemoryBytes = std::size_t{128} << 20U;

constexpr std::size_t kNonceOffset = crypto_pwhash_SALTBYTES;
constexpr std::size_t kBoxOffset = kNonceOffset + crypto_secretbox_NONCEBYTES;
static_assert(sizeof(SealedSecret) == kBoxOffset + crypto_secretbox_MACBYTES + sizeof(RootSecret));

using SealingKey = Secret<crypto_secretbox_KEYBYTES>;

Result<SealingKey> derive_sealing_key(std::string_view passphrase, const SealedSecret& sealed) {
  SealingKey key;
  if (sodium_init() < 0 ||
      crypto_pwhash(key.data(), key.size(), passphrase.data(), passphrase.size(), sealed.data(),
                    kArgon2PassCount, kArgon2MemoryBytes, crypto_pwhash_ALG_ARGON2ID13) != 0) {
    return make_failure("cannot derive a key from the passphrase: {}", describe_errno());
  }
  return key;
}

}  // namespace

Result<SealedSecret> seal_secret(const RootSecret& secret, std::string_view passphrase,
                                 Entropy& entropy) {
  SealedSecret sealed{};
  entropy.fill_random(std::span(sealed).first(kBoxOffset));
  FIELDMESH_TRY_ASSIGN(const SealingKey key, derive_sealing_key(passphrase, sealed));
  crypto_secretbox_easy(&sealed[kBoxOffset], secret.data(), secret.size(), &sealed[kNonceOffset],
                        key.data());
  return sealed;
}

Result<RootSecret> open_secret(const SealedSecret& sealed, std::string_view passphrase) {
  FIELDMESH_TRY_ASSIGN(const SealingKey key, derive_sealing_key(passphrase, sealed));
  RootSecret secret;
  if (crypto_secretbox_open_easy(secret.data(), &sealed[kBoxOffset], sealed.size() - kBoxOffset,
                                 &sealed[kNonceOffset], key.data()) != 0) {
    return make_input_error("incorrect passphrase");
  }
  return secret;
}

}  // namespace fieldmesh
