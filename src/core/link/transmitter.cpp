#include "core/link/transmitter.h"

namespace fieldmesh {

Transmitter::Transmitter(Environment& environment, Radio& radio, NeighborTable& neighbors)
    : environment_(environment),
      radio_(radio),
      neighbors_(neighbors),
      listen_settings_{.address = environment.own_id} {
  radio_.configure_listening(listen_settings_);
}

void Transmitter::send_unicast(const Neighbor& neighbor, const Burst& frames,
                               TrafficClass traffic_class) {
  start_transmit({.destination = neighbor.id,
                  .frames = frames,
                  .is_bulk = traffic_class == TrafficClass::kBulk,
                  .backoff_slot_count = static_cast<std::uint16_t>(
                      64U << std::min(neighbor.quality.get_failure_count(), 3U)),
                  .max_attempt_count = 2});
}

void Transmitter::send_unicast(const Neighbor& neighbor, const FrameBuffer& frame) {
  Burst frames;
  frames.push_back(frame);
  send_unicast(neighbor, frames, TrafficClass::kControl);
}

void Transmitter::send_broadcast(const FrameBuffer& frame) {
  TransmitRequest request{.backoff_slot_count = 32, .max_attempt_count = 4};
  request.frames.push_back(frame);
  start_transmit(request);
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
  const Instant now = environment_.get_time();
  neighbor->quality.record_result(result, now, environment_.get_hop_time());
  if (neighbor->is_alive() && neighbor->quality.has_failed(now, neighbor->heard_at)) {
    neighbors_.set_state(*neighbor, LinkState::kSilent);
  }
  return neighbor;
}

void Transmitter::set_accepts_bulk(bool accepts_bulk) {
  if (listen_settings_.accepts_bulk == accepts_bulk) return;
  listen_settings_.accepts_bulk = accepts_bulk;
  radio_.configure_listening(listen_settings_);
}

}  // namespace fieldmesh
