#include "core/controller/range_sender.h"

#include <utility>

namespace fieldmesh {
namespace {

constexpr unsigned kMaxRepeatCount = 3;
/// From this route cost, a probe and its answer would delay the repair of a loss by too much.
constexpr std::uint32_t kMinLongRouteCost = 48;
/// A path that is slow this many more times is taken to be slow at all times.
constexpr unsigned kMaxClockRetryCount = 2;
/// How long unordered ranges may delay a new message. Each interruption costs about two pages.
constexpr Duration kUnorderedTimeSlice = 10s;
/// A message to a standby follows the previous one after this multiple of the path's queueing
/// delay. That bounds the queues for any number of controllers, and makes the controllers take
/// turns.
constexpr int kStandbyPacingFactor = 4;
/// The interval is at most this, divided by the messages that waited at the last send. At the usual
/// reading interval, a congested path then gets each reading when it is 60 to 75 s old.
constexpr Duration kMaxStandbyBacklogTime = 90s;
/// The range of that limit. The minimum is below the reading interval, so a long backlog shrinks.
constexpr Duration kMinStandbyIntervalLimit = 20s;
constexpr Duration kMaxStandbyIntervalLimit = 45s;
/// The queues form only after the first answers. So the interval starts at this many loaded round
/// trips, and halves with each message.
constexpr int kStandbyStartFactor = 4;
constexpr unsigned kMaxStandbyStartCount = 24;

}  // namespace

void RangeSender::start_session(const ResumePoint& resume_point) {
  request_ = {};
  highest_echo_ = 0;
  clock_retry_count_ = 0;
  sent_message_count_ = 0;
  window_.record_round_trip(session_.estimate_handshake_round_trip());
  last_ordered_ = resume_point.id;
  prioritize_backlog();
  start_page(outbox_.find_resume_sequence(resume_point));
}

void RangeSender::handle_request(const RangeRequest& request, std::uint16_t echo) {
  const bool is_other_page = request.page_number != request_.page_number;
  const bool is_behind = is_range_open_ && (is_other_page || request.position < get_head());
  const auto echo_age = session_.get_segment_age(echo);
  if (request.position.sequence > outbox_.get_range().end || !record_answer(echo, is_behind))
    return;
  // The pump's disk has been rolled back.
  if (is_behind)
    return start_page(std::min(request.position.sequence, get_head().sequence),
                      /*is_rollback=*/true);
  if (!is_other_page) return follow_request(request, echo_age);
  if (echo_age && window_.is_loss_proven(*echo_age)) restart_window();  // The page is lost.
}

bool RangeSender::handle_receipt(const Receipt& receipt) {
  const auto content = open_receipt(context_.crypto, session_.get_keys(), get_head(), receipt);
  if (!content) return false;
  window_.set_feedback(content->feedback);
  // Only a request tells how the pump stores a message of an earlier boot.
  if (!is_range_open_ && !(page_accepts_receipt_ && content->echo >= page_counter_ &&
                           content->position >= get_head())) {
    return true;
  }
  RangeRequest request = request_;
  request.position.sequence = std::min(content->position.sequence, request.end);
  handle_request(request, content->echo);
  return true;
}

bool RangeSender::record_answer(std::uint16_t echo, bool is_behind) {
  // On one disk the position grows with the echo, so only a new echo proves that it moved back.
  if (echo <= highest_echo_) return echo == highest_echo_ && !is_behind;
  highest_echo_ = echo;
  ++answer_count_;
  session_.reset_retry_priority();
  repeat_count_ = 0;
  is_window_repeated_ = false;
  if (const auto age = session_.get_segment_age(echo)) window_.record_round_trip(*age);
  return true;
}

void RangeSender::follow_request(const RangeRequest& request, std::optional<Duration> echo_age) {
  const MessageId head = get_head();
  const bool follows_head = request.position.stream == head.stream && request.position >= head &&
                            (is_range_open_ || request.begin == head.sequence);
  const std::size_t stored_count = follows_head ? request.position.sequence - head.sequence : 0;
  if (!outbox_.apply_request(context_.pump_id, request)) return session_.close_session();
  if (stored_count > 0) window_.record_progress(stored_count);
  if (request.needs_rescan() && !has_backlog_priority())
    return start_page(std::min(request.rescan_begin, request.position.sequence));
  if (!request.expects_message()) {
    const bool is_reconciled = request.position.sequence >= listed_end_;
    start_page(request.position.sequence);
    is_reconciled_ = is_reconciled;
    return;
  }

  const bool was_range_open = std::exchange(is_range_open_, true);
  request_ = request;
  is_reconciled_ = request.end == kNoEnd && !request.needs_rescan();
  if (!was_range_open) {
    if (!request.is_ordered && unordered_slice_end_ == kNever)
      unordered_slice_end_ = context_.clock.get_time() + kUnorderedTimeSlice;
    source_.handle_page_answer(page_counter_);
  }
  if (is_preemption_due()) {
    prioritize_backlog();
    return start_page(request.position.sequence);
  }
  // The pump would date the whole range by a page that may have waited, so it gets another.
  if (!was_range_open && is_page_only_clock_sample() && get_backlog_count() > 0 &&
      clock_retry_count_ < kMaxClockRetryCount &&
      echo_age.value_or(Duration::max()) > context_.network.estimate_round_trip(context_.pump_id)) {
    ++clock_retry_count_;
    return start_page(request.position.sequence);
  }
  const bool is_lost = is_resuming_ || (echo_age && window_.is_loss_proven(*echo_age));
  if (was_range_open && !is_lost) return;
  if (is_lost) message_sent_at_ = {};  // It has waited for its interval before.
  const std::size_t sent_count = follows_head && !is_lost ? early_count_ : 0;
  restart_window();
  for (std::size_t count = stored_count; count < sent_count; ++count) window_.record_send();
}

bool RangeSender::is_preemption_due() const {
  return context_.pump_id == outbox_.get_pump_id() && !request_.is_ordered &&
         get_head().sequence < outbox_.get_range().first_queued && outbox_.get_queued_count() > 0 &&
         context_.clock.get_time() >= unordered_slice_end_;
}

void RangeSender::prioritize_backlog() {
  unordered_slice_end_ = kNever;
  if (context_.pump_id == outbox_.get_pump_id()) backlog_end_ = outbox_.get_range().end;
}

void RangeSender::start_page(SequenceNumber begin, bool is_rollback) {
  outbox_.rewind_pump(context_.pump_id, begin, is_rollback);
  request_ = {.page_number = static_cast<std::uint16_t>(request_.page_number + 1)};
  page_begin_ = begin;
  listed_end_ = kNoEnd;
  page_counter_ = session_.get_next_counter();
  is_range_open_ = is_reconciled_ = page_accepts_receipt_ = false;
  restart_window();
  session_.ignore_earlier_rejects();
}

void RangeSender::handle_route_restored(Duration outage) {
  window_.handle_path_change({});
  if (outage >= kNoRouteTimeout) {
    // Relays have dropped what was in flight, and every controller behind the outage has a backlog.
    window_.shrink_to(kMinWindowSize);
    restart_window();
    is_resuming_ = is_range_open_ && get_backlog_count() > 0;
  }
  repeat_count_ = 0;
}

void RangeSender::handle_state_change() {
  // The pump may have skipped a state that lasted briefly, and then cannot open its segments.
  if (window_.is_path_converging() && !is_idle() && !std::exchange(is_window_repeated_, true))
    restart_window();
  window_.handle_path_change(kRotationRecoveryTime);
  repeat_count_ = 0;
}

Instant RangeSender::get_deadline() const {
  if (is_idle()) return get_send_time();
  return std::min(get_send_time(),
                  session_.limit_deadline(window_.get_deadline(), window_.get_max_timeout()));
}

void RangeSender::send_next_segment() {
  if (get_send_time() > context_.clock.get_time()) return handle_timeout();
  if (is_page_due()) {
    send_page(SegmentPriority::kNormal);
    return window_.record_send();
  }
  if (is_resuming_) {
    session_.send_segment(SegmentType::kProbe, get_head(), {});
    return window_.record_send();
  }
  if (!send_message(get_sent_count(), SegmentPriority::kNormal)) return;
  message_sent_at_ = context_.clock.get_time();
  waiting_count_ = static_cast<std::uint16_t>(get_backlog_count() - get_sent_count());
  if (sent_message_count_ < kMaxStandbyStartCount) ++sent_message_count_;
  if (is_range_open_) return window_.record_send();
  ++early_count_;
  session_.ignore_last_reject();  // The pump cannot open it before the page.
}

std::size_t RangeSender::get_backlog_count() const {
  const SequenceNumber end = std::min(request_.end, outbox_.get_range().end);
  return end - std::min(get_head().sequence, end);
}

Instant RangeSender::get_send_time() const {
  if (!has_unsent_segment()) return kNever;
  const Instant time = is_range_open_ ? window_.get_send_time() : Instant{};
  if (is_page_due() || context_.pump_id != outbox_.get_standby_id()) return time;
  return std::max(time, message_sent_at_ + compute_standby_interval());
}

Duration RangeSender::compute_standby_interval() const {
  const Duration limit = std::clamp(kMaxStandbyBacklogTime / std::max<int>(waiting_count_, 1),
                                    kMinStandbyIntervalLimit, kMaxStandbyIntervalLimit);
  // Only an answer shows what the other controllers of the dead pump have done to the path.
  if (get_sent_count() > 0 && !is_range_open_) return limit;
  const Duration start_interval =
      kStandbyStartFactor * context_.get_min_timeout() / (1 << sent_message_count_);
  return std::min(limit, std::max({start_interval, window_.get_guest_interval(),
                                   kStandbyPacingFactor * window_.get_queueing_delay()}));
}

bool RangeSender::has_unsent_segment() const {
  if (is_idle()) return !is_range_open_ || get_backlog_count() > 0;
  const bool has_room = is_range_open_ ? window_.has_room() && !is_resuming_
                                       : early_count_ < kMaxEarlyMessageCount &&
                                             !is_page_only_clock_sample() &&
                                             (highest_echo_ > 0 || session_.has_pump_state());
  return has_room && !is_stream_exhausted_ && get_sent_count() < get_backlog_count();
}

bool RangeSender::is_page_only_clock_sample() const {
  // A standby's copy must not wait for further round trips. The owner dates the reading again.
  return context_.pump_id != outbox_.get_standby_id() &&
         outbox_.is_of_this_boot(get_head().sequence) && outbox_.get_clock_origin() == PumpTime{} &&
         session_.get_origin_bound() == PumpTime{};
}

void RangeSender::send_page(SegmentPriority priority) {
  UpControl control = source_.take_page_control();
  control.clock = sample_clock();
  const std::size_t max_entry_bytes = kMaxPayloadBytes - encode_up_control(control).size() -
                                      encode_inventory_page({.evicted_series_tag = 0}).size();
  InventoryPage& page =
      control.page.emplace(outbox_.list_page(context_.pump_id, page_begin_, max_entry_bytes));
  page.number = request_.page_number;
  if (outbox_.has_evicted_series(last_ordered_))
    page.evicted_series_tag = get_series_tag(last_ordered_.stream);
  page.has_backlog = has_backlog_priority();
  page.is_resumed = page.number == 1 && page.begin > SequenceNumber{};
  for (InventoryEntry& entry : page.entries) {
    // The pump lowers the bound to its least delayed sample. The outbox could not, so it has none.
    if (entry.is_running_boot && entry.time.origin == PumpTime{})
      entry.time.origin = session_.get_origin_bound();
  }
  // The pump may answer any copy, and an earlier one has listed less.
  if (page.is_last && page.is_secondary && !page.is_standby)
    listed_end_ = std::min(listed_end_, page.get_end());
  predict_request(page);
  page.accepts_receipt = page_accepts_receipt_;
  session_.send_segment(SegmentType::kUpControl, {}, encode_up_control(control), priority);
}

void RangeSender::predict_request(const InventoryPage& page) {
  SequenceNumber begin = page.begin;
  page_accepts_receipt_ = false;
  for (const InventoryEntry& entry : page.entries) {
    const bool is_listed = entry.stream != kUnknownStream;
    if (is_listed && entry.is_queued) {
      request_ = {request_.page_number,
                  begin,
                  {entry.stream, begin},
                  entry.is_open ? kNoEnd : entry.end,
                  /*is_ordered=*/true};
      // A receipt may be held, which would make the page seem too slow to date the messages.
      page_accepts_receipt_ = entry.end == begin || (entry.is_open && entry.is_running_boot &&
                                                     !is_page_only_clock_sample());
      return;
    }
    // The pump probably lacks these, and requests them first.
    if (is_listed && !page.is_secondary &&
        (entry.is_standby || context_.revocations.is_revoked(entry.holder)))
      return;
    begin = entry.end;
  }
}

bool RangeSender::send_message(std::size_t offset, SegmentPriority priority) {
  const auto message = outbox_.read_message(get_head().sequence + offset);
  is_stream_exhausted_ = !message || message->id.stream != get_head().stream;
  if (!is_stream_exhausted_) {
    session_.send_message(*message, outbox_.is_fresh(message->id.sequence), priority);
    return true;
  }
  if (offset == 0 && is_range_open_) start_page(get_head().sequence);
  return false;
}

bool RangeSender::should_repeat_message(SegmentPriority priority) const {
  if (is_resuming_ || repeat_count_ >= kMaxRepeatCount) return false;
  if (context_.network.get_route_cost(context_.pump_id) >= kMinLongRouteCost) return true;
  // A copy that no relay may drop would take the place of a new message in a congested queue.
  return priority == SegmentPriority::kDiscardable &&
         (context_.is_secondary || window_.is_loss_probable());
}

void RangeSender::handle_timeout() {
  window_.record_timeout(context_.pump_id);
  const SegmentPriority priority = session_.choose_retry_priority(
      highest_echo_ > 0 ? std::optional(window_.get_latest_round_trip()) : std::nullopt);
  if (!is_range_open_) {
    send_page(priority);
  } else if (should_repeat_message(priority)) {
    ++repeat_count_;
    send_message(0, priority);
  } else {
    // More losses in a row are less likely than congestion or an outage, so save the airtime.
    session_.send_segment(SegmentType::kProbe, get_head(), {}, priority);
  }
}

void RangeSender::restart_window() {
  window_.clear_in_flight();
  window_.reset_backoff();
  early_count_ = 0;
  is_resuming_ = false;
  is_stream_exhausted_ = false;
}

}  // namespace fieldmesh
