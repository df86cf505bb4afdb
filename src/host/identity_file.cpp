#include "host/identity_file.h"

#include "crypto/host_crypto.h"
#include "host/credential.h"
#include "host/file.h"

namespace fieldmesh {

bool has_private_key(const Identity& identity) {
  return !is_equal_constant_time(identity.private_key, PrivateKey());
}

std::string format_identity(const Identity& identity) {
  const CredentialKind kind =
      has_private_key(identity) ? CredentialKind::kIdentity : CredentialKind::kEnrollment;
  return format_credential(kind, encode_identity(identity)) + '\n';
}

Result<Identity> parse_identity(ByteView payload) {
  const std::optional<Identity> decoded = decode_identity(payload);
  if (!decoded) return make_input_error("the identity is malformed");
  const Identity& identity = *decoded;
  HostCrypto crypto;
  if (!verify_certificate(crypto, identity.root_key, identity.certificate)) {
    return make_input_error("the certificate of id {} has an invalid signature", identity.get_id());
  }
  if (has_private_key(identity) &&
      crypto.derive_public_key(identity.private_key) != identity.certificate.public_key) {
    return make_input_error("the private key does not match the certificate of id {}",
                            identity.get_id());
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
