#pragma once

#include "core/identity/certificate.h"
#include "core/identity/order_token.h"

namespace fieldmesh {

inline constexpr std::size_t kMaxStandbyCount = 2;
/// The pumps that take a controller's readings and closes while its own pump does not answer.
using Standbys = StaticVector<NodeId, kMaxStandbyCount>;

/// What provisioning gives a device. It is immutable and kept apart from the device's stores.
struct Identity {
  Certificate certificate;
  PrivateKey private_key;
  RootPublicKey root_key{};
  SymmetricKey initial_epoch_key;
  /// The pump that a controller exchanges messages with; kNoNode on a pump.
  NodeId pump_id{};
  /// Element 0 of the authority's token chain. Empty in an identity of version 1.
  std::optional<OrderToken> token_anchor;
  /// Pumps only: the number of ids that the authority had revoked when it wrote this identity.
  std::uint16_t revoked_count_at_issue = 0;
  /// Controllers only: those of `pump_id`, until an assignment table names others.
  Standbys standbys;

  NodeId get_id() const { return certificate.id; }
  bool is_pump() const { return certificate.role == Role::kPump; }
};

inline constexpr std::size_t kMaxIdentityBytes = 205;

/// The payload of an identity file; see docs/credentials.md.
ByteBuffer<kMaxIdentityBytes> encode_identity(const Identity& identity);
/// Checks the size and the version, but neither the certificate's signature nor the private key.
[[nodiscard]] std::optional<Identity> decode_identity(ByteView payload);

}  // namespace fieldmesh
