#include "core/update/update_store.h"

#include "core/update/activation.h"

namespace fieldmesh {

UpdateStore::UpdateStore(const UpdatePlatform& platform, Crypto& crypto,
                         const RootPublicKey& root_key)
    : platform_(platform),
      crypto_(crypto),
      root_key_(root_key),
      images_{UpdateSlot(*platform.flash, crypto, root_key, kImageRegions[0]),
              UpdateSlot(*platform.flash, crypto, root_key, kImageRegions[1])},
      activation_(*platform.flash, crypto, root_key, kActivationRegion) {}

std::size_t UpdateStore::get_newest_image_index() const {
  return images_[1].get_revision() > images_[0].get_revision() ? 1 : 0;
}

const UpdateSlot& UpdateStore::get_slot(UpdateKind kind) const {
  return kind == UpdateKind::kImage ? images_[get_newest_image_index()] : activation_;
}

UpdateSlot& UpdateStore::get_slot(UpdateKind kind) {
  return kind == UpdateKind::kImage ? images_[get_newest_image_index()] : activation_;
}

UpdateProgress UpdateStore::get_progress() const {
  UpdateProgress progress;
  for (const UpdateKind kind : kUpdateKinds) {
    const UpdateSlot& slot = get_slot(kind);
    progress[kind] = {slot.get_revision(),
                      static_cast<std::uint16_t>(slot.get_stored_chunk_count())};
  }
  return progress;
}

bool UpdateStore::is_complete() const {
  return activation_.is_complete() && get_slot(UpdateKind::kImage).is_complete();
}

UpdateSlot& UpdateStore::choose_image_slot() {
  UpdateSlot& older = images_[1 - get_newest_image_index()];
  const bool is_running =
      !older.is_empty() && get_serial(older.get_revision()) == platform_.running_serial;
  return is_running ? images_[get_newest_image_index()] : older;
}

UpdateResult UpdateStore::add_manifest(const UpdateManifest& manifest) {
  const bool is_image = manifest.kind == UpdateKind::kImage;
  if (!verify_manifest(crypto_, root_key_, manifest))
    return tl::unexpected(UpdateError::kNotAuthentic);
  if (manifest.get_revision() <= get_slot(manifest.kind).get_revision())
    return tl::unexpected(UpdateError::kOutdated);
  if (manifest.content_bytes > get_max_content_bytes(manifest.kind))
    return tl::unexpected(UpdateError::kTooLarge);
  if (is_image && platform_.is_on_trial) return tl::unexpected(UpdateError::kOnTrial);
  return (is_image ? choose_image_slot() : activation_).start_manifest(manifest);
}

ImageState UpdateStore::read_image_state(NodeId id, NodeId owner_id) const {
  using enum UpdateSlot::Mark;
  const UpdateSlot& slot = get_slot(UpdateKind::kImage);
  const auto manifest = slot.read_manifest();
  if (!manifest) return ImageState::kNone;
  if (manifest->content_bytes == 0) return ImageState::kCancelled;
  if (manifest->serial == platform_.running_serial || slot.has_mark(kInstalled))
    return platform_.is_on_trial ? ImageState::kTrial : ImageState::kRunning;
  if (!slot.is_complete()) return ImageState::kFetching;
  if (manifest->board != platform_.board || manifest->serial < platform_.running_serial)
    return ImageState::kNotApplicable;
  if (slot.has_mark(kFailed)) return ImageState::kFailed;
  return is_selected(id, owner_id) ? ImageState::kActivating : ImageState::kStaged;
}

bool UpdateStore::is_selected(NodeId id, NodeId owner_id) const {
  if (!activation_.is_complete()) return false;
  // Each chunk is checked against its predecessor, so the scan starts at the first.
  for (std::size_t index = 0; index < activation_.get_stored_chunk_count(); ++index) {
    const auto chunk = activation_.read_chunk(index);
    if (!chunk) return false;
    Reader reader(get_content(*chunk));
    if (index == 0 && Revision{reader.read_u64()} != get_slot(UpdateKind::kImage).get_revision())
      return false;
    while (reader.get_remaining_size() != 0) {
      if (read_activation_range(reader).contains_node(id, owner_id)) return true;
    }
  }
  return false;
}

}  // namespace fieldmesh
