#include "core/link/duty_cycle.h"

#include <utility>

namespace fieldmesh {
namespace {

/// Two clocks drift apart by at most 80 ppm.
constexpr int kDriftDivisor = 12'500;
/// Beyond the drift, retries search this many sample windows on each side of a phase.
constexpr int kMaxPhaseStepWindows = 2;
constexpr std::uint16_t kUnknownPhase = 0xFFFF;
static_assert(kMaxSampleInterval < Duration{kUnknownPhase});
constexpr int kMaxWeakCallCount = 6;
/// What CallSeries::kLong adds to each attempt, and the least announcement to Audience::kCongested.
constexpr int kLongSeriesWindows = 8;
constexpr int kMaxSampleMultiplier = 4;
/// After this many failures, a neighbour that should be awake is called at its samples again.
constexpr unsigned kMaxAwakeFailureCount = 3;

}  // namespace

DutyCycle::DutyCycle(Environment& environment, Radio& radio, const TransmitScheduler& scheduler)
    : environment_(environment),
      radio_(radio),
      scheduler_(scheduler),
      listen_settings_{.address = environment.own_id} {
  if (environment.is_low_power() && !environment.identity.is_pump()) {
    const Duration interval = environment.get_sample_interval();
    listen_settings_.continuous_until = environment.get_time() + kBootAwakeTime;
    listen_settings_.samples = {Instant{environment.draw_delay({}, interval)}, interval};
    listen_settings_.sample_window = environment.get_sample_window();
  }
  if (environment.is_low_power()) listen_settings_.detect_tones_from = {};
  radio_.configure_listening(listen_settings_);
}

void DutyCycle::aim_unicast(const Neighbor& neighbor, TransmitRequest& request) {
  is_callee_assumed_awake_ = environment_.is_low_power() && !neighbor.is_pump &&
                             environment_.get_time() < neighbor.awake_until;
  if (!neighbor.is_pump && !is_callee_assumed_awake_) {
    aim_at_sample(neighbor.sampled_at, get_sample_interval(neighbor.load),
                  neighbor.quality.get_failure_count(), request);
  }
  if ((request.start || request.frames.full()) && neighbor.quality.get_signal() <= kGoodSnrDb &&
      !neighbor.quality.is_suspect()) {
    // A call that the neighbour hears but cannot decode keeps its receiver on for the next one.
    const int repeat_count =
        std::min(neighbor.quality.get_cost() / kUnitCost - 1, kMaxWeakCallCount);
    request.strobe_duration += repeat_count * environment_.get_sample_window();
  }
}

void DutyCycle::aim_handshake(const Neighbor& neighbor, std::optional<Instant> sampled_at,
                              TransmitRequest& request) {
  is_callee_assumed_awake_ = false;
  aim_at_sample(sampled_at, environment_.get_sample_interval(),
                neighbor.quality.get_failure_count() + 3, request);
}

void DutyCycle::aim_broadcast(Audience audience, TransmitRequest& request) const {
  request.strobe_duration = audience == Audience::kAwake ? 2 * environment_.get_sample_window()
                                                         : environment_.get_sample_interval();
  if (audience == Audience::kCongested && !environment_.is_low_power()) {
    request.strobe_duration = kLongSeriesWindows * environment_.get_sample_window();
  }
  if (audience >= Audience::kAllInPhase && listen_settings_.continuous_until != kNever) {
    // The frame starts one interval after the first announcement ends: early in a sample window.
    request.start = get_base_schedule();
    request.start->anchor -= environment_.settings.profile.turnaround;
    request.backoff_slot_count = 1;
  }
}

void DutyCycle::extend_strobe(TransmitRequest& request) const {
  request.strobe_duration += kLongSeriesWindows * environment_.get_sample_window();
}

bool DutyCycle::record_result(Neighbor& neighbor, const TransmitResult& result) {
  const bool was_assumed_awake = std::exchange(is_callee_assumed_awake_, false);
  if (result.was_sampled && result.answered_at) record_answer(neighbor, *result.answered_at);
  const Instant now = environment_.get_time();
  const Instant burst_end = now + environment_.get_sample_interval();
  if (result.status == TransmitStatus::kReceiverBusy) {
    record_exchange(neighbor);  // A node stays awake while it refuses a flow.
  } else if (result.acknowledged_count == kMaxBurstFrameCount) {
    neighbor.awake_until = std::max(neighbor.awake_until, burst_end);
  } else if (was_assumed_awake && !result.answered_at &&
             (neighbor.awake_until < burst_end ||
              neighbor.quality.get_failure_count() >= kMaxAwakeFailureCount)) {
    neighbor.awake_until = {};
    return false;
  }
  return true;
}

Instant DutyCycle::get_call_time(const Neighbor& neighbor) const {
  const Instant now = environment_.get_time();
  if (neighbor.is_pump || now < neighbor.awake_until) return now;
  TransmitRequest request;
  aim_at_sample(neighbor.sampled_at, get_sample_interval(neighbor.load),
                neighbor.quality.get_failure_count(), request);
  return request.start ? request.start->get_next(now) : now;
}

void DutyCycle::aim_at_sample(std::optional<Instant> sampled_at, Duration interval,
                              unsigned failure_count, TransmitRequest& request) const {
  // Calls that search a whole interval would jam a dense neighbourhood. A neighbour of unknown
  // phase has usually just booted and is awake; otherwise its next beacon gives the phase.
  if (!environment_.is_low_power() || !sampled_at) return;
  const Duration window = environment_.get_sample_window();
  request.max_attempt_count = 1;
  request.strobe_duration = interval;

  const RadioProfile& profile = environment_.settings.profile;
  Duration guard = (environment_.get_time() + interval - *sampled_at) / kDriftDivisor;
  if (scheduler_.is_congested() && failure_count % 4 != 2) {
    // Long series of calls collide with each other, so most attempts allow only for typical drift.
    guard /= 3;
  } else {
    // The first failures are usually a loss burst; later ones may be a wrong phase.
    guard += (std::clamp(failure_count, 2U, 6U) - 2) * window / 2;
  }
  const Duration lead = guard + profile.turnaround;
  if (2 * lead >= interval) return;
  request.start = {*sampled_at - lead, interval};
  request.backoff_slot_count = 1;
  request.strobe_duration = lead + guard + window;
}

void DutyCycle::record_answer(Neighbor& neighbor, Instant answered_at) const {
  // The answer may come from an additional sample, which ends when the neighbour's load falls.
  const Duration interval = get_sample_interval(neighbor.load);
  if (interval == Duration{}) return;
  const Duration elapsed = answered_at - neighbor.sampled_at.value_or(answered_at);
  // Anyone can answer a call, from its own sample window. A phase that moved further than the
  // retries search would leave the neighbour unreachable until its next beacon.
  const Duration offset = std::chrono::abs((elapsed + interval / 2) % interval - interval / 2);
  if (offset > elapsed / kDriftDivisor + kMaxPhaseStepWindows * environment_.get_sample_window())
    return;
  const auto sample_index =
      (elapsed + interval / 2) % environment_.get_sample_interval() / interval;
  neighbor.sampled_at = answered_at - sample_index * interval;
}

int DutyCycle::get_sample_multiplier(std::uint8_t load) const {
  const auto scaled_load = static_cast<int>(load * kGfsk2m.bits_per_second /
                                            environment_.settings.profile.bits_per_second);
  if (scaled_load >= 2 * kBusyRelayLoad) return kMaxSampleMultiplier;
  return scaled_load >= kBusyRelayLoad ? 2 : 1;
}

Duration DutyCycle::get_sample_interval(std::uint8_t load) const {
  return environment_.get_sample_interval() / get_sample_multiplier(load);
}

PeriodicSchedule DutyCycle::get_base_schedule() const {
  return {listen_settings_.samples.anchor, environment_.get_sample_interval()};
}

void DutyCycle::set_advertised_load(std::uint8_t load) {
  // A neighbour that misses this beacon still assumes the previous load.
  const Duration interval =
      get_sample_interval(std::max(load, std::exchange(advertised_load_, load)));
  if (listen_settings_.continuous_until == kNever ||
      listen_settings_.samples.interval == interval) {
    return;
  }
  listen_settings_.samples.interval = interval;
  radio_.configure_listening(listen_settings_);
}

void DutyCycle::record_reception(Instant received_at) {
  const Duration burst_time = 2 * environment_.get_contention_time();
  if (received_at - burst_started_at_ > burst_time) {
    burst_started_at_ = received_at;
    burst_frame_count_ = 0;
  }
  if (++burst_frame_count_ >= kMaxBurstFrameCount) keep_awake(environment_.get_hop_time());
}

void DutyCycle::keep_awake(Duration duration) {
  const Instant until = environment_.get_time() + duration;
  if (until <= listen_settings_.continuous_until) return;
  listen_settings_.continuous_until = until;
  radio_.configure_listening(listen_settings_);
}

void DutyCycle::join_wave(Duration duration) {
  const Instant now = environment_.get_time();
  listen_settings_.detect_tones_from = now + duration - environment_.get_reply_timeout();
  listen_settings_.continuous_until = std::max(listen_settings_.continuous_until, now + duration);
  radio_.configure_listening(listen_settings_);
}

std::uint16_t DutyCycle::encode_own_phase(std::optional<Instant> peer_sampled_at) const {
  if (!peer_sampled_at || listen_settings_.continuous_until == kNever) return kUnknownPhase;
  // The frame starts one call period after the call; the result is the middle of a window.
  const Instant arrival = *peer_sampled_at + environment_.settings.profile.get_strobe_period() -
                          listen_settings_.sample_window / 2;
  return static_cast<std::uint16_t>((get_base_schedule().get_next(arrival) - arrival).count());
}

std::optional<Instant> DutyCycle::decode_phase(std::uint16_t offset_us, Instant received_at) const {
  if (Duration{offset_us} >= environment_.get_sample_interval()) return std::nullopt;
  return received_at + Duration{offset_us};
}

void DutyCycle::record_phase(Neighbor& neighbor, Instant received_at) {
  // A busy carrier can delay a broadcast, so a recently answered call is the better evidence.
  if (!neighbor.sampled_at || neighbor.quality.get_failure_count() > 0 ||
      received_at - *neighbor.sampled_at > kBeaconInterval / 2)
    neighbor.sampled_at = received_at;
}

void DutyCycle::set_refused_flows(FlowMask scope, FlowMask refused) {
  if (refused != 0) stay_awake_for_exchange();
  refused |= listen_settings_.refused_flows & ~scope;
  if (std::exchange(listen_settings_.refused_flows, refused) == refused) return;
  radio_.configure_listening(listen_settings_);
}

}  // namespace fieldmesh
