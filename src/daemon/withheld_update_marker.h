// Remembers across restarts that a pump has stored an image while it waited for witnesses. That
// image may be newer than a revocation that the pump lacks, so no start may serve it unconfirmed.
#pragma once

#include <filesystem>

#include "pump/pump_node.h"

namespace fieldmesh::daemon {

class WithheldUpdateMarker {
 public:
  /// Call it after the start of the quarantine, and before the node's first timer.
  WithheldUpdateMarker(std::filesystem::path path, PumpNode& node);

  /// Creates or removes the file. The next call retries after an I/O error.
  void update_file();

 private:
  bool has_new_revision() const;

  std::filesystem::path path_;
  PumpNode& node_;
  Revision initial_revision_{};
  bool has_file_ = false;
};

}  // namespace fieldmesh::daemon
