// The newest image and the newest activation that a node holds, and what they mean for it.
#pragma once

#include "core/firmware_report.h"
#include "core/update/update_messages.h"
#include "core/update/update_slot.h"

namespace fieldmesh {

/// A new image takes the slot that does not hold the running one, which a revert needs.
///
/// A verified manifest that a trial or a flash error keeps out of its slot is *unstored*: it stays
/// in RAM, supersedes the slot's, and is reported and served like one without chunks.
class UpdateStore {
 public:
  /// `platform.flash` is not null. `root_key` must outlive the store.
  UpdateStore(const UpdatePlatform& platform, Crypto& crypto, const RootPublicKey& root_key);

  const UpdatePlatform& get_platform() const { return platform_; }
  void end_trial() { platform_.is_on_trial = false; }

  const UpdateSlot& get_slot(UpdateKind kind) const;
  UpdateSlot& get_slot(UpdateKind kind);
  UpdateProgress get_progress() const;
  /// True unless a slot waits for chunks that it can take.
  bool is_complete() const;
  /// Returns the newest manifest, or nullopt if there is none or it has become unreadable.
  std::optional<UpdateManifest> read_manifest(UpdateKind kind) const;
  bool has_unstored_manifest(UpdateKind kind) const {
    return unstored_[to_underlying(kind)].has_value();
  }
  /// True if the newest image is empty.
  bool has_cancellation() const;
  /// True if only a flash error keeps a manifest unstored.
  bool has_failed_write() const;

  /// After kOnTrial or kFlashFailed, `manifest` is unstored.
  [[nodiscard]] UpdateResult add_manifest(const UpdateManifest& manifest);
  [[nodiscard]] UpdateResult add_chunk(const ChunkMessage& message);
  void retry_unstored_manifests();

  /// `owner_id` is the pump of the node `id`, or kNoNode if that is a pump. Reads the flash.
  ImageState read_image_state(NodeId id, NodeId owner_id) const;

 private:
  std::size_t get_newest_image_index() const;
  bool holds_running_image(const UpdateSlot& slot) const;
  UpdateResult store_manifest(const UpdateManifest& manifest);
  UpdateResult store_image_manifest(const UpdateManifest& manifest);
  bool is_selected(NodeId id, NodeId owner_id) const;

  UpdatePlatform platform_;
  Crypto& crypto_;
  const RootPublicKey& root_key_;
  std::array<UpdateSlot, kImageRegions.size()> images_;
  UpdateSlot activation_;
  std::array<std::optional<UpdateManifest>, kUpdateKinds.size()> unstored_;
};

}  // namespace fieldmesh
