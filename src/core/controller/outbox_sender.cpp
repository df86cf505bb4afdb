#include "core/controller/outbox_sender.h"

#include <utility>

namespace fieldmesh {
namespace {

constexpr unsigned kMaxRepeatCount = 3;
/// A path that is slow this many more times is taken to be slow at all times.
constexpr unsigned kMaxClockRetryCount = 2;

}  // namespace

OutboxSender::OutboxSender(const TransportContext& context, ControllerSession& session,
                           Outbox& outbox, CommandReceiver& receiver, DeviceReporter& reporter)
    : context_(context),
      session_(session),
      outbox_(outbox),
      receiver_(receiver),
      reporter_(reporter),
      window_(context),
      keepalive_interval_(context.add_jitter(kKeepaliveInterval)) {}

void OutboxSender::start_session(const SessionOffer& offer) {
  outbox_.start_session(offer);
  pump_position_ = offer.position;
  pump_bounds_ = {};
  is_confirmed_ = false;
  highest_echo_ = 0;
  clock_retry_count_ = 0;
  window_.record_round_trip(context_.clock.get_time() - session_.get_last_send_time());
  restart_window();
}

void OutboxSender::record_offer() {
  const Instant now = context_.clock.get_time();
  if (now - window_.get_offer_time() <= kMaxReadingIntervalWithoutKeepalive)
    offer_expected_until_ = now + kMaxReadingIntervalWithoutKeepalive;
  window_.record_offer(outbox_.get_backlog_count() > get_sent_count());
}

void OutboxSender::handle_status(const StreamStatus& status) {
  const MessageId head = outbox_.get_head();
  const bool is_rolled_back =
      status.position.stream == pump_position_.stream && status.position < pump_position_;
  const bool is_other_stream =
      status.position.stream != head.stream && status.position != pump_position_;
  const auto echo_age = session_.get_segment_age(status.echo);
  // On one disk the position grows with the echo, so only a new echo proves that it moved back.
  if (status.echo > highest_echo_) {
    highest_echo_ = status.echo;
    session_.reset_retry_priority();
    repeat_count_ = 0;
    is_window_repeated_ = false;
    if (echo_age) window_.record_round_trip(*echo_age);
  } else if (status.echo < highest_echo_ || is_rolled_back || is_other_stream) {
    return;
  }

  const bool was_stream_open = is_stream_open();
  is_confirmed_ = !is_rolled_back;
  pump_position_ = status.position;
  pump_bounds_ = status.open_bounds;
  if (is_rolled_back && !is_other_stream) outbox_.seek_to(status.position.sequence);
  const std::size_t settled_count = outbox_.apply_status(status);
  if (settled_count > 0) window_.record_progress(settled_count);
  // The pump would date the whole backlog by a request that may have waited, so it gets another.
  const bool is_clock_delayed =
      !was_stream_open && is_stream_open() && is_request_only_clock_sample() &&
      outbox_.get_backlog_count() > 0 && clock_retry_count_ < kMaxClockRetryCount &&
      echo_age.value_or(Duration::max()) > context_.network.estimate_round_trip(context_.pump_id);
  if (is_clock_delayed) {
    ++clock_retry_count_;
    is_confirmed_ = false;
    return restart_window();
  }

  const bool is_lost = is_resuming_ || (echo_age && window_.is_loss_proven(*echo_age));
  const bool is_request_answered = !was_stream_open && settled_count > 0;
  if (is_rolled_back || is_lost || is_request_answered || outbox_.is_head_skipped() ||
      is_stream_open() != was_stream_open) {
    const bool keeps_early_messages =
        is_stream_open() && !is_lost && status.position.stream == head.stream;
    const std::size_t sent_count = keeps_early_messages ? early_count_ : 0;
    restart_window();
    for (std::size_t count = settled_count; count < sent_count; ++count) window_.record_send();
  }
  if (outbox_.get_head().stream != head.stream) session_.ignore_earlier_rejects();
  // Only a handshake tells from which message to continue in these cases.
  if (is_other_stream || outbox_.has_unsettled_message()) session_.close_session();
}

void OutboxSender::handle_receipt(const ReceiptContent& receipt) {
  window_.set_feedback(receipt.feedback);
  // Only the answer to the request tells how the early messages were stored.
  if (!is_stream_open() && !request_accepts_receipt_) return;
  StreamStatus status{receipt.position, receipt.echo};
  if (receipt.position.stream == pump_position_.stream) status.open_bounds = pump_bounds_;
  handle_status(status);
  // A pump answers such a request with a status while it has an orphan range for this disk.
  if (is_stream_open() && request_accepts_receipt_) outbox_.confirm_orphans(context_.pump_id);
}

void OutboxSender::handle_route_restored(Duration outage) {
  window_.handle_path_change({});
  if (outage >= kNoRouteTimeout) {
    // Relays have dropped what was in flight, and every controller behind the outage has a backlog.
    window_.shrink_to(kMinWindowSize);
    restart_window();
    is_resuming_ = is_stream_open() && outbox_.get_backlog_count() > 0;
  }
  repeat_count_ = 0;
  refresh_at_ = path_lost_at_ = context_.clock.get_time();
}

void OutboxSender::handle_state_change() {
  // The pump may have skipped a state that lasted briefly, and then cannot open its segments.
  if (window_.is_path_settling() && window_.get_in_flight_count() > 0 &&
      !std::exchange(is_window_repeated_, true))
    restart_window();
  window_.handle_path_change(kRotationRecoveryTime);
  repeat_count_ = 0;
}

void OutboxSender::schedule_path_refresh() {
  const Duration spread = std::max(get_spread_interval(context_), kMinPathRefreshSpread);
  path_lost_at_ = context_.clock.get_time();
  refresh_at_ = path_lost_at_ + context_.generate_delay(spread);
}

Instant OutboxSender::get_deadline() const {
  if (window_.get_in_flight_count() > 0)
    return std::min(get_send_time(), session_.limit_deadline(window_.get_deadline()));
  const Instant sent_at = session_.get_last_send_time();
  return std::min(
      {get_send_time(), sent_at < path_lost_at_ ? refresh_at_ : kNever,
       std::max(sent_at + window_.scale_interval(keepalive_interval_), offer_expected_until_)});
}

void OutboxSender::send_next_segment() {
  const std::size_t in_flight_count = window_.get_in_flight_count();
  if (get_send_time() > context_.clock.get_time()) {
    if (in_flight_count > 0) return handle_timeout();
    return send_keepalive(SegmentPriority::kNormal);
  }
  if (is_request_due()) {
    send_request(SegmentPriority::kNormal);
    return window_.record_send();
  }
  if (is_resuming_) {
    session_.send_segment(SegmentType::kProbe, outbox_.get_head(), {});
    return window_.record_send();
  }
  if (!send_message(get_sent_count(), SegmentPriority::kNormal)) return;
  if (is_stream_open()) return window_.record_send();
  ++early_count_;
  session_.ignore_last_reject();  // The pump cannot open it before the request.
}

void OutboxSender::send_keepalive(SegmentPriority priority) {
  StreamControl control = receiver_.is_status_due() ? receiver_.take_status() : StreamControl{};
  if (reporter_.is_report_due() || reporter_.is_report_outdated()) {
    control.report = take_report();
    control.accepts_receipt = reporter_.is_unconfirmed();
    if (is_stream_open()) control.clock = outbox_.get_head_clock();
  }
  const Payload payload =
      control.status || control.report ? encode_stream_control(control) : Payload{};
  // The head's id shows a pump with an old disk what it lacks. While a request is in flight, the
  // pump may not know that id yet, and the request's answer shows the same.
  if (!is_stream_open())
    return session_.send_segment(SegmentType::kUpControl, {}, payload, priority);
  session_.send_segment(SegmentType::kKeepalive, outbox_.get_head(), payload, priority);
}

DeviceReport OutboxSender::take_report() {
  report_counter_ = session_.get_next_counter();
  return reporter_.take_report();
}

void OutboxSender::confirm_report(std::uint32_t echo) {
  if (echo >= report_counter_) reporter_.confirm_report();
}

Instant OutboxSender::get_send_time() const {
  if (!has_unsent_segment()) return kNever;
  return is_stream_open() ? window_.get_send_time() : Instant{};
}

bool OutboxSender::has_unsent_segment() const {
  if (outbox_.is_head_skipped()) return false;
  const std::size_t in_flight_count = window_.get_in_flight_count();
  if (in_flight_count == 0) return !is_stream_open() || outbox_.get_backlog_count() > 0;
  const bool has_room = is_stream_open()
                            ? window_.has_room() && !is_resuming_
                            : early_count_ < kMaxEarlyMessageCount && !outbox_.is_refilling() &&
                                  !is_request_only_clock_sample() &&
                                  (is_confirmed_ || session_.has_pump_state());
  return has_room && !is_stream_exhausted_ && get_sent_count() < outbox_.get_backlog_count();
}

bool OutboxSender::is_request_only_clock_sample() const {
  return outbox_.lacks_clock_origin() && session_.get_origin_bound() == PumpTime{};
}

void OutboxSender::send_request(SegmentPriority priority) {
  request_accepts_receipt_ = outbox_.get_backlog_count() == 0;
  StreamControl control = receiver_.take_status();
  control.request = outbox_.make_request(pump_position_);
  // The audit may not reach the pump before a lost disk or a revocation ends the refill.
  control.backfill_query = outbox_.find_refill_query();
  if (control.backfill_query) outbox_.claim_evicted_messages(*control.backfill_query);
  outbox_.add_disk_state(context_.pump_id, control);
  control.accepts_receipt = request_accepts_receipt_;
  control.clock = outbox_.get_head_clock();
  // The pump lowers the bound to its least delayed sample. The outbox could not, so it stores none.
  if (outbox_.lacks_clock_origin()) control.clock->origin = session_.get_origin_bound();
  control.report = take_report();
  session_.send_segment(SegmentType::kUpControl, {}, encode_stream_control(control), priority);
}

bool OutboxSender::send_message(std::size_t offset, SegmentPriority priority) {
  const auto message = outbox_.read_message(offset);
  is_stream_exhausted_ = !message;
  if (message) {
    session_.send_message(*message, outbox_.is_fresh(message->id.sequence), priority);
  } else if (offset == 0 && !outbox_.is_refilling() &&
             outbox_.is_holder_in_doubt(context_.pump_id)) {
    session_.close_session();
  } else if (offset == 0) {
    // The head was evicted during a refill, or has become corrupt. A request will skip it.
    outbox_.seek_to(outbox_.get_head().sequence);
    restart_window();
  }
  return message.has_value();
}

void OutboxSender::handle_timeout() {
  window_.record_timeout();
  const SegmentPriority priority = session_.choose_retry_priority(
      is_confirmed_ ? std::optional(window_.get_latest_round_trip()) : std::nullopt);
  if (!is_stream_open()) {
    send_request(priority);
  } else if (priority == SegmentPriority::kDiscardable && repeat_count_ < kMaxRepeatCount &&
             !is_resuming_ && window_.is_loss_probable()) {
    // A copy that no relay may drop would take the place of a new message in a congested queue.
    ++repeat_count_;
    send_message(0, priority);
  } else {
    // More losses in a row are less likely than congestion or an outage, so save the airtime.
    session_.send_segment(SegmentType::kProbe, outbox_.get_head(), {}, priority);
  }
}

void OutboxSender::restart_window() {
  window_.clear_in_flight();
  window_.reset_backoff();
  early_count_ = 0;
  is_resuming_ = false;
  is_stream_exhausted_ = false;
}

}  // namespace fieldmesh
