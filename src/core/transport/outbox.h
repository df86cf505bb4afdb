#pragma once

#include <utility>

#include "core/transport/copy_history.h"
#include "core/transport/holder_ledger.h"
#include "core/transport/orphan_ledger.h"
#include "core/transport/session_handshake.h"
#include "core/transport/stream_control.h"
#include "core/transport/stream_history.h"
#include "core/transport/transport_context.h"

namespace fieldmesh {

/// A controller's log of sent messages, with a head: the oldest message that the pump's disk is not
/// known to hold. The head moves back over acknowledged messages if the pump has lost them,
/// except those that the HolderLedger assigns to another unrevoked pump.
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

  std::optional<OutboxMessage> read_message_at(SequenceNumber sequence) const {
    return store_.read_outbox(sequence);
  }
  SequenceNumber get_first_queued() const { return store_.get_outbox_range().first_queued; }

  /// Returns the request that moves a pump at `pump_position` to the head.
  StreamRequest make_request(MessageId pump_position) const;
  /// Returns the query for the range that contains the head, if is_refilling(). Otherwise it
  /// returns an empty one if only the audit can show the pump what it lacks.
  std::optional<BackfillQuery> find_refill_query() const;
  DiskState get_disk_state() const {
    return copy_.apply_branch({ledger_.get_disk_id(), boot_id_, end_at_boot_,
                               streams_.get_copy_id(), streams_.get_copy_begin()});
  }
  /// Adds the DiskState and the OrphanCoverage of `pump_id`.
  void add_disk_state(NodeId pump_id, StreamControl& control) const;
  /// These two have the host's id, which a branch replaces only in the DiskState.
  void set_disk_copy_id(std::uint32_t id);
  std::uint32_t get_disk_copy_id() const { return streams_.get_copy_id(); }
  /// A pump has messages of this copy that the log had lost before this boot.
  void start_branch() { copy_.start_branch(get_disk_state()); }
  /// `pump_id` has answered the DiskState, and has no further orphan range for it.
  void confirm_orphans(NodeId pump_id);
  /// Calls `visitor` with each pump that the controller's earlier disks were assigned to, and that
  /// has not sent this copy its orphan ranges.
  void visit_unheard_pumps(auto visitor) const {
    if (!copy_.contains_pump(context_.identity.pump_id)) visitor(context_.identity.pump_id);
    for (const OrphanLedger::Entry& entry : orphans_.get_entries()) {
      const NodeId pump_id = parse_former_pump_marker(entry.range);
      if (pump_id != kNoNode && !copy_.contains_pump(pump_id)) visitor(pump_id);
    }
  }
  /// Adds a range of unknown count to the OrphanLedger if a pump of visit_unheard_pumps() is
  /// revoked. Returns true if it did.
  [[nodiscard]] bool record_missed_orphans();
  /// See UpHeader::is_fresh.
  bool is_fresh(SequenceNumber sequence) const {
    return sequence >= fresh_begin_ && last_append_time_ == to_uptime(context_.clock.get_time());
  }
  StreamClock get_head_clock() const { return get_message_clock(head_); }
  StreamClock get_message_clock(MessageId id) const;
  /// Sets StreamClock::origin of this boot.
  void set_clock_origin(PumpTime origin);
  /// True if the pump dates the head only by the StreamClock::now of its request.
  bool lacks_clock_origin() const { return is_head_of_this_boot() && clock_origin_ == PumpTime{}; }
  bool is_head_of_this_boot() const { return head_.sequence >= end_at_boot_; }

  /// The pump of the last session, in any boot.
  NodeId get_recorded_pump() const;
  /// Returns the present pump's PumpInterval::command_stream_bits, or 0 if it has opened no stream
  /// on this disk. Empty if that pump has opened `command_stream` since the last move, or if the
  /// history may lack it.
  std::optional<std::uint32_t> find_departure_bits(StreamId command_stream) const;
  /// Must succeed before the current pump settles a message or replaces `command_stream`. It also
  /// records a first pump, so that a new identity file with another pump counts as a move.
  [[nodiscard]] bool record_pump(StreamId command_stream);

  NodeId get_pump_id() const { return context_.pump_id; }
  HolderLedger& get_ledger() { return ledger_; }
  OrphanLedger& get_orphans() { return orphans_; }
  /// Calls `visitor` with the pump of each range in either ledger.
  void visit_holders(auto visitor) const {
    ledger_.visit_holders(visitor);
    for (const OrphanLedger::Entry& entry : orphans_.get_entries()) visitor(entry.pump_id);
  }
  /// True if `is_match` returns true for any pump of visit_holders().
  bool has_holder(auto is_match) const {
    return ledger_.has_holder(is_match) ||
           std::ranges::any_of(orphans_.get_entries(), is_match, &OrphanLedger::Entry::pump_id);
  }
  /// The current pump is also responsible for the messages of a revoked or unknown `holder`.
  bool is_responsible(NodeId pump_id, NodeId holder) const;
  /// See BackfillQuery::has_revoked_holder, for the current pump.
  bool has_revoked_holder() const;
  /// Returns the first range in [begin, end) for which `pump_id` is responsible.
  std::optional<BackfillQuery> find_backfill_query(NodeId pump_id, SequenceNumber begin,
                                                   SequenceNumber end) const;
  /// Durably gives the current pump the evicted messages of another holder, before `query` lets it
  /// count them. No later pump then counts them again, even if the answer is lost.
  void claim_evicted_messages(const BackfillQuery& query);
  /// Returns a sequence number in (first, limit] before which the log continues `first`'s stream.
  SequenceNumber find_stream_end(MessageId first, SequenceNumber limit) const;
  /// Returns true if the head has moved back or skipped a lost message since the last call.
  bool take_discontinuity() { return std::exchange(has_discontinuity_, false); }
  /// Returns a former pump that has got a failed message to count since the last call, or kNoNode.
  NodeId take_failed_holder() { return std::exchange(failed_holder_, kNoNode); }
  /// True if the head is queued, and the pump's position has passed it without a request for it.
  /// It can then only be backfilled.
  bool is_head_skipped() const {
    return head_.stream == skipped_end_.stream && head_ < skipped_end_ &&
           head_.sequence == get_first_queued() && get_backlog_count() > 0;
  }
  /// These two require is_head_skipped().
  BackfillQuery make_skipped_head_query() const;
  void settle_skipped_head(MessageState state);
  /// True if `pump_id` may have stored the first queued message, which the ledger still
  /// assigns to the previous one. If that message is unreadable, only a handshake tells.
  bool is_holder_in_doubt(NodeId pump_id) const;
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
  /// The last range of claim_evicted_messages().
  struct Claim {
    SequenceNumber begin{};
    SequenceNumber end{};
    NodeId pump_id{};
    NodeId previous_pump_id{};
  };

  /// As HolderLedger::find_interval(), but without the Claim, so that a retry repeats its query.
  HolderLedger::Interval find_queried_interval(NodeId pump_id, SequenceNumber sequence) const;
  OrphanCoverage get_orphan_coverage(NodeId pump_id) const;
  /// True if the head was certainly sent after every ordered message on the pump's disk.
  bool is_head_ordered() const;
  /// Returns the latest known send time of the head or an earlier message. May read every record.
  PumpTime find_earliest_send_time() const;
  /// Returns the first message at or after `sequence` that has not failed, or the next id.
  MessageId find_held_message(SequenceNumber sequence) const;
  /// Returns the first one at or after `sequence`, or HolderLedger::kNoEnd. May read every record.
  SequenceNumber find_unreadable_message(SequenceNumber sequence) const;
  bool is_sendable(const OutboxMessage& message) const;
  void start_stream();
  /// Lets the next boot notice the loss of a page with queued messages.
  void record_newest_page();
  /// Returns the message of the stream of `id` that is nearest to `id`. May read every record.
  std::optional<SequenceNumber> find_in_stream(MessageId id) const;
  /// Expands the send time of `id` from an anchor in its stream. May read every record.
  std::optional<TimeAnchor> expand_message_time(MessageId id) const;
  /// Remembers a stream that ends before `id`, whose settlement lets the log evict that stream.
  void record_previous_stream(MessageId id);
  /// Makes the current pump the holder of the queued messages before `end`, which it has stored.
  void assign_stored_messages(SequenceNumber end);
  /// Records the holder, and the state if `sequence` is the first queued message.
  void settle_message(SequenceNumber sequence, MessageState state);

  const TransportContext& context_;
  MessageStore& store_;
  StreamId stream_;
  std::uint32_t boot_id_;
  SequenceNumber end_at_boot_;
  HolderLedger ledger_;
  StreamHistory streams_{store_};
  OrphanLedger orphans_{store_};
  CopyHistory copy_{store_, streams_.get_copy_id(), context_};
  Claim claim_;
  /// That of the last message that this boot has settled.
  StreamId settled_stream_{};
  MessageId head_;
  /// StreamBounds::begin, if the pump has shown it to be after a queued message.
  MessageId skipped_end_;
  bool has_discontinuity_ = false;
  /// This disk's previous session was with the current pump too.
  bool is_pump_unchanged_ = false;
  NodeId failed_holder_ = kNoNode;
  /// The log has evicted the sequence number of SessionOffer::last_stored.
  bool is_last_stored_evicted_ = false;
  Uptime last_append_time_{};
  /// The first message that was appended at `last_append_time_`.
  SequenceNumber fresh_begin_ = end_at_boot_;
  PumpTime clock_origin_{};
  /// The first message of this boot that was appended with an origin.
  SequenceNumber dated_begin_ = HolderLedger::kNoEnd;
  /// That of the last TimeAnchor in `stream_`.
  std::optional<PumpTime> stored_origin_;
  /// The messages from here on are known to follow the pump's last ordered message.
  SequenceNumber ordered_begin_{};
  /// Just after SessionOffer::opened_at. Only equality is tested, so the pump's clock may be wrong.
  PumpTime session_time_{};
};

}  // namespace fieldmesh
