// The newest image and the newest activation that a node holds, and what they mean for it.
#pragma once

#include "core/firmware_report.h"
#include "core/update/update_messages.h"
#include "core/update/update_slot.h"

namespace fieldmesh {

/// A new image takes the slot that does not hold the running one, which a revert needs.
class UpdateStore {
 public:
  /// `platform.flash` is not null. `root_key` must outlive the store.
  UpdateStore(const UpdatePlatform& platform, Crypto& crypto, const RootPublicKey& root_key);

  const UpdatePlatform& get_platform() const { return platform_; }
  void end_trial() { platform_.is_on_trial = false; }

  const UpdateSlot& get_slot(UpdateKind kind) const;
  UpdateSlot& get_slot(UpdateKind kind);
  UpdateProgress get_progress() const;
  bool is_complete() const;

  [[nodiscard]] UpdateResult add_manifest(const UpdateManifest& manifest);
  [[nodiscard]] UpdateResult add_chunk(const ChunkMessage& message) {
    return get_slot(message.kind).append_chunk(message.index, message.chunk);
  }

  /// `owner_id` is the pump of the node `id`, or kNoNode if that is a pump. Reads the flash.
  ImageState read_image_state(NodeId id, NodeId owner_id) const;

 private:
  std::size_t get_newest_image_index() const;
  UpdateSlot& choose_image_slot();
  bool is_selected(NodeId id, NodeId owner_id) const;

  UpdatePlatform platform_;
  Crypto& crypto_;
  const RootPublicKey& root_key_;
  std::array<UpdateSlot, kImageRegions.size()> images_;
  UpdateSlot activation_;
};

}  // namespace fieldmesh
