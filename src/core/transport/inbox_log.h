// A controller's incoming messages, duplicate marks, valve record, pump history and revoked pumps.
//
// A checkpoint record holds everything but the messages. The record of an application message
// advances the last mark by itself, so the message and its mark are one atomic write.
//
// Application messages have a log of their own, because they are kept until a client has read
// them, and valve messages and checkpoints must not wait for that.
#pragma once

#include "core/transport/outbox_log.h"
#include "core/transport/tag_archive.h"

namespace fieldmesh {

using RevokedPumpIds = StaticVector<NodeId, kRouteCapacity>;

struct InboxCheckpoint {
  InboxCursor last_cursor{};
  InboxMarks marks;
  ValveRecord valve_record;
  /// It has records of its own, so that it lengthens no checkpoint.
  std::uint16_t boot_count = 0;
  PumpHistory pump_history;
};

/// The methods behave as their counterparts in MessageStore. A write requires that
/// wipe_failed_appends() has succeeded since the last failure.
class InboxLog {
 public:
  /// Where a read after a cursor in [first_cursor, last_cursor] starts its scan of one log. It
  /// makes reading the whole inbox, as each boot does, linear.
  struct ReadHint {
    InboxCursor first_cursor{};
    InboxCursor last_cursor{};
    LogPosition position = 0;
  };

  explicit InboxLog(Flash& flash, TagArchive* tag_archive = nullptr);

  /// Makes the cursors up to `last_cursor` those of corrupt messages, if they are unused.
  void skip_to_cursor(InboxCursor last_cursor);
  void skip_lost_messages(MessageId position);

  /// Includes the effect of the messages that were appended after it was saved.
  const InboxCheckpoint& get_checkpoint() const { return checkpoint_; }
  [[nodiscard]] bool save_checkpoint(const InboxMarks& marks, const ValveRecord& valve_record,
                                     const PumpHistory& pump_history);
  void record_boot();
  std::uint16_t get_boot_count() const { return checkpoint_.boot_count; }
  std::optional<LedgerRecord> read_ledger_record(LedgerKind kind) const;
  [[nodiscard]] bool save_ledger_record(LedgerKind kind, const LedgerRecord& record);
  void record_revoked_pump(NodeId pump_id);
  bool is_pump_revoked(NodeId pump_id) const {
    return std::ranges::count(revoked_pump_ids_, pump_id) != 0;
  }
  [[nodiscard]] bool append_message(NodeId source, MessageId id, MessageKind kind, ByteView payload,
                                    MessageTag tag = {});
  std::optional<InboxMessage> read_message_after(InboxCursor cursor) const;
  bool has_request_tag(RequestTag tag) const;
  [[nodiscard]] bool save_request_tag(RequestTag tag);
  bool has_message_tag(MessageTag tag) const;
  void release_messages(InboxCursor cursor);
  [[nodiscard]] bool wipe_failed_appends() {
    return control_log_.wipe_failed_append() && application_log_.wipe_failed_append();
  }
  bool step_maintenance() {
    return control_log_.step_maintenance() || application_log_.step_maintenance();
  }

 private:
  /// Separate from append_message(), so that its 1 KiB of stack is free during an eviction.
  bool write_message(NodeId source, MessageId id, MessageKind kind, ByteView payload,
                     MessageTag tag);
  void apply_messages_after_checkpoint();
  /// Keeps the cursors of corrupt messages at the end unused, so that a reader sees them missing.
  void skip_corrupt_cursors();
  void apply_message(const InboxMessage& message);
  /// Repeats the checkpoint if it is kCheckpointIntervalBytes behind the end of its log.
  bool refresh_checkpoint();
  bool append_ledger_copies(LedgerKind kind, const LedgerRecord& record);
  /// Appends the last record of `kind` again, if there is one.
  bool repeat_ledger_record(LedgerKind kind);
  void save_boot_count();
  bool save_revoked_pumps();
  void remember_request_tag(RequestTag tag);
  bool save_request_tags();
  void evict_oldest_pages();
  /// Gives `tag_archive_` the tags in the pages of `log` before that of `position`, and releases
  /// them.
  void release_pages_before(RecordLog& log, LogPosition position);
  bool is_archived_tag(std::uint64_t tag) const {
    return tag_archive_ != nullptr && tag_archive_->contains_tag(tag);
  }

  TagArchive* tag_archive_;
  RecordLog control_log_;
  RecordLog application_log_;
  mutable ReadHint control_hint_;
  mutable ReadHint application_hint_;
  InboxCursor released_cursor_{};
  InboxCheckpoint checkpoint_;
  /// The cursors that this boot has found used, but without a message.
  std::uint64_t skipped_count_ = 0;
  RevokedPumpIds revoked_pump_ids_;
  /// Oldest first.
  StaticVector<RequestTag, kRequestTagCount> request_tags_;
  LogPosition checkpoint_position_ = 0;
  LogPosition checkpointed_application_end_ = 0;
};

}  // namespace fieldmesh
