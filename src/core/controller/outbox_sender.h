#pragma once

#include "core/controller/command_receiver.h"
#include "core/controller/range_sender.h"
#include "core/controller/settings_receiver.h"
#include "core/transport/device_reporter.h"

namespace fieldmesh {

/// Sends everything but valve statuses and ping replies in the session with the current pump: the
/// outbox through a RangeSender, and keepalives with the receiver's status and the device report.
class OutboxSender final : private ControlSource {
 public:
  OutboxSender(const TransportContext& context, ControllerSession& session, Outbox& outbox,
               CommandReceiver& receiver, DeviceReporter& reporter,
               const SettingsReceiver& settings);

  RangeSender& get_ranges() { return ranges_; }

  /// The client is about to add a message to the outbox.
  void record_offer();
  /// Cancels the backoff. An idle sender sends a keepalive, which rebuilds the reverse path.
  void handle_route_restored(Duration outage);
  /// Makes an idle sender rebuild the reverse path soon.
  void schedule_path_refresh();

  /// When send_next_segment() is due.
  Instant get_deadline() const;
  /// Sends at most one segment: a page, a message, a probe or a keepalive.
  void send_next_segment();
  /// Sends a keepalive with the receiver's status if that is due, and with any new report.
  void send_keepalive(SegmentPriority priority);
  /// Returns a report for the session's next segment.
  DeviceReport take_report();
  /// Ignores a confirmation whose `echo` precedes the last report.
  void confirm_report(std::uint32_t echo);

 private:
  UpControl take_page_control() override;
  void handle_page_answer(std::uint32_t first_counter) override;

  const TransportContext& context_;
  ControllerSession& session_;
  Outbox& outbox_;
  CommandReceiver& receiver_;
  DeviceReporter& reporter_;
  const SettingsReceiver& settings_;
  RangeSender ranges_;
  Duration keepalive_interval_;
  Instant offer_expected_until_{};
  /// A keepalive is due at `refresh_at_` unless a segment has been sent since `path_lost_at_`.
  Instant path_lost_at_{};
  Instant refresh_at_{};
  std::uint32_t report_counter_ = 0;
  /// UpHeader::counter of the last segment whose report had a new urgent change.
  std::uint32_t change_counter_ = 0;
};

}  // namespace fieldmesh
