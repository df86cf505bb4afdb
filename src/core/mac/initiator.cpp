#include "core/mac/initiator.h"

#include <utility>

namespace fieldmesh::mac {
namespace {

/// The radio may not have noticed a jam of that channel, which it rarely visits.
constexpr unsigned kMaxAlternateBackoffSlotCount = 64;
/// The first short frames of a wake strobe set the speed of the wave, and each follows one padded
/// frame. The later ones follow more, so that fewer samples miss the tone and fewer frames collide.
constexpr int kLeadingWakeFrameCount = 4;
constexpr std::uint8_t kTrailingToneCount = 3;

}  // namespace

void Initiator::start_request(const TransmitRequest& request) {
  request_ = &request;
  result_ = {};
  is_cancelled_ = has_sampled_channel_ = false;
  attempt_count_ = 0;
  data_channel_ = request.channel;
  if (is_broadcast_search()) hopper_.record_broadcast_search();
  schedule_attempt();
}

void Initiator::cancel_request() {
  is_cancelled_ = true;
  // In the other phases a frame may be in the air, and the timer is due soon.
  if (phase_ == Phase::kScheduled || phase_ == Phase::kBackoff) set_timer(context_.phy.get_time());
}

void Initiator::resume_request() {
  if (!std::exchange(is_suspended_, false)) return;
  const RadioInstant ready_time = context_.phy.get_time() + context_.profile.turnaround;
  // All receivers of a broadcast return at the same instant, so each needs a new random delay.
  set_timer(phase_ == Phase::kBackoff ? ready_time + draw_backoff() : draw_repeat_time(ready_time));
}

void Initiator::handle_answer(const AirFrame& answer) {
  const RadioProfile& profile = context_.profile;
  const MacContext::Transmission& sent = context_.get_last_transmission();
  const bool is_expected = phase_ == Phase::kAwaitingAck ||
                           (phase_ == Phase::kStrobing && sent.type == FrameType::kStrobe);
  const RadioInstant answer_end = sent.end_time + profile.turnaround +
                                  profile.get_airtime(answer.bytes.size() + kChecksumBytes);
  if (!is_expected || answer.token != sent.token || responder_.is_dwelling() ||
      !is_within_guard_time(context_.phy.get_time(), answer_end)) {
    return;
  }

  if (phase_ == Phase::kStrobing) {
    result_.answered_at = context_.phy.to_node_time(sent.start_time);
    hopper_.record_exchange(control_channel_);
    if (answer.get_type() == FrameType::kPhaseAck) {
      result_.receiver = {context_.phy.to_node_time(answer_end) + answer.countdown, answer.load};
    }
  }
  if (answer.get_type() == FrameType::kLinkBusy) {
    finish_request(TransmitStatus::kReceiverBusy);
  } else if (phase_ == Phase::kAwaitingAck &&
             ++result_.acknowledged_count == request_->frames.size()) {
    finish_request(TransmitStatus::kSent);
  } else if (is_cancelled_) {
    finish_request(TransmitStatus::kCancelled);
  } else {
    try_count_ = 0;
    send_next_frame();
  }
}

bool Initiator::is_blocked() const {
  const bool is_waiting =
      phase_ == Phase::kStrobing || (phase_ == Phase::kBackoff && busy_count_ > 0);
  return is_waiting && request_->destination != kNoNode && !responder_.is_dwelling();
}

void Initiator::handle_broadcast_strobe() {
  // No answer follows it, and only a frame that starts at once fits into a short gap. Half of the
  // blocked radios try, so that two of them do not always collide.
  if (!is_blocked() || context_.draw_below(2) == 0) return;
  unanswered_end_ = context_.phy.get_lock_end();
  set_timer(std::max(context_.phy.get_time(), unanswered_end_));
}

void Initiator::handle_timer() {
  if (phase_ == Phase::kBroadcasting && result_.transmission_count == request_->frames.size()) {
    return finish_request(TransmitStatus::kSent);
  }
  if (phase_ == Phase::kPreamble) return send_preamble();
  if (is_cancelled_) {
    const RadioInstant end_time = context_.get_last_transmission().end_time;
    if ((phase_ == Phase::kCountingDown || phase_ == Phase::kWaking) &&
        context_.phy.get_time() < end_time)
      return set_timer(end_time);
    return finish_request(TransmitStatus::kCancelled);
  }
  if (phase_ == Phase::kBroadcasting) return send_next_frame();
  if (phase_ == Phase::kWaking) return send_wake_frame();
  if (phase_ == Phase::kScheduled) return start_backoff();
  is_suspended_ = responder_.is_dwelling();
  if (is_suspended_) return;
  if (phase_ == Phase::kBackoff) return access_channel();
  if (phase_ == Phase::kStrobing) return repeat_strobe();
  if (phase_ == Phase::kCountingDown) return repeat_broadcast_strobe();
  retry_frame();
}

void Initiator::schedule_attempt() {
  const RadioInstant now = context_.phy.get_time();
  phase_ = Phase::kScheduled;
  phase_end_ = now;
  choose_channels();
  if (std::optional<PeriodicSchedule> schedule = request_->start) {
    if (has_second_channel_) {
      schedule->anchor -= get_strobe_duration(kAlternateControlChannel);
    } else if (control_channel_ == kAlternateControlChannel && !is_broadcast()) {
      schedule->anchor -= context_.profile.get_visit_offset();
    }
    const Duration lead_time = context_.is_listening_continuously() ? Duration{} : kWakeUpLeadTime;
    const Instant start = schedule->get_next(context_.phy.to_node_time(now + lead_time));
    phase_end_ = std::max(now, context_.phy.to_radio_time(start));
  }
  if (phase_end_ - kWakeUpLeadTime <= now) return start_backoff();
  context_.set_attempt_channel(std::nullopt);
  context_.set_held(MacContext::Holder::kInitiator, false);
  set_timer(phase_end_ - kWakeUpLeadTime);
}

void Initiator::choose_channels() {
  const bool is_wake = FrameType{request_->frames[0][0]} == FrameType::kWake;
  has_second_channel_ = is_broadcast() && !is_broadcast_search() && hopper_.uses_both_channels();
  if (has_second_channel_ && data_channel_ == kControlChannel)
    data_channel_ = request_->fallback_channel;
  if (data_channel_ == kControlChannel && !is_wake) {
    has_second_channel_ = false;
    control_channel_ = kControlChannel;
  } else {
    control_channel_ = hopper_.choose_channel(
        request_->prefers_alternate_control ? kAlternateControlChannel : kControlChannel);
  }
}

void Initiator::start_backoff() {
  phase_ = Phase::kBackoff;
  busy_count_ = try_count_ = 0;
  wide_gap_count_ = 0;
  context_.set_held(MacContext::Holder::kInitiator, true);
  context_.set_attempt_channel(control_channel_);
  const RadioInstant ready_time = context_.phy.get_ready_time();
  set_timer(std::max(phase_end_, ready_time) + draw_backoff());
}

void Initiator::sample_channel() {
  const RadioInstant now = context_.phy.get_time();
  if (has_sampled_channel_ || now < std::max(context_.phy.get_ready_time(), receiver_return_time_))
    return;
  has_sampled_channel_ = true;
  result_.was_channel_busy = now < context_.phy.get_lock_end() + context_.profile.turnaround ||
                             context_.phy.is_carrier_busy();
}

void Initiator::access_channel() {
  if (FrameType{request_->frames[0][0]} == FrameType::kWake) {
    phase_ = Phase::kWaking;
    tone_count_ = 1;
    phase_end_ = context_.phy.get_time() + request_->strobe_duration;
    return set_timer(std::max(context_.phy.get_time(), context_.get_last_transmission().end_time));
  }
  // If its channel is jammed, a search must not occupy the other one.
  if (is_broadcast_search() && control_channel_ != kAlternateControlChannel)
    return finish_request(TransmitStatus::kChannelBusy);
  // A jam may be detected during a long backoff.
  if (busy_count_ > 0 && data_channel_ != kControlChannel && hopper_.is_avoided(control_channel_))
    return schedule_attempt();
  sample_channel();
  if (has_missed_sample()) return fail_attempt(TransmitStatus::kChannelBusy);
  if (const std::optional<RadioInstant> deferral = find_deferral()) {
    set_timer(draw_repeat_time(*deferral));
  } else if (!context_.phy.is_carrier_busy()) {
    start_sending();
  } else if (++busy_count_ == kMaxBusyCount) {
    fail_attempt(TransmitStatus::kChannelBusy);
  } else if (!request_->start && data_channel_ != kControlChannel &&
             hopper_.is_jammed(kControlChannel) && hopper_.is_jammed(kAlternateControlChannel)) {
    // Both channels are jammed for a part of the time, so the other may be clear.
    control_channel_ = get_other_control_channel(control_channel_);
    context_.set_attempt_channel(control_channel_);
    set_timer(context_.phy.get_ready_time() + draw_backoff());
  } else {
    // The backoff starts after the slot that was found busy.
    set_timer(context_.phy.get_time() + context_.profile.backoff_slot + draw_backoff());
  }
}

bool Initiator::has_missed_sample() const {
  // The last strobe period of an attempt is only for a receiver that its start has woken.
  const Duration max_delay =
      get_strobe_duration(control_channel_) - context_.profile.get_max_strobe_period();
  return request_->start && !is_broadcast() && max_delay > Duration{} &&
         context_.phy.get_time() > phase_end_ + max_delay;
}

void Initiator::start_sending() {
  if (data_channel_ == kControlChannel) return send_next_frame();
  const RadioInstant now = context_.phy.get_time();
  // A scheduled broadcast shows its sender's phase, so a busy carrier must not delay its frame.
  const bool has_fixed_end = request_->start && request_->destination == kNoNode;
  // Most receivers have left the jam too, and strobes for a visit would congest the channel.
  skips_visit_ = request_->strobe_duration == Duration{} && busy_count_ > 0 &&
                 hopper_.is_avoided(kControlChannel);
  Duration duration =
      skips_visit_ ? request_->strobe_duration : get_strobe_duration(control_channel_);
  if (has_second_channel_)
    duration += get_strobe_duration(get_other_control_channel(control_channel_));
  phase_end_ = std::max(now, (has_fixed_end ? phase_end_ : now) + duration);
  if (request_->destination != kNoNode) {
    start_strobe(/*is_first=*/true);
  } else {
    phase_ = Phase::kCountingDown;
    const RadioProfile& profile = context_.profile;
    // A broadcast that starts too late has only one strobe, which may be padded.
    phase_end_ = profile.get_min_countdown() +
                 std::max(phase_end_ + profile.get_airtime(kBroadcastStrobeBytes),
                          now + profile.get_airtime(get_broadcast_strobe_bytes()));
    send_broadcast_strobe();
  }
}

void Initiator::repeat_strobe() {
  if (context_.phy.get_time() > phase_end_) {
    fail_attempt(TransmitStatus::kNoAcknowledgement);
  } else if (const std::optional<RadioInstant> deferral = find_repeat_deferral()) {
    wide_gap_count_ = kWideGapCount;
    set_timer(draw_repeat_time(*deferral + draw_slots(0, 1)));
  } else {
    start_strobe(/*is_first=*/false);
  }
}

void Initiator::start_strobe(bool is_first) {
  const RadioProfile& profile = context_.profile;
  if (request_->preamble_duration == Duration{} || !profile.has_energy_samples() ||
      control_channel_ != kControlChannel || !(is_first || request_->has_short_gaps)) {
    return send_strobe();
  }
  phase_ = Phase::kPreamble;
  remaining_preamble_ = std::clamp(request_->preamble_duration, profile.turnaround,
                                   profile.get_max_preamble_duration());
  send_preamble();
}

/// A receiver soon locks on to one of these short frames, and so does not take them for a tone.
void Initiator::send_preamble() {
  const RadioProfile& profile = context_.profile;
  if (remaining_preamble_ == Duration{}) return send_strobe();
  const Duration duration =
      remaining_preamble_ < 2 * profile.turnaround ? remaining_preamble_ : profile.turnaround;
  remaining_preamble_ -= duration;
  set_timer(context_.send_frame(get_preamble(profile.get_air_bytes(duration)), control_channel_) -
            profile.turnaround);
}

void Initiator::send_strobe() {
  phase_ = Phase::kStrobing;
  const auto nonce = static_cast<std::uint8_t>(context_.phy.draw_random_bits());
  const std::size_t frame_count = request_->frames.size() - result_.acknowledged_count;
  context_.send_short_frame(encode_strobe(*request_, frame_count, nonce, data_channel_),
                            control_channel_);
  set_timer(draw_next_strobe_time());
}

void Initiator::repeat_broadcast_strobe() {
  const RadioInstant now = context_.phy.get_time();
  const std::uint8_t other_channel = get_other_control_channel(control_channel_);
  const RadioInstant strobe_end = context_.get_last_transmission().end_time;
  if (now >= phase_end_) {
    send_next_frame();
  } else if (get_countdown() < context_.profile.get_min_countdown()) {
    set_timer(phase_end_);
  } else if (has_second_channel_ &&
             get_countdown() <=
                 get_strobe_duration(other_channel) + context_.profile.get_max_strobe_period()) {
    if (now < strobe_end) return set_timer(strobe_end);
    has_second_channel_ = false;
    control_channel_ = other_channel;
    context_.set_attempt_channel(control_channel_);
    set_timer(context_.phy.get_ready_time());
  } else if (const std::optional<RadioInstant> deferral = find_repeat_deferral();
             deferral && now >= strobe_end && !hopper_.is_avoided(control_channel_)) {
    // A jammed carrier is ignored, because it is clear at the receivers outside the jam.
    wide_gap_count_ = kWideGapCount;
    // Unicast strobes go first. The frames on the air extend the receivers' samples meanwhile.
    set_timer(std::min(draw_repeat_time(*deferral + draw_slots(1, 3)), phase_end_));
  } else {
    send_broadcast_strobe();
  }
}

void Initiator::send_broadcast_strobe() {
  ShortFrame strobe =
      encode_broadcast_strobe(data_channel_, get_countdown(), request_->frames.size(),
                              is_gapless() || (has_short_gaps() && wide_gap_count_ == 0),
                              hopper_.is_jammed(kControlChannel));
  strobe.resize(get_broadcast_strobe_bytes() - kChecksumBytes);
  const RadioInstant end_time = context_.send_short_frame(strobe, control_channel_);
  set_timer(is_gapless() ? end_time - context_.profile.turnaround
                         : std::min(draw_next_strobe_time(), phase_end_));
}

void Initiator::send_wake_frame() {
  const RadioProfile& profile = context_.profile;
  const ByteView frame = request_->frames[0];
  const RadioInstant now = context_.phy.get_time();
  if (tone_count_ == 0) {
    const bool is_leading = ++try_count_ <= kLeadingWakeFrameCount;
    tone_count_ = is_leading || !profile.has_energy_samples() ? 1 : kTrailingToneCount;
    const std::size_t size = std::min(kWakeFrameBytes - kChecksumBytes, frame.size());
    const bool is_alternate = try_count_ >= kLeadingWakeFrameCount && try_count_ % 2 == 0;
    return set_timer(context_.send_frame(frame.first(size),
                                         is_alternate ? kAlternateWakeChannel : kWakeChannel));
  }
  if (now > phase_end_ && now >= context_.get_last_transmission().end_time) {
    if (!std::exchange(has_second_channel_, false)) return finish_request(TransmitStatus::kSent);
    control_channel_ = get_other_control_channel(control_channel_);
    phase_end_ = now + request_->strobe_duration;
  }
  // Random sizes keep the short frames of two senders from colliding repeatedly.
  const std::size_t size = kMaxFrameBytes - context_.draw_below(kMaxFrameBytes / 3);
  const RadioInstant end_time =
      context_.send_frame(frame.first(std::min(size, frame.size())), control_channel_);
  tone_count_ = size <= frame.size() && end_time <= phase_end_ ? tone_count_ - 1 : 0;
  set_timer(tone_count_ > 0 ? end_time - profile.turnaround : end_time);
}

void Initiator::send_next_frame() {
  const RadioProfile& profile = context_.profile;
  const std::size_t index =
      request_->destination == kNoNode ? result_.transmission_count : result_.acknowledged_count;
  const RadioInstant end_time = context_.send_frame(request_->frames[index], data_channel_);
  ++try_count_;
  if (result_.transmission_count < UINT8_MAX) ++result_.transmission_count;
  if (request_->destination == kNoNode) {
    phase_ = Phase::kBroadcasting;
    set_timer(end_time);
  } else {
    phase_ = Phase::kAwaitingAck;
    set_timer(end_time + profile.turnaround + profile.get_airtime(kLinkAckBytes) + kGuardTime);
  }
}

void Initiator::retry_frame() {
  // The radio has been listening for the acknowledgement, so this carrier sense costs no time.
  if (data_channel_ != kControlChannel && try_count_ < kMaxTransmissionsPerDwell &&
      !context_.phy.is_carrier_busy()) {
    send_next_frame();
  } else if (result_.failed_channel == kControlChannel &&
             request_->fallback_channel != kControlChannel) {
    start_fallback();
  } else {
    fail_attempt(TransmitStatus::kNoAcknowledgement);
  }
}

void Initiator::start_fallback() {
  result_.failed_channel = std::exchange(data_channel_, request_->fallback_channel);
  // If the link is at fault and not the channel, the next transmissions fail too, and count.
  result_.transmission_count =
      static_cast<std::uint8_t>(result_.transmission_count - try_count_ + 1);
  end_commitment();
  phase_ = Phase::kStrobing;
  // A receiver that has queued no frame listens for one more strobe period.
  phase_end_ = receiver_return_time_ + 2 * context_.profile.get_max_strobe_period();
  set_timer(receiver_return_time_);
}

void Initiator::fail_attempt(TransmitStatus status) {
  if (++attempt_count_ >= request_->max_attempt_count) return finish_request(status);
  end_commitment();
  schedule_attempt();
}

void Initiator::finish_request(TransmitStatus status) {
  end_commitment();
  context_.set_attempt_channel(std::nullopt);
  phase_ = Phase::kIdle;
  request_ = nullptr;
  is_suspended_ = false;
  set_timer(kRadioNever);
  context_.set_held(MacContext::Holder::kInitiator, false);
  result_.status = status;
  result_.used_alternate_control = control_channel_ == kAlternateControlChannel;
  result_.interference_level = hopper_.get_interference_level();
  context_.listener.queue_result(result_);
}

void Initiator::end_commitment() {
  if (!is_committed()) return;
  context_.phy.tune_channel(context_.get_control_channel());
  if (phase_ == Phase::kAwaitingAck) {
    const RadioInstant now = context_.phy.get_time();
    context_.phy.keep_awake(now + context_.settings.linger);
    if (data_channel_ != kControlChannel) {
      receiver_return_time_ = now + context_.profile.turnaround + 2 * kGuardTime;
    }
  }
}

bool Initiator::has_short_gaps() const {
  return request_->has_short_gaps ||
         (control_channel_ == kAlternateControlChannel && !skips_visit_);
}

bool Initiator::is_gapless() const {
  return request_->has_short_gaps && context_.profile.has_energy_samples() &&
         control_channel_ == kControlChannel;
}

std::size_t Initiator::get_broadcast_strobe_bytes() const {
  return is_gapless() ? get_gapless_strobe_bytes(context_.profile) : kBroadcastStrobeBytes;
}

Duration Initiator::get_strobe_duration(std::uint8_t control_channel) const {
  // Near interference, a receiver that is on continuously may only visit the channel.
  const bool must_meet_visit =
      control_channel == kAlternateControlChannel ||
      (!is_broadcast() && hopper_.get_interference_level() != InterferenceLevel::kNone);
  return must_meet_visit
             ? std::max(request_->strobe_duration, context_.profile.get_visit_strobe_duration())
             : request_->strobe_duration;
}

/// Returns the time until which the radio must not sense the carrier, if that is after now.
std::optional<RadioInstant> Initiator::find_deferral() const {
  const RadioInstant now = context_.phy.get_time();
  const RadioProfile& profile = context_.profile;
  const RadioInstant ready_time = context_.phy.get_ready_time();
  const RadioInstant lock_end = context_.phy.get_lock_end();
  if (now < ready_time) return ready_time;
  if (now < receiver_return_time_) return receiver_return_time_;
  // The channel is silent between a frame and its answer, but it is not free.
  if (lock_end != unanswered_end_ && now >= lock_end && now < lock_end + profile.turnaround) {
    return lock_end + profile.turnaround;
  }
  const RadioInstant departure_time = responder_.get_departure_time();
  if (!is_committed() && now + profile.get_strobe_period() > departure_time) {
    return std::max(now, departure_time);
  }
  return std::nullopt;
}

/// As find_deferral(), but a repetition also waits for a busy carrier instead of backing off.
std::optional<RadioInstant> Initiator::find_repeat_deferral() const {
  if (const std::optional<RadioInstant> deferral = find_deferral()) return deferral;
  if (!context_.phy.is_carrier_busy()) return std::nullopt;
  const RadioInstant locked_until = context_.phy.get_lock_end();
  return std::max(context_.phy.get_time(), locked_until) + context_.profile.turnaround;
}

/// Returns the countdown of a broadcast strobe whose turnaround starts now.
Duration Initiator::get_countdown() const {
  return phase_end_ - context_.phy.get_time() -
         context_.profile.get_airtime(get_broadcast_strobe_bytes());
}

/// Returns the time of the carrier sense that follows the strobe whose turnaround starts now.
RadioInstant Initiator::draw_next_strobe_time() {
  const RadioProfile& profile = context_.profile;
  const RadioInstant now = context_.phy.get_time();
  // Wide, random gaps let contenders interleave, and their energy then keeps a sample open.
  const bool is_contended = wide_gap_count_ > 0;
  if (is_contended) --wide_gap_count_;
  // An attempt must not end before the answer to its last strobe.
  const bool is_last = now + profile.get_max_strobe_period() + profile.turnaround >= phase_end_;
  if (!has_short_gaps() || is_contended || is_last)
    return std::max(draw_repeat_time(now + profile.get_strobe_period()),
                    now + profile.get_strobe_period() + kGuardTime);
  // An answer has started by then, and makes the carrier busy.
  const Duration jitter = profile.get_max_strobe_gap() - 2 * profile.turnaround - kGuardTime;
  return context_.get_last_transmission().end_time + profile.turnaround + kGuardTime +
         Duration{context_.draw_below(static_cast<std::uint32_t>(jitter.count()) + 1)};
}

RadioInstant Initiator::draw_repeat_time(RadioInstant earliest) const {
  const auto slot_us = static_cast<std::uint32_t>(context_.profile.backoff_slot.count());
  return earliest + Duration{context_.draw_below(slot_us + 1)};
}

Duration Initiator::draw_backoff() const {
  // A scheduled attempt has to meet a sample, so only the others back off exponentially.
  const unsigned exponent = request_->start ? 0 : busy_count_;
  const unsigned slot_count = request_->backoff_slot_count;
  unsigned max_count = request_->max_backoff_slot_count;
  if (control_channel_ != kControlChannel && !hopper_.is_avoided(kControlChannel))
    max_count = std::min(max_count, kMaxAlternateBackoffSlotCount);
  return draw_slots(
      0, std::clamp(slot_count << exponent, 1U, std::max({1U, slot_count, max_count})) - 1);
}

/// Returns a whole number of backoff slots, uniform in [min_count, max_count].
Duration Initiator::draw_slots(unsigned min_count, unsigned max_count) const {
  return (min_count + context_.draw_below(max_count - min_count + 1)) *
         context_.profile.backoff_slot;
}

}  // namespace fieldmesh::mac
