#pragma once

#include "core/transport/message_store.h"
#include "core/transport/session_handshake.h"
#include "core/transport/stream_control.h"
#include "core/transport/transport_context.h"

namespace fieldmesh {

/// A controller's log of sent messages, with a head: the oldest message that the pump's disk is not
/// known to hold. The head moves back over acknowledged messages if the pump has lost them,
/// except those that another unrevoked pump has acknowledged.
class Outbox {
 public:
  Outbox(const TransportContext& context, MessageStore& store);

  [[nodiscard]] tl::expected<MessageId, SendError> append_message(MessageKind kind,
                                                                  ByteView payload);
  MessageState get_message_state(MessageId id) const;
  std::size_t get_queued_count() const;
  /// The stream that messages are appended to.
  StreamId get_stream() const { return stream_; }

  /// The id of the message at the head, or of the next appended one if the backlog is empty.
  MessageId get_head() const { return head_; }
  /// The number of messages from the head to the end of the log.
  std::size_t get_backlog_count() const { return store_.get_outbox_range().end - head_.sequence; }
  /// Returns the message `offset` after the head, if it is in the head's stream.
  std::optional<OutboxMessage> read_message(std::size_t offset) const;

  /// True if the head was certainly sent after every ordered message on the pump's disk.
  bool is_head_ordered() const;
  /// See StreamRequest::follows_gap.
  bool has_gap_before_head() const;
  /// See UpHeader::is_fresh.
  bool is_fresh(SequenceNumber sequence) const {
    return sequence >= fresh_begin_ && last_append_time_ == to_uptime(context_.clock.get_time());
  }
  StreamClock get_head_clock() const { return get_message_clock(head_); }
  StreamClock get_message_clock(MessageId id) const;
  /// Sets StreamClock::origin of this boot.
  void set_clock_origin(PumpTime origin) { clock_origin_ = origin; }
  bool is_head_of_this_boot() const { return head_.sequence >= end_at_boot_; }

  /// The pump of the last session, in any boot.
  NodeId get_recorded_pump() const;
  /// True if only other pumps can have opened a command stream on this disk after `anchor`.
  bool is_anchor_current(StreamId anchor) const;
  /// Must succeed before the current pump settles a message or replaces `command_stream`. It also
  /// records a first pump, so that a new identity file with another pump counts as a move.
  [[nodiscard]] bool record_pump(StreamId command_stream);
  bool has_moved() const { return store_.get_pump_history().size() > 1; }
  /// Returns how many intervals of the PumpHistory belong to revoked pumps.
  std::size_t count_revoked_intervals() const;
  /// Returns the first message at or after `sequence` that a revoked pump has acknowledged, or a
  /// pump that the PumpHistory has evicted. Requires has_moved().
  std::optional<OutboxMessage> find_backfill_message(SequenceNumber sequence) const;
  /// True while the head is at a settled message.
  bool is_refilling() const { return head_.sequence < store_.get_outbox_range().first_queued; }

  /// Moves the head to just after `offer.last_stored`, or to the oldest message if the log does not
  /// have that one. It never skips a queued message.
  void start_session(const SessionOffer& offer);
  /// Moves the head to the first message at or after `sequence` that can be sent.
  void seek_to(SequenceNumber sequence);
  /// Moves the head past the messages that `status` settles, and returns their number.
  std::size_t apply_status(const StreamStatus& status);
  /// True if a failed flash write has left a message before the head queued.
  bool has_unsettled_message() const {
    return store_.get_outbox_range().first_queued < head_.sequence;
  }
  void fail_queued_messages();

 private:
  bool is_sendable(const OutboxMessage& message) const;
  void start_stream();
  /// Returns the message of the stream of `id` that is nearest to `id`. May read every record.
  std::optional<SequenceNumber> find_in_stream(MessageId id) const;
  /// Expands the send time of `id` from an anchor in its stream. May read every record.
  std::optional<TimeAnchor> expand_message_time(MessageId id) const;
  /// Does nothing unless `sequence` is the first queued message.
  void settle_message(SequenceNumber sequence, MessageState state);

  const TransportContext& context_;
  MessageStore& store_;
  StreamId stream_;
  SequenceNumber end_at_boot_;
  MessageId head_;
  Uptime last_append_time_{};
  /// The first message that was appended at `last_append_time_`.
  SequenceNumber fresh_begin_ = end_at_boot_;
  PumpTime clock_origin_{};
  /// That of the last TimeAnchor in `stream_`.
  std::optional<PumpTime> stored_origin_;
  /// The messages from here on are known to follow the pump's last ordered message.
  SequenceNumber ordered_begin_{};
  /// Just after SessionOffer::opened_at. Only equality is tested, so the pump's clock may be wrong.
  PumpTime session_time_{};
};

}  // namespace fieldmesh
