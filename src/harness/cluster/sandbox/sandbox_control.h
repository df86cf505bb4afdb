// Starts, changes and stops a sandbox. The caller holds the lock of the sandbox's directory.
#pragma once

#include "harness/cluster/sandbox/sandbox_config.h"

namespace fieldmesh::cluster {

bool is_sandbox_running(const MeshDirectory& directory);

/// Runs `fieldmesh cluster supervise` in the background, and returns once every node that is not
/// stopped answers on its socket. After a failure, nothing runs.
[[nodiscard]] Result<> start_sandbox(const MeshDirectory& directory, SandboxConfig config);

/// Ends the wait for witnesses of each pump of a running sandbox that has just been created.
[[nodiscard]] Result<> confirm_new_pumps(const MeshDirectory& directory,
                                         const SandboxConfig& config);

/// Saves and applies `config`. After a failure, the previous configuration is in effect.
[[nodiscard]] Result<> update_sandbox(const MeshDirectory& directory, const SandboxConfig& config);

/// Returns once every node has exited. All files are kept.
[[nodiscard]] Result<> stop_sandbox(const MeshDirectory& directory);

}  // namespace fieldmesh::cluster
