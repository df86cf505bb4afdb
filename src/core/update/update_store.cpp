#include "core/update/update_store.h"

#include <tuple>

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
    const std::optional<UpdateManifest>& unstored = unstored_[to_underlying(kind)];
    progress[kind] =
        unstored ? UpdatePosition{unstored->get_revision()}
                 : UpdatePosition{slot.get_revision(),
                                  static_cast<std::uint16_t>(slot.get_stored_chunk_count())};
  }
  return progress;
}

bool UpdateStore::is_complete() const {
  return std::ranges::all_of(kUpdateKinds, [this](UpdateKind kind) {
    return has_unstored_manifest(kind) || get_slot(kind).is_complete();
  });
}

std::optional<UpdateManifest> UpdateStore::read_manifest(UpdateKind kind) const {
  return has_unstored_manifest(kind) ? unstored_[to_underlying(kind)]
                                     : get_slot(kind).read_manifest();
}

bool UpdateStore::has_cancellation() const {
  const auto manifest = read_manifest(UpdateKind::kImage);
  return manifest && manifest->content_bytes == 0;
}

bool UpdateStore::has_failed_write() const {
  return has_unstored_manifest(UpdateKind::kActivation) ||
         (has_unstored_manifest(UpdateKind::kImage) && !platform_.is_on_trial);
}

bool UpdateStore::holds_running_image(const UpdateSlot& slot) const {
  return !slot.is_empty() && slot.get_revision() == platform_.running_revision;
}

UpdateResult UpdateStore::add_manifest(const UpdateManifest& manifest) {
  if (!verify_manifest(crypto_, root_key_, manifest))
    return tl::unexpected(UpdateError::kNotAuthentic);
  const Revision newest = get_progress()[manifest.kind].revision;
  if (manifest.get_revision() < newest ||
      (manifest.get_revision() == newest && !has_unstored_manifest(manifest.kind)))
    return tl::unexpected(UpdateError::kOutdated);
  if (manifest.content_bytes > get_max_content_bytes(manifest.kind))
    return tl::unexpected(UpdateError::kTooLarge);
  return store_manifest(manifest);
}

void UpdateStore::retry_unstored_manifests() {
  for (const std::optional<UpdateManifest>& manifest : unstored_) {
    if (manifest) std::ignore = store_manifest(*manifest);
  }
}

UpdateResult UpdateStore::store_manifest(const UpdateManifest& manifest) {
  const UpdateResult result = manifest.kind == UpdateKind::kImage
                                  ? store_image_manifest(manifest)
                                  : activation_.start_manifest(manifest);
  unstored_[to_underlying(manifest.kind)] = result ? std::nullopt : std::optional{manifest};
  return result;
}

UpdateResult UpdateStore::store_image_manifest(const UpdateManifest& manifest) {
  using enum UpdateSlot::Mark;
  if (platform_.is_on_trial) return tl::unexpected(UpdateError::kOnTrial);
  const std::size_t newest_index = get_newest_image_index();
  const std::size_t index =
      holds_running_image(images_[1 - newest_index]) ? newest_index : 1 - newest_index;
  const UpdateResult result = images_[index].start_manifest(manifest);
  // The superseded image must not start after a restart that finds no readable `manifest`. This
  // write needs neither an erase nor disk space.
  UpdateSlot& other = images_[1 - index];
  const bool has_result = other.has_mark(kInstalled) || other.has_mark(kFailed);
  if (!holds_running_image(other) && (result || !has_result)) other.discard_contents();
  return result;
}

UpdateResult UpdateStore::add_chunk(const ChunkMessage& message) {
  if (has_unstored_manifest(message.kind)) return tl::unexpected(UpdateError::kFlashFailed);
  return get_slot(message.kind).append_chunk(message.index, message.chunk);
}

ImageState UpdateStore::read_image_state(NodeId id, NodeId owner_id) const {
  using enum UpdateSlot::Mark;
  const auto manifest = read_manifest(UpdateKind::kImage);
  if (!manifest) return ImageState::kNone;
  if (manifest->content_bytes == 0) return ImageState::kCancelled;
  if (manifest->get_revision() == platform_.running_revision)
    return platform_.is_on_trial ? ImageState::kTrial : ImageState::kRunning;
  if (has_unstored_manifest(UpdateKind::kImage)) return ImageState::kFetching;
  const UpdateSlot& slot = get_slot(UpdateKind::kImage);
  const bool is_applicable = manifest->board == platform_.board &&
                             manifest->serial > get_serial(platform_.running_revision);
  if (slot.has_mark(kInstalled) && platform_.running_revision == Revision{})
    return ImageState::kRunning;
  if (slot.has_mark(kFailed) && is_applicable) return ImageState::kFailed;
  if (!slot.is_complete()) return ImageState::kFetching;
  if (!is_applicable ||
      (platform_.is_outdated_image != nullptr && platform_.is_outdated_image(*manifest)))
    return ImageState::kNotApplicable;
  return is_selected(id, owner_id) ? ImageState::kActivating : ImageState::kStaged;
}

bool UpdateStore::is_selected(NodeId id, NodeId owner_id) const {
  if (has_unstored_manifest(UpdateKind::kActivation) || !activation_.is_complete()) return false;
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
