// The one-line text form of orders, certificates, identities and keys: fieldmesh-KIND:BASE64.
#pragma once

#include "host/result.h"
#include "host/text.h"

namespace fieldmesh {

enum class CredentialKind { kOrder, kCertificate, kIdentity, kEnrollment, kPublicKey, kPrivateKey };

struct Credential {
  CredentialKind kind{};
  ByteVector payload;
};

inline constexpr std::size_t kMaxCredentialFileBytes = std::size_t{1} << 20U;

std::string_view get_credential_name(CredentialKind kind);

/// The result has no newline.
std::string format_credential(CredentialKind kind, ByteView payload);

/// Ignores whitespace, so a line that an email program wrapped stays valid.
[[nodiscard]] Result<Credential> parse_credential(std::string_view text);
/// Returns the payload, or an error if the credential is of another kind.
[[nodiscard]] Result<ByteVector> parse_credential(CredentialKind kind, std::string_view text);

/// Resolves a command-line argument: the credential's text, a file name, or "-" for stdin.
[[nodiscard]] Result<std::string> read_credential_text(const std::string& argument);

/// Returns the one or more encoded, unverified orders that `argument` holds or names.
[[nodiscard]] Result<std::vector<ByteVector>> read_orders(const std::string& argument);

/// Also rejects a low-order point, with which every handshake would fail.
[[nodiscard]] Result<PublicKey> parse_public_key(std::string_view text);

}  // namespace fieldmesh
