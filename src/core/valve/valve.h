// A controller's valve. It opens only for a limited time and only in the boot that received the
// command: without a wall clock, a controller cannot tell how long a restart took. Opening needs a
// successful write. Closing needs none, and has no deadline.
#pragma once

#include <optional>

#include "core/transport/outbox.h"
#include "core/valve/valve_ledger.h"

namespace fieldmesh {

class Valve {
 public:
  Valve(const TransportContext& context, MessageStore& store, Outbox& outbox);

  /// Returns when the valve closes, or nullopt if it is closed.
  std::optional<Instant> get_close_time() const { return close_at_; }

  /// Returns nullopt while a report is not yet before the outbox's head.
  std::optional<ValveStatement> make_statement() const;

  /// As in MessageStore, but each valve message has its final outcome.
  std::optional<InboxMessage> read_inbox(InboxCursor cursor) const {
    return ledger_.read_inbox(cursor);
  }

  /// Appends the outcome of the command `payload` to the inbox, and acts on it. Returns false
  /// if the write fails, in which case only a close has taken effect.
  [[nodiscard]] bool store_command(MessageId id, ByteView payload, Instant deadline);
  /// Applies `close` ahead of its stream. Returns false if it is a duplicate.
  [[nodiscard]] bool apply_queued_close(const QueuedClose& close);
  /// The greatest argument of apply_close() in this session, until that command is in the inbox.
  std::optional<MessageId> get_unstored_close() const { return unstored_close_; }
  /// No segment that was sealed before a close opens in a later session, and the ids of another
  /// pump or pump disk are not comparable with that of the close.
  void start_session() { unstored_close_.reset(); }
  /// Each open that the present pump sends from now on was accepted after the closes so far.
  void confirm_open_order();
  /// Closes the valve because a close may have been lost, or can no longer arrive.
  void abandon_opening() { end_opening(ValveOutcome::kAbandoned); }
  /// The controller or its pump is revoked: closes the valve and stops reporting.
  void disable_valve();

  void run_timers();
  Instant get_deadline() const {
    return std::min({close_at_.value_or(kNever), report_deadline_, ledger_deadline_});
  }

 private:
  /// What the outbox has been given. It is saved after each report, so a power loss can repeat a
  /// report but cannot omit one.
  struct ReportProgress {
    InboxCursor cursor{};
    /// The command that, according to the reports so far, holds the valve open.
    std::optional<MessageId> open_command;
    /// How the last opening has ended, if the outbox has refused that report.
    ValveOutcome unqueued_end = ValveOutcome::kNone;
  };

  static ReportProgress parse_progress(ByteView record);
  /// True if a stored command had `tag`. A pump deduplicates requests too, but only on one disk.
  bool is_duplicate_request(RequestTag tag) const;
  /// Also true if another close with `tag` has run without being stored.
  bool is_duplicate_close(MessageId id, RequestTag tag) const;
  /// Closes the valve for the command `id`, and cancels the earlier opens of every stream.
  void apply_close(MessageId id);
  ValveOutcome judge_open(MessageId id, const ValveCommand& command, Instant deadline) const;
  /// True if a close from another pump may have followed the acceptance of the open.
  bool may_have_later_close(const OpenTimes& times) const;
  /// True if the pump has lost messages that it acknowledged while the valve was open.
  bool has_pump_lost_disk() const;
  void end_opening(ValveOutcome outcome);
  void set_close_time(std::optional<Instant> close_at);
  /// Returns false if a write failed and reports remain.
  [[nodiscard]] bool queue_reports();
  [[nodiscard]] bool queue_report(const ValveReport& report, const ReportProgress& progress);
  /// run_timers() repeats a failed write.
  bool save_ledger();
  [[nodiscard]] bool save_unqueued_end(ValveOutcome outcome);
  [[nodiscard]] bool save_progress(const ReportProgress& progress);

  const TransportContext& context_;
  MessageStore& store_;
  Outbox& outbox_;
  std::optional<Instant> close_at_;
  /// The last command that opened the valve in this boot.
  std::optional<MessageId> opened_by_;
  InboxCursor opening_cursor_{};
  /// OutboxRange::first_queued at that command.
  SequenceNumber first_queued_at_open_{};
  /// How that opening has ended; kNone if it has not, or if a close command has ended it.
  ValveOutcome opening_end_ = ValveOutcome::kNone;
  std::optional<MessageId> unstored_close_;
  ReportProgress progress_;
  Instant booted_at_ = context_.clock.get_time();
  ValveLedger ledger_{store_, progress_.cursor};
  Instant ledger_deadline_{};
  Instant report_deadline_{};
  /// The outbox has no report from here on.
  SequenceNumber report_end_;
};

}  // namespace fieldmesh
