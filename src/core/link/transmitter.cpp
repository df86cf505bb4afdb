#include "core/link/transmitter.h"

namespace fieldmesh {

namespace {

/// Two clocks drift apart by at most 80 ppm.
constexpr int kDriftDivisor = 12'500;
/// After this many failures the neighbour may have restarted with another phase.
constexpr unsigned kPhaseSearchFailureCount = 7;
constexpr std::uint16_t kPhaseBackoffSlotCount = 3;
constexpr std::uint16_t kCallBackoffSlotCount = 8;
constexpr std::uint16_t kBroadcastBackoffSlotCount = 32;
constexpr std::uint8_t kMaxAttemptCount = 4;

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

void Transmitter::send_unicast(const Neighbor& neighbor, const Burst& frames,
                               TrafficClass traffic_class) {
  const unsigned backoff_exponent = std::min(neighbor.quality.get_failure_count(), 2U);
  TransmitRequest request{
      .destination = neighbor.id,
      .frames = frames,
      .channel = draw_data_channel(),
      .is_bulk = traffic_class == TrafficClass::kBulk,
      .backoff_slot_count = static_cast<std::uint16_t>(kCallBackoffSlotCount << backoff_exponent),
      .max_attempt_count = kMaxAttemptCount};
  if (environment_.is_low_power() && !neighbor.is_pump) aim_at_sample(neighbor, request);
  start_transmit(request);
}

void Transmitter::aim_at_sample(const Neighbor& neighbor, TransmitRequest& request) const {
  const Duration interval = environment_.get_sample_interval();
  const Duration window = environment_.get_sample_window();
  const unsigned failure_count = neighbor.quality.get_failure_count();
  request.max_attempt_count = 1;
  request.call_duration = interval;
  if (!neighbor.sampled_at || is_handshake(FrameType{request.frames[0][0]}) ||
      failure_count == kPhaseSearchFailureCount) {
    return;
  }

  const RadioProfile& profile = environment_.settings.profile;
  const Duration guard =
      (environment_.get_time() + interval - *neighbor.sampled_at) / kDriftDivisor +
      std::min(failure_count, 4U) * window / 2;
  const Duration lead =
      guard + profile.turnaround + (kPhaseBackoffSlotCount - 1) * profile.backoff_slot;
  if (2 * lead >= interval) return;
  request.start = {*neighbor.sampled_at - lead, interval};
  request.backoff_slot_count = kPhaseBackoffSlotCount;
  request.call_duration = lead + guard + window;
}

void Transmitter::send_unicast(const Neighbor& neighbor, const FrameBuffer& frame) {
  Burst frames;
  frames.push_back(frame);
  send_unicast(neighbor, frames, TrafficClass::kControl);
}

void Transmitter::send_broadcast(const FrameBuffer& frame, Audience audience) {
  TransmitRequest request{.backoff_slot_count = kBroadcastBackoffSlotCount,
                          .max_attempt_count = kMaxAttemptCount};
  request.frames.push_back(frame);
  request.call_duration = audience == Audience::kAwake ? 2 * environment_.get_sample_window()
                                                       : environment_.get_sample_interval();
  if (request.call_duration > Duration{}) request.channel = draw_data_channel();
  if (audience == Audience::kAllInPhase && listen_settings_.continuous_until != kNever) {
    // The frame starts one interval after the first announcement ends: early in a sample window.
    request.start = listen_settings_.samples;
    request.start->anchor -= environment_.settings.profile.turnaround;
    request.backoff_slot_count = 1;
  }
  start_transmit(request);
}

std::uint8_t Transmitter::draw_data_channel() {
  return static_cast<std::uint8_t>(1 + environment_.draw_index(kChannelCount - 1));
}

void Transmitter::start_transmit(const TransmitRequest& request) {
  assert(is_idle());
  destination_ = request.destination;
  radio_.start_transmit(request);
}

void Transmitter::cancel_transmit() {
  if (!is_idle()) radio_.cancel_transmit();
}

Neighbor* Transmitter::complete_transmit(const TransmitResult& result) {
  Neighbor* neighbor = neighbors_.find_neighbor(destination_.value_or(kNoNode));
  destination_.reset();
  if (neighbor == nullptr) return nullptr;
  if (result.was_sampled) neighbor->sampled_at = result.answered_at;
  const Instant now = environment_.get_time();
  neighbor->quality.record_result(result, now, environment_.get_contention_time(),
                                  8 * environment_.get_hop_time());
  if (neighbor->is_alive() && neighbor->quality.has_failed(now, neighbor->heard_at)) {
    neighbors_.set_state(*neighbor, LinkState::kSilent);
  }
  return neighbor;
}

void Transmitter::keep_awake(Duration duration) {
  const Instant until = environment_.get_time() + duration;
  if (until <= listen_settings_.continuous_until) return;
  listen_settings_.continuous_until = until;
  radio_.configure_listening(listen_settings_);
}

void Transmitter::record_phase(Neighbor& neighbor, Instant received_at) {
  // A busy carrier can delay a broadcast, so a recently answered call is the better evidence.
  if (!neighbor.sampled_at || received_at - *neighbor.sampled_at > 2 * kBeaconInterval)
    neighbor.sampled_at = received_at;
}

void Transmitter::set_accepts_bulk(bool accepts_bulk) {
  if (listen_settings_.accepts_bulk == accepts_bulk) return;
  listen_settings_.accepts_bulk = accepts_bulk;
  radio_.configure_listening(listen_settings_);
}

}  // namespace fieldmesh
