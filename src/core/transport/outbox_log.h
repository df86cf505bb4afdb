// A controller's outgoing messages. The final state of each is in its commit marker, or else in a
// completion record.
#pragma once

#include "core/storage/record_log.h"
#include "core/transport/message_store.h"

namespace fieldmesh {

/// The methods behave as their counterparts in MessageStore.
class OutboxLog {
 public:
  explicit OutboxLog(Flash& flash);

  /// Makes the numbers before `end` those of corrupt messages, if `end` is after the log's end
  /// by no more than the log can have held.
  void skip_to_sequence(SequenceNumber end);

  OutboxRange get_range() const { return range_; }
  std::uint8_t get_queued_percent() const;
  [[nodiscard]] tl::expected<MessageId, SendError> append_message(StreamId stream, MessageKind kind,
                                                                  ByteView payload,
                                                                  SendTime send_time);
  /// The state is kUnknown if the message's completion is corrupt.
  std::optional<OutboxMessage> read_message(SequenceNumber sequence) const;
  OutboxRun find_run(SequenceNumber begin, SequenceNumber limit) const;
  /// True if a valve report with `tag` is still held. It scans the flash.
  bool has_request_tag(RequestTag tag, ReportTagParser parse_tag) const;
  [[nodiscard]] bool complete_message(MessageState state);
  std::optional<SpilledLedger> read_spilled_ledger(LogPosition position) const;
  [[nodiscard]] bool append_spilled_ledger(const LedgerRecord& ledger);
  [[nodiscard]] bool wipe_failed_append() { return log_.wipe_failed_append(); }
  bool step_maintenance() { return log_.step_maintenance(); }

 private:
  /// As of the last record of a page.
  struct PageSummary {
    SequenceNumber completion_end{};
    SequenceNumber end{};
  };
  /// Consecutive sequence numbers without an intact message.
  struct Gap {
    SequenceNumber begin{};
    SequenceNumber end{};
  };

  /// True if a record with `payload_bytes` leaves the space that is reserved for completions.
  bool has_unreserved_space(std::size_t payload_bytes) const;
  tl::expected<LogPosition, LogError> append_record(
      Record& record, std::optional<std::uint32_t> marker_number = {});
  void index_record(const Record& record);
  void update_summary();
  /// If there is none, `gap_` then contains `sequence`.
  std::optional<Record> find_message_record(SequenceNumber sequence) const;
  /// Returns kQueued unless the commit marker of `record` has a final state.
  MessageState read_marker_state(const Record& record, SequenceNumber sequence) const;
  bool complete_in_marker(const Record& record, MessageState state);
  void evict_completed_pages();
  /// Returns the first record of the first page whose summary has `field` above `sequence`.
  std::optional<Record> seek_page(SequenceNumber PageSummary::*field,
                                  SequenceNumber sequence) const;
  /// Returns the value of `field` in the page before that of seek_page(), or 0.
  SequenceNumber find_summary_value(SequenceNumber PageSummary::*field, SequenceNumber limit) const;
  /// `record` is that of the completed message `sequence`.
  MessageState read_final_state(const Record& record, SequenceNumber sequence) const;

  RecordLog log_;
  OutboxRange range_;
  /// Indexed by page sequence number, modulo the size. Valid up to last_indexed_page_.
  std::array<PageSummary, kOutboxRegion.page_count> summaries_;
  std::uint32_t last_indexed_page_;
  std::uint32_t last_message_page_ = UINT32_MAX;
  /// Just after the message of the last completion record.
  SequenceNumber completion_end_{};
  /// The position of the newest SpilledLedger, or 0.
  LogPosition spilled_position_ = 0;
  /// Around the last number that a search has missed, so that a gap of any length costs one scan.
  mutable Gap gap_;
};

}  // namespace fieldmesh
