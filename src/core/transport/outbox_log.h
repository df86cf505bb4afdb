// A controller's outgoing messages, and the settlement records that give each its final state.
#pragma once

#include "core/storage/record_log.h"
#include "core/transport/message_store.h"

namespace fieldmesh {

/// The methods behave as their counterparts in MessageStore.
class OutboxLog {
 public:
  explicit OutboxLog(Flash& flash);

  OutboxRange get_range() const { return range_; }
  std::uint8_t get_queued_percent() const;
  [[nodiscard]] tl::expected<MessageId, SendError> append_message(StreamId stream, MessageKind kind,
                                                                  ByteView payload,
                                                                  SendTime send_time);
  /// The state is kUnknown if the message's settlement record is corrupt.
  std::optional<OutboxMessage> read_message(SequenceNumber sequence) const;
  [[nodiscard]] bool settle_message(MessageState state, PumpTime boot_time);
  [[nodiscard]] bool wipe_failed_append() { return log_.wipe_failed_append(); }
  bool step_maintenance() { return log_.step_maintenance(); }

 private:
  /// OutboxRange's fields as of the last record of a page.
  struct PageSummary {
    SequenceNumber first_queued{};
    SequenceNumber end{};
  };

  bool append_record(Record& record);
  void index_record(const Record& record);
  void evict_settled_pages();
  /// Returns the first record of the first page whose summary has `field` above `sequence`.
  std::optional<Record> seek_page(SequenceNumber PageSummary::*field,
                                  SequenceNumber sequence) const;
  void load_settlement(OutboxMessage& message) const;

  RecordLog log_;
  OutboxRange range_;
  /// Indexed by page sequence number, modulo the size. Valid up to last_indexed_page_.
  std::array<PageSummary, kOutboxRegion.page_count> summaries_;
  std::uint32_t last_indexed_page_;
};

}  // namespace fieldmesh
