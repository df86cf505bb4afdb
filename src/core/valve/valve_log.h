// Records what a valve has done, in the controller's inbox and as reports in its outbox.
//
// Each record is written after its event, so it proves that event. A missing one proves nothing.
// The inbox always has room for one, and so holds the reports that a full outbox refuses.
#pragma once

#include <optional>

#include "core/transport/outbox.h"
#include "core/valve/valve_message.h"

namespace fieldmesh {

class ValveLog {
 public:
  ValveLog(const TransportContext& context, MessageStore& store, Outbox& outbox);

  /// True if a command has had `tag`. A pump deduplicates requests too, but only on one disk.
  bool has_request_tag(RequestTag tag) const;
  /// See ValveStatus::has_delivered_reports.
  bool has_delivered_reports() const {
    return deadline_ == kNever && outbox_.get_pump_position() >= report_end_;
  }

  /// See ValveStatus::movement_count and ValveStatus::moved_at.
  std::uint16_t get_movement_count() const { return movement_count_; }
  Instant get_movement_time() const { return moved_at_; }

  /// The valve has applied a command of `pump_id`.
  void record_command(NodeId pump_id, const ValveReport& report);
  /// The last opening has ended without a command.
  void record_end(ValveOutcome outcome);
  void stop_reports() { deadline_ = kNever; }

  void run_timers();
  Instant get_deadline() const { return deadline_; }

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
  struct UnstoredCommand {
    NodeId pump_id{};
    ValveReport report;
  };

  void load_progress();
  void count_movement(std::uint16_t count);
  /// Each of these returns false if a write has failed.
  [[nodiscard]] bool store_commands();
  [[nodiscard]] bool queue_reports();
  [[nodiscard]] bool queue_report(const ValveReport& report, const ReportProgress& progress);
  [[nodiscard]] bool save_unqueued_end(ValveOutcome outcome);
  [[nodiscard]] bool save_progress(const ReportProgress& progress);

  const TransportContext& context_;
  MessageStore& store_;
  Outbox& outbox_;
  ReportProgress progress_;
  /// It is saved with `progress_`, so a report costs no further write.
  std::uint16_t movement_count_ = 0;
  bool is_count_saved_ = true;
  Instant moved_at_{};
  /// The latest commands that the flash has refused, oldest first.
  StaticVector<UnstoredCommand, 8> unstored_commands_;
  /// The last command that opened the valve in this boot, and the argument of its record_end().
  std::optional<MessageId> opened_by_;
  ValveOutcome opening_end_ = ValveOutcome::kNone;
  Instant deadline_{};
  /// The outbox has no report from here on.
  SequenceNumber report_end_;
};

}  // namespace fieldmesh
