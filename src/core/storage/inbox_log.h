// A controller's incoming messages, duplicate marks and valve record.
//
// A checkpoint record holds everything but the messages. A message record advances the last mark
// by itself, so the message and its mark are one atomic write.
#pragma once

#include "core/storage/outbox_log.h"

namespace fieldmesh {

/// Separate from the outbox, so that queued readings never block a command.
inline constexpr FlashRegion kInboxRegion{kOutboxRegion.first_page + kOutboxRegion.page_count,
                                          kMessageRegion.page_count - kOutboxRegion.page_count};

struct InboxCheckpoint {
  InboxCursor last_cursor{};
  InboxMarks marks;
  ValveRecord valve_record;
};

/// The methods behave as their counterparts in MessageStore.
class InboxLog {
 public:
  explicit InboxLog(Flash& flash);

  /// Includes the effect of the messages that were appended after it was saved.
  const InboxCheckpoint& get_checkpoint() const { return checkpoint_; }
  [[nodiscard]] bool save_checkpoint(const InboxMarks& marks, const ValveRecord& valve_record);
  [[nodiscard]] bool append_message(NodeId source, MessageId id, MessageKind kind,
                                    ByteView payload);
  std::optional<InboxMessage> read_message_after(InboxCursor cursor) const;
  bool step_maintenance() { return log_.step_maintenance(); }

 private:
  tl::expected<LogPosition, LogError> append_record(const Record& record);
  void apply_message(const InboxMessage& message);
  void evict_oldest_page();
  std::optional<InboxMessage> find_message(LogPosition position, InboxCursor after) const;

  RecordLog log_;
  InboxCheckpoint checkpoint_;
  LogPosition checkpoint_position_ = 0;
};

}  // namespace fieldmesh
