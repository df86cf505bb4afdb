// Keys, identities and orders that are the same in every run.
#pragma once

#include <vector>

#include "core/epoch/order.h"
#include "core/identity/identity.h"
#include "core/platform/platform.h"

namespace fieldmesh::test {

inline constexpr NodeId kPumpId{1};

class SeededEntropy final : public Entropy {
 public:
  void fill_random(MutableByteView output) override;

 private:
  std::uint64_t counter_ = 0;
};

class TestAuthority final : public RootSigner {
 public:
  TestAuthority(Crypto& crypto, Entropy& entropy);

  const RootPublicKey& get_root_key() const { return root_key_; }
  Signature sign_message(ByteView message) const override;
  /// Every id except kPumpId is a controller of that pump.
  Identity issue_identity(NodeId id) const;
  /// Revokes `id_count` ids from `first_id`, `id_step` apart.
  std::vector<std::uint8_t> sign_revocation(std::uint32_t first_id, std::uint32_t id_count,
                                            std::uint32_t id_step = 1) const;

 private:
  Crypto& crypto_;
  Entropy& entropy_;
  RootPublicKey root_key_{};
  Bytes<64> signing_key_{};
  SymmetricKey initial_epoch_key_;
};

}  // namespace fieldmesh::test
