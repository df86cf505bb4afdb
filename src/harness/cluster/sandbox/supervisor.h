// The background process of a sandbox. It runs the medium, and it is the parent of every node.
//
// Each connection to its socket makes it apply the saved SandboxConfig. It then writes
// kAppliedReply or an error message, and closes the connection.
#pragma once

#include "harness/cluster/mesh_directory.h"

namespace fieldmesh::cluster {

inline constexpr std::string_view kAppliedReply = "applied";

inline std::filesystem::path get_supervisor_socket_path(const MeshDirectory& directory) {
  return directory.get_root() / "supervisor.sock";
}

/// The supervisor holds a lock on this file while it runs.
inline std::filesystem::path get_supervisor_log_path(const MeshDirectory& directory) {
  return directory.get_root() / "logs/supervisor.log";
}

/// Returns, with no node left running, on SIGTERM or once SandboxConfig::is_up is false.
[[nodiscard]] Result<> run_supervisor(const MeshDirectory& directory);

}  // namespace fieldmesh::cluster
