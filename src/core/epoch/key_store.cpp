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

std::size_t count_record_bytes(const WideIdChecksum& checksum) {
  const std::size_t sum_count = checksum.sums.size() - std::ranges::count(checksum.sums, 0U);
  return sum_count * kSumEntryBytes + (sum_count / kSumsPerRecord + 1) * 2 * kFlashWordBytes;
}

}  // namespace

KeyStore::KeyStore(Flash& flash) : log_(flash, kKeyRegion, kSparePageCount) {
  for (auto record = log_.find_record(0); record; record = log_.find_record(record->get_end())) {
    if (record->type == RecordType::kEpochKey) {
      key_position_ = record->position;
      key_end_ = record->get_end();
    } else if (key_position_ && record->type == RecordType::kIdSums &&
               record->position == key_end_) {
      key_end_ = record->get_end();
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
  if (reader.get_remaining_size() != 0) {
    stored.rotation_count = reader.read_u24();
    stored.id_counts = reader.read_array<decltype(stored.id_counts)>();
    for (std::uint64_t& sum : stored.id_checksum.sums) sum = reader.read_u64();
  }
  wipe_bytes(record->payload);
  return stored;
}

bool KeyStore::save_key(const StoredKey& key) {
  ByteBuffer<kKeyPayloadBytes> payload;
  Writer writer(payload);
  writer.write_bytes(key.key).write_u24(to_underlying(key.epoch)).write_bytes(key.state_digest);
  writer.write_u24(key.rotation_count).write_bytes(key.id_counts);
  for (const std::uint64_t sum : key.id_checksum.sums) writer.write_u64(sum);
  const auto position = log_.append_record(RecordType::kEpochKey, payload);
  wipe_bytes(payload);
  if (!position) return false;

  const std::optional<LogPosition> previous = std::exchange(key_position_, *position);
  key_end_ = log_.get_end();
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
  for (auto record = log_.find_record(key_position_.value_or(log_.get_end()));
       record && record->position < key_end_; record = log_.find_record(record->get_end())) {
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
  if (!key_position_ || load_checksum().sums == checksum.sums) return true;
  const LogPosition page_end = get_page_begin(get_page(*key_position_) + 1);
  const bool can_append = log_.get_end() == key_end_ &&
                          key_end_ <= *key_position_ + get_record_bytes(kKeyPayloadBytes) &&
                          key_end_ + count_record_bytes(checksum) <= page_end;
  if (has_unwiped_keys_ || !can_append) {
    has_unwiped_keys_ = !(wipe_other_keys() && log_.open_page() && move_key(false));
    if (has_unwiped_keys_ || !key_position_) return false;
    log_.release_pages_before(*key_position_);
  }
  ByteBuffer<kSumsPerRecord * kSumEntryBytes> payload;
  for (std::size_t bucket = 0; bucket < checksum.sums.size(); ++bucket) {
    if (checksum.sums[bucket] != 0)
      Writer(payload).write_u8(static_cast<std::uint8_t>(bucket)).write_u64(checksum.sums[bucket]);
    if (payload.empty() || (!payload.full() && bucket + 1 < checksum.sums.size())) continue;
    if (!log_.append_record(RecordType::kIdSums, payload)) return false;
    key_end_ = log_.get_end();
    payload.clear();
  }
  return true;
}

bool KeyStore::step_maintenance() { return log_.step_maintenance(); }

/// Leaves nothing in the log but the current key. What a power loss left of another key may have
/// had its second write, so it is erased with its page, after the current key has moved away.
bool KeyStore::wipe_other_keys() {
  if (!log_.wipe_failed_append()) return false;
  // An interrupted erase must find no intact key, which could return to the log.
  for (auto record = log_.find_record(0); record; record = log_.find_record(record->get_end())) {
    wipe_bytes(record->payload);
    const bool is_current =
        key_position_ && record->position >= *key_position_ && record->position < key_end_;
    if (!is_current && !log_.wipe_range(record->position, record->get_end())) return false;
  }
  if (log_.get_end() == 0) return true;
  if (!log_.erase_other_pages(key_position_.value_or(log_.get_end() - 1))) return false;
  return !has_remnants() ||
         (log_.open_page() && move_key(true) && log_.erase_other_pages(log_.get_end() - 1));
}

bool KeyStore::has_remnants() const {
  const LogPosition end = log_.get_end();
  const LogPosition key_begin = key_position_.value_or(end);
  return log_.find_unwiped_word(log_.get_begin(), key_begin) != key_begin ||
         (key_position_ && log_.find_unwiped_word(key_end_, end) != end);
}

/// Copies the current key, if it is intact, to the end of the log, and wipes the original.
bool KeyStore::move_key(bool keeps_checksum) {
  std::optional<Record> record = key_position_ ? log_.read_record(*key_position_) : std::nullopt;
  if (!record) {
    key_position_.reset();
    return true;
  }
  const auto position = log_.append_record(record->type, record->payload);
  wipe_bytes(record->payload);
  if (!position) return false;
  key_position_ = *position;
  const LogPosition original_end = std::exchange(key_end_, log_.get_end());
  for (auto sums = log_.read_record(record->get_end());
       keeps_checksum && sums && sums->position < original_end;
       sums = log_.read_record(sums->get_end())) {
    if (!log_.append_record(sums->type, sums->payload)) return false;
    key_end_ = log_.get_end();
  }
  return log_.wipe_range(record->position, record->get_end());
}

}  // namespace fieldmesh
