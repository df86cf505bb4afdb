// A controller's durable outbox, inbox and valve state.
#pragma once

#include <algorithm>
#include <optional>
#include <tl/expected.hpp>

#include "core/transport/pump_history.h"
#include "core/transport/request_tag.h"
#include "core/transport/stream_clock.h"
#include "core/transport/stream_control.h"
#include "core/transport/stream_series.h"

namespace fieldmesh {

/// Outbox sequence numbers are consecutive and continue across boots, whatever the stream.
/// oldest <= first_queued <= end.
struct OutboxRange {
  SequenceNumber oldest{};  // Completed messages are kept, to refill a pump that lost its disk.
  SequenceNumber first_queued{};  // Every earlier message is completed.
  SequenceNumber end{};           // The sequence number of the next appended message.
};

/// One message in this many has a TimeAnchor, which bounds the search for one. So has the first
/// message of each flash page, because eviction takes the earlier ones.
inline constexpr std::uint32_t kTimeAnchorInterval = 16;

struct SendTime {
  /// See truncate_send_time().
  std::uint16_t low_bits = 0;
  std::optional<TimeAnchor> anchor;
  /// The store omits `anchor` unless the message is the first of its page.
  bool is_anchor_optional = false;
};

struct OutboxMessage {
  MessageId id;
  MessageKind kind{};
  MessageState state = MessageState::kQueued;
  Payload payload;
  /// Empty in a message that version 0.1.0 appended.
  std::optional<SendTime> send_time;
};

/// Consecutive messages that are intact and of one series, or that are all evicted or corrupt.
struct OutboxRun {
  /// The stream of the first message, or kUnknownStream.
  StreamId stream{};
  SequenceNumber end{};
};

/// The marks of the recent streams, oldest first. Only the last stream is open.
using InboxMarks = StaticVector<InboxMark, kInboxMarkCount>;

/// Makes `position` the last mark. If `marks` is full, it evicts the oldest mark other than the one
/// with the greatest stream id, which therefore exceeds the id of every evicted stream.
inline void move_last_mark(InboxMarks& marks, MessageId position) {
  if (!marks.empty() && marks[marks.size() - 1].stream == position.stream) {
    marks[marks.size() - 1].sequence = position.sequence;
    return;
  }
  if (marks.full()) {
    const bool is_oldest_greatest = std::max_element(marks.begin(), marks.end()) == marks.begin();
    marks.erase(marks.begin() + (is_oldest_greatest ? 1 : 0));
  }
  marks.push_back({position, position.sequence});
}

/// Opaque to the store; empty on a new disk.
using ValveRecord = ByteBuffer<24>;
/// Opaque to the store. See HolderLedger, SeriesHistory and SettingsReceiver.
using LedgerRecord = ByteBuffer<250>;
enum class LedgerKind : std::uint8_t { kHolders, kSeries, kSettings };

/// Old entries of the HolderLedger, which the outbox keeps as long as its earlier messages.
struct SpilledLedger {
  static constexpr std::uint64_t kNewest = UINT64_MAX;

  /// The position of the record before this one.
  std::uint64_t previous_position = 0;
  LedgerRecord record;
};
inline constexpr std::size_t kMaxSpilledLedgerBytes =
    LedgerRecord::capacity() - sizeof(std::uint64_t);

/// Unless stated otherwise, a write is atomic and is durable when it returns. A write that returns
/// false or an error leaves the state that the other methods report unchanged.
class MessageStore {
 public:
  /// Does not read flash.
  virtual OutboxRange get_outbox_range() const = 0;
  /// The share of the outbox that queued messages take. Does not read flash.
  virtual std::uint8_t get_outbox_percent() const = 0;
  /// Appends the message {stream, get_outbox_range().end}. It may evict the oldest completed
  /// messages, never a queued one or its predecessor. The error is kOutboxFull, kStorageFailure, or
  /// kOutcomeUnknown if the next boot may find the message.
  [[nodiscard]] virtual tl::expected<MessageId, SendError> append_outbox(StreamId stream,
                                                                         MessageKind kind,
                                                                         ByteView payload,
                                                                         SendTime send_time) = 0;
  /// Returns nullopt if `sequence` is out of range or its record is corrupt.
  virtual std::optional<OutboxMessage> read_outbox(SequenceNumber sequence) const = 0;
  /// Returns the run from `begin` on, up to `limit`. Requires begin < limit <= the log's end.
  virtual OutboxRun find_outbox_run(SequenceNumber begin, SequenceNumber limit) const = 0;
  /// Gives the first queued message its final `state`, even when the outbox is full. kFailed for a
  /// corrupt message also completes the corrupt ones after it. After a failure, the next boot may
  /// find the message completed.
  [[nodiscard]] virtual bool complete_outbox(MessageState state) = 0;

  virtual const InboxMarks& get_inbox_marks() const = 0;
  /// Returns true once what the boot has loaded is known to be durable. A host can load the write
  /// of a failed sync from its cache.
  [[nodiscard]] virtual bool sync_loaded_state() = 0;
  [[nodiscard]] virtual bool save_inbox_marks(const InboxMarks& marks) = 0;
  /// The pump has had `position` acknowledged. If the mark of its stream is earlier, the flash has
  /// lost messages: their cursors are then used up, so that a reader sees them missing.
  virtual void skip_lost_messages(MessageId position) = 0;
  /// Appends a message at the next cursor. For an application message, the same atomic write
  /// increments the sequence number of the last mark, which equals `id`. It may evict the oldest
  /// valve messages and released application messages, and fails if that leaves no room. It works
  /// when the outbox is full.
  [[nodiscard]] virtual bool append_inbox(NodeId source, MessageId id, MessageKind kind,
                                          ByteView payload) = 0;
  /// As append_inbox() for MessageKind::kApplication, and stores `tag` in the same write.
  [[nodiscard]] virtual bool append_tagged_inbox(NodeId source, MessageId id, MessageTag tag,
                                                 ByteView payload) = 0;
  /// True if the inbox still holds a message with `tag`. It scans the flash.
  virtual bool has_message_tag(MessageTag tag) const = 0;
  /// Returns the first message still held after `cursor`.
  virtual std::optional<InboxMessage> read_inbox(InboxCursor cursor) const = 0;
  /// As in Node.
  virtual void release_inbox(InboxCursor cursor) = 0;
  /// Does not read flash.
  virtual InboxCursor get_last_inbox_cursor() const = 0;

  /// True if `tag` is among the last kRequestTagCount of the valve messages, or either log still
  /// holds a valve message with it.
  virtual bool has_request_tag(RequestTag tag, ReportTagParser parse_tag) const = 0;
  /// Makes has_request_tag() true for `tag`, without a message.
  [[nodiscard]] virtual bool save_request_tag(RequestTag tag) = 0;
  virtual const ValveRecord& get_valve_record() const = 0;
  [[nodiscard]] virtual bool save_valve_record(const ValveRecord& record) = 0;

  virtual std::uint16_t get_boot_count() const = 0;

  /// Returns the last intact one. It scans the flash.
  virtual std::optional<LedgerRecord> read_ledger_record(LedgerKind kind) const = 0;
  /// After a failure, read_ledger_record() returns either record.
  [[nodiscard]] virtual bool save_ledger_record(LedgerKind kind, const LedgerRecord& record) = 0;
  /// `position` is SpilledLedger::kNewest or a `previous_position`. Returns nullopt if that record
  /// is evicted or corrupt.
  virtual std::optional<SpilledLedger> read_spilled_ledger(std::uint64_t position) const = 0;
  /// `record` has at most kMaxSpilledLedgerBytes. Fails if the outbox is full.
  [[nodiscard]] virtual bool append_spilled_ledger(const LedgerRecord& record) = 0;

  virtual const PumpHistory& get_pump_history() const = 0;
  [[nodiscard]] virtual bool save_pump_history(const PumpHistory& history) = 0;

 protected:
  ~MessageStore() = default;
};

}  // namespace fieldmesh
