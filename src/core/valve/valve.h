// A controller's valve. It opens only for a limited time and only in the boot that received the
// command: without a wall clock, a controller cannot tell how long a restart took.
#pragma once

#include <optional>

#include "core/transport/outbox.h"
#include "core/valve/valve_message.h"

namespace fieldmesh {

class Valve {
 public:
  Valve(const TransportContext& context, MessageStore& store, Outbox& outbox);

  /// Returns when the valve closes, or nullopt if it is closed.
  std::optional<Instant> get_close_time() const { return close_at_; }

  /// Appends the outcome of the command `payload` to the inbox, then acts on it. Returns false,
  /// having done nothing, if the write fails.
  [[nodiscard]] bool store_command(MessageId id, ByteView payload, Instant deadline);
  /// The controller or its pump is revoked: closes the valve and stops reporting.
  void disable_valve();

  void run_timers();
  Instant get_deadline() const { return std::min(close_at_.value_or(kNever), report_deadline_); }

 private:
  /// What the outbox has been given. It is saved after each report, so a power loss can repeat a
  /// report but cannot omit one.
  struct ReportProgress {
    InboxCursor cursor{};
    /// The command that, according to the reports so far, holds the valve open.
    std::optional<MessageId> open_command;
  };

  static ReportProgress parse_progress(ByteView record);
  void set_close_time(std::optional<Instant> close_at);
  /// Returns false if a write failed and reports remain.
  [[nodiscard]] bool queue_reports();
  [[nodiscard]] bool queue_report(const ValveReport& report, const ReportProgress& progress);

  const TransportContext& context_;
  MessageStore& store_;
  Outbox& outbox_;
  std::optional<Instant> close_at_;
  /// The last command that opened the valve in this boot.
  std::optional<MessageId> opened_by_;
  ReportProgress progress_;
  Instant report_deadline_{};
};

}  // namespace fieldmesh
