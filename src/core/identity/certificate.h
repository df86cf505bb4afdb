// The root's signed statement of a device's id, role and public key.
// See docs/credentials.md#certificate.
#pragma once

#include <optional>

#include "core/base/static_vector.h"
#include "core/base/types.h"
#include "core/platform/crypto.h"

namespace fieldmesh {

/// Version 1, id 3, role 1, public key 32, signature 64.
inline constexpr std::size_t kCertificateBytes = 101;

struct Certificate {
  NodeId id{};
  Role role = Role::kController;
  PublicKey public_key{};
  Signature signature{};

  bool operator==(const Certificate&) const = default;
};

Bytes<kCertificateBytes> encode_certificate(const Certificate& certificate);

/// Checks the size, version, id and role, but not the signature.
[[nodiscard]] std::optional<Certificate> parse_certificate(ByteView bytes);

/// Returns what the root signs: a domain label and every field but the signature.
ByteBuffer<kCertificateBytes> build_signed_message(const Certificate& certificate);

[[nodiscard]] bool verify_certificate(Crypto& crypto, const RootPublicKey& root_key,
                                      const Certificate& certificate);

}  // namespace fieldmesh
