// The core's cryptographic primitives and entropy on an operating system.
#pragma once

#include "core/platform/platform.h"
#include "crypto/library_crypto.h"

namespace fieldmesh {

class HostCrypto final : public LibraryCrypto {
 public:
  HostCrypto();

  std::optional<PublicKey> convert_root_key(const RootPublicKey& root_key) override;
};

/// The operating system's random number generator.
class SystemEntropy final : public Entropy {
 public:
  SystemEntropy();

  void fill_random(MutableByteView output) override;
};

}  // namespace fieldmesh
