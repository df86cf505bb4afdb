// The cleartext fields of the neighbour handshake of core/link/handshake.h.
#pragma once

#include "core/link/handshake.h"

namespace fieldmesh::harness {

struct HandshakeFields {
  HandshakeNonce nonce{};
  /// Unverified. Only kHello and kHelloReply have one.
  std::optional<Certificate> certificate;
};

inline std::optional<HandshakeFields> parse_handshake_fields(const Frame& frame) {
  Reader reader(frame.body);
  const auto nonce = reader.read_array<HandshakeNonce>();
  if (!is_handshake(frame.header.type) || !reader.is_valid()) return std::nullopt;
  return HandshakeFields{nonce, parse_certificate(reader.read_view(kCertificateBytes))};
}

/// A hello from the certificate's subject that claims to need the link and an order.
inline FrameBuffer encode_hello(const Certificate& certificate, NodeId destination,
                                const HandshakeNonce& nonce) {
  FrameBuffer frame =
      encode_frame_header({FrameType::kHello, certificate.id, destination, kNoKeyId});
  Writer(frame)
      .write_bytes(nonce)
      .write_bytes(encode_certificate(certificate))
      .write_u8(to_underlying(LinkDemand::kRequired))
      .write_u16(UINT16_MAX)
      .write_bytes(Tag{})
      .write_u24(0);
  return frame;
}

}  // namespace fieldmesh::harness
