#include "host/identity_file.h"

#include "core/wire/codec.h"
#include "crypto/host_crypto.h"
#include "host/credential.h"
#include "host/file.h"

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

}  // namespace

bool has_private_key(const Identity& identity) {
  return !is_equal_constant_time(identity.private_key, PrivateKey());
}

std::string format_identity(const Identity& identity) {
  ByteBuffer<kCountingIdentityBytes> payload;
  if (identity.token_anchor && identity.revoked_count_at_issue != 0) {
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
  const CredentialKind kind =
      has_private_key(identity) ? CredentialKind::kIdentity : CredentialKind::kEnrollment;
  return format_credential(kind, payload) + '\n';
}

Result<Identity> parse_identity(ByteView payload) {
  Reader reader(payload);
  std::optional<OrderToken> token_anchor;
  const bool has_count =
      payload.size() == kCountingIdentityBytes && reader.read_u8() == kCountingIdentityVersion;
  const std::uint16_t revoked_count = has_count ? reader.read_u16() : 0;
  if (has_count || (payload.size() == kIdentityBytes && reader.read_u8() == kIdentityVersion)) {
    token_anchor = OrderToken{.value = reader.read_array<OrderToken::Value>()};
  }
  const bool has_expected_size = reader.get_remaining_size() == kCommonFieldBytes;
  const auto certificate = parse_certificate(reader.read_view(kCertificateBytes));
  if (!certificate || !has_expected_size) {
    return make_input_error("the identity is malformed");
  }
  Identity identity{.certificate = *certificate,
                    .private_key = reader.read_array<PrivateKey>(),
                    .root_key = reader.read_array<RootPublicKey>(),
                    .initial_epoch_key = reader.read_array<SymmetricKey>(),
                    .pump_id = reader.read_node_id(),
                    .token_anchor = token_anchor,
                    .revoked_count_at_issue = revoked_count};
  HostCrypto crypto;
  if (!verify_certificate(crypto, identity.root_key, *certificate)) {
    return make_input_error("the certificate of id {} has an invalid signature", certificate->id);
  }
  if (has_private_key(identity) &&
      crypto.derive_public_key(identity.private_key) != certificate->public_key) {
    return make_input_error("the private key does not match the certificate of id {}",
                            certificate->id);
  }
  return identity;
}

Result<> save_identity(const std::filesystem::path& path, const Identity& identity) {
  return write_file_atomically(path, format_identity(identity), {.mode = kSecretFileMode});
}

Result<Identity> load_identity(const std::filesystem::path& path) {
  FIELDMESH_TRY_ASSIGN(const std::string text, read_file(path, kMaxCredentialFileBytes));
  return add_context(path.native(),
                     parse_credential(CredentialKind::kIdentity, text).and_then(parse_identity));
}

}  // namespace fieldmesh
