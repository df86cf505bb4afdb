// A controller's side of range reconciliation. See docs/transport.md#reconciliation.
#pragma once

#include "core/transport/control_message.h"
#include "core/transport/controller_session.h"
#include "core/transport/outbox.h"
#include "core/transport/send_window.h"

namespace fieldmesh {

/// Supplies what accompanies a page of the inventory.
class ControlSource {
 public:
  /// The result has a report, which names the boot.
  virtual UpControl take_page_control() = 0;
  /// The pump has stored a copy of the page whose first transmission had `first_counter`.
  virtual void handle_page_answer(std::uint32_t /*first_counter*/) {}

 protected:
  ~ControlSource() = default;
};

/// Alternates between two states in an open session. It sends a page of the inventory until the
/// pump answers. It then sends the requested range, until that ends or the log cannot continue it.
class RangeSender {
 public:
  RangeSender(const TransportContext& context, ControllerSession& session, Outbox& outbox,
              ControlSource& source)
      : context_(context), session_(session), outbox_(outbox), source_(source), window_(context) {}

  void start_session(const ResumePoint& resume_point);
  /// Lists the log again from its beginning, in the same session.
  void restart_inventory() { start_page({}); }
  /// `echo` is the highest UpHeader::counter that the pump has seen.
  void handle_request(const RangeRequest& request, std::uint16_t echo);
  /// Returns false unless `receipt` is authentic.
  bool handle_receipt(const Receipt& receipt);
  /// The client is about to add a message to the outbox.
  void record_offer() { window_.record_offer(get_backlog_count() > get_sent_count()); }
  /// Cancels the backoff.
  void handle_route_restored(Duration outage);
  /// Repeats an unanswered segment early, for kRotationRecoveryTime.
  void handle_state_change();

  /// True if the pump expects get_head() next.
  bool is_range_open() const { return is_range_open_; }
  /// The pump's position. Until a page is answered, it is the first queued message.
  MessageId get_head() const { return request_.position; }
  /// True if the pump has needed nothing before the messages that were queued at the last page.
  bool is_reconciled() const { return is_reconciled_; }
  bool is_page_due() const { return !is_range_open_ && is_idle(); }
  /// True if nothing awaits an answer.
  bool is_idle() const { return window_.get_in_flight_count() == 0; }
  /// True from the end of a long outage until the pump answers. It may have lost its disk and would
  /// reject every message, so only probes are sent.
  bool is_resuming() const { return is_resuming_; }
  /// The number of segments that the pump has answered, in all sessions.
  std::uint32_t get_answer_count() const { return answer_count_; }
  const SendWindow& get_window() const { return window_; }
  ClockSample sample_clock() const {
    return {context_.clock.get_time(), outbox_.get_clock_origin(), session_.get_earliest_origin()};
  }

  /// When send_next_segment() is due.
  Instant get_deadline() const;
  /// Sends at most one segment: a page, a message or a probe.
  void send_next_segment();

 private:
  /// The messages from the head on that the pump is expected to take.
  std::size_t get_backlog_count() const;
  /// Those that have been sent.
  std::size_t get_sent_count() const {
    return is_range_open_ ? window_.get_in_flight_count() : early_count_;
  }
  bool has_unsent_segment() const;
  /// True if the pump would date the head by the page alone, however long that has waited.
  bool is_page_only_clock_sample() const;
  /// When the next page or message may be sent, or kNever if there is none.
  Instant get_send_time() const;
  /// The time between two messages to a standby. Requires an unsent message.
  Duration compute_standby_interval() const;
  /// Returns false if a later answer has overtaken this one.
  bool record_answer(std::uint16_t echo, bool is_behind);
  /// Takes a request for the current page.
  void follow_request(const RangeRequest& request, std::optional<Duration> echo_age);
  /// True while the queued messages go ahead of unordered ranges. See InventoryPage::has_backlog.
  bool has_backlog_priority() const { return outbox_.get_range().first_queued < backlog_end_; }
  /// True if the open range is unordered and the time slice has ended, while other messages are
  /// queued.
  bool is_preemption_due() const;
  /// Gives the messages that are queued now priority, unless the session is secondary.
  void prioritize_backlog();
  void start_page(SequenceNumber begin, bool is_rollback = false);
  void send_page(SegmentPriority priority);
  /// Sets the head, and whether messages may follow `page` without waiting for its answer.
  void predict_request(const InventoryPage& page);
  /// Returns false if the message `offset` after the head is corrupt, evicted or in another stream.
  bool send_message(std::size_t offset, SegmentPriority priority);
  /// False if a timeout causes only a probe.
  bool should_repeat_message(SegmentPriority priority) const;
  void handle_timeout();
  void restart_window();

  const TransportContext& context_;
  ControllerSession& session_;
  Outbox& outbox_;
  ControlSource& source_;
  SendWindow window_;

  /// The pump's latest one if `is_range_open_`, and otherwise the one that is expected.
  RangeRequest request_;
  /// ResumePoint::id of the session.
  MessageId last_ordered_;
  SequenceNumber page_begin_{};
  /// The end of the log, if the current page has reached it. Otherwise kNoEnd.
  SequenceNumber listed_end_ = kNoEnd;
  /// The end of the log at the last prioritize_backlog().
  SequenceNumber backlog_end_{};
  /// When the unordered ranges since the last prioritize_backlog() have had their time.
  Instant unordered_slice_end_ = kNever;
  Instant message_sent_at_{};
  /// UpHeader::counter of the current page's first transmission.
  std::uint32_t page_counter_ = 0;
  std::uint32_t answer_count_ = 0;
  std::uint16_t highest_echo_ = 0;
  /// The unsent messages at `message_sent_at_`, including the one that was sent then.
  std::uint16_t waiting_count_ = 0;
  bool is_range_open_ = false;
  bool is_reconciled_ = false;
  bool page_accepts_receipt_ = false;
  bool is_resuming_ = false;
  /// The message after those in flight is in another stream or unreadable, so it has to wait.
  bool is_stream_exhausted_ = false;
  /// A state change has repeated the window since the last answer.
  bool is_window_repeated_ = false;
  /// The messages that have followed the page in flight, without waiting for its answer.
  std::uint8_t early_count_ = 0;
  /// The messages of this session, up to kMaxStandbyStartCount.
  std::uint8_t sent_message_count_ = 0;
  /// Timeouts since the last answer that have repeated a message.
  std::uint8_t repeat_count_ = 0;
  /// The pages that this session has added to give the pump a less delayed ClockSample.
  std::uint8_t clock_retry_count_ = 0;
};

}  // namespace fieldmesh
