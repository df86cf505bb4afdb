// The part of Transmitter that implements the synchronized schedule.
#include "core/link/transmitter.h"

namespace fieldmesh {
namespace {

/// Enough to seal a burst and wake the radio.
constexpr Duration kPreparationTime = 800us;
constexpr std::size_t kAnnouncementAirBytes = 7;
/// Exceeds the rounding of two clocks, which would otherwise advance the schedule at each beacon.
constexpr Duration kReadingMargin = 4us;
/// Allows for the public-key operations between two frames of a handshake.
constexpr Duration kHandshakeAwakeTime = 120ms;

/// Returns true if two consecutive measurements agree, so that carrier sense delayed neither.
bool update_drift(Neighbor& sender, const ClockSample& clock, Instant received_at) {
  const Duration elapsed = received_at - std::exchange(sender.clock_sampled_at, received_at);
  const Duration sender_elapsed{clock.local_time_us -
                                std::exchange(sender.clock_time_us, clock.local_time_us)};
  const float drift_ppm = static_cast<float>((sender_elapsed - elapsed).count()) /
                          std::chrono::duration<float>(elapsed).count();
  return std::abs(drift_ppm - std::exchange(sender.drift_ppm, drift_ppm)) < 1;
}

}  // namespace

PeriodicSchedule Transmitter::get_samples(NodeId id, Instant origin, std::uint8_t load) const {
  Duration interval = environment_.get_sample_interval();
  if (environment_.is_hybrid()) {
    return {origin + Duration{mix_bits(to_underlying(id)) >> 32U} % interval, interval};
  }
  const int threshold = environment_.settings.schedule.load_threshold;
  for (const int factor : {1, 3, 9}) {
    if (threshold > 0 && load >= factor * threshold) interval /= 2;
  }
  return {origin, interval};
}

void Transmitter::apply_schedule() {
  if (environment_.identity.is_pump()) return;
  listen_settings_.samples =
      get_samples(environment_.own_id, schedule_.get_origin(), std::ranges::max(advertised_loads_));
  radio_.configure_listening(listen_settings_);
}

Instant Transmitter::run_timers(Instant now) {
  if (!environment_.is_hybrid()) return kNever;
  constexpr Duration kWakeUpTime = 200us;
  const ScheduleSettings& settings = environment_.settings.schedule;
  const Instant start = schedule_.get_window_start(now + kWakeUpTime);
  const Duration remaining = start + settings.window - environment_.get_time();
  if (remaining > Duration{}) keep_awake(remaining);
  return start + settings.interval - kWakeUpTime;
}

void Transmitter::aim_at_derived_sample(const Neighbor& neighbor, std::optional<Instant> origin,
                                        TransmitRequest& request) const {
  const Instant now = environment_.get_time();
  if (!origin && schedule_.is_booting(now)) return;
  const unsigned failure_count = neighbor.quality.get_failure_count();
  if (!origin || failure_count % 2 == 1) origin = schedule_.get_origin();
  aim_at_sample(
      get_samples(neighbor.id, *origin, 0).get_next(now) + environment_.get_sample_window() / 3,
      failure_count, request);
}

Instant Transmitter::get_window_time(Instant origin, std::uint8_t load) const {
  const ScheduleSettings& settings = environment_.settings.schedule;
  const Instant now = environment_.get_time();
  const PeriodicSchedule windows = environment_.is_hybrid()
                                       ? PeriodicSchedule{origin, settings.interval}
                                       : get_samples(kNoNode, origin, load);
  const Duration open_time = settings.window - settings.guard - environment_.get_sample_window();
  return std::max(now, windows.get_next(now - open_time) + settings.guard);
}

Instant Transmitter::get_window_time(const Neighbor& neighbor,
                                     std::optional<Instant> origin) const {
  const Instant now = environment_.get_time();
  if (neighbor.is_pump || (!origin && schedule_.is_booting(now))) return now;
  // A neighbour on another schedule may have joined this one since its last beacon.
  const bool uses_own_schedule = !origin || neighbor.quality.get_failure_count() % 2 == 1;
  return get_window_time(uses_own_schedule ? schedule_.get_origin() : *origin,
                         neighbor.quality.get_failure_count() < 4 ? neighbor.load : 0);
}

bool Transmitter::is_assumed_awake(const Neighbor& neighbor) const {
  return environment_.get_time() < std::max(neighbor.awake_until, window_extended_until_);
}

Instant Transmitter::get_preparation_time(const Neighbor& neighbor) const {
  if (!environment_.calls_in_windows() || is_assumed_awake(neighbor)) return {};
  return get_window_time(neighbor, neighbor.sampled_at) - kPreparationTime;
}

void Transmitter::aim_at_window(Instant window_time, TransmitRequest& request) const {
  const ScheduleSettings& settings = environment_.settings.schedule;
  const Instant now = environment_.get_time();
  if (window_time <= now && schedule_.is_booting(now)) return;
  request.max_attempt_count = 1;
  request.call_duration = settings.call_duration;
  request.backoff_slot_count = 3;
  if (window_time > now) {
    request.start = {window_time + environment_.draw_delay({}, settings.contention),
                     settings.interval};
  }
}

void Transmitter::send_scheduled(const Neighbor& neighbor, TransmitRequest& request) {
  const Instant now = environment_.get_time();
  const Instant window_time = get_window_time(neighbor, neighbor.sampled_at);
  is_callee_assumed_awake_ = window_time > now && is_assumed_awake(neighbor);
  if (!neighbor.is_pump) aim_at_window(is_callee_assumed_awake_ ? now : window_time, request);
  if (is_callee_assumed_awake_) request.call_duration = environment_.get_sample_window();
  start_transmit(request);
}

void Transmitter::send_scheduled_handshake(const Neighbor& neighbor, std::optional<Instant> origin,
                                           TransmitRequest& request) {
  const Instant now = environment_.get_time();
  const bool is_hello = FrameType{request.frames[0][0]} == FrameType::kHello;
  const Instant start = is_hello || neighbor.quality.get_failure_count() > 0
                            ? get_window_time(neighbor, origin)
                            : now;
  if (start > now) aim_at_window(start, request);
  keep_awake(start - now + kHandshakeAwakeTime);
  start_transmit(request);
}

void Transmitter::extend_window(Instant call_at) {
  // A sampling radio that overhears a call or its answer listens for another window, up to four.
  const Duration window = environment_.settings.schedule.window;
  window_extended_until_ =
      std::min(call_at + window, schedule_.get_window_start(call_at) + 4 * window) -
      environment_.get_sample_window();
}

std::optional<Instant> Transmitter::get_foreign_origin(Duration reading,
                                                       Instant received_at) const {
  const Instant origin = received_at - reading;
  if (reading < kBootAwakeTime ||
      (schedule_.is_aligned(origin) && !schedule_.is_booting(received_at))) {
    return std::nullopt;
  }
  return origin;
}

bool Transmitter::synchronize_schedule(Neighbor& sender, const ClockSample& clock,
                                       Instant received_at) {
  const Duration reading = clock.reading;
  schedule_.advance_origin(received_at);
  if (update_drift(sender, clock, received_at)) {
    schedule_.merge_skew(sender.drift_ppm + static_cast<float>(clock.skew_centi_ppm) / 100);
  }
  const Instant previous_origin = schedule_.get_origin();
  const bool was_booting = schedule_.is_booting(received_at);
  schedule_.merge_origin(received_at - reading);
  apply_schedule();
  const bool has_moved = !schedule_.is_aligned(previous_origin);
  if (has_moved) {
    needs_announcement_ = !was_booting;
    for (const NeighborIndex index : neighbors_.get_sessions()) {
      auto& origin = neighbors_[index].sampled_at;
      if (!origin && !was_booting) origin = previous_origin;
      if (origin && schedule_.is_aligned(*origin)) origin.reset();
    }
  }
  sender.sampled_at = get_foreign_origin(reading, received_at);
  return has_moved;
}

bool Transmitter::should_announce_beacon() {
  const Instant now = environment_.get_time();
  if (std::exchange(needs_announcement_, false)) return true;
  const unsigned odds = environment_.settings.schedule.discovery_odds;
  if (odds == 0) return false;
  // A good neighbour whose beacons have stopped may be on a schedule that has drifted away.
  for (const NeighborIndex index : neighbors_.get_sessions()) {
    const Neighbor& neighbor = neighbors_[index];
    if (neighbor.quality.get_signal() >= kGoodSnrDb &&
        now - std::max(neighbor.heard_at, neighbor.beacon_at) > 4 * kBeaconInterval) {
      return true;
    }
  }
  return environment_.draw_index(odds) == 0;
}

Instant Transmitter::get_beacon_preparation_time() const {
  const Instant now = environment_.get_time();
  if (!environment_.is_synchronized() || schedule_.is_booting(now)) return {};
  return schedule_.get_window_start(now + kPreparationTime / 2) +
         environment_.settings.schedule.interval - kPreparationTime;
}

BeaconPlan Transmitter::plan_beacon(std::uint8_t load) {
  advertised_loads_ = {load, advertised_loads_[0], advertised_loads_[1]};
  const ScheduleSettings& settings = environment_.settings.schedule;
  const RadioProfile& profile = environment_.settings.profile;
  const Instant now = environment_.get_time();
  BeaconPlan plan{.start = now + kPreparationTime};
  Duration frame_delay = profile.turnaround;
  if (!schedule_.is_booting(now)) {
    plan.start = schedule_.get_window_start(now) + settings.interval;
    if (should_announce_beacon()) {
      // From the end of one window to the start of the next, which overlaps every other schedule.
      const Duration offset = settings.window - settings.guard - environment_.get_sample_window();
      plan.start += offset;
      plan.announcement = settings.interval - offset;
      frame_delay +=
          plan.announcement + profile.turnaround + profile.get_airtime(kAnnouncementAirBytes);
    } else {
      // The middle of the window reaches the neighbours with the largest synchronization error.
      plan.start += environment_.draw_delay(settings.window * 2 / 5, settings.window * 4 / 5);
    }
  }
  const Instant frame_start = plan.start + frame_delay;
  schedule_.advance_origin(frame_start);
  apply_schedule();
  plan.clock = {schedule_.get_reading(frame_start) - kReadingMargin - plan.announcement / 25'000,
                static_cast<std::uint32_t>(frame_start.time_since_epoch().count()),
                static_cast<std::int16_t>(100 * schedule_.get_skew_ppm())};
  return plan;
}

void Transmitter::send_beacon(const FrameBuffer& frame, const BeaconPlan& plan) {
  TransmitRequest request{
      .start = PeriodicSchedule{plan.start, environment_.settings.schedule.interval},
      .backoff_slot_count = 1,
      .call_duration = plan.announcement};
  request.frames.push_back(frame);
  if (plan.announcement > Duration{}) request.channel = draw_data_channel();
  start_transmit(request);
}

void Transmitter::send_wake_frame(const FrameBuffer& frame) {
  TransmitRequest request{.backoff_slot_count = 6};
  request.frames.push_back(frame);
  start_transmit(request);
}

}  // namespace fieldmesh
