// A controller's incoming messages, duplicate marks, valve record, pump history and revoked pumps.
//
// A checkpoint record holds everything but the messages. The record of an application message
// advances the last mark by itself, so the message and its mark are one atomic write.
//
// Application messages have a log of their own, because they are kept until a client has read
// them, and valve messages and checkpoints must not wait for that. inbox_log_eviction.cpp says how
// the other log, the control log, always makes room.
#pragma once

#include "core/transport/outbox_log.h"
#include "core/transport/tag_archive.h"

namespace fieldmesh {

using RevokedPumpIds = StaticVector<NodeId, kRouteCapacity>;

/// The record is only needed on a flash with several other corrupt records.
inline constexpr int kRevokedPumpsCopyCount = 4;
inline constexpr int kLedgerCopyCount = 2;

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
  [[nodiscard]] bool sync_loaded_state() {
    has_synced_ = has_synced_ || control_log_.sync_writes();
    return has_synced_;
  }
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
  /// True while the control log refuses writes until a client has read application messages.
  bool is_control_log_full() const { return is_control_log_full_; }
  [[nodiscard]] bool wipe_failed_appends() {
    return control_log_.wipe_failed_append() && application_log_.wipe_failed_append();
  }
  bool step_maintenance() {
    return control_log_.step_maintenance() || application_log_.step_maintenance();
  }

 private:
  struct StateIndex;
  enum class CopyMode : std::uint8_t { kAll, kDue, kPark };

  void load_state_records(const RecordLog& log);
  /// Separate from append_message(), so that its 1 KiB of stack is free during an eviction.
  bool write_message(NodeId source, MessageId id, MessageKind kind, ByteView payload,
                     MessageTag tag);
  void apply_messages_after_checkpoint();
  /// Keeps the cursors of corrupt messages at the end unused, so that a reader sees them missing.
  void skip_corrupt_cursors();
  void apply_message(const InboxMessage& message);
  /// Repeats the checkpoint if it is kCheckpointIntervalBytes behind the end of its log.
  bool refresh_checkpoint();
  Record encode_current_checkpoint() const;
  void set_checkpoint_position(LogPosition position);
  /// Returns the position of the last copy.
  std::optional<LogPosition> append_control_record(RecordType type, ByteView payload,
                                                   int copy_count = 1);
  void remember_request_tag(RequestTag tag);
  void evict_application_page();
  /// Gives `tag_archive_` the tags in that page first.
  void release_oldest_page(RecordLog& log);
  bool is_archived_tag(std::uint64_t tag) const {
    return tag_archive_ != nullptr && tag_archive_->contains_tag(tag);
  }

  // In inbox_log_eviction.cpp.
  /// True if the application log has a kind of state record that the control log lacks.
  bool find_parked_records() const;
  /// Precedes each append to the control log, which then leaves a page free.
  [[nodiscard]] bool make_control_room(std::size_t payload_bytes);
  /// Returns true if the control log has a free page.
  bool evict_control_page();
  /// Frees a page of a control log that has no room for its due records.
  bool free_full_control_log();
  [[nodiscard]] tl::expected<void, LogError> copy_state_records(CopyMode mode);
  std::optional<Record> build_state_record(std::size_t kind, const StateIndex& index) const;
  bool has_only_copies(LogPosition page_begin) const;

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
  bool has_parked_records_ = false;
  bool is_control_log_full_ = false;
  bool has_synced_ = false;  // Since the boot.
};

}  // namespace fieldmesh
