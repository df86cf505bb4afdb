// Identifiers and key types shared by every layer.
#pragma once

#include <cstdint>
#include <type_traits>

#include "core/base/bytes.h"

namespace fieldmesh {

/// A 24-bit device id, from 1 to kMaxNodeId. Ids are never reused.
enum class NodeId : std::uint32_t {};
inline constexpr NodeId kNoNode{0};
inline constexpr std::uint32_t kMaxNodeId = 0xFFFFFF;

/// The low 16 bits of a node id, which almost always identify it among a node's neighbours.
using ShortId = std::uint16_t;
constexpr ShortId get_short_id(NodeId id) { return static_cast<ShortId>(id); }

/// Number of revoked ids plus the rotation count and the assignments' increment; 24 bits on the
/// wire.
enum class Epoch : std::uint32_t {};
inline constexpr std::uint32_t kMaxEpoch = 0xFFFFFF;

enum class Role : std::uint8_t { kController = 1, kPump = 2 };

template <typename Enum>
constexpr std::underlying_type_t<Enum> to_underlying(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

using Digest = Bytes<32>;
using PublicKey = Bytes<32>;      // X25519
using PrivateKey = Secret<32>;    // X25519
using RootPublicKey = Bytes<32>;  // Ed25519
using Signature = Bytes<64>;      // Ed25519
using SymmetricKey = Secret<16>;

/// Identifies one revocation state: the set of revoked ids and the rotation count.
using StateDigest = Bytes<16>;

/// Binds an epoch key to one state. The first 8 bytes are the key id that operators see, and the
/// first 2 are the key id in frame headers.
using KeyCommitment = Bytes<16>;

}  // namespace fieldmesh
