#include "core/mac/tone_detector.h"

#include <utility>

namespace fieldmesh::mac {
namespace {

/// Checks are one turnaround apart, so one of them falls into any gap between two frames. Together
/// they outlast several overlapping strobes on every profile.
constexpr std::uint8_t kCheckCount = 8;
/// By then the radio has locked on to one of any series of short frames.
constexpr std::uint8_t kEarlyCheckCount = 2;
/// In airtimes of a full frame: longer than the time between two short frames of one sender.
constexpr int kScanFrameTimes = 4;
/// The least time between two scans that use no budget.
constexpr int kFreeScanFrameTimes = 24;
/// Detections that are at most this far apart belong to one tone, and it is long from this length.
constexpr int kToneFrameTimes = 7;
/// The order and the key follow a wave within this time.
constexpr int kHoldFrameTimes = 240;

}  // namespace

void ToneDetector::handle_carrier() {
  end_gap();
  // The node's own budget has paid for this hold.
  if (context_.has_joined_wave() && std::exchange(held_until_, {}) > context_.phy.get_time())
    hold_budget_.refund_tokens(1);
  if (context_.has_joined_wave() || is_checking()) return;
  // A radio that is awake senses every long frame, so only its polls are measurements.
  start_check(!context_.is_listening_continuously() && !context_.has_attempt() &&
              hopper_.try_start_measurement(context_.get_control_channel()));
}

void ToneDetector::replace_sample() {
  if (!context_.has_joined_wave() && !is_checking()) start_check(/*is_measurement=*/false);
}

void ToneDetector::poll_carrier() {
  const Phy& phy = context_.phy;
  const std::uint8_t channel = context_.get_control_channel();
  // The tones of a wave that the node has joined may prolong a jam, but must not start one.
  const bool is_in_wave =
      context_.has_joined_wave() && context_.settings.detect_tones_from != kNever;
  if ((is_in_wave && !hopper_.is_jammed(channel)) || phy.get_time() < phy.get_ready_time()) return;
  const bool is_measurement = hopper_.try_start_measurement(channel);
  if (is_checking()) {
    is_measurement_ |= is_measurement;
  } else if (phy.is_carrier_busy()) {
    start_check(is_measurement);
  }
}

bool ToneDetector::can_scan() const {
  const RadioInstant now = context_.phy.get_time();
  const Duration frame_time = context_.profile.get_airtime(kMaxAirFrameBytes);
  // The tone is false if its wake frame has just arrived and the node has not joined.
  if (context_.has_joined_wave() ||
      responder_.get_wake_frame_time() > now - kToneFrameTimes * frame_time) {
    return false;
  }
  return is_free_scan_due() || context_.phy.to_node_time(now) >=
                                   scan_budgets_[get_control_index(channel_)].get_available_time();
}

/// No false tone can take these scans away, and they take at most a sixth of the time. A radio that
/// is awake has left a channel that it avoids, but its samples cannot.
bool ToneDetector::is_free_scan_due() const {
  return context_.phy.get_time() >= free_scan_at_ &&
         !(hopper_.is_avoided(channel_) && context_.is_listening_continuously());
}

void ToneDetector::start_check(bool is_measurement) {
  remaining_check_count_ = 0;
  has_gap_ = false;
  is_measurement_ = is_measurement;
  channel_ = context_.get_control_channel();
  if (!can_scan() && !is_measurement) return;
  remaining_check_count_ = kCheckCount;
  check_started_at_ = context_.phy.get_time();
  lock_end_ = context_.phy.get_lock_end();
  schedule_check();
}

void ToneDetector::cancel_check() {
  remaining_check_count_ = 0;
  context_.phy.set_timer(PhyTimer::kToneCheck, kRadioNever);
}

void ToneDetector::handle_timer(bool can_leave) {
  Phy& phy = context_.phy;
  // Broadcast strobes without gaps are no tone, even if they are too weak to decode.
  const RadioProfile& profile = context_.profile;
  const RadioInstant previous_end = std::exchange(lock_end_, phy.get_lock_end());
  const bool follows_strobes =
      previous_end != RadioInstant::min() && lock_end_ != RadioInstant::min() &&
      is_within_guard_time(lock_end_,
                           previous_end + profile.get_airtime(get_gapless_strobe_bytes(profile)));
  if (follows_strobes || responder_.is_dwelling() || context_.get_control_channel() != channel_ ||
      phy.get_time() < phy.get_ready_time()) {
    remaining_check_count_ = 0;
  } else if (!phy.is_carrier_busy()) {
    has_gap_ = true;
    if (!is_measurement_ || lock_end_ >= check_started_at_) {
      remaining_check_count_ = 0;
    } else if (--remaining_check_count_ > 0) {
      phy.set_timer(PhyTimer::kToneCheck, phy.get_time() + profile.turnaround);
      phy.keep_awake(phy.get_time() + profile.turnaround);
    }
  } else if (has_gap_) {
    end_gap();
  } else if (--remaining_check_count_ > 0 && !is_early_tone()) {
    schedule_check();
  } else {
    remaining_check_count_ = 0;
    if (is_measurement_) hopper_.record_tone(channel_);
    if (!can_scan()) return;
    record_tone();
    if (can_leave) start_scan();
  }
}

void ToneDetector::end_gap() {
  if (!has_gap_ || remaining_check_count_ == 0) return;
  cancel_check();
  const Phy& phy = context_.phy;
  if (phy.get_lock_end() < check_started_at_ && phy.get_ready_time() <= check_started_at_ &&
      context_.get_control_channel() == channel_) {
    hopper_.record_tone(channel_);
  }
}

/// With energy samples, all else on a control channel consists of short frames.
bool ToneDetector::is_early_tone() const {
  const RadioProfile& profile = context_.profile;
  const bool has_short_frame = lock_end_ >= check_started_at_ &&
                               lock_end_ <= context_.phy.get_time() + 2 * profile.turnaround;
  return profile.has_energy_samples() && remaining_check_count_ <= kCheckCount - kEarlyCheckCount &&
         !has_short_frame && can_scan();
}

void ToneDetector::record_tone() {
  Phy& phy = context_.phy;
  const RadioInstant now = phy.get_time();
  const Duration frame_time = context_.profile.get_airtime(kMaxAirFrameBytes);
  const Duration tone_time = kToneFrameTimes * frame_time;
  if (now - std::exchange(tone_detected_at_, now) > tone_time) {
    tone_started_at_ = now;
    scan_count_ = 0;
  }
  // Every scan may fail, so the radio also listens for the order that follows a wave.
  if (now - tone_started_at_ > tone_time && now > held_until_ &&
      hold_budget_.try_consume_token(phy.to_node_time(now))) {
    held_until_ = now + kHoldFrameTimes * frame_time;
    phy.keep_awake(held_until_);
  }
}

void ToneDetector::start_scan() {
  Phy& phy = context_.phy;
  const Duration frame_time = context_.profile.get_airtime(kMaxAirFrameBytes);
  if (is_free_scan_due()) {
    free_scan_at_ = phy.get_time() + kFreeScanFrameTimes * frame_time;
  } else {
    scan_budgets_[get_control_index(channel_)].consume_token(phy.to_node_time(phy.get_time()));
  }
  const RadioInstant scan_end = phy.get_time() + kScanFrameTimes * frame_time;
  responder_.start_scan(scan_count_++ % 2 == 0 ? kWakeChannel : kAlternateWakeChannel, scan_end);
  // If the tone lasts, its next frame starts another scan.
  phy.keep_awake(scan_end + frame_time * 5 / 4);
}

void ToneDetector::schedule_check() {
  Phy& phy = context_.phy;
  const RadioInstant check_time =
      std::max(phy.get_time(), phy.get_ready_time()) + context_.profile.turnaround;
  // The check may fall into the gap in which a lone sender is on the wake channel.
  phy.keep_awake(check_time + get_wake_strobe_gap(context_.profile));
  phy.set_timer(PhyTimer::kToneCheck, check_time);
}

}  // namespace fieldmesh::mac
