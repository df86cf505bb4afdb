#include "authority/signing_key.h"

#include <sodium.h>

namespace fieldmesh {

SigningKey::SigningKey(const Secret<32>& seed) {
  crypto_sign_seed_keypair(public_key_.data(), private_key_.data(), seed.data());
}

Signature SigningKey::sign_message(ByteView message) const {
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(),
                       private_key_.data());
  return signature;
}

}  // namespace fieldmesh
