#include "core/identity/certificate.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kCertificateVersion = 1;
constexpr std::string_view kSignatureLabel = "fieldmesh certificate:";

}  // namespace

Bytes<kCertificateBytes> encode_certificate(const Certificate& certificate) {
  ByteBuffer<kCertificateBytes> buffer;
  Writer(buffer)
      .write_u8(kCertificateVersion)
      .write_node_id(certificate.id)
      .write_u8(to_underlying(certificate.role))
      .write_bytes(certificate.public_key)
      .write_bytes(certificate.signature);
  return Reader(buffer).read_array<Bytes<kCertificateBytes>>();
}

std::optional<Certificate> parse_certificate(ByteView bytes) {
  Reader reader(bytes);
  const std::uint8_t version = reader.read_u8();
  const Certificate certificate{.id = reader.read_node_id(),
                                .role = Role{reader.read_u8()},
                                .public_key = reader.read_array<PublicKey>(),
                                .signature = reader.read_array<Signature>()};
  if (!reader.is_complete() || version != kCertificateVersion) return std::nullopt;
  if (certificate.id == kNoNode) return std::nullopt;
  if (certificate.role != Role::kController && certificate.role != Role::kPump) return std::nullopt;
  return certificate;
}

ByteBuffer<kCertificateBytes> build_signed_message(const Certificate& certificate) {
  const Bytes<kCertificateBytes> encoded = encode_certificate(certificate);
  ByteBuffer<kCertificateBytes> message;
  Writer(message)
      .write_bytes(to_bytes(kSignatureLabel))
      .write_bytes(ByteView(encoded).first(kCertificateBytes - sizeof(Signature)));
  return message;
}

bool verify_certificate(Crypto& crypto, const RootPublicKey& root_key,
                        const Certificate& certificate) {
  return crypto.verify_signature(root_key, build_signed_message(certificate),
                                 certificate.signature);
}

}  // namespace fieldmesh
