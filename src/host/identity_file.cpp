#include "host/identity_file.h"

#include "core/wire/codec.h"
#include "crypto/host_crypto.h"
#include "host/credential.h"
#include "host/file.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kIdentityBytes =
    kCertificateBytes + sizeof(PrivateKey) + sizeof(RootPublicKey) + sizeof(SymmetricKey) + 3;

}  // namespace

bool has_private_key(const Identity& identity) {
  return !is_equal_constant_time(identity.private_key, PrivateKey());
}

std::string format_identity(const Identity& identity) {
  ByteBuffer<kIdentityBytes> payload;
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
  const auto certificate = parse_certificate(reader.read_view(kCertificateBytes));
  if (!certificate || payload.size() != kIdentityBytes) {
    return make_input_error("the identity is malformed");
  }
  Identity identity{.certificate = *certificate,
                    .private_key = reader.read_array<PrivateKey>(),
                    .root_key = reader.read_array<RootPublicKey>(),
                    .initial_epoch_key = reader.read_array<SymmetricKey>(),
                    .pump_id = reader.read_node_id()};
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
