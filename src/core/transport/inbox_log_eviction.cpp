// The part of InboxLog that makes room in the control log.
//
// The last record of each kind of state must outlive its page. It is *due* while the control log
// has none of its kind after the oldest page, which can be released once no record is due. A failed
// or interrupted copy uses up space. So the last free page takes nothing but copies until then, and
// is erased if the attempts have filled it.
//
// Versions up to 0.4.0 have mixed other records into that page. The due records of such a full log
// are *parked* in the application log while their page is erased.
#include "core/transport/inbox_log.h"
#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

struct StateKind {
  RecordType type;
  int copy_count;
};

/// The checkpoint is last, so that no record is due once it is in the last page.
constexpr std::array kStateKinds{StateKind{RecordType::kBootCount, 1},
                                 StateKind{RecordType::kRevokedPumps, kRevokedPumpsCopyCount},
                                 StateKind{RecordType::kRequestTags, 1},
                                 StateKind{RecordType::kHolderLedger, kLedgerCopyCount},
                                 StateKind{RecordType::kSeriesHistory, kLedgerCopyCount},
                                 StateKind{RecordType::kSettings, kLedgerCopyCount},
                                 StateKind{RecordType::kInboxCheckpoint, 1}};
/// Those of all kinds, and the record that needs the room.
static_assert(get_record_bytes(2) +
                  kRevokedPumpsCopyCount *
                      get_record_bytes(RevokedPumpIds::capacity() * sizeof(NodeId)) +
                  (3 + 3 * kLedgerCopyCount) * get_record_bytes(kMaxRecordPayloadBytes) <=
              kPageCapacityBytes);

/// By kind, the position of the last record, or 0.
using StatePositions = std::array<LogPosition, kStateKinds.size()>;

/// Returns the index in kStateKinds. A record with a single tag is not the list of tags.
std::optional<std::size_t> find_state_kind(const Record& record) {
  const auto* kind = std::ranges::find(kStateKinds, record.type, &StateKind::type);
  if (kind == kStateKinds.end() ||
      (record.type == RecordType::kRequestTags && record.payload.size() <= sizeof(RequestTag)))
    return std::nullopt;
  return kind - kStateKinds.begin();
}

StatePositions find_state_records(const RecordLog& log, LogPosition end = UINT64_MAX) {
  StatePositions positions{};
  for (auto record = log.find_record(0); record && record->position < end;
       record = log.find_record(record->get_end())) {
    if (const auto kind = find_state_kind(*record)) positions[*kind] = record->position;
  }
  return positions;
}

bool has_payload(const std::optional<Record>& record, ByteView payload) {
  return record && std::ranges::equal(record->payload, payload);
}

}  // namespace

struct InboxLog::StateIndex {
  StatePositions stored;
  StatePositions parked;
};

bool InboxLog::find_parked_records() const {
  const StatePositions parked = find_state_records(application_log_);
  if (parked == StatePositions{}) return false;
  return !std::ranges::equal(parked, find_state_records(control_log_),
                             [](LogPosition parked_position, LogPosition stored_position) {
                               return parked_position == 0 || stored_position != 0;
                             });
}

bool InboxLog::make_control_room(std::size_t payload_bytes) {
  if (!control_log_.wipe_failed_append()) return false;
  const LogPosition end = control_log_.get_end();
  if (control_log_.get_free_page_count() == 1 &&
      (has_parked_records_ || get_append_position(end, payload_bytes) != end)) {
    if (!control_log_.open_page()) return false;
    // Each page gets every record, so that a destroyed page loses none.
    if (!copy_state_records(CopyMode::kAll)) return false;
    has_parked_records_ = false;
    release_oldest_page(control_log_);
  }
  return evict_control_page();
}

bool InboxLog::evict_control_page() {
  if (control_log_.get_free_page_count() != 0) return true;
  auto result = copy_state_records(CopyMode::kDue);
  if (result == tl::unexpected(LogError::kFull) && free_full_control_log() &&
      control_log_.open_page()) {
    result = copy_state_records(CopyMode::kAll);
  }
  if (!result) return false;
  has_parked_records_ = is_control_log_full_ = false;
  release_oldest_page(control_log_);
  return true;
}

bool InboxLog::free_full_control_log() {
  const LogPosition last_page_begin = get_page_begin(get_page(control_log_.get_end() - 1));
  if (has_only_copies(last_page_begin))
    return control_log_.discard_pages_after(last_page_begin, RecordLog::Disposal::kErase);
  const auto result = copy_state_records(CopyMode::kPark);
  evict_application_page();
  is_control_log_full_ = result == tl::unexpected(LogError::kFull);
  if (!result) return false;
  has_parked_records_ = true;
  release_oldest_page(control_log_);
  return true;
}

tl::expected<void, LogError> InboxLog::copy_state_records(CopyMode mode) {
  const bool is_parking = mode == CopyMode::kPark;
  StateIndex index{.stored = find_state_records(control_log_)};
  if (has_parked_records_ || is_parking) index.parked = find_state_records(application_log_);
  RecordLog& log = is_parking ? application_log_ : control_log_;
  for (std::size_t kind = 0; kind < kStateKinds.size(); ++kind) {
    const auto [type, copy_count] = kStateKinds[kind];
    const bool is_checkpoint = type == RecordType::kInboxCheckpoint;
    const bool is_due = index.stored[kind] < control_log_.get_begin() + kFlashPageBytes;
    if (!is_due && (mode != CopyMode::kAll || is_checkpoint)) continue;
    const std::optional<Record> record = build_state_record(kind, index);
    if (!record ||
        (is_parking && has_payload(log.read_record(index.parked[kind]), record->payload)))
      continue;
    for (int count = 0; count < copy_count; ++count) {
      const auto position = log.append_record(type, record->payload);
      if (!position) return tl::unexpected(position.error());
      if (is_checkpoint && !is_parking) set_checkpoint_position(*position);
    }
  }
  return {};
}

std::optional<Record> InboxLog::build_state_record(std::size_t kind,
                                                   const StateIndex& index) const {
  // Later messages have changed these two.
  if (kStateKinds[kind].type == RecordType::kInboxCheckpoint) return encode_current_checkpoint();
  if (kStateKinds[kind].type == RecordType::kRequestTags) {
    if (request_tags_.empty()) return std::nullopt;
    Record record;
    for (const RequestTag tag : request_tags_) Writer(record.payload).write_u64(to_underlying(tag));
    if (request_tags_.size() == 1) Writer(record.payload).write_u64(0);  // It is not a tag.
    return record;
  }
  return index.stored[kind] != 0 ? control_log_.read_record(index.stored[kind])
                                 : application_log_.read_record(index.parked[kind]);
}

bool InboxLog::has_only_copies(LogPosition page_begin) const {
  StateIndex index{.stored = find_state_records(control_log_, page_begin)};
  if (has_parked_records_) index.parked = find_state_records(application_log_);
  for (auto record = control_log_.find_record(page_begin); record;
       record = control_log_.find_record(record->get_end())) {
    const auto kind = find_state_kind(*record);
    if (!kind || record->type == RecordType::kInboxCheckpoint) return false;
    if (record->type != RecordType::kRequestTags &&
        !has_payload(build_state_record(*kind, index), record->payload))
      return false;
  }
  return true;
}

}  // namespace fieldmesh
