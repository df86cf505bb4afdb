#include "core/transport/outbox_log.h"

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kSparePageCount = 1;
/// Messages leave these pages free for settlements. A settlement is smaller than any message, so
/// settling the messages of the oldest page always takes less space than it frees.
constexpr std::size_t kReservedPageCount = 2;
/// Above any real count. It bounds the work that records with implausible numbers can cause.
constexpr std::uint32_t kMaxMessageCount =
    kOutboxRegion.page_count * kPageCapacityBytes / get_record_bytes(sizeof(StreamId));
/// A message's kind byte has these flags, then the top 4 bits of its send time, then the kind.
constexpr std::uint8_t kHasSendTime = 0x80;
constexpr std::uint8_t kHasTimeAnchor = 0x40;
constexpr std::uint8_t kKindCount = 4;

struct Settlement {
  SequenceNumber sequence;
  MessageState state;
  PumpTime boot_time;
};

Record encode_settlement(const Settlement& settlement) {
  Record record{.type = RecordType::kOutboxSettlement};
  Writer writer(record.payload);
  writer.write_u32(to_underlying(settlement.sequence)).write_u8(to_underlying(settlement.state));
  writer.write_bytes(encode_pump_time(settlement.boot_time));
  return record;
}

Settlement decode_settlement(const Record& record) {
  Reader reader(record.payload);
  const SequenceNumber sequence{reader.read_u32()};
  const MessageState state{reader.read_u8()};
  const bool is_final = state > MessageState::kQueued && state <= MessageState::kUnordered;
  return {sequence, is_final ? state : MessageState::kUnknown, read_pump_time(reader)};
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
  for (auto record = log_.find_record(0); record; record = log_.find_record(record->get_end())) {
    if (const auto message = decode_message(*record); message && !oldest) {
      oldest = message->id.sequence;
    }
    index_record(*record);
  }
  const SequenceNumber lowest{std::max(to_underlying(range_.end), kMaxMessageCount) -
                              kMaxMessageCount};
  range_.oldest = std::clamp(oldest.value_or(range_.end), lowest, range_.end);
  range_.first_queued = std::clamp(range_.first_queued, range_.oldest, range_.end);
  evict_settled_pages();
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
  Record record = encode_message(id, kind, payload, send_time);
  const bool opens_page =
      get_append_position(log_.get_end(), record.payload.size()) != log_.get_end();
  if (log_.get_free_page_count() < kReservedPageCount + (opens_page ? 1 : 0)) {
    return tl::unexpected(SendError::kOutboxFull);
  }
  if (!append_record(record)) return tl::unexpected(SendError::kStorageFailure);
  return id;
}

std::optional<OutboxMessage> OutboxLog::read_message(SequenceNumber sequence) const {
  for (auto record = seek_page(&PageSummary::end, sequence); record;
       record = log_.find_record(record->get_end())) {
    std::optional<OutboxMessage> message = decode_message(*record);
    if (!message || message->id.sequence < sequence) continue;
    if (message->id.sequence > sequence) break;
    if (sequence < range_.first_queued) load_settlement(*message);
    return message;
  }
  return std::nullopt;
}

bool OutboxLog::settle_message(MessageState state, PumpTime boot_time) {
  assert(range_.first_queued < range_.end);
  Record record = encode_settlement({range_.first_queued, state, boot_time});
  return append_record(record);
}

bool OutboxLog::append_record(Record& record) {
  const auto position = log_.append_record(record.type, record.payload);
  if (position) {
    record.position = *position;
    index_record(record);
  }
  evict_settled_pages();  // A failed append can have opened a page too.
  return position.has_value();
}

void OutboxLog::index_record(const Record& record) {
  const auto update_summary = [this] {
    summaries_[last_indexed_page_ % summaries_.size()] = {range_.first_queued, range_.end};
  };
  for (; last_indexed_page_ < get_page(record.position); ++last_indexed_page_) update_summary();
  if (const auto message = decode_message(record)) {
    range_.end = message->id.sequence + 1;
  } else if (record.type == RecordType::kOutboxSettlement) {
    range_.first_queued = decode_settlement(record).sequence + 1;
    range_.end = std::max(range_.end, range_.first_queued);
  }
  update_summary();
}

void OutboxLog::evict_settled_pages() {
  while (log_.get_free_page_count() <= kReservedPageCount) {
    const std::uint32_t page = std::min(get_page(log_.get_begin()), last_indexed_page_);
    const SequenceNumber page_end = summaries_[page % summaries_.size()].end;
    if (page_end > range_.first_queued) return;
    // After a restart, the last settled message proves that the queued ones follow the pump's last.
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

void OutboxLog::load_settlement(OutboxMessage& message) const {
  const SequenceNumber sequence = message.id.sequence;
  message.state = MessageState::kUnknown;
  for (auto record = seek_page(&PageSummary::first_queued, sequence); record;
       record = log_.find_record(record->get_end())) {
    if (record->type != RecordType::kOutboxSettlement) continue;
    const Settlement settlement = decode_settlement(*record);
    if (settlement.sequence == sequence) {
      message.state = settlement.state;
      message.boot_time = settlement.boot_time;
    }
    if (settlement.sequence >= sequence) return;
  }
}

}  // namespace fieldmesh
