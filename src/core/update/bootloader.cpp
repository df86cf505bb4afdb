#include "core/update/bootloader.h"

namespace fieldmesh {

Bootloader::Bootloader(Flash& program_flash, Flash* update_flash, Crypto& crypto,
                       const RootPublicKey& root_key, const UpdateName& board,
                       BootObserver& observer)
    : program_(program_flash, crypto, root_key),
      board_(board),
      observer_(observer),
      confirmed_serial_(program_.read_confirmed_serial()) {
  for (std::size_t index = 0; update_flash != nullptr && index < slots_.size(); ++index)
    slots_[index].emplace(*update_flash, crypto, root_key, kImageRegions[index]);
}

std::optional<BootImage> Bootloader::prepare_image(ResetCause reset_cause) {
  std::optional<UpdateManifest> installed = load_installed_image();
  // The image from the factory needs no trial.
  if (installed && confirmed_serial_ == 0) {
    if (!program_.confirm_serial(installed->serial)) return BootImage{*installed};
    confirmed_serial_ = installed->serial;
  }
  const auto is_on_trial = [&] { return installed && installed->serial > confirmed_serial_; };
  if (!is_on_trial() && install_requested_image(installed)) installed = load_installed_image();
  if (is_on_trial() && continue_trial(installed->get_revision(), reset_cause))
    return BootImage{*installed, true};
  if (!installed || is_on_trial()) {
    restore_confirmed_image();
    installed = load_installed_image();
  }
  // Without an image to revert to, one that has failed its trials is better than none.
  if (!installed) return std::nullopt;
  return BootImage{*installed, is_on_trial()};
}

bool Bootloader::continue_trial(Revision revision, ResetCause reset_cause) {
  using enum UpdateSlot::Mark;
  UpdateSlot* slot = find_slot(revision);
  const bool is_refused = slot != nullptr && slot->has_mark(kFailed);
  const bool is_repeated = reset_cause == ResetCause::kPowerOn && program_.has_begun_trial();
  if (!is_refused) {
    if (is_repeated && !program_.has_used_all_repeated_boots())
      return program_.record_repeated_boot();
    if (!is_repeated && !program_.has_used_all_trial_boots()) return program_.record_trial_boot();
  }
  if (slot == nullptr) return false;
  // Power cuts and a missing peer are usually faults of the site, so the image gets two more
  // trials.
  const auto mark =
      slot->has_mark(kFirstInconclusiveTrial) ? kSecondInconclusiveTrial : kFirstInconclusiveTrial;
  if (!is_refused && (is_repeated || program_.has_missed_peer()) && !slot->has_mark(mark)) {
    static_cast<void>(slot->set_mark(mark));
  } else {
    refuse_image(*slot);
  }
  return false;
}

bool Bootloader::is_allowed(const UpdateManifest& manifest) const {
  return manifest.kind == UpdateKind::kImage && manifest.board == board_ &&
         manifest.serial >= confirmed_serial_ && manifest.content_bytes > 0 &&
         manifest.content_bytes <= kMaxCodeBytes;
}

std::optional<UpdateManifest> Bootloader::load_installed_image() const {
  const auto manifest = program_.load_installed_manifest();
  return manifest && is_allowed(*manifest) && program_.has_intact_code(*manifest) ? manifest
                                                                                  : std::nullopt;
}

UpdateSlot* Bootloader::find_slot(Revision revision) {
  for (std::optional<UpdateSlot>& slot : slots_) {
    if (slot && slot->get_revision() == revision) return &*slot;
  }
  return nullptr;
}

std::optional<UpdateManifest> Bootloader::verify_slot(const UpdateSlot& slot) const {
  const auto manifest = slot.read_manifest();
  if (!manifest || !is_allowed(*manifest) || !slot.is_complete()) return std::nullopt;
  for (std::size_t index = 0; index < slot.get_stored_chunk_count(); ++index) {
    if (!slot.read_chunk(index)) return std::nullopt;
  }
  return manifest;
}

bool Bootloader::install_requested_image(const std::optional<UpdateManifest>& installed) {
  auto& [first, second] = slots_;
  if (!first || !second) return false;
  const bool is_second_newer = second->get_revision() > first->get_revision();
  UpdateSlot& slot = is_second_newer ? *second : *first;
  const std::uint32_t serial = get_serial(slot.get_revision());
  if (!slot.has_mark(UpdateSlot::Mark::kRequested) || slot.has_mark(UpdateSlot::Mark::kFailed) ||
      serial == confirmed_serial_)
    return false;

  const auto manifest = slot.read_manifest();
  if (manifest && is_allowed(*manifest) && !verify_slot(slot)) {
    // The node fetches a corrupt image again.
    observer_.on_boot_step(BootStep::kRefuse, serial);
    slot.discard_contents();
    return false;
  }
  if (!manifest) return false;
  if (!is_allowed(*manifest) || !program_.can_confirm_serial()) {
    refuse_image(slot);
    return false;
  }
  // A flash error says nothing about the image, so the next boot tries it again.
  if (installed && !back_up_image(*installed, is_second_newer ? *first : *second)) return false;
  observer_.on_boot_step(BootStep::kInstall, serial);
  static_cast<void>(program_.install_image(*manifest, slot));
  return true;
}

bool Bootloader::back_up_image(const UpdateManifest& installed, UpdateSlot& slot) {
  if (slot.get_revision() == installed.get_revision() && verify_slot(slot)) return true;
  observer_.on_boot_step(BootStep::kBackUp, installed.serial);
  return slot.copy_content(installed, program_.get_flash()) && verify_slot(slot);
}

void Bootloader::refuse_image(UpdateSlot& slot) {
  observer_.on_boot_step(BootStep::kRefuse, get_serial(slot.get_revision()));
  // Without the mark, the next boot tries the image again.
  static_cast<void>(slot.set_mark(UpdateSlot::Mark::kFailed));
}

void Bootloader::restore_confirmed_image() {
  for (const std::optional<UpdateSlot>& slot : slots_) {
    if (!slot || get_serial(slot->get_revision()) != confirmed_serial_) continue;
    const auto manifest = verify_slot(*slot);
    if (!manifest) continue;
    observer_.on_boot_step(BootStep::kRevert, manifest->serial);
    if (program_.install_image(*manifest, *slot)) return;
  }
}

}  // namespace fieldmesh
