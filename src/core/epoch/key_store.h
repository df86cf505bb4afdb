// The durable copy of the current epoch key, in kKeyRegion.
#pragma once

#include <optional>

#include "core/epoch/id_checksum.h"
#include "core/epoch/state_floor.h"
#include "core/storage/record_log.h"

namespace fieldmesh {

struct StoredKey {
  Epoch epoch{};
  StateDigest state_digest{};
  SymmetricKey key;
  // The rest of the floor. All are zero in a record without them.
  std::uint32_t rotation_count = 0;
  decltype(StateFloor::id_counts) id_counts{};
  IdChecksum id_checksum;

  StateFloor get_floor() const { return {epoch, state_digest, rotation_count, id_counts}; }
};

class KeyStore {
 public:
  /// Wipes whatever an interrupted save_key() left of any other key.
  explicit KeyStore(Flash& flash);

  /// Returns the key that was saved last, and never an earlier one.
  std::optional<StoredKey> load_key() const;
  /// Makes `key` durable, then overwrites its predecessor. Returns false on an I/O error.
  [[nodiscard]] bool save_key(const StoredKey& key);
  /// Returns the sums that follow the current key. Those that are missing or corrupt are zero.
  WideIdChecksum load_checksum() const;
  /// Writes `checksum` after the current key, unless it is there. Returns false on an I/O error.
  [[nodiscard]] bool save_checksum(const WideIdChecksum& checksum);
  /// As RevocationLog::step_maintenance().
  bool step_maintenance();

 private:
  bool wipe_other_keys();
  bool has_remnants() const;
  bool move_key(bool keeps_checksum);

  RecordLog log_;
  std::optional<LogPosition> key_position_;
  /// Includes the records of the checksum, which follow the key in its page without a gap.
  LogPosition key_end_ = 0;
  bool has_unwiped_keys_ = false;
};

}  // namespace fieldmesh
