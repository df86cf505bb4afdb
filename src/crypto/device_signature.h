// Ed25519 signatures under a device's X25519 key, as in XEdDSA, so that one certificate serves
// both.
#pragma once

#include "core/platform/crypto.h"

namespace fieldmesh {

/// The Edwards form of an X25519 public key, with a sign bit of 0.
using VerificationKey = Bytes<32>;

class DeviceSigner {
 public:
  explicit DeviceSigner(const PrivateKey& private_key);

  const VerificationKey& get_verification_key() const { return verification_key_; }
  /// Deterministic. Crypto::verify_signature() accepts the result under get_verification_key().
  Signature sign_message(ByteView message) const;

 private:
  Secret<32> scalar_;
  VerificationKey verification_key_{};
};

/// True for exactly one `verification_key` for each `public_key`.
[[nodiscard]] bool is_verification_key_of(const VerificationKey& verification_key,
                                          const PublicKey& public_key);

}  // namespace fieldmesh
