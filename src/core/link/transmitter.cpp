#include "core/link/transmitter.h"

#include <utility>

namespace fieldmesh {

namespace {

/// Two clocks drift apart by at most 80 ppm.
constexpr int kDriftDivisor = 12'500;
/// Beyond the drift, retries search this many sample windows on each side of a phase.
constexpr int kMaxPhaseStepWindows = 2;
constexpr std::uint16_t kUnknownPhase = 0xFFFF;
static_assert(kMaxSampleInterval < Duration{kUnknownPhase});
constexpr std::uint16_t kCallBackoffSlotCount = 8;
constexpr std::uint16_t kBroadcastBackoffSlotCount = 32;
constexpr std::uint8_t kMaxAttemptCount = 4;
/// In a crowd, a failed call is usually a collision, and a prompt retry causes another.
constexpr std::uint8_t kMaxCrowdAttemptCount = 2;
constexpr unsigned kCrowdBackoffExponent = 3;
/// Each visit restarts a backoff, so a busy relay would rarely finish a longer one.
constexpr std::uint16_t kMaxTrafficBackoffSlotCount = 64;
/// Backoff windows on a congested channel. A saturated pump is on the control channel only for the
/// few slots between two visits, so it must call before its neighbours do.
constexpr std::uint16_t kPumpBackoffSlotCount = 2;
constexpr std::uint16_t kMaxPriorityBackoffSlotCount = 16;
constexpr std::uint16_t kMaxLastHopBackoffSlotCount = 64;
/// Enough calls to outlast one visit of the callee to a data channel.
constexpr std::uint8_t kPriorityAttemptCount = 12;
constexpr Duration kRecentUseTime = 2s;
constexpr int kMaxWeakCallCount = 6;
/// What CallSeries::kLong adds to each attempt, and the least announcement to Audience::kCongested.
constexpr int kLongSeriesWindows = 8;
/// Fewer failures in a key exchange usually mean that the neighbour was busy.
constexpr unsigned kLongSeriesFailureCount = 2;
constexpr int kMaxSampleMultiplier = 4;
/// After this many failures, a neighbour that should be awake is called at its samples again.
constexpr unsigned kMaxAwakeFailureCount = 3;

bool is_traffic(FrameType type) {
  return type == FrameType::kPacket || type == FrameType::kReceipts ||
         type == FrameType::kConfirmation || type == FrameType::kConfirmingPacket;
}

/// True if one end of the link may be waiting for an order or a key.
bool is_key_exchange(const Neighbor& neighbor, FrameType type) {
  return neighbor.state == LinkState::kMismatched ||
         (type >= FrameType::kOrderRequest && type <= FrameType::kOrderNotice);
}

/// A link that is not ready may be a node's only way to the key, so its frames outlast contention.
void raise_attempt_count(TransmitRequest& request) {
  request.max_attempt_count = std::max<std::uint8_t>(request.max_attempt_count, 3);
}

}  // namespace

Transmitter::Transmitter(Environment& environment, Radio& radio, NeighborTable& neighbors)
    : environment_(environment),
      radio_(radio),
      neighbors_(neighbors),
      listen_settings_{.address = environment.own_id} {
  if (environment.is_low_power() && !environment.identity.is_pump()) {
    const Duration interval = environment.get_sample_interval();
    listen_settings_.continuous_until = environment.get_time() + kBootAwakeTime;
    listen_settings_.samples = {Instant{environment.draw_delay({}, interval)}, interval};
    listen_settings_.sample_window = environment.get_sample_window();
  }
  radio_.configure_listening(listen_settings_);
}

TransmitRequest Transmitter::build_request(const Neighbor& neighbor,
                                           std::span<const FrameBuffer> frames) {
  const FrameType type{frames[0][0]};
  // A few nodes carry the traffic of a whole crowd, so they need more than an equal share.
  const bool is_crowded =
      environment_.crowd.is_crowded() && !environment_.identity.is_pump() && !is_traffic(type);
  const unsigned backoff_exponent =
      std::min(neighbor.quality.get_failure_count(), 2U) + (is_crowded ? kCrowdBackoffExponent : 0);
  return {
      .destination = neighbor.id,
      .frames = Burst(frames),
      .channel = draw_data_channel(),
      .backoff_slot_count = static_cast<std::uint16_t>(kCallBackoffSlotCount << backoff_exponent),
      .max_attempt_count = is_crowded && !is_key_exchange(neighbor, type) ? kMaxCrowdAttemptCount
                                                                          : kMaxAttemptCount};
}

void Transmitter::prioritize_request(const Neighbor& neighbor, Direction direction,
                                     TransmitRequest& request) const {
  // A crowd has too many contenders for a narrow window.
  if (!environment_.channel.is_congested() || environment_.crowd.is_crowded()) return;
  if (environment_.identity.is_pump()) {
    request.backoff_slot_count = kPumpBackoffSlotCount;
  } else if (direction == Direction::kDownward ||
             is_key_exchange(neighbor, FrameType{request.frames[0][0]})) {
    request.max_backoff_slot_count = kMaxPriorityBackoffSlotCount;
  } else if (neighbor.is_pump) {
    request.max_backoff_slot_count = kMaxLastHopBackoffSlotCount;
  } else {
    return;
  }
  request.max_attempt_count = kPriorityAttemptCount;
}

void Transmitter::send_unicast(const Neighbor& neighbor, const Burst& frames, Flow flow,
                               Direction direction) {
  TransmitRequest request = build_unicast_request(neighbor, frames, flow, direction);
  if (neighbor.quality.is_weak() &&
      neighbor.quality.get_failure_count() >= kLongSeriesFailureCount &&
      is_key_exchange(neighbor, FrameType{frames[0][0]})) {
    extend_calls(request);
  }
  start_transmit(request);
}

void Transmitter::send_probe(const Neighbor& neighbor, const Burst& frames) {
  TransmitRequest request =
      build_unicast_request(neighbor, frames, kControlFlow, Direction::kNotDownward);
  if (neighbor.quality.is_weak()) extend_calls(request);
  start_transmit(request);
}

void Transmitter::extend_calls(TransmitRequest& request) const {
  request.call_duration += kLongSeriesWindows * environment_.get_sample_window();
  raise_attempt_count(request);
}

TransmitRequest Transmitter::build_unicast_request(const Neighbor& neighbor, const Burst& frames,
                                                   Flow flow, Direction direction) {
  TransmitRequest request = build_request(neighbor, frames);
  request.flow = flow;
  if (is_traffic(FrameType{frames[0][0]}) && !environment_.crowd.is_crowded())
    request.max_backoff_slot_count = kMaxTrafficBackoffSlotCount;
  prioritize_request(neighbor, direction, request);
  is_callee_assumed_awake_ = environment_.is_low_power() && !neighbor.is_pump &&
                             environment_.get_time() < neighbor.awake_until;
  if (!neighbor.is_pump && !is_callee_assumed_awake_) {
    aim_at_sample(neighbor.sampled_at, get_sample_interval(neighbor.load),
                  neighbor.quality.get_failure_count(), request);
  }
  if ((request.start || frames.full()) && neighbor.quality.get_signal() <= kGoodSnrDb &&
      !neighbor.quality.is_suspect()) {
    // A call that the neighbour hears but cannot decode keeps its receiver on for the next one.
    const int repeat_count =
        std::min(neighbor.quality.get_cost() / kUnitCost - 1, kMaxWeakCallCount);
    request.call_duration += repeat_count * environment_.get_sample_window();
  }
  if (neighbor.state == LinkState::kMismatched) raise_attempt_count(request);
  return request;
}

void Transmitter::send_handshake(const Neighbor& neighbor, const FrameBuffer& frame,
                                 std::optional<Instant> sampled_at, CallSeries series) {
  TransmitRequest request = build_request(neighbor, {&frame, 1});
  aim_at_sample(sampled_at, environment_.get_sample_interval(),
                neighbor.quality.get_failure_count() + 3, request);
  raise_attempt_count(request);
  if (series == CallSeries::kLong) extend_calls(request);
  start_transmit(request);
}

Instant Transmitter::get_call_time(const Neighbor& neighbor) const {
  const Instant now = environment_.get_time();
  if (neighbor.is_pump || now < neighbor.awake_until) return now;
  TransmitRequest request;
  aim_at_sample(neighbor.sampled_at, get_sample_interval(neighbor.load),
                neighbor.quality.get_failure_count(), request);
  return request.start ? request.start->get_next(now) : now;
}

void Transmitter::aim_at_sample(std::optional<Instant> sampled_at, Duration interval,
                                unsigned failure_count, TransmitRequest& request) const {
  // Calls that search a whole interval would jam a dense neighbourhood. A neighbour of unknown
  // phase has usually just booted and is awake; otherwise its next beacon gives the phase.
  if (!environment_.is_low_power() || !sampled_at) return;
  const Duration window = environment_.get_sample_window();
  request.max_attempt_count = 1;
  request.call_duration = interval;

  const RadioProfile& profile = environment_.settings.profile;
  Duration guard = (environment_.get_time() + interval - *sampled_at) / kDriftDivisor;
  if (environment_.channel.is_congested() && failure_count % 4 != 2) {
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
  request.call_duration = lead + guard + window;
}

void Transmitter::send_unicast(const Neighbor& neighbor, const FrameBuffer& frame) {
  Burst frames;
  frames.push_back(frame);
  send_unicast(neighbor, frames);
}

void Transmitter::send_broadcast(const FrameBuffer& frame, Audience audience) {
  send_broadcast(Burst(std::span(&frame, 1)), audience);
}

void Transmitter::send_broadcast(const Burst& frames, Audience audience) {
  TransmitRequest request{.frames = frames,
                          .backoff_slot_count = kBroadcastBackoffSlotCount,
                          .max_attempt_count = kMaxAttemptCount};
  request.call_duration = audience == Audience::kAwake ? 2 * environment_.get_sample_window()
                                                       : environment_.get_sample_interval();
  if (audience == Audience::kCongested && !environment_.is_low_power()) {
    request.call_duration = kLongSeriesWindows * environment_.get_sample_window();
  }
  if (request.call_duration > Duration{}) request.channel = draw_data_channel();
  if (audience >= Audience::kAllInPhase && listen_settings_.continuous_until != kNever) {
    // The frame starts one interval after the first announcement ends: early in a sample window.
    request.start = get_base_schedule();
    request.start->anchor -= environment_.settings.profile.turnaround;
    request.backoff_slot_count = 1;
  }
  start_transmit(request);
}

std::uint8_t Transmitter::draw_data_channel() {
  return static_cast<std::uint8_t>(1 + environment_.draw_index(kChannelCount - 1));
}

void Transmitter::start_transmit(TransmitRequest& request) {
  assert(is_idle());
  // Each visit restarts a backoff, so a saturated pump would never finish a long one. Its channel
  // meter cannot show that, because the channel is usually clear when a visit ends.
  if (environment_.identity.is_pump() && !environment_.crowd.is_crowded())
    request.max_backoff_slot_count = request.backoff_slot_count;
  destination_ = request.destination;
  flow_ = request.flow;
  frame_type_ = FrameType{request.frames[0][0]};
  radio_.start_transmit(request);
}

void Transmitter::cancel_transmit() {
  if (!is_idle()) radio_.cancel_transmit();
}

Neighbor* Transmitter::complete_transmit(const TransmitResult& result) {
  Neighbor* neighbor = neighbors_.find_neighbor(destination_.value_or(kNoNode));
  destination_.reset();
  if (result.status != TransmitStatus::kCancelled) {
    environment_.channel.record_access(result.was_channel_busy, environment_.settings.profile);
  }
  const bool was_assumed_awake = std::exchange(is_callee_assumed_awake_, false);
  if (neighbor == nullptr) return nullptr;
  if (result.status != TransmitStatus::kSent) {
    std::uint32_t& counter = neighbor->session.send_counter;
    counter += -counter % kCounterAlignment;
  }
  if (result.was_sampled && result.answered_at) record_answer(*neighbor, *result.answered_at);
  const Instant now = environment_.get_time();
  const Instant burst_end = now + environment_.get_sample_interval();
  if (result.status == TransmitStatus::kReceiverBusy) {
    record_exchange(*neighbor);  // A node stays awake while it refuses a flow.
  } else if (result.acknowledged_count == kMaxBurstFrameCount) {
    neighbor->awake_until = std::max(neighbor->awake_until, burst_end);
  } else if (was_assumed_awake && !result.answered_at &&
             (neighbor->awake_until < burst_end ||
              neighbor->quality.get_failure_count() >= kMaxAwakeFailureCount)) {
    neighbor->awake_until = {};
    return neighbor;
  }
  update_link(*neighbor, result, now);
  return neighbor;
}

Backoff Transmitter::draw_backoff(const Neighbor& neighbor, TransmitStatus status, Instant now) {
  const bool is_awake = neighbor.is_pump || now < neighbor.awake_until;
  Duration unit = environment_.get_contention_time() +
                  (is_awake ? Duration{} : get_sample_interval(neighbor.load));
  // A relay's call usually fails only because its callee is visiting the next relay.
  if (is_traffic(frame_type_) && status != TransmitStatus::kReceiverBusy) unit /= 2;
  Duration offset{};
  // Keys and traffic end a congestion, so only other frames yield to it. A backoff blocks the
  // whole link, so every frame on a link in use counts as traffic.
  if (!is_key_exchange(neighbor, frame_type_) && !is_traffic(frame_type_) &&
      now - neighbor.used_at > kRecentUseTime) {
    offset = environment_.draw_delay({}, environment_.channel.get_delay() / 2);
  } else if (status != TransmitStatus::kReceiverBusy) {
    unit /= 1 + environment_.crowd.get_excess() / 8;  // As in an ordinary neighbourhood.
  }
  return {environment_.draw_delay(unit / 2, unit * 3 / 2), offset};
}

void Transmitter::update_link(Neighbor& neighbor, const TransmitResult& result, Instant now) {
  const bool was_suspect = neighbor.quality.is_suspect();
  neighbor.quality.record_result(result, flow_, now, draw_backoff(neighbor, result.status, now));
  if (!neighbor.is_alive()) return;
  if (neighbor.quality.has_failed(now, neighbor.heard_at)) {
    neighbors_.set_state(neighbor, LinkState::kSilent);
  } else if (neighbor.quality.is_suspect() && !was_suspect) {
    neighbors_.report_suspicion(neighbor);
  }
}

void Transmitter::record_answer(Neighbor& neighbor, Instant answered_at) const {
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

int Transmitter::get_sample_multiplier(std::uint8_t load) const {
  const auto scaled_load = static_cast<int>(load * kGfsk2m.bits_per_second /
                                            environment_.settings.profile.bits_per_second);
  if (scaled_load >= 2 * kBusyRelayLoad) return kMaxSampleMultiplier;
  return scaled_load >= kBusyRelayLoad ? 2 : 1;
}

bool Transmitter::is_trunk_link(const Neighbor& neighbor) const {
  return environment_.is_low_power() &&
         get_sample_multiplier(std::min(neighbor.load, advertised_load_)) == kMaxSampleMultiplier;
}

Duration Transmitter::get_sample_interval(std::uint8_t load) const {
  return environment_.get_sample_interval() / get_sample_multiplier(load);
}

PeriodicSchedule Transmitter::get_base_schedule() const {
  return {listen_settings_.samples.anchor, environment_.get_sample_interval()};
}

void Transmitter::set_advertised_load(std::uint8_t load) {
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

void Transmitter::record_reception(Instant received_at) {
  const Duration burst_time = 2 * environment_.get_contention_time();
  if (received_at - burst_started_at_ > burst_time) {
    burst_started_at_ = received_at;
    burst_frame_count_ = 0;
  }
  if (++burst_frame_count_ >= kMaxBurstFrameCount) keep_awake(environment_.get_hop_time());
}

void Transmitter::keep_awake(Duration duration) {
  const Instant until = environment_.get_time() + duration;
  if (until <= listen_settings_.continuous_until) return;
  listen_settings_.continuous_until = until;
  radio_.configure_listening(listen_settings_);
}

std::uint16_t Transmitter::encode_own_phase(std::optional<Instant> peer_sampled_at) const {
  if (!peer_sampled_at || listen_settings_.continuous_until == kNever) return kUnknownPhase;
  // The frame starts one call period after the call; the result is the middle of a window.
  const Instant arrival = *peer_sampled_at + environment_.settings.profile.get_call_period() -
                          listen_settings_.sample_window / 2;
  return static_cast<std::uint16_t>((get_base_schedule().get_next(arrival) - arrival).count());
}

std::optional<Instant> Transmitter::decode_phase(std::uint16_t offset_us,
                                                 Instant received_at) const {
  if (Duration{offset_us} >= environment_.get_sample_interval()) return std::nullopt;
  return received_at + Duration{offset_us};
}

void Transmitter::record_phase(Neighbor& neighbor, Instant received_at) {
  // A busy carrier can delay a broadcast, so a recently answered call is the better evidence.
  if (!neighbor.sampled_at || neighbor.quality.get_failure_count() > 0 ||
      received_at - *neighbor.sampled_at > kBeaconInterval / 2)
    neighbor.sampled_at = received_at;
}

void Transmitter::set_refused_flows(FlowMask scope, FlowMask refused) {
  if (refused != 0) stay_awake_for_exchange();
  refused |= listen_settings_.refused_flows & ~scope;
  if (std::exchange(listen_settings_.refused_flows, refused) == refused) return;
  radio_.configure_listening(listen_settings_);
}

}  // namespace fieldmesh
