#pragma once

#include "crypto/library_crypto.h"

namespace fieldmesh::firmware {

/// LibraryCrypto without a heap or an operating system. An image has at most one instance.
class FirmwareCrypto final : public LibraryCrypto {
 public:
  FirmwareCrypto();

  /// Uses the Montgomery ladder, which is twice as slow as libsodium's table of 30 KiB.
  PublicKey derive_public_key(const PrivateKey& private_key) override;

 private:
  alignas(8) Bytes<512> context_buffer_{};  // One AES key schedule at a time.
};

}  // namespace fieldmesh::firmware
