// One boot of a stolen node with attacks. fieldmeshd contains no attack code, so the node runs
// inside the harness, on its own data directory, local socket and UDP radio.
#pragma once

#include <asio/io_context.hpp>

#include "harness/adversary/adversary.h"
#include "harness/cluster/mesh_directory.h"

namespace fieldmesh::cluster {

/// Destruction has the effect of SIGKILL.
class ThiefHost {
 public:
  /// The node runs on the thread of `io_context`, which is also the only one to use `adversary`.
  [[nodiscard]] static Result<std::unique_ptr<ThiefHost>> start(
      asio::io_context& io_context, const harness::ScenarioRun& run, harness::Adversary& adversary,
      harness::NodeIndex node, const MeshDirectory& directory, const std::string& medium_address);

  virtual ~ThiefHost() = default;
  virtual void set_paused(bool is_paused) = 0;
};

/// Gives `adversary` a copy of the flash image in `data_directory`, if there is one.
void disclose_flash(harness::Adversary& adversary, harness::NodeIndex node,
                    const std::filesystem::path& data_directory);

}  // namespace fieldmesh::cluster
