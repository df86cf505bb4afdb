#include "core/routing/route_check.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

Tag compute_route_check_tag(Crypto& crypto, const SymmetricKey& key, ByteView content) {
  return take_prefix<Tag>(crypto.compute_prf(key, {to_bytes("fieldmesh1 check tag"), content}));
}

}  // namespace

std::optional<RouteCheckType> get_route_check_type(ByteView body) {
  const auto type = static_cast<RouteCheckType>(Reader(body).read_u8());
  if (type < RouteCheckType::kRefusal || type > RouteCheckType::kReply) return std::nullopt;
  return type;
}

PacketDigest compute_packet_digest(Crypto& crypto, const Packet& packet) {
  return take_prefix<PacketDigest>(
      crypto.compute_hash({to_bytes("fieldmesh1 check sample"), encode_node_id(packet.origin),
                           encode_integer<1>(packet.serial), packet.body}));
}

std::optional<SymmetricKey> derive_route_check_key(Crypto& crypto, const Identity& identity,
                                                   const Certificate& peer) {
  const auto secret = crypto.compute_shared_secret(identity.private_key, peer.public_key);
  if (!secret) return std::nullopt;
  return take_prefix<SymmetricKey>(crypto.compute_prf(*secret, {to_bytes("fieldmesh1 check key")}));
}

RouteCheckBody encode_route_check(Crypto& crypto, const SymmetricKey* key,
                                  const RouteCheckRequest& request) {
  RouteCheckBody body;
  Writer writer(body);
  writer.write_u8(to_underlying(RouteCheckType::kRequest))
      .write_bytes(request.nonce)
      .write_bytes(request.sample)
      .write_node_id(request.suspect)
      .write_bytes(encode_certificate(request.certificate));
  writer.write_bytes(key != nullptr ? compute_route_check_tag(crypto, *key, body) : Tag{});
  return body;
}

RouteCheckBody encode_route_check(Crypto& crypto, const SymmetricKey& key,
                                  const RouteCheckReply& reply) {
  RouteCheckBody body;
  Writer writer(body);
  writer.write_u8(to_underlying(RouteCheckType::kReply))
      .write_bytes(reply.nonce)
      .write_bytes(reply.sample)
      .write_node_id(reply.suspect)
      .write_u8(to_underlying(reply.status))
      .write_u16(reply.hop_count)
      .write_u64(to_underlying(reply.sequence))
      .write_bytes(encode_certificate(reply.certificate));
  writer.write_bytes(compute_route_check_tag(crypto, key, body));
  return body;
}

RouteCheckBody encode_route_check_refusal(const RouteCheckNonce& nonce) {
  RouteCheckBody body;
  Writer(body).write_u8(to_underlying(RouteCheckType::kRefusal)).write_bytes(nonce);
  return body;
}

std::optional<RouteCheckNonce> parse_route_check_refusal(ByteView body) {
  Reader reader(body);
  if (reader.read_u8() != to_underlying(RouteCheckType::kRefusal)) return std::nullopt;
  const auto nonce = reader.read_array<RouteCheckNonce>();
  return reader.is_complete() ? std::optional(nonce) : std::nullopt;
}

std::optional<RouteCheckRequest> parse_route_check_request(ByteView body) {
  Reader reader(body);
  if (reader.read_u8() != to_underlying(RouteCheckType::kRequest)) return std::nullopt;
  RouteCheckRequest request{.nonce = reader.read_array<RouteCheckNonce>(),
                            .sample = reader.read_array<PacketDigest>(),
                            .suspect = reader.read_node_id()};
  const auto certificate = parse_certificate(reader.read_view(kCertificateBytes));
  if (!certificate || reader.get_remaining_size() != kTagBytes) return std::nullopt;
  request.certificate = *certificate;
  return request;
}

std::optional<RouteCheckReply> parse_route_check_reply(ByteView body) {
  Reader reader(body);
  if (reader.read_u8() != to_underlying(RouteCheckType::kReply)) return std::nullopt;
  RouteCheckReply reply{.nonce = reader.read_array<RouteCheckNonce>(),
                        .sample = reader.read_array<PacketDigest>(),
                        .suspect = reader.read_node_id(),
                        .status = static_cast<SampleStatus>(reader.read_u8()),
                        .hop_count = reader.read_u16(),
                        .sequence = RouteSequence{reader.read_u64()}};
  const auto certificate = parse_certificate(reader.read_view(kCertificateBytes));
  if (!certificate || reader.get_remaining_size() != kTagBytes ||
      reply.status > SampleStatus::kUnknown) {
    return std::nullopt;
  }
  reply.certificate = *certificate;
  return reply;
}

bool verify_route_check_tag(Crypto& crypto, const SymmetricKey& key, ByteView body) {
  return is_equal_constant_time(
      compute_route_check_tag(crypto, key, body.first(body.size() - kTagBytes)),
      body.last(kTagBytes));
}

}  // namespace fieldmesh
