#include "core/transport/outbox_log.h"

#include <bit>

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kSparePageCount = 1;
/// Messages leave this free for completion records. One is smaller than any message, so completing
/// the messages of the oldest page always takes less space than it frees.
constexpr std::size_t kReservedPageCount = 1;
static_assert(kOutboxRegion.page_count - kReservedPageCount - 1 >=
              get_min_retained_page_count(kOutboxRegion));
/// Above any real count. It bounds the work that records with implausible numbers can cause.
constexpr std::uint32_t kMaxMessageCount =
    kOutboxRegion.page_count * kPageCapacityBytes / get_record_bytes(sizeof(StreamId));
/// A message's kind byte has these flags, then the top 4 bits of its send time, then the kind.
constexpr std::uint8_t kHasSendTime = 0x80;
constexpr std::uint8_t kHasTimeAnchor = 0x40;
constexpr std::uint8_t kKindCount = 4;

struct Completion {
  SequenceNumber sequence;
  MessageState state;
};

/// Each status clears two bits that any other keeps, so neither a torn write nor one corrupt bit
/// comes within one bit of another.
constexpr std::uint8_t encode_marker_status(MessageState state) {
  const unsigned bits = 1U << (to_underlying(state) - to_underlying(MessageState::kAcknowledged));
  return static_cast<std::uint8_t>(~bits << 4U | bits);
}

Record encode_completion(const Completion& completion) {
  Record record{.type = RecordType::kOutboxCompletion};
  Writer writer(record.payload);
  writer.write_u32(to_underlying(completion.sequence)).write_u8(to_underlying(completion.state));
  writer.write_bytes(Bytes<5>{});  // Unused.
  return record;
}

Completion decode_completion(const Record& record) {
  Reader reader(record.payload);
  const SequenceNumber sequence{reader.read_u32()};
  const MessageState state{reader.read_u8()};
  const bool is_final = state > MessageState::kQueued && state <= MessageState::kUnordered;
  return {sequence, is_final ? state : MessageState::kUnknown};
}

Record encode_message(MessageId id, MessageKind kind, ByteView payload, SendTime send_time) {
  Record record{.type = RecordType::kOutboxMessage};
  Writer writer(record.payload);
  const auto [high_bits, low_bits] = encode_integer<2>(send_time.low_bits);
  const unsigned flags = kHasSendTime | (send_time.anchor ? kHasTimeAnchor : 0);
  writer.write_bytes(encode_message_id(id));
  writer.write_u8(static_cast<std::uint8_t>(flags | high_bits * kKindCount | to_underlying(kind)));
  writer.write_u8(low_bits);
  if (const auto& anchor = send_time.anchor) {
    writer.write_u32(anchor->uptime.count()).write_bytes(encode_pump_time(anchor->origin));
  }
  writer.write_bytes(payload);
  return record;
}

/// Returns nullopt for a record of another type or of an invalid size.
std::optional<OutboxMessage> decode_message(const Record& record) {
  Reader reader(record.payload);
  OutboxMessage message{read_message_id(reader)};
  const std::uint8_t kind_byte = reader.read_u8();
  message.kind = static_cast<MessageKind>(kind_byte % kKindCount);
  if (kind_byte & kHasSendTime) {
    const unsigned high_bits = kind_byte % kHasTimeAnchor / kKindCount;
    message.send_time = SendTime{static_cast<std::uint16_t>(high_bits << 8U | reader.read_u8())};
    if (kind_byte & kHasTimeAnchor)
      message.send_time->anchor = TimeAnchor{Uptime{reader.read_u32()}, read_pump_time(reader)};
  }
  message.payload = reader.read_buffer<Payload>();
  if (record.type != RecordType::kOutboxMessage || !reader.is_complete()) return std::nullopt;
  return message;
}

}  // namespace

OutboxLog::OutboxLog(Flash& flash)
    : log_(flash, kOutboxRegion, kSparePageCount), last_indexed_page_(get_page(log_.get_begin())) {
  std::optional<SequenceNumber> oldest;
  LogPosition last_message_end = 0;
  for (auto record = log_.find_record(0); record; record = log_.find_record(record->get_end())) {
    if (const auto message = decode_message(*record)) {
      if (!oldest) oldest = message->id.sequence;
      last_message_end = record->get_end();
    }
    index_record(*record);
  }
  // A corrupt message at the end keeps its number, so that the pump counts it as lost.
  const auto is_committed = [&](std::uint32_t count) {
    return log_.has_commit_marker(last_message_end, to_underlying(range_.end + (count - 1)));
  };
  for (auto step = is_committed(1) ? std::bit_floor(kMaxMessageCount) : 0; step > 0; step /= 2) {
    if (is_committed(step)) range_.end = range_.end + step;
  }
  update_summary();
  const SequenceNumber lowest{std::max(to_underlying(range_.end), kMaxMessageCount) -
                              kMaxMessageCount};
  range_.oldest = std::clamp(oldest.value_or(range_.end), lowest, range_.end);
  range_.first_queued = std::clamp(range_.first_queued, range_.oldest, range_.end);
  evict_completed_pages();
}

void OutboxLog::skip_to_sequence(SequenceNumber end) {
  if (end <= range_.end || end - range_.oldest > kMaxMessageCount) return;
  range_.end = end;
  update_summary();
}

std::uint8_t OutboxLog::get_queued_percent() const {
  constexpr std::size_t kUsablePageCount = kOutboxRegion.page_count - kReservedPageCount - 1;
  // The last page is still being filled.
  std::uint32_t page = last_indexed_page_;
  while (page > get_page(log_.get_begin()) &&
         summaries_[(page - 1) % summaries_.size()].end > range_.first_queued) {
    --page;
  }
  return static_cast<std::uint8_t>(
      100 * std::min<std::size_t>(last_indexed_page_ - page, kUsablePageCount) / kUsablePageCount);
}

tl::expected<MessageId, SendError> OutboxLog::append_message(StreamId stream, MessageKind kind,
                                                             ByteView payload, SendTime send_time) {
  const MessageId id{stream, range_.end};
  Record record = encode_message(id, kind, payload, {send_time.low_bits});
  const std::uint32_t page =
      get_page(get_append_position(log_.get_end(), record.payload.size() + kCommitMarkerBytes));
  if (!send_time.is_anchor_optional || page != last_message_page_)
    record = encode_message(id, kind, payload, send_time);
  if (!has_unreserved_space(record.payload.size() + kCommitMarkerBytes))
    return tl::unexpected(SendError::kOutboxFull);
  const auto position = append_record(record, to_underlying(id.sequence));
  if (position) return id;
  return tl::unexpected(position.error() == LogError::kOutcomeUnknown ? SendError::kOutcomeUnknown
                                                                      : SendError::kStorageFailure);
}

std::optional<OutboxMessage> OutboxLog::read_message(SequenceNumber sequence) const {
  const auto record = find_message_record(sequence);
  std::optional<OutboxMessage> message = record ? decode_message(*record) : std::nullopt;
  if (message && sequence < range_.first_queued)
    message->state = read_final_state(*record, sequence);
  return message;
}

OutboxRun OutboxLog::find_run(SequenceNumber begin, SequenceNumber limit) const {
  if (begin < range_.oldest) return {kUnknownStream, std::min(range_.oldest, limit)};
  std::optional<Record> record = find_message_record(begin);
  if (!record) return {kUnknownStream, std::min(gap_.end, limit)};
  OutboxRun run{StreamId{Reader(record->payload).read_u64()}, begin};
  for (; record && run.end < limit; record = log_.find_record(record->get_end())) {
    const std::optional<OutboxMessage> message = decode_message(*record);
    if (!message) continue;
    if (message->id.sequence != run.end || !is_same_series(message->id.stream, run.stream)) break;
    run.end = run.end + 1;
  }
  return run;
}

bool OutboxLog::has_request_tag(RequestTag tag, ReportTagParser parse_tag) const {
  for (auto record = log_.find_record(0); record; record = log_.find_record(record->get_end())) {
    const std::optional<OutboxMessage> message = decode_message(*record);
    if (message && message->kind == MessageKind::kValve && parse_tag(message->payload) == tag)
      return true;
  }
  return false;
}

bool OutboxLog::complete_message(MessageState state) {
  assert(range_.first_queued < range_.end);
  SequenceNumber sequence = range_.first_queued;
  const auto message_record = find_message_record(sequence);
  // One record fails a whole gap.
  if (!message_record && state == MessageState::kFailed)
    sequence = SequenceNumber{to_underlying(gap_.end) - 1};
  if (message_record &&
      log_.read_marker_status(*message_record, to_underlying(sequence)) == kInitialMarkerStatus) {
    return complete_in_marker(*message_record, state);
  }
  Record record = encode_completion({sequence, state});
  const auto position = append_record(record);
  if (position != tl::unexpected(LogError::kFull)) return position.has_value();
  // Failed appends have used up the reserve, and only completions can free a page. Until a later
  // one is written, a restart finds this message queued, as after a corrupt completion.
  range_.first_queued = sequence + 1;
  evict_completed_pages();
  return true;
}

std::optional<SpilledLedger> OutboxLog::read_spilled_ledger(LogPosition position) const {
  const auto record = log_.read_record(std::min(position, spilled_position_));
  if (!record || record->type != RecordType::kSpilledLedger) return std::nullopt;
  Reader reader(record->payload);
  const LogPosition previous_position = reader.read_u64();
  if (previous_position >= record->position) return std::nullopt;
  return SpilledLedger{previous_position, reader.read_buffer<LedgerRecord>()};
}

bool OutboxLog::append_spilled_ledger(const LedgerRecord& ledger) {
  Record record{.type = RecordType::kSpilledLedger};
  Writer(record.payload).write_u64(spilled_position_).write_bytes(ledger);
  return has_unreserved_space(record.payload.size()) && append_record(record);
}

bool OutboxLog::has_unreserved_space(std::size_t payload_bytes) const {
  const bool opens_page = get_append_position(log_.get_end(), payload_bytes) != log_.get_end();
  return log_.get_free_page_count() >= kReservedPageCount + (opens_page ? 1 : 0);
}

bool OutboxLog::complete_in_marker(const Record& record, MessageState state) {
  if (!log_.write_marker_status(record, to_underlying(range_.first_queued),
                                encode_marker_status(state)))
    return false;
  range_.first_queued = range_.first_queued + 1;
  evict_completed_pages();
  return true;
}

tl::expected<LogPosition, LogError> OutboxLog::append_record(
    Record& record, std::optional<std::uint32_t> marker_number) {
  const auto position = log_.append_record(record.type, record.payload, marker_number);
  if (position) {
    record.position = *position;
    index_record(record);
  }
  evict_completed_pages();  // A failed append can have opened a page too.
  return position;
}

void OutboxLog::index_record(const Record& record) {
  for (; last_indexed_page_ < get_page(record.position); ++last_indexed_page_) update_summary();
  if (const auto message = decode_message(record)) {
    range_.end = message->id.sequence + 1;
    last_message_page_ = get_page(record.position);
    if (read_marker_state(record, message->id.sequence) != MessageState::kQueued)
      range_.first_queued = range_.end;
  } else if (record.type == RecordType::kOutboxCompletion) {
    completion_end_ = decode_completion(record).sequence + 1;
    range_.first_queued = std::max(range_.first_queued, completion_end_);
    range_.end = std::max(range_.end, range_.first_queued);
  } else if (record.type == RecordType::kSpilledLedger) {
    spilled_position_ = record.position;
  }
  update_summary();
}

void OutboxLog::update_summary() {
  summaries_[last_indexed_page_ % summaries_.size()] = {completion_end_, range_.end};
}

std::optional<Record> OutboxLog::find_message_record(SequenceNumber sequence) const {
  if (sequence >= range_.end || (sequence >= gap_.begin && sequence < gap_.end))
    return std::nullopt;
  Gap gap{find_summary_value(&PageSummary::end, sequence), range_.end};
  for (auto record = seek_page(&PageSummary::end, sequence); record;
       record = log_.find_record(record->get_end())) {
    const std::optional<OutboxMessage> message = decode_message(*record);
    if (!message) continue;
    if (message->id.sequence == sequence) return record;
    if (message->id.sequence > sequence) {
      gap.end = std::min(gap.end, message->id.sequence);
      break;
    }
    gap.begin = message->id.sequence + 1;
  }
  gap_ = gap;
  return std::nullopt;
}

MessageState OutboxLog::read_marker_state(const Record& record, SequenceNumber sequence) const {
  const auto status = log_.read_marker_status(record, to_underlying(sequence));
  for (const MessageState state :
       {MessageState::kAcknowledged, MessageState::kFailed, MessageState::kUnordered}) {
    if (status && std::popcount(unsigned{*status} ^ encode_marker_status(state)) <= 1) return state;
  }
  return MessageState::kQueued;
}

void OutboxLog::evict_completed_pages() {
  while (log_.get_free_page_count() <= kReservedPageCount) {
    const std::uint32_t page = std::min(get_page(log_.get_begin()), last_indexed_page_);
    const SequenceNumber page_end = summaries_[page % summaries_.size()].end;
    if (page_end > range_.first_queued) return;
    // After a restart, the last completed message proves that the queued ones follow the pump's
    // last.
    if (page_end == range_.first_queued && range_.oldest < page_end && page_end < range_.end)
      return;
    range_.oldest = std::max(range_.oldest, page_end);
    log_.release_pages_before(log_.get_begin() + kFlashPageBytes);
  }
}

std::optional<Record> OutboxLog::seek_page(SequenceNumber PageSummary::*field,
                                           SequenceNumber sequence) const {
  for (std::uint32_t page = get_page(log_.get_begin()); page <= last_indexed_page_; ++page) {
    if (summaries_[page % summaries_.size()].*field > sequence) {
      return log_.find_record(get_page_begin(page));
    }
  }
  return std::nullopt;
}

SequenceNumber OutboxLog::find_summary_value(SequenceNumber PageSummary::*field,
                                             SequenceNumber limit) const {
  SequenceNumber value{};
  for (std::uint32_t page = get_page(log_.get_begin()); page <= last_indexed_page_; ++page) {
    const SequenceNumber next_value = summaries_[page % summaries_.size()].*field;
    if (next_value > limit) break;
    value = next_value;
  }
  return value;
}

MessageState OutboxLog::read_final_state(const Record& record, SequenceNumber sequence) const {
  for (auto later = seek_page(&PageSummary::completion_end, sequence); later;
       later = log_.find_record(later->get_end())) {
    if (later->type != RecordType::kOutboxCompletion) continue;
    const Completion completion = decode_completion(*later);
    // It replaces a state in the marker, whose write had failed.
    if (completion.sequence == sequence) return completion.state;
    if (completion.sequence > sequence) break;
  }
  const MessageState state = read_marker_state(record, sequence);
  return state == MessageState::kQueued ? MessageState::kUnknown : state;
}

}  // namespace fieldmesh
