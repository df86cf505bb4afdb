#include "core/link/duty_cycle.h"

#include <bit>
#include <utility>

namespace fieldmesh {
namespace {

/// Beyond the drift, retries search this many strobe periods on each side of a phase.
constexpr int kMaxPhaseStepPeriods = 2;
constexpr std::uint16_t kUnknownPhase = 0xFFFF;
static_assert(kMaxSampleInterval < Duration{kUnknownPhase});
constexpr int kMaxWeakStrobeCount = 6;
/// What StrobeLength::kLong adds to each attempt, and the shortest strobe to
/// BroadcastMode::kCongested.
constexpr int kLongSeriesPeriods = 8;
/// One attempt in this many trusts neither the estimated drift nor the reported load.
constexpr unsigned kSearchAttemptPeriod = 4;
/// On a congested channel, one request in this many has no gaps. A receiver beyond the congestion
/// misses most others with its energy samples.
constexpr unsigned kGaplessPeriod = 4;
/// At a higher rate, the visit to kAlternateControlChannel before a sample overlaps an earlier one.
constexpr int kMaxSampleMultiplier = 4;
/// A link that is mostly down stays up for about this long.
constexpr Duration kFrequentVisitInterval = kMaxSampleInterval / kMaxSampleMultiplier;
constexpr std::uint16_t kUrgentBackoffSlotCount = 8;
/// After this many failures, a neighbour that should be awake is strobed at its samples again.
constexpr unsigned kMaxAwakeFailureCount = 3;
/// A controller's CPU seals the frames of its next burst within this time.
constexpr Duration kBurstPreparationTime = 8ms;

}  // namespace

std::uint16_t get_network_tag(const RootPublicKey& root_key) { return Reader(root_key).read_u16(); }

DutyCycle::DutyCycle(Environment& environment, Radio& radio, const TransmitScheduler& scheduler)
    : environment_(environment),
      radio_(radio),
      scheduler_(scheduler),
      listen_settings_{.address = environment.own_id,
                       .network_tag = get_network_tag(environment.identity.root_key),
                       .visit_interval = environment.get_visit_interval()} {
  listen_settings_.samples.anchor = Instant{environment.draw_delay({}, kMaxVisitInterval)};
  if (environment.is_low_power() && !environment.identity.is_pump()) {
    const Duration interval = environment.get_sample_interval();
    listen_settings_.continuous_until = environment.get_time() + kBootAwakeTime;
    listen_settings_.samples.interval = interval;
    listen_settings_.sample_window = choose_sample_window();
    listen_settings_.sample_extension = environment.settings.profile.get_max_strobe_period();
    listen_settings_.base_interval = interval;
  }
  if (environment.is_low_power()) listen_settings_.detect_tones_from = {};
  radio_.configure_listening(listen_settings_);
}

void DutyCycle::aim_unicast(const Neighbor& neighbor, TransmitRequest& request) {
  is_receiver_assumed_awake_ = environment_.is_low_power() && !neighbor.is_pump &&
                               environment_.get_time() < neighbor.awake_until;
  // A strobe for a sample cannot back off, so a saturated channel would collapse under them. Most
  // neighbours are awake then, and every second attempt reaches the others.
  const bool contends = scheduler_.is_saturated() && neighbor.quality.get_failure_count() % 2 == 0;
  if (!neighbor.is_pump && !is_receiver_assumed_awake_ && !contends) {
    aim_at_sample(neighbor.drift, choose_phase(neighbor), get_sample_interval(neighbor.load.level),
                  neighbor.quality.get_failure_count(), request);
  }
  if ((request.start || request.frames.size() >= kMaxBurstFrameCount) &&
      neighbor.quality.get_signal() <= kGoodSnrDb && !neighbor.quality.is_suspect()) {
    // A strobe that the neighbour hears but cannot decode keeps its receiver on for the next one.
    const int repeat_count =
        std::min(neighbor.quality.get_cost() / kUnitCost - 1, kMaxWeakStrobeCount);
    request.strobe_duration += repeat_count * environment_.settings.profile.get_max_strobe_period();
  }
}

void DutyCycle::aim_handshake(const Neighbor& neighbor, std::optional<Instant> sampled_at,
                              TransmitRequest& request) {
  is_receiver_assumed_awake_ = false;
  // As in aim_unicast(), but a handshake frame often has only one attempt. In a very dense layout,
  // these attempts would prolong the saturation of a cold start.
  if (scheduler_.is_saturated() && !scheduler_.is_very_dense() && environment_.draw_index(2) == 0)
    return;
  aim_at_sample(neighbor.drift, sampled_at, environment_.get_sample_interval(),
                neighbor.quality.get_failure_count() + 1, request);
}

void DutyCycle::aim_broadcast(BroadcastMode mode, TransmitRequest& request) const {
  const bool is_awake = mode <= BroadcastMode::kUrgent;
  request.strobe_duration = is_awake ? 2 * environment_.settings.profile.get_max_strobe_period()
                                     : environment_.get_sample_interval();
  if (mode == BroadcastMode::kUrgent && !scheduler_.is_dense()) {
    request.strobe_duration /= 2;
    request.backoff_slot_count = kUrgentBackoffSlotCount;
  }
  if (!is_awake && environment_.is_low_power()) {
    // A sample that senses the last strobe of an interval needs another one to decode.
    request.strobe_duration += environment_.settings.profile.get_max_strobe_period();
    // A congested channel keeps samples open by itself, and needs the gaps for other strobes.
    request.has_short_gaps = environment_.settings.profile.has_energy_samples()
                                 ? draw_gapless()
                                 : !scheduler_.is_congested();
  }
  if (mode == BroadcastMode::kCongested && !environment_.is_low_power()) {
    request.strobe_duration =
        kLongSeriesPeriods * environment_.settings.profile.get_max_strobe_period();
  }
  if (mode >= BroadcastMode::kAllInPhase && listen_settings_.continuous_until != kNever) {
    // The frame starts in the middle of a sample.
    const RadioProfile& profile = environment_.settings.profile;
    request.start = get_base_schedule();
    request.start->anchor += listen_settings_.sample_window / 2 - profile.turnaround -
                             profile.get_min_countdown() -
                             profile.get_airtime(kBroadcastStrobeBytes) - request.strobe_duration;
    request.backoff_slot_count = 1;
  }
}

void DutyCycle::extend_strobe(TransmitRequest& request) const {
  request.strobe_duration +=
      kLongSeriesPeriods * environment_.settings.profile.get_max_strobe_period();
}

bool DutyCycle::record_result(Neighbor& neighbor, const TransmitResult& result) {
  const bool was_assumed_awake = std::exchange(is_receiver_assumed_awake_, false);
  if (scheduler_.is_saturated()) stay_awake_for_exchange();
  if (result.receiver) record_report(neighbor, *result.receiver);
  const Instant now = environment_.get_time();
  // The failures of a loss burst have ended the assumption, or the neighbour has just woken.
  if (result.answered_at) neighbor.awake_until = std::max(neighbor.awake_until, mesh_awake_until_);
  const Instant burst_end = now + environment_.get_contention_time() / 2 + kBurstPreparationTime;
  if (result.acknowledged_count >= kMaxBurstFrameCount) {
    neighbor.awake_until = std::max(neighbor.awake_until, burst_end);
  } else if (was_assumed_awake && !result.answered_at &&
             (neighbor.awake_until < burst_end ||
              neighbor.quality.get_failure_count() >= kMaxAwakeFailureCount)) {
    neighbor.awake_until = {};
    return false;
  }
  return true;
}

bool DutyCycle::is_same_phase(Instant first, Instant second) const {
  const Duration elapsed = std::chrono::abs(second - first);
  return std::chrono::abs(wrap_offset(elapsed, environment_.get_sample_interval())) <=
         get_max_drift(elapsed) +
             kMaxPhaseStepPeriods * environment_.settings.profile.get_max_strobe_period();
}

std::optional<Instant> DutyCycle::choose_phase(const Neighbor& neighbor) const {
  const bool uses_answered_phase =
      environment_.is_low_power() &&
      neighbor.quality.get_failure_count() % kSearchAttemptPeriod == 1 && neighbor.sampled_at &&
      neighbor.answered_phase && !is_same_phase(*neighbor.sampled_at, *neighbor.answered_phase);
  return uses_answered_phase ? neighbor.answered_phase : neighbor.sampled_at;
}

void DutyCycle::aim_at_sample(const DriftEstimator& drift, std::optional<Instant> sampled_at,
                              Duration interval, unsigned failure_count,
                              TransmitRequest& request) const {
  // Strobes that search a whole interval would jam a dense neighbourhood. A neighbour of unknown
  // phase has usually just booted and is awake; otherwise its next beacon gives the phase.
  if (!environment_.is_low_power() || !sampled_at) return;
  const RadioProfile& profile = environment_.settings.profile;
  const Duration period = profile.get_max_strobe_period();
  // Most failures are loss bursts and collisions, which a longer strobe would only make worse.
  const bool doubts_estimates = failure_count % kSearchAttemptPeriod == kSearchAttemptPeriod - 1;
  if (doubts_estimates) interval = environment_.get_sample_interval();
  request.max_attempt_count = 1;
  request.strobe_duration = interval + period;

  const Instant latest_start = environment_.get_time() + interval;
  DriftEstimator::Prediction phase{*sampled_at, get_max_drift(latest_start - *sampled_at)};
  const auto prediction =
      drift.is_exact(*sampled_at) ? drift.predict_phase(latest_start) : std::nullopt;
  if (doubts_estimates) {
    phase.max_error +=
        failure_count < kSearchAttemptPeriod ? period / 2 : kMaxPhaseStepPeriods * period;
  } else if (prediction) {
    phase = *prediction;
  }
  if (!drift.is_exact(*sampled_at)) phase.max_error += period / 2;

  // Long preambles would add to a congestion, in which most receivers have long windows.
  if (profile.has_energy_samples() && (phase.max_error < profile.turnaround || draw_gapless()))
    return aim_preamble(phase, interval, request);

  // What the window does not cover of that error, the strobe searches. What the error leaves of the
  // window separates the senders that aim at one sample.
  const Duration slack = (profile.get_sample_window() - kSleepTimerTick) / 2 - phase.max_error;
  const Duration search_time = 2 * std::max(-slack, Duration{});
  request.has_short_gaps = search_time > Duration{};
  if (search_time + period >= interval) return;
  const Duration offset = slack > Duration{} ? environment_.draw_delay(-slack, slack) : slack;
  request.start = {phase.anchor + offset - profile.turnaround, interval};
  request.backoff_slot_count = 1;
  request.strobe_duration = search_time + period + profile.turnaround;
}

void DutyCycle::aim_preamble(const DriftEstimator::Prediction& phase, Duration interval,
                             TransmitRequest& request) const {
  const RadioProfile& profile = environment_.settings.profile;
  const Duration period = profile.get_max_strobe_period();
  Duration search_time =
      std::max(2 * phase.max_error + kSleepTimerTick - profile.energy_time, profile.turnaround);
  request.preamble_duration = search_time;
  request.has_short_gaps = search_time > profile.get_max_preamble_duration();
  // Otherwise each attempt would have its gaps at the same offsets from the sample.
  const Duration jitter = request.has_short_gaps ? environment_.draw_delay({}, period) : Duration{};
  if (search_time + jitter + period >= interval) return;
  request.start = {phase.anchor - search_time / 2 - jitter - profile.turnaround, interval};
  request.backoff_slot_count = 1;
  request.strobe_duration = search_time + jitter + period + profile.turnaround;
}

bool DutyCycle::draw_gapless() const {
  return !scheduler_.is_congested() || environment_.draw_index(kGaplessPeriod) == 0;
}

Duration DutyCycle::choose_sample_window() const {
  const RadioProfile& profile = environment_.settings.profile;
  // The broadcast strobes of congested neighbours have gaps.
  return profile.has_energy_samples() && !scheduler_.is_congested() && !scheduler_.is_dense()
             ? profile.energy_time
             : profile.get_sample_window();
}

void DutyCycle::update_sample_window() {
  const Duration window = choose_sample_window();
  if (!listen_settings_.has_samples() || window == listen_settings_.sample_window) return;
  // The neighbours know the middle of the samples.
  listen_settings_.samples.anchor += listen_settings_.sample_window / 2 - window / 2;
  listen_settings_.sample_window = window;
  radio_.configure_listening(listen_settings_);
}

void DutyCycle::record_report(Neighbor& neighbor, const ReceiverReport& report) const {
  if (!environment_.is_low_power()) return;
  // Anyone can answer a strobe. A phase that moved further than the retries search would leave the
  // neighbour unreachable until its next beacon.
  if (neighbor.sampled_at && !is_same_phase(*neighbor.sampled_at, report.sampled_at) &&
      !(neighbor.answered_phase && is_same_phase(*neighbor.answered_phase, report.sampled_at))) {
    return;
  }
  neighbor.answered_phase = report.sampled_at;
  record_phase(neighbor, report.sampled_at);
  neighbor.load = report.load;
}

int DutyCycle::get_sample_multiplier(std::uint8_t load) const {
  const auto scaled_load = static_cast<int>(load * kGfsk2m.bits_per_second /
                                            environment_.settings.profile.bits_per_second);
  const auto factor = static_cast<unsigned>(scaled_load / kBusyRelayLoad);
  return std::min(1 << std::bit_width(factor), kMaxSampleMultiplier);
}

Duration DutyCycle::get_sample_interval(std::uint8_t load) const {
  return environment_.get_sample_interval() / get_sample_multiplier(load);
}

PeriodicSchedule DutyCycle::get_base_schedule() const {
  return {listen_settings_.samples.anchor, environment_.get_sample_interval()};
}

void DutyCycle::set_advertised_load(LoadReport load) {
  // A neighbour that misses this beacon still assumes an earlier load.
  previous_peak_load_ = std::exchange(peak_load_, 0);
  set_load(load);
}

void DutyCycle::set_load(LoadReport load) {
  if (!listen_settings_.has_samples()) return;
  peak_load_ = std::max(peak_load_, load.level);
  const ListenSettings previous = listen_settings_;
  listen_settings_.load = load;
  listen_settings_.samples.interval =
      get_sample_interval(std::max(peak_load_, previous_peak_load_));
  if (listen_settings_ != previous) radio_.configure_listening(listen_settings_);
}

void DutyCycle::record_reception(Instant received_at) {
  const Duration burst_time = 2 * environment_.get_contention_time();
  if (received_at - burst_started_at_ > burst_time) {
    burst_started_at_ = received_at;
    burst_frame_count_ = 0;
  }
  if (++burst_frame_count_ >= kMaxBurstFrameCount)
    keep_awake(environment_.get_contention_time() + 2 * kBurstPreparationTime);
}

void DutyCycle::set_visits_often(bool visits_often) {
  const Duration base =
      environment_.is_low_power() ? environment_.get_sample_interval() : kFrequentVisitInterval;
  const Duration frequent_interval =
      base / std::max<Duration::rep>(base / kFrequentVisitInterval, 1);
  const Duration interval = visits_often ? frequent_interval : environment_.get_visit_interval();
  if (std::exchange(listen_settings_.visit_interval, interval) != interval)
    radio_.configure_listening(listen_settings_);
}

void DutyCycle::keep_awake(Duration duration) {
  const Instant until = environment_.get_time() + duration;
  if (until <= listen_settings_.continuous_until) return;
  listen_settings_.continuous_until = until;
  radio_.configure_listening(listen_settings_);
}

void DutyCycle::join_wave(Duration duration, Duration ignore_duration) {
  const Instant now = environment_.get_time();
  listen_settings_.detect_tones_from =
      std::max(listen_settings_.detect_tones_from, now + ignore_duration);
  listen_settings_.continuous_until = std::max(listen_settings_.continuous_until, now + duration);
  radio_.configure_listening(listen_settings_);
}

std::uint16_t DutyCycle::encode_own_phase(std::optional<Instant> peer_sampled_at) const {
  if (!peer_sampled_at || listen_settings_.continuous_until == kNever) return kUnknownPhase;
  // The frame starts one strobe period after the strobe. The result is the middle of a window.
  const RadioProfile& profile = environment_.settings.profile;
  // The strobe starts in the middle of the peer's window, or after a preamble for half a period of
  // error.
  const Instant arrival =
      *peer_sampled_at + profile.get_strobe_period() +
      (profile.has_energy_samples() ? profile.get_max_strobe_period() / 2 : Duration{});
  PeriodicSchedule middles = get_base_schedule();
  middles.anchor += listen_settings_.sample_window / 2;
  return static_cast<std::uint16_t>((middles.get_next(arrival) - arrival).count());
}

std::optional<Instant> DutyCycle::decode_phase(std::uint16_t offset_us, Instant received_at) const {
  if (Duration{offset_us} >= environment_.get_sample_interval()) return std::nullopt;
  return received_at + Duration{offset_us};
}

void DutyCycle::record_phase(Neighbor& neighbor, Instant sampled_at) const {
  neighbor.sampled_at = sampled_at;
  if (environment_.is_low_power())
    neighbor.drift.record_phase(sampled_at, environment_.get_sample_interval());
}

void DutyCycle::set_refused_flows(FlowMask scope, FlowMask refused) {
  full_flows_ = refused | (full_flows_ & ~scope);
  update_refused_flows();
}

void DutyCycle::set_refuses_all_flows(bool refuses_all_flows) {
  refuses_all_flows_ = refuses_all_flows;
  update_refused_flows();
}

void DutyCycle::update_refused_flows() {
  const FlowMask refused = refuses_all_flows_ ? ~to_mask(kControlFlow) : full_flows_;
  if (std::exchange(listen_settings_.refused_flows, refused) == refused) return;
  radio_.configure_listening(listen_settings_);
}

}  // namespace fieldmesh
