#include "core/identity/identity.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

/// Version 2 starts with this byte and the token anchor. Version 1 has neither: it starts with the
/// certificate, whose first byte is 1.
constexpr std::uint8_t kIdentityVersion = 2;
constexpr std::size_t kCommonFieldBytes =
    kCertificateBytes + sizeof(PrivateKey) + sizeof(RootPublicKey) + sizeof(SymmetricKey) + 3;
constexpr std::size_t kIdentityBytes = 1 + sizeof(OrderToken::Value) + kCommonFieldBytes;
/// Version 3 has Identity::revoked_count_at_issue before the anchor. It is used unless that is 0.
constexpr std::uint8_t kCountingIdentityVersion = 3;
constexpr std::size_t kCountingIdentityBytes = kIdentityBytes + 2;
/// Version 4 has 2 unused bytes and Identity::standbys after that count. It is used if there are
/// any.
constexpr std::uint8_t kExtendedIdentityVersion = 4;
static_assert(kCountingIdentityBytes + 2 + 3 * kMaxStandbyCount == kMaxIdentityBytes);

}  // namespace

ByteBuffer<kMaxIdentityBytes> encode_identity(const Identity& identity) {
  ByteBuffer<kMaxIdentityBytes> payload;
  if (identity.token_anchor && !identity.standbys.empty()) {
    Writer writer(payload);
    writer.write_u8(kExtendedIdentityVersion)
        .write_u16(identity.revoked_count_at_issue)
        .write_u16(0);
    for (std::size_t index = 0; index < kMaxStandbyCount; ++index)
      writer.write_node_id(index < identity.standbys.size() ? identity.standbys[index] : kNoNode);
    writer.write_bytes(identity.token_anchor->value);
  } else if (identity.token_anchor && identity.revoked_count_at_issue != 0) {
    Writer(payload)
        .write_u8(kCountingIdentityVersion)
        .write_u16(identity.revoked_count_at_issue)
        .write_bytes(identity.token_anchor->value);
  } else if (identity.token_anchor) {
    Writer(payload).write_u8(kIdentityVersion).write_bytes(identity.token_anchor->value);
  }
  Writer(payload)
      .write_bytes(encode_certificate(identity.certificate))
      .write_bytes(identity.private_key)
      .write_bytes(identity.root_key)
      .write_bytes(identity.initial_epoch_key)
      .write_node_id(identity.pump_id);
  return payload;
}

std::optional<Identity> decode_identity(ByteView payload) {
  Reader reader(payload);
  std::optional<OrderToken> token_anchor;
  const bool is_extended =
      payload.size() == kMaxIdentityBytes && reader.read_u8() == kExtendedIdentityVersion;
  const bool has_count = is_extended || (payload.size() == kCountingIdentityBytes &&
                                         reader.read_u8() == kCountingIdentityVersion);
  const std::uint16_t revoked_count = has_count ? reader.read_u16() : 0;
  if (is_extended) reader.read_u16();  // Version 0.4.0 has written a date.
  Standbys standbys;
  for (std::size_t index = 0; is_extended && index < kMaxStandbyCount; ++index) {
    if (const NodeId id = reader.read_node_id(); id != kNoNode) standbys.push_back(id);
  }
  if (has_count || (payload.size() == kIdentityBytes && reader.read_u8() == kIdentityVersion)) {
    token_anchor = OrderToken{.value = reader.read_array<OrderToken::Value>()};
  }
  const bool has_expected_size = reader.get_remaining_size() == kCommonFieldBytes;
  const auto certificate = parse_certificate(reader.read_view(kCertificateBytes));
  if (!certificate || !has_expected_size) return std::nullopt;
  return Identity{.certificate = *certificate,
                  .private_key = reader.read_array<PrivateKey>(),
                  .root_key = reader.read_array<RootPublicKey>(),
                  .initial_epoch_key = reader.read_array<SymmetricKey>(),
                  .pump_id = reader.read_node_id(),
                  .token_anchor = token_anchor,
                  .revoked_count_at_issue = revoked_count,
                  .standbys = standbys};
}

}  // namespace fieldmesh
