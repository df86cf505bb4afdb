// The durable copy of the current epoch key and of the revoked ids' checksum, in one page of
// kKeyRegion.
#pragma once

#include <bitset>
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
  /// False for a loaded record without those fields, as version 0.1.0 wrote it.
  bool has_id_summary = true;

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
  /// Returns the last intact sum of each bucket, or zero if it has none.
  WideIdChecksum load_checksum() const;
  /// Writes the sums that differ from the stored ones. Returns false on an I/O error, after which
  /// each bucket has its previous or its new sum.
  [[nodiscard]] bool save_checksum(const WideIdChecksum& checksum);
  /// As RevocationLog::step_maintenance().
  bool step_maintenance();
  /// True while an I/O error has left another key on flash. step_maintenance() tries again.
  bool has_unwiped_keys() const { return has_unwiped_keys_; }

 private:
  using BucketSet = std::bitset<WideIdChecksum::kBucketCount>;

  LogPosition get_first_position() const {
    return get_page_begin(current_page_) + kPageHeaderBytes;
  }
  std::uint32_t get_last_page() const { return get_page(log_.get_end() - 1); }
  void set_key_position(LogPosition position);
  /// True if the next `byte_count` bytes of the log are in the current page.
  bool can_append(std::size_t byte_count);
  BucketSet find_changed_buckets(const WideIdChecksum& checksum) const;
  bool append_sums(const WideIdChecksum& checksum, const BucketSet& buckets);
  bool start_page(const WideIdChecksum& checksum);
  bool replace_page(const WideIdChecksum& checksum);
  bool retry_wipe();
  bool wipe_other_keys();
  bool has_remnants() const;
  bool move_key();

  RecordLog log_;
  std::optional<LogPosition> key_position_;
  std::uint32_t current_page_ = 0;  // Holds the key and all valid sums.
  bool has_sums_ = false;
  bool has_unwiped_keys_ = false;
};

}  // namespace fieldmesh
