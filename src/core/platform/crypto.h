#pragma once

#include <initializer_list>
#include <optional>

#include "core/base/types.h"

namespace fieldmesh {

using AeadNonce = Bytes<13>;

/// Input that is hashed as the concatenation of its parts. The first part is a domain label that
/// is not a prefix of another label, and at most one later part has a variable size.
using ByteParts = std::initializer_list<ByteView>;

/// Cryptographic primitives. Every method is a pure function.
class Crypto {
 public:
  /// BLAKE2b-256.
  virtual Digest compute_hash(ByteParts parts) = 0;
  /// Keyed BLAKE2b-256, used as PRF, MAC and KDF. `key` has 16 to 64 bytes.
  virtual Secret<32> compute_prf(ByteView key, ByteParts parts) = 0;

  /// AES-128-CCM. `output` has plaintext.size() + kTagBytes bytes and overlaps no input.
  virtual void seal_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                         ByteView plaintext, MutableByteView output) = 0;
  /// `output` has sealed.size() - kTagBytes bytes. Returns false if the tag is wrong.
  [[nodiscard]] virtual bool open_aead(const SymmetricKey& key, const AeadNonce& nonce,
                                       ByteView associated_data, ByteView sealed,
                                       MutableByteView output) = 0;

  /// X25519 with the base point.
  virtual PublicKey derive_public_key(const PrivateKey& private_key) = 0;
  /// X25519. Returns nullopt if `public_key` has low order.
  virtual std::optional<Secret<32>> compute_shared_secret(const PrivateKey& private_key,
                                                          const PublicKey& public_key) = 0;
  /// Returns the X25519 form of `root_key`. Only a pump calls it, so a controller's platform need
  /// not override it.
  virtual std::optional<PublicKey> convert_root_key(const RootPublicKey& /*root_key*/) {
    return std::nullopt;
  }
  /// Ed25519.
  [[nodiscard]] virtual bool verify_signature(const RootPublicKey& root_key, ByteView message,
                                              const Signature& signature) = 0;

 protected:
  ~Crypto() = default;
};

}  // namespace fieldmesh
