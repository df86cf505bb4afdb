// The desired state of a sandbox: a mesh that keeps running for interactive use.
#pragma once

#include "harness/cluster/mesh_directory.h"
#include "harness/scenario.h"

namespace fieldmesh::cluster {

struct SandboxNode {
  NodeId id{};
  Role role = Role::kController;
  radio::Position position;
  bool is_stopped = false;
};

struct SandboxConfig {
  /// The options that created the sandbox.
  std::string source;
  bool is_up = false;
  std::uint64_t seed = 0;
  MeshSettings mesh;
  double range_m = 0;
  double loss = 0;
  /// Only ever appended to, because the signal levels of a node depend on its index.
  std::vector<SandboxNode> nodes;
  /// No signal passes between the nodes of a partition and the others.
  std::vector<std::vector<NodeId>> partitions;

  [[nodiscard]] Result<radio::NodeIndex> find_index(NodeId id) const;
};

std::filesystem::path get_config_path(const MeshDirectory& directory);
[[nodiscard]] Result<SandboxConfig> load_sandbox_config(const MeshDirectory& directory);
[[nodiscard]] Result<> save_sandbox_config(const MeshDirectory& directory,
                                           const SandboxConfig& config);

}  // namespace fieldmesh::cluster
