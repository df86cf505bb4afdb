// What a controller must remember about its valve commands, and its inbox cannot hold: the last
// closes, which the inbox evicts, and the opens that it shows as applied before they have run.
#pragma once

#include <array>
#include <optional>

#include "core/transport/message_store.h"
#include "core/transport/stream_control.h"
#include "core/valve/valve_message.h"

namespace fieldmesh {

/// A change takes effect at once, and is durable after save_changes().
class ValveLedger {
 public:
  /// The inbox's messages up to `reported_cursor` have been given to the outbox.
  ValveLedger(MessageStore& store, InboxCursor reported_cursor);

  void record_close(NodeId pump_id, Instant now);
  /// The further opens of `pump_id` are accepted after the recorded closes.
  void confirm_open_order(NodeId pump_id);
  /// True if this boot has applied a close from a pump other than `pump_id` at or after `time`.
  bool has_foreign_close_since(NodeId pump_id, Instant time) const;
  /// True if an earlier boot has applied a close from a pump other than `pump_id`, and no
  /// confirm_open_order() for `pump_id` has followed it.
  bool has_unordered_close(NodeId pump_id) const;

  /// The close `id` has run ahead of its stream, so the inbox lacks `tag`.
  void add_unstored_tag(MessageId id, RequestTag tag);
  /// The inbox now has `tag`.
  void remove_unstored_tag(RequestTag tag);
  /// True if add_unstored_tag() has had `tag` with an id other than `id`.
  bool is_unstored_duplicate(MessageId id, RequestTag tag) const;

  /// Makes room for one correct_outcome(). Returns false if no correction is reported yet.
  [[nodiscard]] bool reserve_correction(InboxCursor reported_cursor);
  /// The open at `cursor` has `outcome`, although its inbox record says kApplied.
  void correct_outcome(InboxCursor cursor, ValveOutcome outcome);
  /// The open at `cursor` has run. A later valve message in the inbox implies the same for an open
  /// without a correction, so save_changes() must precede its write.
  void confirm_open(InboxCursor cursor);
  /// As in MessageStore, with the corrected outcomes.
  std::optional<InboxMessage> read_inbox(InboxCursor cursor) const;

  /// Writes only if there are changes.
  [[nodiscard]] bool save_changes();

 private:
  static constexpr std::size_t kMaxCorrectionCount = 8;
  static constexpr std::size_t kMaxUnstoredTagCount = 4;

  struct Close {
    NodeId pump_id = kNoNode;
    /// Empty if it is from an earlier boot.
    std::optional<Instant> applied_at;

    bool is_foreign(NodeId own_id) const { return pump_id != kNoNode && pump_id != own_id; }
  };
  struct Correction {
    InboxCursor cursor{};
    ValveOutcome outcome{};
  };

  void parse_record(ByteView record);
  /// A restart may have come between the write of the last open and the move of the valve.
  void correct_unconfirmed_open(InboxCursor reported_cursor);

  MessageStore& store_;
  /// The last close, and the last one from another pump.
  std::array<Close, 2> closes_;
  /// A pump whose further opens are accepted after each of `closes_` that is not its own.
  NodeId ordered_pump_id_ = kNoNode;
  InboxCursor confirmed_cursor_{};
  /// Oldest first.
  StaticVector<Correction, kMaxCorrectionCount> corrections_;
  /// Oldest first.
  StaticVector<QueuedClose, kMaxUnstoredTagCount> unstored_closes_;
  bool has_changes_ = false;
};

}  // namespace fieldmesh
