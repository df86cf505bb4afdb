#include "radio/initiator.h"

namespace fieldmesh::radio {

void Initiator::start_request(const TransmitRequest& request) {
  request_ = std::make_unique<const TransmitRequest>(request);
  result_ = {};
  is_cancelled_ = has_sampled_channel_ = false;
  attempt_count_ = 0;
  schedule_attempt();
}

void Initiator::cancel_request() {
  is_cancelled_ = true;
  // In the other phases a frame may be in the air, and the timer is due soon.
  if (phase_ == Phase::kScheduled || phase_ == Phase::kBackoff) set_timer(transceiver_->get_time());
}

void Initiator::resume_request() {
  if (!std::exchange(is_suspended_, false)) return;
  const MediumTime ready_time = transceiver_->get_time() + transceiver_->get_profile().turnaround;
  // All receivers of a broadcast return at the same instant, so each needs a new random delay.
  set_timer(phase_ == Phase::kBackoff ? ready_time + draw_backoff() : draw_repeat_time(ready_time));
}

void Initiator::handle_answer(const AirFrame& answer) {
  const RadioProfile& profile = transceiver_->get_profile();
  const Signal& sent = transceiver_->get_signal();
  const bool is_expected = phase_ == Phase::kAwaitingAck ||
                           (phase_ == Phase::kCalling && sent.frame.kind == FrameKind::kCall);
  const MediumTime answer_end =
      sent.end_time + profile.turnaround + profile.get_airtime(kLinkAckBytes);
  if (!is_expected || answer.token != sent.frame.token || transceiver_->get_time() != answer_end ||
      responder_->is_visiting()) {
    return;
  }

  if (phase_ == Phase::kCalling) {
    result_.answered_at = transceiver_->get_receiver().get_clock().to_local_time(sent.start_time);
    result_.was_sampled = answer.get_type() == FrameType::kLinkAckSampled;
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

void Initiator::handle_timer() {
  if (phase_ == Phase::kBroadcasting && result_.transmission_count == request_->frames.size()) {
    return finish_request(TransmitStatus::kSent);
  }
  if (is_cancelled_) return finish_request(TransmitStatus::kCancelled);
  if (phase_ == Phase::kBroadcasting) return send_next_frame();
  if (phase_ == Phase::kScheduled) return start_backoff();
  is_suspended_ = responder_->is_visiting();
  if (is_suspended_) return;
  if (phase_ == Phase::kBackoff) return access_channel();
  if (phase_ == Phase::kCalling) return repeat_call();
  if (phase_ == Phase::kAnnouncing) return repeat_announcement();
  retry_frame();
}

void Initiator::schedule_attempt() {
  const MediumTime now = transceiver_->get_time();
  phase_ = Phase::kScheduled;
  phase_end_ = now;
  if (request_->start) {
    const LocalClock& clock = transceiver_->get_receiver().get_clock();
    const Instant start = request_->start->get_next(clock.to_local_time(now));
    phase_end_ = std::max(now, clock.to_medium_time(start));
  }
  if (phase_end_ - kWakeUpTime <= now) return start_backoff();
  transceiver_->set_held(Transceiver::Holder::kInitiator, false);
  set_timer(phase_end_ - kWakeUpTime);
}

void Initiator::start_backoff() {
  phase_ = Phase::kBackoff;
  busy_count_ = try_count_ = 0;
  transceiver_->set_held(Transceiver::Holder::kInitiator, true);
  const MediumTime ready_time = transceiver_->get_receiver().get_state().listen_from;
  set_timer(std::max(phase_end_, ready_time) + draw_backoff());
}

void Initiator::sample_channel() {
  const ReceiverState& state = transceiver_->get_receiver().get_state();
  const MediumTime now = transceiver_->get_time();
  if (has_sampled_channel_ || now < std::max(state.listen_from, callee_return_time_)) return;
  has_sampled_channel_ = true;
  result_.was_channel_busy = now < state.locked_until + transceiver_->get_profile().turnaround ||
                             transceiver_->is_carrier_busy();
}

void Initiator::access_channel() {
  sample_channel();
  if (const std::optional<MediumTime> deferral = find_deferral()) {
    set_timer(draw_repeat_time(*deferral));
  } else if (!transceiver_->is_carrier_busy()) {
    start_sending();
  } else if (++busy_count_ == kMaxBusyCount) {
    fail_attempt(TransmitStatus::kChannelBusy);
  } else {
    // The backoff starts after the slot that was found busy.
    set_timer(transceiver_->get_time() + transceiver_->get_profile().backoff_slot + draw_backoff());
  }
}

void Initiator::start_sending() {
  if (request_->channel == kControlChannel) return send_next_frame();
  const MediumTime now = transceiver_->get_time();
  // A scheduled broadcast shows its sender's phase, so a busy carrier must not delay its frame.
  const bool has_fixed_end = request_->start && request_->destination == kNoNode;
  phase_end_ = std::max(now, (has_fixed_end ? phase_end_ : now) + request_->call_duration);
  if (request_->destination != kNoNode) {
    phase_ = Phase::kCalling;
    send_call();
  } else {
    phase_ = Phase::kAnnouncing;
    const RadioProfile& profile = transceiver_->get_profile();
    phase_end_ += profile.turnaround + profile.get_airtime(kAnnouncementBytes);
    send_announcement();
  }
}

void Initiator::repeat_call() {
  if (transceiver_->get_time() > phase_end_) {
    fail_attempt(TransmitStatus::kNoAcknowledgement);
  } else if (const std::optional<MediumTime> deferral = find_repeat_deferral()) {
    set_timer(draw_repeat_time(*deferral + draw_slots(0, 1)));
  } else {
    send_call();
  }
}

void Initiator::send_call() {
  const auto nonce = static_cast<std::uint8_t>(transceiver_->get_random().draw_bits());
  const std::size_t frame_count = request_->frames.size() - result_.acknowledged_count;
  transceiver_->send_short_frame(encode_call(*request_, frame_count, nonce), kControlChannel);
  set_timer(
      draw_repeat_time(transceiver_->get_time() + transceiver_->get_profile().get_call_period()));
}

void Initiator::repeat_announcement() {
  const MediumTime now = transceiver_->get_time();
  if (now == phase_end_) {
    send_next_frame();
  } else if (get_countdown() < transceiver_->get_profile().turnaround) {
    set_timer(phase_end_);
  } else if (const std::optional<MediumTime> deferral = find_repeat_deferral()) {
    // Calls go first. The frames on the air extend the receivers' samples meanwhile.
    set_timer(std::min(draw_repeat_time(*deferral + draw_slots(1, 3)), phase_end_));
  } else {
    send_announcement();
  }
}

void Initiator::send_announcement() {
  transceiver_->send_short_frame(
      encode_announcement(request_->channel, get_countdown(), request_->frames.size()),
      kControlChannel);
  const MediumTime earliest =
      transceiver_->get_time() + transceiver_->get_profile().get_call_period();
  set_timer(std::min(draw_repeat_time(earliest), phase_end_));
}

void Initiator::send_next_frame() {
  const RadioProfile& profile = transceiver_->get_profile();
  const std::size_t index =
      request_->destination == kNoNode ? result_.transmission_count : result_.acknowledged_count;
  const MediumTime end_time = transceiver_->send_frame(request_->frames[index], request_->channel);
  ++try_count_;
  if (result_.transmission_count < UINT8_MAX) ++result_.transmission_count;
  if (request_->destination == kNoNode) {
    phase_ = Phase::kBroadcasting;
    set_timer(end_time);
  } else {
    phase_ = Phase::kAwaitingAck;
    set_timer(end_time + profile.turnaround + profile.get_airtime(kLinkAckBytes));
  }
}

void Initiator::retry_frame() {
  // The radio has been listening for the acknowledgement, so this carrier sense costs no time.
  if (request_->channel != kControlChannel && try_count_ < kMaxTransmissionsPerVisit &&
      !transceiver_->is_carrier_busy()) {
    send_next_frame();
  } else {
    fail_attempt(TransmitStatus::kNoAcknowledgement);
  }
}

void Initiator::fail_attempt(TransmitStatus status) {
  if (++attempt_count_ >= request_->max_attempt_count) return finish_request(status);
  end_commitment();
  schedule_attempt();
}

void Initiator::finish_request(TransmitStatus status) {
  end_commitment();
  phase_ = Phase::kIdle;
  request_.reset();
  is_suspended_ = false;
  set_timer(kMaxTime);
  transceiver_->set_held(Transceiver::Holder::kInitiator, false);
  result_.status = status;
  transceiver_->notify_host(result_);
}

void Initiator::end_commitment() {
  if (!is_committed()) return;
  transceiver_->tune_channel(kControlChannel);
  if (phase_ == Phase::kAwaitingAck) {
    Receiver& receiver = transceiver_->get_receiver();
    const MediumTime now = transceiver_->get_time();
    receiver.keep_awake(now, now + receiver.get_settings().linger);
    if (request_->channel != kControlChannel) {
      callee_return_time_ = now + transceiver_->get_profile().turnaround + kGuardTime;
    }
  }
}

/// Returns the time until which the radio must not sense the carrier, if that is after now.
std::optional<MediumTime> Initiator::find_deferral() const {
  const MediumTime now = transceiver_->get_time();
  const RadioProfile& profile = transceiver_->get_profile();
  const ReceiverState& state = transceiver_->get_receiver().get_state();
  if (now < state.listen_from) return state.listen_from;
  if (now < callee_return_time_) return callee_return_time_;
  // The channel is silent between a frame and its answer, but it is not free.
  if (now >= state.locked_until && now < state.locked_until + profile.turnaround) {
    return state.locked_until + profile.turnaround;
  }
  const MediumTime departure_time = responder_->get_departure_time();
  if (!is_committed() && now + profile.get_call_period() > departure_time) {
    return std::max(now, departure_time);
  }
  return std::nullopt;
}

/// As find_deferral(), but a repetition also waits for a busy carrier instead of backing off.
std::optional<MediumTime> Initiator::find_repeat_deferral() const {
  if (const std::optional<MediumTime> deferral = find_deferral()) return deferral;
  if (!transceiver_->is_carrier_busy()) return std::nullopt;
  const MediumTime locked_until = transceiver_->get_receiver().get_state().locked_until;
  return std::max(transceiver_->get_time(), locked_until) + transceiver_->get_profile().turnaround;
}

/// Returns the countdown of an announcement whose turnaround starts now.
Duration Initiator::get_countdown() const {
  return phase_end_ - transceiver_->get_time() -
         transceiver_->get_profile().get_airtime(kAnnouncementBytes);
}

MediumTime Initiator::draw_repeat_time(MediumTime earliest) const {
  const auto slot_us = static_cast<std::uint32_t>(transceiver_->get_profile().backoff_slot.count());
  return earliest + Duration{transceiver_->get_random().draw_below(slot_us + 1)};
}

Duration Initiator::draw_backoff() const {
  // A scheduled attempt has to meet a sample, so only the others back off exponentially.
  const unsigned exponent = request_->start ? 0 : busy_count_;
  const unsigned slot_count = request_->backoff_slot_count;
  return draw_slots(0,
                    std::clamp(slot_count << exponent, 1U,
                               std::max<unsigned>(slot_count, request_->max_backoff_slot_count)) -
                        1);
}

/// Returns a whole number of backoff slots, uniform in [min_count, max_count].
Duration Initiator::draw_slots(unsigned min_count, unsigned max_count) const {
  return (min_count + transceiver_->get_random().draw_below(max_count - min_count + 1)) *
         transceiver_->get_profile().backoff_slot;
}

}  // namespace fieldmesh::radio
