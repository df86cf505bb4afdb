#include "core/controller/backfill_sender.h"

#include <algorithm>
#include <utility>

namespace fieldmesh {
namespace {

/// The pause after an answer, in round trips. It leaves a congested path to new readings.
constexpr int kPauseFactor = 4;
/// Well below the reading interval, so that a backfill outpaces the eviction of the log.
constexpr Duration kMaxPause = 10s;

}  // namespace

void BackfillSender::restart_scan() {
  position_ = {};
  unanswered_count_ = 0;
  is_pump_ready_ = false;
  revoked_interval_count_ = outbox_.count_revoked_intervals();
  deadline_ = outbox_.has_moved() ? Instant{} : kNever;
}

void BackfillSender::handle_state_change() {
  if (outbox_.count_revoked_intervals() != revoked_interval_count_) restart_scan();
}

void BackfillSender::handle_answer(MessageRange stored) {
  const bool is_missing = stored.end <= position_.sequence;
  if (unanswered_count_ == 0 || stored.first != position_ || (is_missing && is_pump_ready_)) return;
  const SequenceNumber successor = position_.sequence + 1;
  is_pump_ready_ = is_missing || (is_pump_ready_ && stored.end == successor);
  if (!is_missing) {
    // On a restored disk, another stream can have reused the sequence numbers of `stored`.
    const MessageId last{position_.stream, SequenceNumber{to_underlying(stored.end) - 1}};
    const bool is_in_log = outbox_.get_message_state(last) != MessageState::kUnknown;
    position_.sequence = is_in_log ? stored.end : successor;
  }
  unanswered_count_ = 0;
  const Instant now = context_.clock.get_time();
  deadline_ = now + std::min(kPauseFactor * (now - sent_at_), kMaxPause);
}

void BackfillSender::send_next_segment() {
  const auto message = outbox_.find_backfill_message(position_.sequence);
  if (!message) {
    deadline_ = kNever;
    return;
  }
  const bool is_retry = unanswered_count_ > 0;
  // A pump that has restarted needs a new query.
  if (std::exchange(position_, message->id) != message->id || is_retry) is_pump_ready_ = false;
  if (is_pump_ready_) {
    session_.send_message(*message, /*is_fresh=*/false, SegmentPriority::kNormal);
    session_.ignore_last_reject();
  } else {
    const StreamControl query{.clock = outbox_.get_message_clock(position_),
                              .backfill = MessageRange{position_, position_.sequence}};
    session_.send_segment(SegmentType::kUpControl, {}, encode_stream_control(query),
                          is_retry ? SegmentPriority::kDiscardable : SegmentPriority::kNormal);
  }
  const Instant now = context_.clock.get_time();
  if (!is_retry) sent_at_ = now;
  deadline_ = now + context_.add_jitter(compute_backoff(context_.get_max_timeout(),
                                                        unanswered_count_++, kKeepaliveInterval));
}

}  // namespace fieldmesh
