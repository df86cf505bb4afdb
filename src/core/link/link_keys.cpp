#include "core/link/link_keys.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

/// Both directions share a key, so the nonce includes the sender.
AeadNonce build_nonce(NodeId source, std::uint32_t counter) {
  return encode_integer<sizeof(AeadNonce)>(std::uint64_t{to_underlying(source)} << 32U | counter);
}

}  // namespace

std::optional<SymmetricKey> derive_static_secret(Crypto& crypto, const Identity& identity,
                                                 const PublicKey& peer_key) {
  const auto shared_secret = crypto.compute_shared_secret(identity.private_key, peer_key);
  if (!shared_secret) return std::nullopt;
  return take_prefix<SymmetricKey>(
      crypto.compute_prf(*shared_secret, {to_bytes("fieldmesh8 link static"), identity.root_key}));
}

LinkSession derive_link_session(Crypto& crypto, const SymmetricKey& static_secret,
                                const HandshakeParty& first, const HandshakeParty& second) {
  const auto& [lower, higher] = std::ranges::minmax(first, second, {}, &HandshakeParty::id);
  const Secret<32> keys = crypto.compute_prf(
      static_secret, {to_bytes("fieldmesh8 link session"), encode_node_id(lower.id), lower.nonce,
                      encode_node_id(higher.id), higher.nonce});
  Reader reader(keys);
  return {.pairwise_key = reader.read_array<SymmetricKey>(),
          .control_key = reader.read_array<SymmetricKey>()};
}

Tag compute_handshake_tag(Crypto& crypto, const LinkSession& session, ByteView unsigned_frame) {
  return take_prefix<Tag>(crypto.compute_prf(
      session.pairwise_key, {to_bytes("fieldmesh8 link confirm"), unsigned_frame}));
}

Tag compute_hello_tag(Crypto& crypto, const SymmetricKey& static_secret,
                      const HandshakeParty& sender) {
  return take_prefix<Tag>(crypto.compute_prf(
      static_secret, {to_bytes("fieldmesh8 link hello"), encode_node_id(sender.id), sender.nonce}));
}

SymmetricKey derive_traffic_key(Crypto& crypto, const SymmetricKey& pairwise_key,
                                const SymmetricKey& epoch_key) {
  return take_prefix<SymmetricKey>(
      crypto.compute_prf(pairwise_key, {to_bytes("fieldmesh8 link traffic"), epoch_key}));
}

FrameBuffer seal_link_frame(Crypto& crypto, const SymmetricKey& key, const FrameHeader& header,
                            std::uint32_t counter, ByteView payload) {
  FrameBuffer frame = encode_frame_header(header);
  Writer(frame).write_u32(counter);
  frame.resize(kLinkHeaderBytes + payload.size() + kTagBytes);
  const MutableByteView bytes(frame);
  crypto.seal_aead(key, build_nonce(header.source, counter), bytes.first(kLinkHeaderBytes), payload,
                   bytes.subspan(kLinkHeaderBytes));
  return frame;
}

std::optional<std::uint32_t> open_link_frame(Crypto& crypto, const SymmetricKey& key,
                                             const Frame& frame, LinkPayload& payload) {
  Reader reader(frame.body);
  const std::uint32_t counter = reader.read_u32();
  const ByteView sealed = reader.read_remaining();
  if (sealed.size() < kTagBytes) return std::nullopt;
  payload.resize(sealed.size() - kTagBytes);
  if (!crypto.open_aead(key, build_nonce(frame.header.source, counter),
                        frame.bytes.first(kLinkHeaderBytes), sealed, payload)) {
    return std::nullopt;
  }
  return counter;
}

}  // namespace fieldmesh
