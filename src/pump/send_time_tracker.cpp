#include "pump/send_time_tracker.h"

#include "pump/pump_limits.h"

namespace fieldmesh {
namespace {

/// Half a second each for the send time, and for an origin that is estimated from send times.
constexpr Duration kRoundingError = 1s;
/// A smaller change of the wall offset comes from reading two clocks in turn.
constexpr Duration kMinClockStep = 50ms;

}  // namespace

SendTimeTracker::SendTimeTracker(const PumpContext& context, ReadingState& state)
    : context_(context), state_(state) {
  // The bound was that of samples which have not become the origin.
  if (state_.position_time.origin == PumpTime{}) state_.sent_error = {};
  const std::optional<WallTime> origin = to_wall_time(state_.position_time.origin);
  // An origin without a bound is the controller's copy, which may be of any clock.
  is_origin_current_ = origin && state_.sent_error != Error{} &&
                       state_.position_time.uptime < kUnknownUptime &&
                       *origin + state_.position_time.uptime >= context_.steady_clock_begin;
}

void SendTimeTracker::start_session() {
  session_start_.emplace(context_.clock.get_time(), context_.read_wall_offset());
  earliest_origin_.reset();
  needs_handshake_ = false;
  if (state_.position_time.origin != PumpTime{}) return;
  origin_ = {};
  state_.sent_error = {};
}

void SendTimeTracker::start_range(const InventoryEntry& entry) {
  follow_wall_clock();
  if (std::exchange(state_.clock_series, get_series(entry.stream)) != get_series(entry.stream)) {
    origin_ = {};
    earliest_origin_.reset();
    is_origin_current_ = false;
    suspended_error_ = {};
    state_.position_time = {};
    state_.sent_error = {};
  }
  state_.position_time.uptime = entry.time.uptime;
  if (state_.position_time.origin == PumpTime{}) state_.position_time.origin = entry.time.origin;
}

void SendTimeTracker::handle_page_clock(const ClockSample& clock) {
  const bool has_origin = state_.position_time.origin != PumpTime{};
  add_sample(clock);
  if (!has_origin) state_.position_time.origin = {};
}

bool SendTimeTracker::handle_report_clock(const ClockSample& clock) {
  add_sample(clock);
  return std::chrono::abs(to_unix_time(state_.position_time.origin) - to_unix_time(clock.origin)) >
         kMaxOriginError;
}

void SendTimeTracker::check_message(const UpHeader& header) {
  if (header.is_fresh)
    check_sample(expand_send_time(header.send_time_bits, state_.position_time.uptime));
}

bool SendTimeTracker::check_sample(Duration uptime) {
  follow_wall_clock();
  const PumpTime origin = state_.position_time.origin;
  if (session_start_ || origin_.get_origin() || origin == PumpTime{}) return true;
  const Duration now = context_.wall_clock.get_wall_time().time_since_epoch();
  const bool is_late = now - uptime - to_unix_time(origin) >= kMaxTransitTime;
  needs_handshake_ |= is_late;
  return !is_late;
}

SendTimeTracker::Estimate SendTimeTracker::take_send_time(const UpHeader& header) {
  TimeAnchor& time = state_.position_time;
  time.uptime = expand_send_time(header.send_time_bits, time.uptime);
  // It may have waited for an earlier message since check_message().
  if (header.is_fresh && check_sample(time.uptime))
    origin_.add_sample(Instant{time.uptime}, context_.clock.get_time());
  follow_wall_clock();
  update_origin();
  const PumpTime sent_at = convert_send_time(time);
  if (sent_at == PumpTime{}) return {};
  return {sent_at, compute_error(), time.origin};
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
  if (!check_sample(clock.now.time_since_epoch())) return;
  origin_.add_sample(clock.now, context_.clock.get_time());
  const Duration handshake_offset = session_start_ ? session_start_->second : wall_offset_;
  earliest_origin_ = Instant{to_unix_time(clock.earliest_origin) - handshake_offset};
  update_origin();
  // The handshake of an earlier boot may have preceded the step.
  if (!session_start_ && suspended_error_ != Error{}) return;
  const Error error = compute_handshake_error();
  if (error != Error{} && (state_.sent_error == Error{} || error < state_.sent_error))
    state_.sent_error = error;
}

void SendTimeTracker::follow_wall_clock() {
  const Duration step = context_.read_wall_offset() - wall_offset_;
  if (std::chrono::abs(step) < kMinClockStep) return;
  wall_offset_ += step;
  PumpTime& origin = state_.position_time.origin;
  if (origin != PumpTime{} && is_origin_current_)
    origin = to_pump_time(to_unix_time(origin) + step);
}

void SendTimeTracker::update_origin() {
  if (!origin_.get_origin()) return;
  PumpTime& origin = state_.position_time.origin;
  const bool has_origin = origin != PumpTime{};
  Duration delay = measure_sample_delay();
  const bool has_handshake = session_start_ && earliest_origin_;
  const bool is_refuted =
      has_handshake &&
      earliest_origin_->time_since_epoch() + wall_offset_ - to_unix_time(origin) >
          kMaxOriginError + compute_max_drift(context_.clock.get_time() - session_start_->first);
  // A step of kMaxTransitTime would have refuted the origin, so such samples were withheld.
  const bool may_be_transit =
      delay >= kMaxTransitTime ? has_handshake : delay > Duration{} && !origin_.has_converged();
  const bool is_kept = has_origin && may_be_transit && !is_refuted;
  is_origin_current_ |= !is_kept || delay <= kMaxOriginJitter;
  if (is_kept) return;
  // A message's uptime is rounded down, so its sample may be a second late. The bound has half.
  if (has_origin && delay > Duration{} && delay <= kMaxOriginJitter && !is_refuted)
    delay = std::max(delay - kRoundingError / 2, Duration{});
  origin = to_pump_time(to_unix_time(origin) + delay);
  if (has_origin && std::chrono::abs(delay) > kMaxOriginError) {
    if (has_handshake) {
      state_.sent_error = compute_handshake_error();
    } else if (state_.sent_error != Error{} && std::chrono::abs(delay) > state_.sent_error) {
      suspended_error_ = std::exchange(state_.sent_error, {});
    }
  }
  if (state_.sent_error == Error{} && origin_.has_converged())
    state_.sent_error = std::exchange(suspended_error_, {});
}

Duration SendTimeTracker::measure_sample_delay() const {
  return origin_.get_origin().value_or(Instant{}).time_since_epoch() + wall_offset_ -
         to_unix_time(state_.position_time.origin);
}

SendTimeTracker::Error SendTimeTracker::compute_handshake_error() const {
  if (!earliest_origin_) return {};
  const Duration error =
      kRoundingError + std::chrono::abs(to_unix_time(state_.position_time.origin) - wall_offset_ -
                                        earliest_origin_->time_since_epoch());
  // A larger one comes from a step of the wall clock before this boot.
  return error < kMaxTransitTime ? std::chrono::ceil<Error>(error) : Error{};
}

SendTimeTracker::Error SendTimeTracker::compute_error() const {
  if (state_.sent_error == Error{}) return {};
  if (!origin_.get_origin()) return is_origin_current_ ? state_.sent_error : Error{};
  // The true origin is between the handshake's lower bound and any sample.
  return std::max(state_.sent_error,
                  std::chrono::ceil<Error>(kRoundingError / 2 + measure_sample_delay()));
}

}  // namespace fieldmesh
