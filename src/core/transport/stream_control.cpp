#include "core/transport/stream_control.h"

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint16_t kHasStatus = 0x01;
constexpr std::uint16_t kHasClosedEnd = 0x02;
constexpr std::uint16_t kHasRequest = 0x04;
constexpr std::uint16_t kHasAnchor = 0x08;
constexpr std::uint16_t kAcceptsReceipt = 0x10;
constexpr std::uint16_t kIsUnordered = 0x20;
constexpr std::uint16_t kHasValveVersion = 0x80;
constexpr std::uint16_t kIsRefill = 0x100;
constexpr std::uint16_t kHasClock = 0x200;
constexpr std::uint16_t kHasReport = 0x400;
constexpr std::uint16_t kIsPing = 0x800;
constexpr std::uint16_t kHasBackfillQuery = 0x1000;
constexpr std::uint16_t kHasBackfillAnswer = 0x2000;
constexpr std::uint16_t kHasDisk = 0x4000;

constexpr unsigned kIsRefillQuery = 0x01;
constexpr unsigned kIsFirstQuery = 0x02;
constexpr unsigned kOffersMessages = 0x04;
constexpr unsigned kIsOrphanQuery = 0x08;
constexpr unsigned kHasSuccessor = 0x10;
constexpr unsigned kHasRevokedHolder = 0x20;

ByteBuffer<21> encode_backfill_query(const BackfillQuery& query) {
  ByteBuffer<21> bytes;
  Writer(bytes)
      .write_u32(to_underlying(query.begin))
      .write_bytes(encode_message_range({query.first, query.end}))
      .write_u8(static_cast<std::uint8_t>(
          (query.is_refill ? kIsRefillQuery : 0) | (query.is_first ? kIsFirstQuery : 0) |
          (query.offers_messages ? kOffersMessages : 0) | (query.is_orphan ? kIsOrphanQuery : 0) |
          (query.has_successor ? kHasSuccessor : 0) |
          (query.has_revoked_holder ? kHasRevokedHolder : 0)));
  return bytes;
}

BackfillQuery read_backfill_query(Reader& reader) {
  const SequenceNumber begin{reader.read_u32()};
  const auto [first, end] = read_message_range(reader);
  const std::uint8_t flags = reader.read_u8();
  return {.begin = begin,
          .first = first,
          .end = end,
          .is_refill = (flags & kIsRefillQuery) != 0,
          .is_first = (flags & kIsFirstQuery) != 0,
          .offers_messages = (flags & kOffersMessages) != 0,
          .is_orphan = (flags & kIsOrphanQuery) != 0,
          .has_successor = (flags & kHasSuccessor) != 0,
          .has_revoked_holder = (flags & kHasRevokedHolder) != 0};
}

}  // namespace

MessageState StreamBounds::get_message_state(SequenceNumber sequence) const {
  if (sequence < begin) return MessageState::kFailed;
  return sequence < ordered_end ? MessageState::kAcknowledged : MessageState::kUnordered;
}

ByteBuffer<8> encode_stream_bounds(StreamBounds bounds) {
  ByteBuffer<8> bytes;
  Writer(bytes).write_u32(to_underlying(bounds.begin)).write_u32(to_underlying(bounds.ordered_end));
  return bytes;
}

StreamBounds read_stream_bounds(Reader& reader) {
  return {SequenceNumber{reader.read_u32()}, SequenceNumber{reader.read_u32()}};
}

ByteBuffer<16> encode_message_range(MessageRange range) {
  ByteBuffer<16> bytes;
  Writer(bytes).write_bytes(encode_message_id(range.first)).write_u32(to_underlying(range.end));
  return bytes;
}

MessageRange read_message_range(Reader& reader) {
  return {read_message_id(reader), SequenceNumber{reader.read_u32()}};
}

ByteBuffer<20> encode_disk_state(const DiskState& disk) {
  ByteBuffer<20> bytes;
  Writer(bytes)
      .write_u32(to_underlying(disk.id))
      .write_u32(disk.boot_id)
      .write_u32(to_underlying(disk.boot_begin))
      .write_u32(disk.copy_id)
      .write_u32(to_underlying(disk.copy_begin));
  return bytes;
}

DiskState read_disk_state(Reader& reader) {
  return {DiskId{reader.read_u32()}, reader.read_u32(), SequenceNumber{reader.read_u32()},
          reader.read_u32(), SequenceNumber{reader.read_u32()}};
}

MessageState StreamStatus::get_message_state(MessageId id) const {
  const auto is_before = [id](MessageId end) { return id.stream == end.stream && id < end; };
  if (is_before(position)) return open_bounds.get_message_state(id.sequence);
  if (closed_end && is_before(*closed_end)) return closed_bounds.get_message_state(id.sequence);
  return MessageState::kQueued;
}

Payload encode_stream_control(const StreamControl& control) {
  Payload bytes;
  Writer writer(bytes);
  std::uint16_t flags = control.accepts_receipt ? kAcceptsReceipt : 0;
  if (control.is_ping) flags |= kIsPing;
  writer.write_u16(0);
  if (const auto& status = control.status) {
    flags |= kHasStatus;
    writer.write_bytes(encode_message_id(status->position))
        .write_u32(status->echo)
        .write_bytes(encode_stream_bounds(status->open_bounds));
    if (status->closed_end) {
      flags |= kHasClosedEnd;
      writer.write_bytes(encode_message_id(*status->closed_end))
          .write_bytes(encode_stream_bounds(status->closed_bounds));
    }
  }
  if (const auto& request = control.request) {
    flags |= kHasRequest;
    if (request->is_unordered) flags |= kIsUnordered;
    if (request->is_refill) flags |= kIsRefill;
    writer.write_bytes(encode_message_id(request->first))
        .write_bytes(encode_message_id(request->expected_position));
    if (request->is_unordered) writer.write_bytes(encode_pump_time(request->earliest_send_time));
    if (request->anchor) {
      flags |= kHasAnchor;
      writer.write_u64(to_underlying(*request->anchor));
    }
  }
  if (control.closed_valve_version) {
    flags |= kHasValveVersion;
    writer.write_bytes(encode_valve_version(*control.closed_valve_version));
  }
  if (const auto& clock = control.clock) {
    flags |= kHasClock;
    writer.write_u32(clock->head_time.count())
        .write_bytes(encode_pump_time(clock->origin))
        .write_bytes(encode_instant(clock->now));
  }
  if (control.report) {
    flags |= kHasReport;
    writer.write_bytes(encode_device_report(*control.report));
  }
  if (control.backfill_query) {
    flags |= kHasBackfillQuery;
    writer.write_bytes(encode_backfill_query(*control.backfill_query));
  }
  if (const auto& answer = control.backfill_answer) {
    flags |= kHasBackfillAnswer;
    writer.write_bytes(encode_message_range(answer->stored))
        .write_u8(answer->state == MessageState::kUnordered)
        .write_u16(answer->echo);
  }
  if (control.disk) {
    flags |= kHasDisk;
    writer.write_bytes(encode_disk_state(*control.disk))
        .write_u8(to_underlying(control.orphan_coverage));
  }
  std::ranges::copy(encode_integer<2>(flags), bytes.begin());
  return bytes;
}

std::optional<StreamControl> parse_stream_control(ByteView bytes) {
  Reader reader(bytes);
  const std::uint16_t flags = reader.read_u16();
  StreamControl control{.accepts_receipt = (flags & kAcceptsReceipt) != 0,
                        .is_ping = (flags & kIsPing) != 0};
  if (flags & kHasStatus) {
    control.status = StreamStatus{read_message_id(reader), reader.read_u32()};
    control.status->open_bounds = read_stream_bounds(reader);
    if (flags & kHasClosedEnd) {
      control.status->closed_end = read_message_id(reader);
      control.status->closed_bounds = read_stream_bounds(reader);
    }
  }
  if (flags & kHasRequest) {
    control.request = StreamRequest{read_message_id(reader), read_message_id(reader)};
    control.request->is_unordered = (flags & kIsUnordered) != 0;
    control.request->is_refill = (flags & kIsRefill) != 0;
    if (flags & kIsUnordered) control.request->earliest_send_time = read_pump_time(reader);
    if (flags & kHasAnchor) control.request->anchor = StreamId{reader.read_u64()};
  }
  if (flags & kHasValveVersion) control.closed_valve_version = read_valve_version(reader);
  if (flags & kHasClock) {
    control.clock =
        StreamClock{Uptime{reader.read_u32()}, read_pump_time(reader), read_instant(reader)};
  }
  if (flags & kHasReport) control.report = read_device_report(reader);
  if (flags & kHasBackfillQuery) control.backfill_query = read_backfill_query(reader);
  if (flags & kHasBackfillAnswer) {
    control.backfill_answer = BackfillAnswer{
        read_message_range(reader),
        reader.read_u8() != 0 ? MessageState::kUnordered : MessageState::kAcknowledged,
        reader.read_u16()};
  }
  if (flags & kHasDisk) {
    control.disk = read_disk_state(reader);
    control.orphan_coverage = OrphanCoverage{reader.read_u8()};
  }
  if (!reader.is_complete()) return std::nullopt;
  return control;
}

}  // namespace fieldmesh
