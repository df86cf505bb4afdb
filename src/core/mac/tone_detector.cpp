#include "core/mac/tone_detector.h"

namespace fieldmesh::mac {
namespace {

/// Checks are one turnaround apart, so one of them falls into any gap between two frames. Together
/// they outlast two overlapping strobes on every profile.
constexpr std::uint8_t kCheckCount = 5;

}  // namespace

void ToneDetector::handle_carrier() {
  const Instant now = context_.phy.to_node_time(context_.phy.get_time());
  if (remaining_check_count_ > 0 || now < context_.settings.detect_tones_from ||
      now < scan_budget_.get_available_time()) {
    return;
  }
  remaining_check_count_ = kCheckCount;
  schedule_check();
}

void ToneDetector::handle_timer(bool can_leave) {
  Phy& phy = context_.phy;
  if (!can_leave || responder_.is_dwelling() || phy.get_time() < phy.get_ready_time() ||
      !phy.is_carrier_busy()) {
    remaining_check_count_ = 0;
  } else if (--remaining_check_count_ > 0) {
    schedule_check();
  } else {
    scan_budget_.consume_token(phy.to_node_time(phy.get_time()));
    const Duration frame_time = context_.profile.get_airtime(kMaxAirFrameBytes);
    const RadioInstant scan_end = phy.get_time() + 3 * frame_time;
    responder_.start_scan(kWakeChannel, scan_end);
    // If the tone lasts, its next frame starts another scan.
    phy.keep_awake(scan_end + frame_time * 5 / 4);
  }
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
