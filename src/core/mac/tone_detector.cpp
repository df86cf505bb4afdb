#include "core/mac/tone_detector.h"

#include <utility>

namespace fieldmesh::mac {
namespace {

/// Checks are one turnaround apart, so one of them falls into any gap between two frames. Together
/// they outlast several overlapping strobes on every profile.
constexpr std::uint8_t kCheckCount = 8;
/// In airtimes of a full frame: a lone sender's third short frame has arrived by the end of a scan.
constexpr int kScanFrameTimes = 3;
/// Detections that are at most this far apart belong to one tone, and it is long from this length.
constexpr int kToneFrameTimes = 6;
/// The order and the key follow a wave within this time.
constexpr int kHoldFrameTimes = 240;

}  // namespace

void ToneDetector::handle_carrier() {
  const Instant now = context_.phy.to_node_time(context_.phy.get_time());
  // The node's own budget has paid for this hold.
  if (context_.has_joined_wave() && std::exchange(held_until_, {}) > context_.phy.get_time())
    hold_budget_.refund_tokens(1);
  if (remaining_check_count_ > 0 || context_.has_joined_wave() ||
      now < scan_budget_.get_available_time()) {
    return;
  }
  remaining_check_count_ = kCheckCount;
  schedule_check();
}

void ToneDetector::handle_timer(bool can_leave) {
  Phy& phy = context_.phy;
  if (responder_.is_dwelling() || phy.get_time() < phy.get_ready_time() || !phy.is_carrier_busy()) {
    remaining_check_count_ = 0;
  } else if (--remaining_check_count_ > 0) {
    schedule_check();
  } else {
    record_tone();
    if (can_leave) start_scan();
  }
}

void ToneDetector::record_tone() {
  Phy& phy = context_.phy;
  const RadioInstant now = phy.get_time();
  const Duration frame_time = context_.profile.get_airtime(kMaxAirFrameBytes);
  const Duration tone_time = kToneFrameTimes * frame_time;
  if (now - std::exchange(tone_detected_at_, now) > tone_time) tone_started_at_ = now;
  // Every scan may fail, so the radio also listens for the order that follows a wave.
  if (now - tone_started_at_ > tone_time && now > held_until_ &&
      hold_budget_.try_consume_token(phy.to_node_time(now))) {
    held_until_ = now + kHoldFrameTimes * frame_time;
    phy.keep_awake(held_until_);
  }
}

void ToneDetector::start_scan() {
  Phy& phy = context_.phy;
  scan_budget_.consume_token(phy.to_node_time(phy.get_time()));
  const Duration frame_time = context_.profile.get_airtime(kMaxAirFrameBytes);
  const RadioInstant scan_end = phy.get_time() + kScanFrameTimes * frame_time;
  responder_.start_scan(kWakeChannel, scan_end);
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
