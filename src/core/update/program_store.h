// The controller's program flash: the code, then a page with its manifest, then a page with the
// serials of the images that have confirmed themselves. The bootloader reads this layout, so it is
// frozen.
#pragma once

#include "core/update/update_slot.h"

namespace fieldmesh {

inline constexpr std::size_t kCodePageCount = 96;
inline constexpr std::size_t kMaxCodeBytes = kCodePageCount * kFlashPageBytes;
inline constexpr std::size_t kProgramFlashPageCount = kCodePageCount + 2;
/// A fault of the board also ends a trial boot, so one failure proves nothing.
inline constexpr std::size_t kMaxTrialBootCount = 3;
/// The trial boots that repeat one which a power cut has ended. An image can itself cause those.
inline constexpr std::size_t kMaxRepeatedBootCount = 32;

class ProgramStore {
 public:
  /// `root_key` must outlive the store.
  ProgramStore(Flash& flash, Crypto& crypto, const RootPublicKey& root_key)
      : flash_(flash), crypto_(crypto), root_key_(root_key) {}

  Flash& get_flash() const { return flash_; }
  /// Checks the signature, but not the code.
  std::optional<UpdateManifest> load_installed_manifest() const;
  bool has_intact_code(const UpdateManifest& manifest) const;
  /// Replaces the code with the image in `slot`. The manifest is erased first and written last.
  [[nodiscard]] bool install_image(const UpdateManifest& manifest, const UpdateSlot& slot);
  /// Counts a boot of the installed image. Returns false if it has had kMaxTrialBootCount.
  [[nodiscard]] bool record_trial_boot();
  bool has_begun_trial() const;
  bool has_used_all_trial_boots() const;
  /// Counts a boot that repeats an interrupted one. Returns false after kMaxRepeatedBootCount.
  [[nodiscard]] bool record_repeated_boot();
  bool has_used_all_repeated_boots() const;
  /// Records that the installed image was ready to confirm itself, but no node had answered.
  [[nodiscard]] bool record_missing_peer();
  bool has_missed_peer() const;

  /// The highest confirmed serial, or 0. No earlier image boots again, and a later one is on trial.
  std::uint32_t read_confirmed_serial() const;
  bool can_confirm_serial() const { return find_free_entry().has_value(); }
  [[nodiscard]] bool confirm_serial(std::uint32_t serial);

 private:
  /// Sets the first erased one of `mark_count` marks from `address` on.
  bool append_mark(std::size_t address, std::size_t mark_count);
  std::optional<std::size_t> find_free_entry() const;

  Flash& flash_;
  Crypto& crypto_;
  const RootPublicKey& root_key_;
};

}  // namespace fieldmesh
