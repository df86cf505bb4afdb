#pragma once

#include "core/controller/command_receiver.h"
#include "core/transport/controller_session.h"
#include "core/transport/device_reporter.h"
#include "core/transport/outbox.h"
#include "core/transport/send_window.h"

namespace fieldmesh {

/// Delivers a controller's outbox over its open session, one stream at a time.
class OutboxSender {
 public:
  OutboxSender(const TransportContext& context, ControllerSession& session, Outbox& outbox,
               CommandReceiver& receiver, DeviceReporter& reporter);

  void start_session(const SessionOffer& offer);
  /// The client is about to add a message to the outbox.
  void record_offer();
  void handle_status(const StreamStatus& status);
  void handle_receipt(const ReceiptContent& receipt);
  /// Cancels the backoff. An idle sender sends a keepalive, which rebuilds the reverse path.
  void handle_route_restored(Duration outage);
  /// Makes an idle sender rebuild the reverse path soon.
  void schedule_path_refresh();
  /// Repeats an unanswered segment early, for kRotationRecoveryTime.
  void handle_state_change();

  /// True if the pump expects the outbox's head next.
  bool is_stream_open() const { return is_confirmed_ && pump_position_ == outbox_.get_head(); }
  /// True if the next segment is a stream request, which also carries the receiver's status.
  bool is_request_due() const {
    return !is_stream_open() && window_.get_in_flight_count() == 0 && !outbox_.is_head_skipped();
  }
  /// True from the end of a long outage until the pump answers. It may have lost its disk and would
  /// reject every message, so only probes are sent.
  bool is_resuming() const { return is_resuming_; }
  /// When send_next_segment() is due.
  Instant get_deadline() const;
  /// Sends at most one segment: a stream request, a message, a probe or a keepalive.
  void send_next_segment();
  /// Sends a keepalive with the receiver's status if that is due, and with any new report.
  void send_keepalive(SegmentPriority priority);
  /// Returns a report for the session's next segment.
  DeviceReport take_report();
  /// Ignores a confirmation whose `echo` precedes the last report.
  void confirm_report(std::uint32_t echo);

 private:
  /// The messages from the head on that have been sent.
  std::size_t get_sent_count() const {
    return is_stream_open() ? window_.get_in_flight_count() : early_count_;
  }
  bool has_unsent_segment() const;
  /// True if the pump would date the head by the request alone, however long that has waited.
  bool is_request_only_clock_sample() const;
  /// When the next request or message may be sent, or kNever if there is none.
  Instant get_send_time() const;
  void send_request(SegmentPriority priority);
  /// Returns false if the message `offset` after the head cannot be sent in the open stream.
  bool send_message(std::size_t offset, SegmentPriority priority);
  void handle_timeout();
  void restart_window();

  const TransportContext& context_;
  ControllerSession& session_;
  Outbox& outbox_;
  CommandReceiver& receiver_;
  DeviceReporter& reporter_;
  SendWindow window_;
  Duration keepalive_interval_;
  Instant offer_expected_until_{};
  /// A keepalive is due at `refresh_at_` unless a segment has been sent since `path_lost_at_`.
  Instant path_lost_at_{};
  Instant refresh_at_{};

  MessageId pump_position_;
  StreamBounds pump_bounds_;
  /// The pump has answered a segment of this session, so it has stored the keys. A rollback of its
  /// disk clears this, so that each refill starts with a request.
  bool is_confirmed_ = false;
  bool is_resuming_ = false;
  /// The message after those in flight is in another stream or unreadable, so it has to wait.
  bool is_stream_exhausted_ = false;
  std::uint32_t highest_echo_ = 0;
  std::uint32_t report_counter_ = 0;
  /// The messages that have followed the request in flight, without waiting for its answer.
  std::uint8_t early_count_ = 0;
  bool request_accepts_receipt_ = false;
  /// A state change has repeated the window since the last answer.
  bool is_window_repeated_ = false;
  /// Timeouts since the last answer that have repeated a message.
  std::uint8_t repeat_count_ = 0;
  /// The requests that this session has repeated to give the pump a less delayed StreamClock.
  std::uint8_t clock_retry_count_ = 0;
};

}  // namespace fieldmesh
