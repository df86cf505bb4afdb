// The derivation of link keys, and the protection of a unicast frame under one of them.
#pragma once

#include "core/identity/identity.h"
#include "core/link/neighbor_table.h"

namespace fieldmesh {

using HandshakeNonce = Bytes<16>;
using Tag = Bytes<kTagBytes>;
using LinkPayload = ByteBuffer<kMaxLinkPayloadBytes>;

/// One end of a handshake.
struct HandshakeParty {
  NodeId id{};
  HandshakeNonce nonce{};
};

/// The secret of two device keys (one X25519). Returns nullopt for a low-order `peer_key`.
std::optional<SymmetricKey> derive_static_secret(Crypto& crypto, const Identity& identity,
                                                 const PublicKey& peer_key);

/// Symmetric in the two parties, so simultaneous handshakes agree on one session.
LinkSession derive_link_session(Crypto& crypto, const SymmetricKey& static_secret,
                                const HandshakeParty& first, const HandshakeParty& second);

/// Proves that the sender of a handshake frame, `unsigned_frame` so far, derived `session`.
Tag compute_handshake_tag(Crypto& crypto, const LinkSession& session, ByteView unsigned_frame);

/// Proves that `sender` has sent a hello with its nonce, although possibly long ago.
Tag compute_hello_tag(Crypto& crypto, const SymmetricKey& static_secret,
                      const HandshakeParty& sender);

SymmetricKey derive_traffic_key(Crypto& crypto, const SymmetricKey& pairwise_key,
                                const SymmetricKey& epoch_key);

FrameBuffer seal_link_frame(Crypto& crypto, const SymmetricKey& key, const FrameHeader& header,
                            std::uint32_t counter, ByteView payload);

/// Returns the frame's counter and fills `payload`, or nullopt if the tag is wrong or missing.
[[nodiscard]] std::optional<std::uint32_t> open_link_frame(Crypto& crypto, const SymmetricKey& key,
                                                           const Frame& frame,
                                                           LinkPayload& payload);

}  // namespace fieldmesh
