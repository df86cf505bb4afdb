// The file that holds a device's identity.
#pragma once

#include <filesystem>

#include "core/identity/identity.h"
#include "host/result.h"

namespace fieldmesh {

/// False for an enrollment: an identity whose private key was generated on the device and is
/// therefore all zero here.
bool has_private_key(const Identity& identity);

/// Returns the contents of an identity file, or of an enrollment file if there is no private key.
std::string format_identity(const Identity& identity);

/// Parses the payload of an identity or enrollment, and verifies its certificate and key pair.
[[nodiscard]] Result<Identity> parse_identity(ByteView payload);

/// Writes atomically and durably, with mode 0600. Replaces an existing file.
[[nodiscard]] Result<> save_identity(const std::filesystem::path& path, const Identity& identity);

[[nodiscard]] Result<Identity> load_identity(const std::filesystem::path& path);

}  // namespace fieldmesh
