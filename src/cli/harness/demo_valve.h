// The valve that `fieldmesh demo` opens during the rotation.
#pragma once

#include "cli/node_connection.h"
#include "harness/cluster/mesh_directory.h"

namespace fieldmesh {

class DemoValve {
 public:
  DemoValve(const cluster::MeshDirectory& directory, NodeId pump_id, NodeId controller_id,
            std::chrono::seconds duration);

  /// The first call sends the command, and later ones read the valve's state at the controller.
  /// Returns a description of what has changed, or an empty string.
  [[nodiscard]] Result<std::string> poll_change();

 private:
  Result<std::string> send_command();

  NodeConnection pump_;
  NodeConnection controller_;
  NodeId controller_id_;
  std::chrono::seconds duration_;
  bool is_command_sent_ = false;
  bool is_open_ = false;
};

}  // namespace fieldmesh
