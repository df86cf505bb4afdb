// Writes identity files and the site list to an output directory.
#pragma once

#include <filesystem>

#include "authority/authority_store.h"
#include "authority/site_registry.h"
#include "host/site_list_path.h"

namespace fieldmesh {

using ProgressCallback = std::function<void(std::size_t done_count, std::size_t total_count)>;

/// Returns ID.identity, or ID.enrollment if the device holds the private key.
std::string get_identity_file_name(const Identity& identity);

/// Returns the identities of those `ids` whose file in `directory` is missing or outdated. Writes
/// nothing, and fails if a file holds anything but an identity with the same certificate.
[[nodiscard]] Result<std::vector<Identity>> prepare_identities(
    const std::filesystem::path& directory, const Authority& authority,
    const SiteRegistry& registry, std::span<const NodeId> ids,
    const ProgressCallback& report_progress);

/// All files are durable on return. After a crash, a repeated export completes the directory.
[[nodiscard]] Result<> export_identities(const std::filesystem::path& directory,
                                         std::span<const Identity> identities,
                                         const AuthorityState& state,
                                         const ProgressCallback& report_progress);

}  // namespace fieldmesh
