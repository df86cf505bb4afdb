#pragma once

#include "client/boot_history.h"
#include "core/identity/identity.h"
#include "host/file.h"
#include "pump/wall_clock.h"

namespace fieldmesh::daemon {

using client::BootHistory;
using client::BootRecord;

/// Tells a change of the anchor's owner or mode, which also sets its change time, from a restore.
struct AnchorStatus {
  std::int64_t birth_time_ns = 0;
  /// The mode, user id and group id.
  std::array<std::uint32_t, 3> access{};
  /// The daemon has stopped with this anchor, so no copy that has it is outdated.
  bool is_final = false;
};

/// The contents of node.json.
struct Manifest {
  int version = 0;  // Of the file.
  NodeId node{};
  PublicKey public_key{};
  RootPublicKey root_key{};
  BootHistory boots;
  /// The status change time of the anchor file, which no copy of the directory preserves.
  std::optional<std::int64_t> anchor_time_ns;
  /// Part of the anchor's file name.
  std::uint64_t anchor_serial = 0;
  /// Empty on a file system without birth times.
  std::optional<AnchorStatus> anchor_status;
  /// The anchor is that of a restored copy whose revocation state is not confirmed yet.
  bool is_unconfirmed = false;
  /// The highest one since the last restore.
  Epoch epoch{};
};

/// A node's data directory, locked for the lifetime of the object.
class DataDirectory {
 public:
  /// Creates `path` if necessary. Fails if it is in use or belongs to another identity.
  [[nodiscard]] static Result<DataDirectory> open_directory(const std::filesystem::path& path,
                                                            const Identity& identity);

  std::filesystem::path get_flash_path() const { return path_ / "flash.bin"; }
  std::filesystem::path get_update_path() const { return path_ / "update.bin"; }
  std::filesystem::path get_image_path() const { return path_ / "image"; }
  std::filesystem::path get_database_path() const { return path_ / "station.db"; }
  std::filesystem::path get_inbox_archive_path() const { return path_ / "inbox"; }
  std::filesystem::path get_high_water_mark_path() const { return path_ / "high_water_mark"; }
  std::filesystem::path get_tag_archive_path() const { return path_ / "request_tags"; }
  std::filesystem::path get_cursor_range_path() const { return path_ / "cursor_ranges.json"; }

  /// True if the directory is a backup or another copy, until mark_current() succeeds.
  bool is_restored() const { return is_restored_; }
  /// True if is_restored(), until mark_restore_handled() or mark_current() succeeds.
  bool is_new_copy() const { return is_restored_ && !manifest_.is_unconfirmed; }
  /// Records that the database has the effects of the restore, so that no restart repeats them.
  [[nodiscard]] Result<> mark_restore_handled() {
    return write_anchor(/*is_unconfirmed=*/true, /*is_final=*/false);
  }
  /// Makes is_restored() true, also after a restart, because the flash is older than the database
  /// or node.json.
  [[nodiscard]] Result<> record_outdated_flash();
  /// Decides is_restored() for a directory of version 0.1.0, which has no anchor. It is the
  /// original only if its last run has recorded a contact with a controller, at `last_contact_at`.
  [[nodiscard]] Result<> detect_unanchored_restore(WallTime last_contact_at);
  /// Records that the stored revocation state is not older than the mesh's.
  [[nodiscard]] Result<> mark_current() {
    return write_anchor(/*is_unconfirmed=*/false, /*is_final=*/false);
  }

  /// The stores have had this epoch, unless is_restored().
  Epoch get_epoch() const { return manifest_.epoch; }

  const BootHistory& get_boots() const { return manifest_.boots; }
  /// get_boots() includes `boot` even if saving it fails.
  [[nodiscard]] Result<> record_boot(const BootRecord& boot);
  /// Retries a failed save of node.json. Replaces the anchor each minute, and if `epoch` has
  /// changed.
  void maintain_files(Instant now, Epoch epoch);
  /// Replaces a pump's anchor. A tool that skips unchanged files must then create the previous one
  /// again to restore an earlier copy in place.
  void replace_anchor(bool is_final = false);
  /// Makes older daemons refuse the directory. Call it once the stores have been found readable,
  /// and before the first write to the flash.
  void upgrade_manifest();

 private:
  DataDirectory(std::filesystem::path path, FileDescriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  std::filesystem::path get_manifest_path() const { return path_ / "node.json"; }
  std::filesystem::path get_anchor_path() const;
  /// Stands in for an anchor that node.json has no space for. Its name has that file's change time.
  std::filesystem::path get_unsaved_anchor_path() const;
  bool has_original_anchor() const;
  Result<> overwrite_manifest_version();
  Result<> detect_restore();
  Result<> mark_restored();
  Result<> write_anchor(bool is_unconfirmed, bool is_final);
  std::vector<std::filesystem::path> list_store_files() const;
  Result<> create_manifest(const Identity& identity);
  Result<> load_manifest(const Identity& identity);
  Result<> save_manifest();

  std::filesystem::path path_;
  FileDescriptor lock_;
  Manifest manifest_;
  bool is_restored_ = false;
  /// The change times of node.json and the database, as found in a directory without an anchor.
  struct RunInterval {
    std::chrono::nanoseconds begin;
    std::chrono::nanoseconds end;
  };
  std::optional<RunInterval> unanchored_run_;
  bool is_pump_ = false;
  std::uint64_t last_anchor_serial_ = 0;
  Epoch anchor_epoch_{};
  Instant next_anchor_at_{};
  bool is_save_due_ = false;
  Instant next_save_at_{};
};

}  // namespace fieldmesh::daemon
