// The messages of a route check, with which any node asks any pump whether a path delivers. They
// need no session: the key comes from the two device keys. See docs/route-checks.md.
#pragma once

#include "core/identity/identity.h"
#include "core/routing/packet.h"
#include "core/routing/route_messages.h"

namespace fieldmesh {

/// The first byte of a packet's body. The transport's segments have other values.
enum class RouteCheckType : std::uint8_t {
  kRefusal = 0x7D,  // From a congested relay, with only the request's nonce. Anyone can forge it.
  kRequest = 0x7E,
  kReply = 0x7F,
};

using RouteCheckNonce = Bytes<8>;
/// Identifies a packet by its origin, serial and body. All zero stands for no packet.
using PacketDigest = Bytes<8>;

struct RouteCheckRequest {
  RouteCheckNonce nonce{};
  /// The packet that the requester asks about.
  PacketDigest sample{};
  /// The neighbour that the requester reports, or kNoNode.
  NodeId suspect{};
  Certificate certificate;
};

enum class SampleStatus : std::uint8_t {
  kDelivered,
  kMissing,
  kUnknown,  // The pump is congested, or its record does not reach back far enough.
};

struct RouteCheckReply {
  RouteCheckNonce nonce{};
  /// Copied from the request, so that a relay can change neither.
  PacketDigest sample{};
  NodeId suspect{};
  SampleStatus status{};
  /// Of the request. A relay can hide the hops before itself, but not the ones after it.
  std::uint16_t hop_count = 0;
  /// The pump's own.
  RouteSequence sequence{};
  Certificate certificate;
};

using RouteCheckBody = ByteBuffer<kMaxSegmentBytes>;

std::optional<RouteCheckType> get_route_check_type(ByteView body);
PacketDigest compute_packet_digest(Crypto& crypto, const Packet& packet);
/// Returns nullopt if the public key of `peer` has low order.
std::optional<SymmetricKey> derive_route_check_key(Crypto& crypto, const Identity& identity,
                                                   const Certificate& peer);

/// Without a `key`, the tag is zero. Only a request with a suspect needs one.
RouteCheckBody encode_route_check(Crypto& crypto, const SymmetricKey* key,
                                  const RouteCheckRequest& request);
RouteCheckBody encode_route_check(Crypto& crypto, const SymmetricKey& key,
                                  const RouteCheckReply& reply);
RouteCheckBody encode_route_check_refusal(const RouteCheckNonce& nonce);
[[nodiscard]] std::optional<RouteCheckNonce> parse_route_check_refusal(ByteView body);
/// Neither parser checks the tag or the certificate's signature.
[[nodiscard]] std::optional<RouteCheckRequest> parse_route_check_request(ByteView body);
[[nodiscard]] std::optional<RouteCheckReply> parse_route_check_reply(ByteView body);
/// `body` is one that a parser has accepted.
[[nodiscard]] bool verify_route_check_tag(Crypto& crypto, const SymmetricKey& key, ByteView body);

}  // namespace fieldmesh
