// Decides which image a controller starts, and installs or reverts it first.
//
// Each boot derives its next step from the flash alone, and no step destroys the last intact copy
// of the confirmed image. So a power cut at any write only repeats work. It never touches the data.
//
// See docs/updates.md#activation-on-a-controller.
#pragma once

#include "core/update/program_store.h"

namespace fieldmesh {

enum class BootStep : std::uint8_t { kBackUp, kInstall, kRefuse, kRevert };

enum class ResetCause : std::uint8_t {
  kPowerOn,
  kOther,  // The trial timer, a fault, the image's request, or a cause that the board cannot tell.
};

class BootObserver {
 public:
  /// Precedes the step. `serial` is that of the image that it writes or refuses.
  virtual void on_boot_step(BootStep /*step*/, std::uint32_t /*serial*/) {}

 protected:
  ~BootObserver() = default;
};

struct BootImage {
  UpdateManifest manifest;
  /// The board must reset after `manifest.trial_seconds` unless the image stops its trial timer.
  bool is_on_trial = false;
};

class Bootloader {
 public:
  /// `update_flash` is null on a board without one. All arguments must outlive the bootloader.
  Bootloader(Flash& program_flash, Flash* update_flash, Crypto& crypto,
             const RootPublicKey& root_key, const UpdateName& board, BootObserver& observer);

  /// Returns the verified image in the program flash, or nullopt if no flash has an allowed one.
  [[nodiscard]] std::optional<BootImage> prepare_image(ResetCause reset_cause = ResetCause::kOther);

 private:
  bool is_allowed(const UpdateManifest& manifest) const;
  std::optional<UpdateManifest> load_installed_image() const;
  UpdateSlot* find_slot(Revision revision);
  /// Returns the manifest if the slot's image is allowed and every chunk is intact.
  std::optional<UpdateManifest> verify_slot(const UpdateSlot& slot) const;
  /// Returns true if it has changed the program flash.
  bool install_requested_image(const std::optional<UpdateManifest>& installed);
  bool back_up_image(const UpdateManifest& installed, UpdateSlot& slot);
  /// Counts this boot of the image on trial. Returns false if it must be reverted.
  bool continue_trial(Revision revision, ResetCause reset_cause);
  void refuse_image(UpdateSlot& slot);
  void restore_confirmed_image();

  ProgramStore program_;
  std::array<std::optional<UpdateSlot>, kImageRegions.size()> slots_;
  const UpdateName& board_;
  BootObserver& observer_;
  std::uint32_t confirmed_serial_;
};

}  // namespace fieldmesh
