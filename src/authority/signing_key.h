// An Ed25519 private key, in memory.
#pragma once

#include "core/epoch/order.h"

namespace fieldmesh {

class SigningKey final : public RootSigner {
 public:
  explicit SigningKey(const Secret<32>& seed);

  const RootPublicKey& get_public_key() const { return public_key_; }
  /// In libsodium's form.
  const Secret<64>& get_private_key() const { return private_key_; }
  Signature sign_message(ByteView message) const override;

 private:
  RootPublicKey public_key_{};
  Secret<64> private_key_;
};

}  // namespace fieldmesh
