#pragma once

#include "core/transport/device_report.h"
#include "core/transport/message_store.h"
#include "core/transport/transport_context.h"

namespace fieldmesh {

/// Builds a controller's DeviceReport, and decides when one is worth a segment of its own. Stream
/// requests and keepalives carry one for a few bytes more.
class DeviceReporter {
 public:
  /// `first_stream` is random for each boot.
  DeviceReporter(const TransportContext& context, const MessageStore& store, std::uint32_t boot_id);

  DeviceReport build_report() const;
  /// Returns the report for the caller to send.
  DeviceReport take_report();
  /// True from the report of a new battery level, key suspect or image state until
  /// confirm_report(). Alarms and operators depend on those, so they are repeated.
  bool is_unconfirmed() const { return retry_interval_.has_value(); }
  /// The pump has stored the last report.
  void confirm_report();
  /// True for an unreported change that an alarm or an operator waits for.
  bool has_urgent_change() const;
  /// True if the last report is old or unconfirmed, or has another next hop or outbox level.
  bool is_report_outdated() const;
  bool is_report_due() const { return is_report_due_; }

  /// Makes a report due at the next check, whose interval spreads those of a whole field.
  void request_report() { is_report_requested_ = true; }
  void handle_battery_change() { has_battery_changed_ = true; }
  /// It has no deadline, because a keepalive or a reading wakes the node once a minute.
  void run_timers();

 private:
  void schedule_check();

  const TransportContext& context_;
  const MessageStore& store_;
  Instant next_check_at_{};
  bool is_report_due_ = false;
  bool is_report_requested_ = false;
  bool has_battery_changed_ = false;
  RateLimiter<kBatteryReportRate> immediate_reports_;
  std::optional<Duration> retry_interval_;
  Instant reported_at_{};
  DeviceReport report_;
};

}  // namespace fieldmesh
