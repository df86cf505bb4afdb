// Creates the identities and the configuration of a sandbox.
#pragma once

#include <map>

#include "harness/cluster/sandbox/sandbox_config.h"
#include "host/site.h"

namespace fieldmesh::cluster {

std::filesystem::path get_site_list_path(const MeshDirectory& directory);
/// Maps each replaced id of the site list to the current device. Empty if the list is unusable.
std::map<NodeId, NodeId> load_successors(const MeshDirectory& directory);

/// Only a generated sandbox has these.
std::filesystem::path get_authority_directory(const MeshDirectory& directory);
std::filesystem::path get_passphrase_path(const MeshDirectory& directory);

/// Returns a square field with one pump, in which a node has about 15 neighbours.
harness::FieldSettings create_square_field(std::size_t node_count);

/// Creates a new authority, and provisions the field of `scenario` with it.
[[nodiscard]] Result<SandboxConfig> generate_sandbox(const MeshDirectory& directory,
                                                     const harness::Scenario& scenario);

/// Copies the identities of `sites` from `identity_directory`. Only the radio settings of
/// `scenario` are used.
[[nodiscard]] Result<SandboxConfig> import_sandbox(const MeshDirectory& directory,
                                                   const harness::Scenario& scenario,
                                                   const std::vector<Site>& sites,
                                                   const std::filesystem::path& identity_directory);

/// Copies `identity` into the sandbox, and appends its node to `config`.
[[nodiscard]] Result<> add_sandbox_node(const MeshDirectory& directory, SandboxConfig& config,
                                        const Identity& identity, radio::Position position);

/// Adds `site` to the sandbox's site list, and removes the entry of the device that it replaces.
[[nodiscard]] Result<> record_site(const MeshDirectory& directory, const Site& site);

/// Resolves an id, or a name in the sandbox's site list.
[[nodiscard]] Result<NodeId> resolve_node(const MeshDirectory& directory, std::string_view text);

}  // namespace fieldmesh::cluster
