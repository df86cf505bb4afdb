// The MessageStore of a controller, in kMessageRegion.
#pragma once

#include "core/transport/high_water_mark.h"
#include "core/transport/inbox_log.h"
#include "core/transport/message_store.h"
#include "core/transport/outbox_log.h"

namespace fieldmesh {

class FlashMessageStore final : public MessageStore {
 public:
  /// `mark` is a get_high_water_mark() of an earlier boot. The messages up to it that `flash` lacks
  /// keep their numbers, as corrupt ones do.
  explicit FlashMessageStore(Flash& flash, const HighWaterMark& mark = {},
                             TagArchive* tag_archive = nullptr);

  /// Does not read flash.
  HighWaterMark get_high_water_mark() const {
    return {outbox_.get_range().end, get_last_inbox_cursor(), ledger_checksum_};
  }

  /// Runs about 2 ms of erasing, so that a write rarely waits for an erase. Returns false, at
  /// negligible cost, if there was nothing to do.
  bool step_maintenance() { return inbox_.step_maintenance() || outbox_.step_maintenance(); }

  bool is_control_log_full() const { return inbox_.is_control_log_full(); }

  OutboxRange get_outbox_range() const override { return outbox_.get_range(); }
  std::uint8_t get_outbox_percent() const override { return outbox_.get_queued_percent(); }
  tl::expected<MessageId, SendError> append_outbox(StreamId stream, MessageKind kind,
                                                   ByteView payload, SendTime send_time) override {
    if (!wipe_failed_appends()) return tl::unexpected(SendError::kStorageFailure);
    return outbox_.append_message(stream, kind, payload, send_time);
  }
  std::optional<OutboxMessage> read_outbox(SequenceNumber sequence) const override {
    return outbox_.read_message(sequence);
  }
  OutboxRun find_outbox_run(SequenceNumber begin, SequenceNumber limit) const override {
    return outbox_.find_run(begin, limit);
  }
  bool complete_outbox(MessageState state) override {
    return wipe_failed_appends() && outbox_.complete_message(state);
  }

  const InboxMarks& get_inbox_marks() const override { return inbox_.get_checkpoint().marks; }
  bool sync_loaded_state() override { return inbox_.sync_loaded_state(); }
  bool save_inbox_marks(const InboxMarks& marks) override {
    return wipe_failed_appends() &&
           inbox_.save_checkpoint(marks, get_valve_record(), get_pump_history());
  }
  void skip_lost_messages(MessageId position) override {
    if (wipe_failed_appends()) inbox_.skip_lost_messages(position);
  }
  bool append_inbox(NodeId source, MessageId id, MessageKind kind, ByteView payload) override {
    return wipe_failed_appends() && inbox_.append_message(source, id, kind, payload);
  }
  bool append_tagged_inbox(NodeId source, MessageId id, MessageTag tag, ByteView payload) override {
    return wipe_failed_appends() &&
           inbox_.append_message(source, id, MessageKind::kApplication, payload, tag);
  }
  bool has_message_tag(MessageTag tag) const override { return inbox_.has_message_tag(tag); }
  std::optional<InboxMessage> read_inbox(InboxCursor cursor) const override {
    return inbox_.read_message_after(cursor);
  }
  void release_inbox(InboxCursor cursor) override { inbox_.release_messages(cursor); }
  InboxCursor get_last_inbox_cursor() const override { return inbox_.get_checkpoint().last_cursor; }

  bool has_request_tag(RequestTag tag, ReportTagParser parse_tag) const override {
    return inbox_.has_request_tag(tag) || outbox_.has_request_tag(tag, parse_tag);
  }
  bool save_request_tag(RequestTag tag) override {
    return wipe_failed_appends() && inbox_.save_request_tag(tag);
  }
  const ValveRecord& get_valve_record() const override {
    return inbox_.get_checkpoint().valve_record;
  }
  bool save_valve_record(const ValveRecord& record) override {
    return wipe_failed_appends() &&
           inbox_.save_checkpoint(get_inbox_marks(), record, get_pump_history());
  }
  const PumpHistory& get_pump_history() const override {
    return inbox_.get_checkpoint().pump_history;
  }
  bool save_pump_history(const PumpHistory& history) override {
    return wipe_failed_appends() &&
           inbox_.save_checkpoint(get_inbox_marks(), get_valve_record(), history);
  }

  std::optional<LedgerRecord> read_ledger_record(LedgerKind kind) const override {
    return inbox_.read_ledger_record(kind);
  }
  bool save_ledger_record(LedgerKind kind, const LedgerRecord& record) override;
  std::optional<SpilledLedger> read_spilled_ledger(std::uint64_t position) const override {
    return outbox_.read_spilled_ledger(position);
  }
  bool append_spilled_ledger(const LedgerRecord& record) override {
    return wipe_failed_appends() && outbox_.append_spilled_ledger(record);
  }

  /// Increments the boot count. If the write fails, later boots do not count this one.
  void record_boot() { inbox_.record_boot(); }
  std::uint16_t get_boot_count() const override { return inbox_.get_boot_count(); }

  /// Duplicates the revocation of `pump_id` apart from the orders and the key. After a failed
  /// write, the next call tries again.
  void record_revoked_pump(NodeId pump_id) {
    if (wipe_failed_appends()) inbox_.record_revoked_pump(pump_id);
  }
  bool is_pump_revoked(NodeId pump_id) const { return inbox_.is_pump_revoked(pump_id); }

 private:
  /// A failed append to any log must not reappear after a later write.
  bool wipe_failed_appends() {
    return outbox_.wipe_failed_append() && inbox_.wipe_failed_appends();
  }

  OutboxLog outbox_;
  InboxLog inbox_;
  std::uint32_t ledger_checksum_ = 0;
};

}  // namespace fieldmesh
