// The running image's part of an activation: it hands over to the bootloader, and confirms itself.
#pragma once

#include "core/controller_node.h"
#include "core/update/program_store.h"
#include "firmware/board.h"

namespace fieldmesh::firmware {

class ImageManager {
 public:
  /// `board` is null if it takes no updates. `root_key` must outlive the manager.
  ImageManager(UpdateBoard* board, Crypto& crypto, const RootPublicKey& root_key);

  const UpdatePlatform& get_platform() const { return platform_; }
  /// Follows each ControllerNode::run_timers(). Returns when to call again.
  Instant run_timers(ControllerNode& node, Instant now);

 private:
  UpdateBoard* board_;
  std::optional<ProgramStore> program_;
  UpdatePlatform platform_;
  Instant confirm_at_ = kNever;
};

}  // namespace fieldmesh::firmware
