#include "core/epoch/key_store.h"

#include <utility>

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kSparePageCount = 1;
constexpr std::size_t kKeyPayloadBytes = sizeof(SymmetricKey) + 3 + sizeof(StateDigest) + 3 +
                                         sizeof(StoredKey::id_counts) + sizeof(IdChecksum);
/// The key comes first in its record, so that wiping it takes as few words as possible.
constexpr std::size_t kSecretPrefixBytes =
    round_up_to_word(kRecordHeaderBytes + sizeof(SymmetricKey));
/// A bucket index and its sum.
constexpr std::size_t kSumEntryBytes = 9;
constexpr std::size_t kSumsPerRecord = kMaxRecordPayloadBytes / kSumEntryBytes;
static_assert(WideIdChecksum::kBucketCount <= UINT8_MAX + 1);

/// An upper bound, with each record's header, padding and CRC.
std::size_t count_record_bytes(std::size_t sum_count) {
  return sum_count * kSumEntryBytes + (sum_count / kSumsPerRecord + 1) * 3 * kFlashWordBytes;
}

}  // namespace

KeyStore::KeyStore(Flash& flash) : log_(flash, kKeyRegion, kSparePageCount) {
  if (log_.get_end() != 0) current_page_ = get_last_page();
  for (auto record = log_.find_record(0); record; record = log_.find_record(record->get_end())) {
    if (record->type == RecordType::kEpochKey) {
      set_key_position(record->position);
    } else if (record->type == RecordType::kIdSums) {
      // A later page without a key may have an incomplete copy.
      if (!std::exchange(has_sums_, true) && !key_position_)
        current_page_ = get_page(record->position);
    }
    wipe_bytes(record->payload);
  }
  has_unwiped_keys_ = !wipe_other_keys();
}

std::optional<StoredKey> KeyStore::load_key() const {
  std::optional<Record> record = key_position_ ? log_.read_record(*key_position_) : std::nullopt;
  if (!record) return std::nullopt;
  Reader reader(record->payload);
  StoredKey stored;
  stored.key = reader.read_array<SymmetricKey>();
  stored.epoch = Epoch{reader.read_u24()};
  stored.state_digest = reader.read_array<StateDigest>();
  stored.has_id_summary = reader.get_remaining_size() != 0;
  if (stored.has_id_summary) {
    stored.rotation_count = reader.read_u24();
    stored.id_counts = reader.read_array<decltype(stored.id_counts)>();
    for (std::uint64_t& sum : stored.id_checksum.sums) sum = reader.read_u64();
  }
  wipe_bytes(record->payload);
  return stored;
}

bool KeyStore::save_key(const StoredKey& key) {
  if (has_sums_ && !can_append(get_record_bytes(kKeyPayloadBytes)) &&
      !(retry_wipe() && start_page(load_checksum())))
    return false;
  ByteBuffer<kKeyPayloadBytes> payload;
  Writer writer(payload);
  writer.write_bytes(key.key).write_u24(to_underlying(key.epoch)).write_bytes(key.state_digest);
  writer.write_u24(key.rotation_count).write_bytes(key.id_counts);
  for (const std::uint64_t sum : key.id_checksum.sums) writer.write_u64(sum);
  const auto position = log_.append_record(RecordType::kEpochKey, payload);
  wipe_bytes(payload);
  if (!position) return false;

  const std::optional<LogPosition> previous = key_position_;
  set_key_position(*position);
  if (has_unwiped_keys_) {
    has_unwiped_keys_ = !wipe_other_keys();
  } else if (previous) {
    has_unwiped_keys_ = !log_.wipe_range(*previous, *previous + kSecretPrefixBytes);
  }
  if (has_unwiped_keys_) return false;
  log_.release_pages_before(*position);
  return true;
}

WideIdChecksum KeyStore::load_checksum() const {
  WideIdChecksum checksum;
  if (!has_sums_) return checksum;
  for (auto record = log_.find_record(get_first_position());
       record && get_page(record->position) == current_page_;
       record = log_.find_record(record->get_end())) {
    for (Reader reader(record->payload);
         record->type == RecordType::kIdSums && reader.get_remaining_size() >= kSumEntryBytes;) {
      const std::uint8_t bucket = reader.read_u8();
      checksum.sums[bucket] = reader.read_u64();
    }
    wipe_bytes(record->payload);
  }
  return checksum;
}

bool KeyStore::save_checksum(const WideIdChecksum& checksum) {
  const bool is_wiped = retry_wipe();
  const BucketSet buckets = find_changed_buckets(checksum);
  if (buckets.none()) return true;
  if (!is_wiped) return false;
  if (can_append(count_record_bytes(buckets.count()))) return append_sums(checksum, buckets);
  return replace_page(checksum);
}

bool KeyStore::step_maintenance() {
  if (has_unwiped_keys_) return retry_wipe();
  if (log_.step_maintenance()) return true;
  // Otherwise the next rotation would wait for the copy of the checksum at each hop.
  return has_sums_ && !can_append(get_record_bytes(kMaxRecordPayloadBytes)) &&
         replace_page(load_checksum());
}

void KeyStore::set_key_position(LogPosition position) {
  key_position_ = position;
  current_page_ = get_page(position);
}

bool KeyStore::can_append(std::size_t byte_count) {
  return log_.wipe_failed_append() &&
         log_.get_end() + byte_count <= get_page_begin(current_page_ + 1);
}

KeyStore::BucketSet KeyStore::find_changed_buckets(const WideIdChecksum& checksum) const {
  const WideIdChecksum stored = load_checksum();
  BucketSet buckets;
  for (std::size_t bucket = 0; bucket < buckets.size(); ++bucket)
    buckets[bucket] = checksum.sums[bucket] != stored.sums[bucket];
  return buckets;
}

bool KeyStore::append_sums(const WideIdChecksum& checksum, const BucketSet& buckets) {
  ByteBuffer<kSumsPerRecord * kSumEntryBytes> payload;
  for (std::size_t bucket = 0; bucket < buckets.size(); ++bucket) {
    if (buckets[bucket])
      Writer(payload).write_u8(static_cast<std::uint8_t>(bucket)).write_u64(checksum.sums[bucket]);
    if (payload.empty() || (!payload.full() && bucket + 1 < buckets.size())) continue;
    if (!log_.append_record(RecordType::kIdSums, payload)) return false;
    has_sums_ = true;
    payload.clear();
  }
  return true;
}

/// Writes `checksum` to a new page, which becomes the current one when a key follows.
bool KeyStore::start_page(const WideIdChecksum& checksum) {
  BucketSet buckets;
  for (std::size_t bucket = 0; bucket < buckets.size(); ++bucket)
    buckets[bucket] = checksum.sums[bucket] != 0;
  return log_.discard_pages_after(get_first_position(), RecordLog::Disposal::kErase) &&
         log_.open_page() && append_sums(checksum, buckets);
}

bool KeyStore::replace_page(const WideIdChecksum& checksum) {
  if (!start_page(checksum)) return false;
  // Without a key, the next boot loads the oldest page that has sums.
  has_unwiped_keys_ =
      !move_key() || (!key_position_ && !log_.erase_other_pages(get_first_position()));
  if (has_unwiped_keys_) return false;
  log_.release_pages_before(get_first_position());
  return true;
}

bool KeyStore::retry_wipe() {
  has_unwiped_keys_ = has_unwiped_keys_ && !wipe_other_keys();
  return !has_unwiped_keys_;
}

/// Leaves nothing in the log but the current key and the sums. What a power loss left of another
/// key may have had its second write, so it is erased with its page, after these have moved away.
bool KeyStore::wipe_other_keys() {
  if (!log_.wipe_failed_append()) return false;
  // An interrupted erase must find no intact key, which could return to the log.
  for (auto record = log_.find_record(0); record; record = log_.find_record(record->get_end())) {
    wipe_bytes(record->payload);
    const bool is_kept = record->type == RecordType::kIdSums || record->position == key_position_;
    if (!is_kept && !log_.wipe_range(record->position, record->get_end())) return false;
  }
  if (log_.get_end() == 0) return true;
  if (!log_.erase_other_pages(get_first_position())) return false;
  return !has_remnants() || (start_page(load_checksum()) && move_key() &&
                             log_.erase_other_pages(get_first_position()));
}

bool KeyStore::has_remnants() const {
  for (LogPosition gap_begin = log_.get_begin();;) {
    std::optional<Record> record = log_.find_record(gap_begin);
    if (record) wipe_bytes(record->payload);
    const LogPosition gap_end = record ? record->position : log_.get_end();
    if (log_.find_unwiped_word(gap_begin, gap_end) != gap_end) return true;
    if (!record) return false;
    gap_begin = record->get_end();
  }
}

/// Makes the last page the current one. Copies the key to it, if it is intact, and wipes the
/// original.
bool KeyStore::move_key() {
  std::optional<Record> record = key_position_ ? log_.read_record(*key_position_) : std::nullopt;
  if (!record) {
    key_position_.reset();
    current_page_ = get_last_page();
    return true;
  }
  const auto position = log_.append_record(record->type, record->payload);
  wipe_bytes(record->payload);
  if (!position) return false;
  set_key_position(*position);
  return log_.wipe_range(record->position, record->get_end());
}

}  // namespace fieldmesh
