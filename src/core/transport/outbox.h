#pragma once

#include <utility>

#include "core/transport/holder_ledger.h"
#include "core/transport/series_history.h"
#include "core/transport/transport_context.h"

namespace fieldmesh {

/// A controller's log of sent messages, with their send times and holders. It decides nothing about
/// what a pump gets: it lists what it has, and records what a pump acknowledges.
class Outbox {
 public:
  Outbox(const TransportContext& context, MessageStore& store);

  [[nodiscard]] tl::expected<MessageId, SendError> append_message(MessageKind kind,
                                                                  ByteView payload);
  MessageState get_message_state(MessageId id) const;
  OutboxRange get_range() const { return store_.get_outbox_range(); }
  std::size_t get_queued_count() const { return get_range().end - get_range().first_queued; }
  /// The stream that messages are appended to.
  StreamId get_stream() const { return stream_; }
  /// Random, and never 0.
  std::uint32_t get_boot_id() const { return boot_id_; }
  std::optional<OutboxMessage> read_message(SequenceNumber sequence) const {
    return store_.read_outbox(sequence);
  }

  /// Returns the sequence number at which a session's first page may begin.
  SequenceNumber find_resume_sequence(const ResumePoint& point) const;
  /// True if `id` is before the log, and the log has had its series.
  bool has_evicted_series(MessageId id) const {
    return id.sequence < get_range().oldest && history_.contains_series(id.stream);
  }
  /// Returns as many entries from `begin` on as take `max_entry_bytes`, for `pump_id`.
  InventoryPage list_page(NodeId pump_id, SequenceNumber begin, std::size_t max_entry_bytes) const;
  /// Records what `request` acknowledges. Returns false if a queued message before its position
  /// stays queued, because a write has failed.
  [[nodiscard]] bool apply_request(NodeId pump_id, const RangeRequest& request);
  /// `pump_id` may need the messages from `sequence` on. `is_rollback` if it has acknowledged them.
  void rewind_pump(NodeId pump_id, SequenceNumber sequence, bool is_rollback);
  /// The current pump needs no message before this one.
  SequenceNumber get_pump_position() const { return pump_position_; }
  /// The end of the acknowledged messages that the current pump is fetching again, or 0.
  SequenceNumber get_refill_end() const { return refill_end_; }
  /// True, once, if a corrupt message of a former pump has failed. Only that pump can count it.
  [[nodiscard]] bool take_foreign_failure() { return std::exchange(has_foreign_failure_, false); }
  void fail_queued_messages();
  const HolderLedger& get_ledger() const { return ledger_; }

  /// See UpHeader::is_fresh.
  bool is_fresh(SequenceNumber sequence) const {
    return sequence >= fresh_begin_ && last_append_time_ == to_uptime(context_.clock.get_time());
  }
  bool is_of_this_boot(SequenceNumber sequence) const { return sequence >= end_at_boot_; }
  /// See ClockSample::origin.
  PumpTime get_clock_origin() const { return clock_origin_; }
  void set_clock_origin(PumpTime origin);

  /// The pump that the controller is assigned to.
  NodeId get_pump_id() const { return context_.pump_id; }
  /// The standby that gets the queued messages too, or kNoNode.
  NodeId get_standby_id() const { return standby_id_; }
  void set_standby_id(NodeId pump_id) { standby_id_ = pump_id; }
  /// The pump of the last session, in any boot.
  NodeId get_recorded_pump() const;
  /// Returns the present pump's PumpInterval::command_stream_bits, or 0 if it has opened no stream
  /// on this disk. Empty if that pump has opened `command_stream` since the last move, or if the
  /// history may lack it.
  std::optional<std::uint32_t> find_departure_bits(StreamId command_stream) const;
  /// Must succeed before the current pump completes a message or replaces `command_stream`. It also
  /// records a first pump, so that a new identity file with another pump counts as a move.
  [[nodiscard]] bool record_pump(StreamId command_stream);

 private:
  void start_stream(StreamId stream);
  /// `id` is the first message of its stream.
  void record_previous_series(MessageId id);
  /// Returns the entry that begins at `begin`, which is at most the end of the log.
  InventoryEntry make_entry(NodeId pump_id, SequenceNumber begin) const;
  TimeAnchor get_message_time(MessageId id) const;
  /// Expands the send time of `id` from an anchor in its stream. May read every record.
  std::optional<TimeAnchor> expand_message_time(MessageId id) const;
  /// Completes the queued messages before the position of `request`, which `pump_id` has made.
  [[nodiscard]] bool complete_messages(NodeId pump_id, const RangeRequest& request);
  /// Gives the first queued message, which is `message` or is corrupt, its final `state`.
  [[nodiscard]] bool complete_message(NodeId pump_id, const std::optional<OutboxMessage>& message,
                                      MessageState state);

  const TransportContext& context_;
  MessageStore& store_;
  StreamId stream_{};
  std::uint32_t boot_id_;
  SequenceNumber end_at_boot_;
  HolderLedger ledger_;
  SeriesHistory history_{store_, ledger_};
  NodeId standby_id_ = kNoNode;
  SequenceNumber pump_position_{};
  SequenceNumber refill_end_{};
  bool has_foreign_failure_ = false;
  Uptime last_append_time_{};
  /// The first message that was appended at `last_append_time_`.
  SequenceNumber fresh_begin_ = end_at_boot_;
  PumpTime clock_origin_{};
  /// The first message of this boot that was appended with an origin.
  SequenceNumber dated_begin_ = kNoEnd;
  /// The origin of the last TimeAnchor in `stream_`.
  std::optional<PumpTime> stored_origin_;
  /// `stream_` is the first of this boot.
  bool is_first_stream_ = true;
};

}  // namespace fieldmesh
