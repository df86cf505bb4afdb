#include "core/transport/inbox_log.h"

#include <tuple>
#include <utility>

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kSparePageCount = 1;
/// The checkpoint is repeated at this distance, long before its page is needed again.
constexpr std::size_t kCheckpointIntervalBytes = kFlashPageBytes;
/// The application log keeps more pages, so its records may go this many times as far without one.
constexpr std::size_t kApplicationIntervalFactor = 4;
/// With two bases in a page, one corrupt record loses no other message.
constexpr std::size_t kBaseMessageCount = 2;
/// What a full message record adds to its payload, with a kind and with its commit marker.
constexpr std::size_t kMessageOverheadBytes = 8 + 3 + 12 + 1 + kCommitMarkerBytes;
/// Set in a checkpoint's mark count if a pump history follows the marks.
constexpr std::uint8_t kHasPumpHistory = 0x40;
/// Set there if each mark is followed by its InboxMark::begin, which is otherwise 0.
constexpr std::uint8_t kHasBegins = 0x80;
static_assert(9 + 16 * kInboxMarkCount + 1 + 11 * PumpHistory::capacity() +
                      ValveRecord::capacity() <=
                  kMaxRecordPayloadBytes,
              "a checkpoint must fit in one record");

Record encode_checkpoint(const InboxCheckpoint& checkpoint) {
  Record record{.type = RecordType::kInboxCheckpoint};
  Writer writer(record.payload);
  writer.write_u64(to_underlying(checkpoint.last_cursor));
  const PumpHistory& history = checkpoint.pump_history;
  const bool has_begins = std::ranges::any_of(
      checkpoint.marks, [](const InboxMark& mark) { return mark.begin != SequenceNumber{}; });
  writer.write_u8(static_cast<std::uint8_t>(checkpoint.marks.size() |
                                            (has_begins ? kHasBegins : 0U) |
                                            (history.empty() ? 0U : kHasPumpHistory)));
  for (const InboxMark& mark : checkpoint.marks) {
    writer.write_bytes(encode_message_id(mark));
    if (has_begins) writer.write_u32(to_underlying(mark.begin));
  }
  if (!history.empty()) writer.write_u8(static_cast<std::uint8_t>(history.size()));
  for (const auto& [pump_id, begin, command_stream_bits] : history) {
    writer.write_node_id(pump_id).write_u32(to_underlying(begin)).write_u32(command_stream_bits);
  }
  writer.write_bytes(checkpoint.valve_record);
  return record;
}

/// Each decoder returns nullopt for a record of another type or of an invalid size.
std::optional<InboxCheckpoint> decode_checkpoint(const Record& record) {
  Reader reader(record.payload);
  InboxCheckpoint checkpoint{InboxCursor{reader.read_u64()}};
  const std::uint8_t count_byte = reader.read_u8();
  const std::size_t mark_count = count_byte % kHasPumpHistory;
  if (record.type != RecordType::kInboxCheckpoint || mark_count > kInboxMarkCount) {
    return std::nullopt;
  }
  checkpoint.marks.resize(mark_count);
  for (InboxMark& mark : checkpoint.marks) {
    mark = {read_message_id(reader),
            SequenceNumber{count_byte & kHasBegins ? reader.read_u32() : 0}};
  }
  const std::size_t interval_count = count_byte & kHasPumpHistory ? reader.read_u8() : 0;
  if (interval_count > PumpHistory::capacity()) return std::nullopt;
  checkpoint.pump_history.resize(interval_count);
  for (PumpInterval& interval : checkpoint.pump_history) {
    interval = {reader.read_node_id(), SequenceNumber{reader.read_u32()}, reader.read_u32()};
  }
  checkpoint.valve_record = reader.read_buffer<ValveRecord>();
  if (!reader.is_complete()) return std::nullopt;
  return checkpoint;
}

bool is_full_message(const Record& record) {
  return record.type == RecordType::kInboxMessage || record.type == RecordType::kInboxTaggedMessage;
}

/// A nonzero `tag` takes the place of the kind, which is then MessageKind::kApplication.
Record encode_full_message(const InboxMessage& message, MessageTag tag = {}) {
  const bool has_tag = tag != MessageTag{};
  Record record{.type = has_tag ? RecordType::kInboxTaggedMessage : RecordType::kInboxMessage};
  Writer writer(record.payload);
  writer.write_u64(to_underlying(message.cursor)).write_node_id(message.source);
  writer.write_bytes(encode_message_id(message.id));
  if (has_tag) {
    writer.write_bytes(encode_message_tag(tag));
  } else {
    writer.write_u8(to_underlying(message.kind));
  }
  writer.write_bytes(message.payload);
  return record;
}

std::optional<InboxMessage> decode_full_message(const Record& record, MessageTag& tag) {
  Reader reader(record.payload);
  InboxMessage message{InboxCursor{reader.read_u64()}, reader.read_node_id(),
                       read_message_id(reader), MessageKind::kApplication};
  if (record.type == RecordType::kInboxTaggedMessage) {
    tag = read_message_tag(reader);
  } else {
    message.kind = MessageKind{reader.read_u8()};
  }
  message.payload = reader.read_buffer<Payload>();
  if (!is_full_message(record) || !reader.is_complete()) return std::nullopt;
  return message;
}

std::optional<InboxMessage> decode_full_message(const Record& record) {
  MessageTag ignored_tag{};
  return decode_full_message(record, ignored_tag);
}

/// Returns the first intact full message in [position, end), and advances `position` past it.
std::optional<InboxMessage> scan_full_messages(const RecordLog& log, LogPosition& position,
                                               LogPosition end) {
  while (position < end) {
    const auto record = log.read_record(position);
    position = record ? record->get_end() : position + kFlashWordBytes;
    if (record && is_full_message(*record)) return decode_full_message(*record);
  }
  return std::nullopt;
}

/// True if only the payload and an equal step in cursor and sequence number distinguish the two.
bool is_base_of(const std::optional<InboxMessage>& base, const InboxMessage& message) {
  if (!base) return false;
  const std::uint64_t distance = to_underlying(message.cursor) - to_underlying(base->cursor);
  return distance <= UINT16_MAX && message.source == base->source && message.kind == base->kind &&
         message.id ==
             MessageId{base->id.stream, base->id.sequence + static_cast<std::uint16_t>(distance)};
}

/// A relative message stores only its payload and the low bits of its cursor, which halves the wear
/// of a short command. The page's first full messages are its bases, and any one of them decodes
/// it.
Record encode_message(const RecordLog& log, const InboxMessage& message) {
  const std::size_t size = sizeof(std::uint16_t) + message.payload.size() + kCommitMarkerBytes;
  LogPosition position = get_page_begin(get_page(get_append_position(log.get_end(), size)));
  for (std::size_t count = 0; count < kBaseMessageCount; ++count) {
    if (!is_base_of(scan_full_messages(log, position, log.get_end()), message)) {
      return encode_full_message(message);
    }
  }
  Record record{.type = RecordType::kInboxRelativeMessage};
  Writer writer(record.payload);
  writer.write_u16(static_cast<std::uint16_t>(message.cursor)).write_bytes(message.payload);
  return record;
}

std::optional<InboxMessage> decode_message(const RecordLog& log, const Record& record) {
  if (record.type != RecordType::kInboxRelativeMessage) return decode_full_message(record);
  LogPosition position = get_page_begin(get_page(record.position));
  std::optional<InboxMessage> message = scan_full_messages(log, position, record.position);
  if (!message) return std::nullopt;
  Reader reader(record.payload);
  const auto distance =
      static_cast<std::uint16_t>(reader.read_u16() - to_underlying(message->cursor));
  message->cursor = InboxCursor{to_underlying(message->cursor) + distance};
  message->id.sequence = message->id.sequence + distance;
  message->payload = reader.read_buffer<Payload>();
  return reader.is_complete() ? message : std::nullopt;
}

/// Returns the first message with a cursor above `after` from `position` on, and advances
/// `position` past it.
std::optional<InboxMessage> scan_messages(const RecordLog& log, LogPosition& position,
                                          InboxCursor after) {
  while (const auto record = log.find_record(position)) {
    position = record->get_end();
    const std::optional<InboxMessage> message = decode_message(log, *record);
    if (message && message->cursor > after) return message;
  }
  return std::nullopt;
}

std::optional<InboxMessage> find_message(const RecordLog& log, LogPosition position,
                                         InboxCursor after) {
  return scan_messages(log, position, after);
}

/// Returns the start of the page that has the first message after `cursor`, or of an earlier one.
LogPosition find_page_to_scan(const RecordLog& log, InboxCursor cursor) {
  // Readers are usually near the end, so the search starts there.
  LogPosition page_begin = get_page_begin(get_page(log.get_end()));
  for (; page_begin > log.get_begin(); page_begin -= kFlashPageBytes) {
    const std::optional<InboxMessage> first = find_message(log, page_begin, InboxCursor{0});
    if (first && first->cursor <= cursor) break;
  }
  return page_begin;
}

std::optional<InboxMessage> find_message_after(const RecordLog& log, InboxCursor cursor,
                                               InboxLog::ReadHint& hint) {
  if (cursor < hint.first_cursor || cursor > hint.last_cursor) {
    hint.position = find_page_to_scan(log, cursor);
  }
  hint.first_cursor = cursor;
  while (const auto record = log.find_record(hint.position)) {
    const std::optional<InboxMessage> message = decode_message(log, *record);
    if (message && message->cursor > cursor) {
      hint.position = record->position;
      hint.last_cursor = message->cursor;
      return message;
    }
    hint.position = record->get_end();
  }
  hint.last_cursor = InboxCursor{UINT64_MAX};
  return std::nullopt;
}

LogPosition find_last_message_end(const RecordLog& log) {
  LogPosition end = 0;
  for (LogPosition position = 0; scan_messages(log, position, InboxCursor{0});) end = position;
  return end;
}

RequestTag get_request_tag(const InboxMessage& message) {
  const ByteView payload = message.payload;
  if (message.kind != MessageKind::kValve || payload.size() < sizeof(RequestTag)) return {};
  return RequestTag{Reader(payload.last(sizeof(RequestTag))).read_u64()};
}

/// Returns the MessageTag or the only RequestTag in `record`, or 0 if it has none.
std::uint64_t read_any_tag(const RecordLog& log, const Record& record) {
  if (record.type == RecordType::kRequestTags && record.payload.size() == sizeof(RequestTag))
    return Reader(record.payload).read_u64();
  MessageTag tag{};
  const auto message =
      is_full_message(record) ? decode_full_message(record, tag) : decode_message(log, record);
  if (!message) return 0;
  return tag != MessageTag{} ? to_underlying(tag) : to_underlying(get_request_tag(*message));
}

RecordType get_record_type(LedgerKind kind) {
  if (kind == LedgerKind::kSettings) return RecordType::kSettings;
  return kind == LedgerKind::kHolders ? RecordType::kHolderLedger : RecordType::kSeriesHistory;
}

bool is_earlier(const std::optional<InboxMessage>& left, const std::optional<InboxMessage>& right) {
  return left && (!right || left->cursor < right->cursor);
}

}  // namespace

InboxLog::InboxLog(Flash& flash, TagArchive* tag_archive)
    : tag_archive_(tag_archive),
      control_log_(flash, kInboxControlRegion, kSparePageCount),
      application_log_(flash, kInboxApplicationRegion, kSparePageCount) {
  has_parked_records_ = find_parked_records();
  if (has_parked_records_) load_state_records(application_log_);
  checkpoint_position_ = 0;
  load_state_records(control_log_);
  apply_messages_after_checkpoint();
  skip_corrupt_cursors();
  evict_control_page();
  evict_application_page();
}

void InboxLog::load_state_records(const RecordLog& log) {
  for (auto record = log.find_record(0); record; record = log.find_record(record->get_end())) {
    if (record->type == RecordType::kBootCount) {
      checkpoint_.boot_count = Reader(record->payload).read_u16();
    }
    if (record->type == RecordType::kRevokedPumps) {
      revoked_pump_ids_.clear();
      for (Reader reader(record->payload); reader.get_remaining_size() > 0;)
        revoked_pump_ids_.push_back_evicting(reader.read_node_id());
    }
    if (record->type == RecordType::kRequestTags) {
      for (Reader reader(record->payload); reader.get_remaining_size() >= sizeof(RequestTag);)
        remember_request_tag(RequestTag{reader.read_u64()});
    }
    if (const auto message = decode_message(log, *record))
      remember_request_tag(get_request_tag(*message));
    auto checkpoint = decode_checkpoint(*record);
    if (!checkpoint) continue;
    checkpoint->boot_count = checkpoint_.boot_count;
    checkpoint_ = *checkpoint;
    checkpoint_position_ = record->position;
  }
}

void InboxLog::skip_to_cursor(InboxCursor last_cursor) {
  if (last_cursor <= checkpoint_.last_cursor) return;
  skipped_count_ += to_underlying(last_cursor) - to_underlying(checkpoint_.last_cursor);
  checkpoint_.last_cursor = last_cursor;
  // After a failure, the next boot skips them again.
  std::ignore =
      save_checkpoint(checkpoint_.marks, checkpoint_.valve_record, checkpoint_.pump_history);
}

void InboxLog::skip_lost_messages(MessageId position) {
  InboxMark* mark = std::ranges::find(checkpoint_.marks, position.stream, &InboxMark::stream);
  if (mark == checkpoint_.marks.end() || mark->sequence >= position.sequence) return;
  const std::uint64_t lost_count = position.sequence - mark->sequence;
  const std::uint64_t known_count = std::min(lost_count, std::exchange(skipped_count_, 0));
  checkpoint_.last_cursor =
      InboxCursor{to_underlying(checkpoint_.last_cursor) + lost_count - known_count};
  *mark = {position, position.sequence};
  // After a failure, the next boot's session skips them again.
  std::ignore =
      save_checkpoint(checkpoint_.marks, checkpoint_.valve_record, checkpoint_.pump_history);
}

bool InboxLog::save_checkpoint(const InboxMarks& marks, const ValveRecord& valve_record,
                               const PumpHistory& pump_history) {
  const InboxCheckpoint checkpoint{checkpoint_.last_cursor, marks, valve_record,
                                   checkpoint_.boot_count, pump_history};
  const auto position =
      append_control_record(RecordType::kInboxCheckpoint, encode_checkpoint(checkpoint).payload);
  if (!position) return false;
  checkpoint_ = checkpoint;
  set_checkpoint_position(*position);
  return true;
}

Record InboxLog::encode_current_checkpoint() const { return encode_checkpoint(checkpoint_); }

void InboxLog::set_checkpoint_position(LogPosition position) {
  checkpoint_position_ = position;
  checkpointed_application_end_ = application_log_.get_end();
}

std::optional<LogPosition> InboxLog::append_control_record(RecordType type, ByteView payload,
                                                           int copy_count) {
  while (make_control_room(payload.size())) {
    const auto position = control_log_.append_record(type, payload);
    if (!position) break;
    has_synced_ = true;
    if (--copy_count == 0) return *position;
  }
  return std::nullopt;
}

void InboxLog::record_boot() {
  // At its maximum the count is not written, so a restart loop cannot wear out the flash.
  if (checkpoint_.boot_count == UINT16_MAX) return;
  ++checkpoint_.boot_count;
  if (refresh_checkpoint())
    append_control_record(RecordType::kBootCount, encode_integer<2>(checkpoint_.boot_count));
}

bool InboxLog::refresh_checkpoint() {
  return control_log_.get_end() - checkpoint_position_ <= kCheckpointIntervalBytes ||
         save_checkpoint(checkpoint_.marks, checkpoint_.valve_record, checkpoint_.pump_history);
}

std::optional<LedgerRecord> InboxLog::read_ledger_record(LedgerKind kind) const {
  std::optional<LedgerRecord> last;
  for (const RecordLog* log : {&control_log_, &application_log_}) {
    for (auto record = log->find_record(0); record; record = log->find_record(record->get_end())) {
      if (record->type == get_record_type(kind)) last = record->payload;
    }
    if (last || !has_parked_records_) break;
  }
  return last;
}

bool InboxLog::save_ledger_record(LedgerKind kind, const LedgerRecord& record) {
  return refresh_checkpoint() &&
         append_control_record(get_record_type(kind), record, kLedgerCopyCount);
}

void InboxLog::record_revoked_pump(NodeId pump_id) {
  if (is_pump_revoked(pump_id) || !refresh_checkpoint()) return;
  RevokedPumpIds ids = revoked_pump_ids_;
  ids.push_back_evicting(pump_id);
  ByteBuffer<RevokedPumpIds::capacity() * sizeof(NodeId)> payload;
  for (const NodeId id : ids) Writer(payload).write_node_id(id);
  if (append_control_record(RecordType::kRevokedPumps, payload, kRevokedPumpsCopyCount))
    revoked_pump_ids_ = ids;
}

bool InboxLog::append_message(NodeId source, MessageId id, MessageKind kind, ByteView payload,
                              MessageTag tag) {
  const LogPosition distance =
      control_log_.get_end() - checkpoint_position_ +
      (application_log_.get_end() - checkpointed_application_end_) / kApplicationIntervalFactor;
  if (distance > kCheckpointIntervalBytes &&
      !save_checkpoint(checkpoint_.marks, checkpoint_.valve_record, checkpoint_.pump_history)) {
    return false;
  }
  if (!make_control_room(
          kind == MessageKind::kApplication ? 0 : kMessageOverheadBytes + payload.size()))
    return false;
  const bool is_written = write_message(source, id, kind, payload, tag);
  evict_application_page();  // A failed append can have opened a page too.
  return is_written;
}

bool InboxLog::write_message(NodeId source, MessageId id, MessageKind kind, ByteView payload,
                             MessageTag tag) {
  const InboxCursor cursor{to_underlying(checkpoint_.last_cursor) + 1};
  const InboxMessage message{cursor, source, id, kind, Payload(payload)};
  RecordLog& log = kind == MessageKind::kApplication ? application_log_ : control_log_;
  const Record record =
      tag == MessageTag{} ? encode_message(log, message) : encode_full_message(message, tag);
  if (!log.append_record(record.type, record.payload, static_cast<std::uint32_t>(cursor)))
    return false;
  apply_message(message);
  remember_request_tag(get_request_tag(message));
  return true;
}

std::optional<InboxMessage> InboxLog::read_message_after(InboxCursor cursor) const {
  if (cursor >= checkpoint_.last_cursor) return std::nullopt;
  return std::min(find_message_after(control_log_, cursor, control_hint_),
                  find_message_after(application_log_, cursor, application_hint_), is_earlier);
}

bool InboxLog::has_request_tag(RequestTag tag) const {
  if (std::ranges::count(request_tags_, tag) > 0 || is_archived_tag(to_underlying(tag)))
    return true;
  LogPosition position = 0;
  while (const auto message = scan_messages(control_log_, position, InboxCursor{0})) {
    if (get_request_tag(*message) == tag) return true;
  }
  return false;
}

bool InboxLog::save_request_tag(RequestTag tag) {
  const bool is_saved =
      refresh_checkpoint() &&
      append_control_record(RecordType::kRequestTags,
                            encode_integer<sizeof(RequestTag)>(to_underlying(tag)));
  if (is_saved) remember_request_tag(tag);
  return is_saved;
}

bool InboxLog::has_message_tag(MessageTag tag) const {
  for (auto record = application_log_.find_record(0); record;
       record = application_log_.find_record(record->get_end())) {
    MessageTag stored_tag{};
    if (decode_full_message(*record, stored_tag) && stored_tag == tag) return true;
  }
  return is_archived_tag(to_underlying(tag));
}

void InboxLog::release_messages(InboxCursor cursor) {
  released_cursor_ = std::clamp(cursor, released_cursor_, checkpoint_.last_cursor);
  evict_application_page();
  if (is_control_log_full_ && wipe_failed_appends()) evict_control_page();
}

void InboxLog::apply_messages_after_checkpoint() {
  const InboxCursor after = checkpoint_.last_cursor;
  LogPosition control_position = checkpoint_position_;
  LogPosition application_position = 0;
  auto valve_message = scan_messages(control_log_, control_position, after);
  auto application_message = scan_messages(application_log_, application_position, after);
  while (valve_message || application_message) {
    if (is_earlier(valve_message, application_message)) {
      apply_message(*valve_message);
      valve_message = scan_messages(control_log_, control_position, after);
    } else {
      apply_message(*application_message);
      application_message = scan_messages(application_log_, application_position, after);
    }
  }
}

void InboxLog::skip_corrupt_cursors() {
  const LogPosition control_end = find_last_message_end(control_log_);
  const LogPosition application_end = find_last_message_end(application_log_);
  while (true) {
    const InboxCursor cursor{to_underlying(checkpoint_.last_cursor) + 1};
    const auto number = static_cast<std::uint32_t>(cursor);
    if (!control_log_.has_commit_marker(control_end, number) &&
        !application_log_.has_commit_marker(application_end, number)) {
      return;
    }
    checkpoint_.last_cursor = cursor;
    ++skipped_count_;
  }
}

void InboxLog::apply_message(const InboxMessage& message) {
  checkpoint_.last_cursor = message.cursor;
  if (message.kind == MessageKind::kValve) return;  // It is in no stream.
  // The stream has no mark yet if the checkpoint that opened it is corrupt.
  move_last_mark(checkpoint_.marks, message.id);
  move_last_mark(checkpoint_.marks, {message.id.stream, message.id.sequence + 1});
}

void InboxLog::remember_request_tag(RequestTag tag) {
  if (tag == RequestTag{}) return;
  if (RequestTag* known = std::ranges::find(request_tags_, tag); known != request_tags_.end())
    request_tags_.erase(known);
  request_tags_.push_back_evicting(tag);
}

/// Keeps one page free, for step_maintenance() to erase.
void InboxLog::evict_application_page() {
  if (application_log_.get_free_page_count() != 0) return;
  LogPosition unreleased_end = 0;
  if (!scan_messages(application_log_, unreleased_end, released_cursor_) ||
      unreleased_end > application_log_.get_begin() + kFlashPageBytes) {
    release_oldest_page(application_log_);
  }
}

// An earlier copy would make the controller drop the retransmission of a message that was destroyed
// with the newest page.
void InboxLog::release_oldest_page(RecordLog& log) {
  const LogPosition page_end = log.get_begin() + kFlashPageBytes;
  if (tag_archive_ != nullptr) {
    for (auto record = log.find_record(0); record && record->position < page_end;
         record = log.find_record(record->get_end())) {
      if (const std::uint64_t tag = read_any_tag(log, *record); tag != 0)
        tag_archive_->add_tag(tag);
    }
    tag_archive_->save_tags();
  }
  log.release_pages_before(page_end);
}

}  // namespace fieldmesh
