#include "pump/send_time_tracker.h"

#include "pump/pump_limits.h"

namespace fieldmesh {
namespace {

/// Half a second each for the send time, and for an origin that is estimated from send times.
constexpr Duration kRoundingError = 1s;

}  // namespace

void SendTimeTracker::start_session() {
  if (state_.position_time.origin != PumpTime{}) return;
  origin_ = {};
  state_.sent_error = {};
}

void SendTimeTracker::start_range(const InventoryEntry& entry) {
  if (std::exchange(state_.clock_series, get_series(entry.stream)) != get_series(entry.stream)) {
    origin_ = {};
    state_.position_time = {};
    state_.sent_error = {};
  }
  state_.position_time.uptime = entry.time.uptime;
  if (state_.position_time.origin == PumpTime{}) state_.position_time.origin = entry.time.origin;
}

void SendTimeTracker::handle_page_clock(const ClockSample& clock) {
  add_sample(clock);
  if (state_.position_time.origin != PumpTime{}) state_.position_time.origin = estimate_origin();
}

bool SendTimeTracker::handle_report_clock(const ClockSample& clock) {
  add_sample(clock);
  state_.position_time.origin = estimate_origin();
  return std::chrono::abs(to_unix_time(state_.position_time.origin) - to_unix_time(clock.origin)) >
         kMaxOriginError;
}

PumpTime SendTimeTracker::take_send_time(const UpHeader& header) {
  TimeAnchor& time = state_.position_time;
  time.uptime = expand_send_time(header.send_time_bits, time.uptime);
  if (header.is_fresh) origin_.add_sample(Instant{time.uptime}, context_.clock.get_time());
  time.origin = estimate_origin();
  return convert_send_time(time);
}

PumpTime SendTimeTracker::convert_send_time(TimeAnchor time) const {
  // The uptime is rounded down.
  const Duration sent_at = to_unix_time(time.origin) + time.uptime + 500ms;
  const Duration now = context_.wall_clock.get_wall_time().time_since_epoch();
  // A time in the future shows that the wall clock was wrong then, or is wrong now.
  if (time.origin == PumpTime{} || sent_at > now + 2 * kMaxOriginError) return {};
  // The origin was stored while the wall clock was unset.
  const Duration earliest = kEarliestValidWallTime.time_since_epoch();
  if (sent_at < earliest && now >= earliest) return {};
  return to_pump_time(std::min(sent_at, now));
}

void SendTimeTracker::add_sample(const ClockSample& clock) {
  using Error = decltype(state_.sent_error);
  origin_.add_sample(clock.now, context_.clock.get_time());
  // The true origin is between the handshake's lower bound and any sample.
  const Duration error = kRoundingError + std::chrono::abs(to_unix_time(estimate_origin()) -
                                                           to_unix_time(clock.earliest_origin));
  // A larger one comes from a step of the wall clock, which the origin follows.
  if (error < kMaxTransitTime && (state_.sent_error == Error{} || error < state_.sent_error))
    state_.sent_error = std::chrono::ceil<Error>(error);
}

PumpTime SendTimeTracker::estimate_origin() const {
  return origin_.estimate_origin(state_.position_time.origin, context_.clock.get_time(),
                                 context_.wall_clock.get_wall_time());
}

}  // namespace fieldmesh
