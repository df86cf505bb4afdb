// The payload of control segments, with which a sender moves a receiver to another stream.
//
// A receiver has one position: the id of the only message that it will store next. A request moves
// the position by compare-and-swap and closes the stream that it leaves. A closed stream reopens
// only from its end on, so no request causes a duplicate.
#pragma once

#include <optional>

#include "core/base/time.h"
#include "core/transport/device_report.h"
#include "core/transport/stream_clock.h"
#include "core/transport/valve_version.h"
#include "core/wire/codec.h"

namespace fieldmesh {

struct StreamRequest {
  /// The oldest message that the sender still has to deliver, or else the id of its next message.
  MessageId first;
  MessageId expected_position;
  /// Set by a pump if the controller may have closed the stream of `first`: the last stream that
  /// the pump's disk knows to have been opened. If it is still open at the controller, `first`
  /// follows it.
  std::optional<StreamId> anchor;
  /// Set by a controller if the stream may be older than a message that the pump has stored. The
  /// pump then stores the rest of the stream as MessageKind::kUnordered.
  bool is_unordered = false;
  /// Set by a controller if this pump has acknowledged `first` before.
  bool is_refill = false;
  /// With `is_unordered`, if the log has evicted the sequence number of the pump's last ordered
  /// message: a time at or after which `first` was sent. Otherwise zero.
  PumpTime earliest_send_time{};

  /// True if a receiver at `position` must move to `first`, unless that is in a closed stream.
  bool is_applicable(MessageId position) const {
    return position == expected_position &&
           (first.stream != position.stream || first.sequence > position.sequence);
  }
};

/// How a receiver has stored the messages before its position in one stream.
struct StreamBounds {
  /// Earlier messages may have been skipped, so they are not acknowledged.
  SequenceNumber begin{};
  /// Messages from here on are stored as MessageKind::kUnordered.
  SequenceNumber ordered_end{UINT32_MAX};

  MessageState get_message_state(SequenceNumber sequence) const;
  bool operator==(const StreamBounds&) const = default;
};

ByteBuffer<8> encode_stream_bounds(StreamBounds bounds);
StreamBounds read_stream_bounds(Reader& reader);

/// The messages of one stream from `first` to just before `end`.
struct MessageRange {
  MessageId first;
  SequenceNumber end{};

  bool contains_message(MessageId id) const {
    return id.stream == first.stream && id.sequence >= first.sequence && id.sequence < end;
  }
  bool operator==(const MessageRange&) const = default;
};

ByteBuffer<16> encode_message_range(MessageRange range);
MessageRange read_message_range(Reader& reader);

/// A receiver's durable state.
struct StreamStatus {
  MessageId position;
  /// UpHeader::counter or DownHeader::timestamp of the latest segment received; 0 if none is new.
  std::uint32_t echo = 0;
  /// Set if the requested stream is closed: it holds the messages before this id, and no others.
  std::optional<MessageId> closed_end;
  /// Of the stream of `position`, and of that of `closed_end`.
  StreamBounds open_bounds;
  StreamBounds closed_bounds;

  /// Returns kQueued unless the receiver has passed the message `id`.
  MessageState get_message_state(MessageId id) const;
};

/// Names a controller's sequence numbers. It is random for each empty disk; a copy has the same.
enum class DiskId : std::uint32_t {};

constexpr DiskId make_disk_id(std::uint32_t random_bits, bool has_messages) {
  return DiskId{random_bits << 2U | 2U | (has_messages ? 1U : 0U)};
}
/// True if the disk already had messages when it got the id, so a pump may hold some of them.
constexpr bool is_younger_than_log(DiskId id) { return to_underlying(id) % 2 == 1; }

/// The disk that a controller has booted from.
struct DiskState {
  DiskId id{};
  /// Random for each boot.
  std::uint32_t boot_id = 0;
  /// The sequence number of the first message of this boot.
  SequenceNumber boot_begin{};
  /// From the host. It differs between a disk and each copy of it.
  std::uint32_t copy_id = 0;
  /// The sequence number of the first message that only this copy has.
  SequenceNumber copy_begin{};
};

ByteBuffer<20> encode_disk_state(const DiskState& disk);
DiskState read_disk_state(Reader& reader);

/// What a controller's disk knows about the messages that a pump has had from its other disks.
enum class OrphanCoverage : std::uint8_t {
  /// It has all their ranges.
  kComplete,
  /// It has never had a session with this pump, which is not its first, provisioned or former one.
  kUnlikely,
  /// It has never had a session with this pump. So does the first disk of a new controller.
  kUnknown,
  /// It has had a session with this pump, but lacks some of its ranges.
  kIncomplete,
};

/// The pump is responsible for the messages from `begin` to just before `end`. The controller no
/// longer holds those before `first`, which may be at or after `end`.
struct BackfillQuery {
  SequenceNumber begin{};
  MessageId first;
  SequenceNumber end{};
  /// This pump has acknowledged them before.
  bool is_refill = false;
  /// It starts an audit, so it replaces the ranges of earlier ones.
  bool is_first = false;
  /// If the pump lacks `first`, the controller will send it and its successors.
  bool offers_messages = true;
  /// The messages are from another disk of the controller, which the pump names in place of the
  /// stream of `first`. A pump sends such a query too, for the controller to store.
  bool is_orphan = false;
  /// The audit has yet to state further ranges.
  bool has_successor = false;
  /// This pump has yet to store or count some of a revoked pump's messages, or this range has an
  /// unknown holder.
  bool has_revoked_holder = false;

  MessageRange get_range() const { return {{first.stream, begin}, end}; }
};

/// A controller stores this many, for all pumps together.
inline constexpr std::size_t kMaxOrphanRangeCount = 13;

constexpr BackfillQuery make_orphan_query(MessageRange range, bool is_refill = false) {
  return {.begin = range.first.sequence,
          .first = {range.first.stream, range.end},
          .end = range.end,
          .is_refill = is_refill,
          .offers_messages = false,
          .is_orphan = true};
}

struct BackfillAnswer {
  /// What the pump holds from the queried or backfilled message on.
  MessageRange stored;
  /// How the first of those is stored: kAcknowledged or kUnordered.
  MessageState state = MessageState::kAcknowledged;
  /// UpHeader::counter of the query or message.
  std::uint16_t echo = 0;
};

struct StreamControl {
  std::optional<StreamStatus> status;
  std::optional<StreamRequest> request;
  /// No message waits for the request, so a pump may confirm it with a receipt, which is cheaper.
  /// Without a request, it asks the pump to confirm the report, which sets it in its answer.
  bool accepts_receipt = false;
  /// With a controller's status, if its valve is closed. It saves the pump a query in each session.
  std::optional<ValveVersion> closed_valve_version;
  /// From a controller: that of the stream of its outbox's head. From a pump: the origin of the
  /// stream of its position.
  std::optional<StreamClock> clock;
  std::optional<DeviceReport> report;
  /// From a pump: asks for a PingReply.
  bool is_ping = false;
  /// With a controller's request or query. With a pump's query: the disk that the query is meant
  /// for.
  std::optional<DiskState> disk;
  /// With a controller's `disk`.
  OrphanCoverage orphan_coverage{};
  /// `clock` then belongs to its message `first`. With a `request`, it only states the range of a
  /// refill, and gets no answer.
  std::optional<BackfillQuery> backfill_query;
  std::optional<BackfillAnswer> backfill_answer;
};

Payload encode_stream_control(const StreamControl& control);
[[nodiscard]] std::optional<StreamControl> parse_stream_control(ByteView bytes);

}  // namespace fieldmesh
