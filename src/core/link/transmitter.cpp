#include "core/link/transmitter.h"

#include <utility>

namespace fieldmesh {

namespace {

constexpr std::uint16_t kBroadcastBackoffSlotCount = 32;
constexpr std::uint8_t kBroadcastAttemptCount = 4;
/// Fewer failures in a key exchange usually mean that the neighbour was busy.
constexpr unsigned kLongSeriesFailureCount = 2;
/// A downward packet has no other next hop, so its strobe uses the whole extension of a sample
/// that a collision causes.
constexpr int kDownwardStrobePeriods = 2;

TrafficClass classify_frame(const Neighbor& neighbor, FrameType type) {
  using enum FrameType;
  if (type == kPacket || type == kReceipts || type == kConfirmation || type == kUpdate)
    return TrafficClass::kData;
  // One end of the link may be waiting for an order or a key.
  const bool is_order = type >= kOrderRequest && type < kConfirmation;
  return is_order || neighbor.state == LinkState::kMismatched ? TrafficClass::kKey
                                                              : TrafficClass::kControl;
}

/// A link that is not ready may be a node's only way to the key, so its frames outlast contention.
void raise_attempt_count(TransmitRequest& request) {
  request.max_attempt_count = std::max<std::uint8_t>(request.max_attempt_count, 3);
}

}  // namespace

TransmitRequest Transmitter::build_request(const Neighbor& neighbor,
                                           std::span<const FrameBuffer> frames) {
  TransmitRequest request{.destination = neighbor.id, .frames = Burst(frames)};
  channels_.choose_data_channels(neighbor, request);
  scheduler_.set_contention(neighbor, classify_frame(neighbor, FrameType{frames[0][0]}), request);
  return request;
}

void Transmitter::send_unicast(const Neighbor& neighbor, const Burst& frames, Flow flow,
                               Direction direction) {
  TransmitRequest request = build_unicast_request(neighbor, frames, flow, direction);
  const FrameType type{frames[0][0]};
  StrobeLength length = StrobeLength::kShort;
  if (neighbor.quality.is_weak() &&
      neighbor.quality.get_failure_count() >= kLongSeriesFailureCount &&
      classify_frame(neighbor, type) == TrafficClass::kKey) {
    length =
        type == FrameType::kOrderChunk ? choose_key_strobe_length(neighbor) : StrobeLength::kLong;
  }
  start_unicast(neighbor, request, length);
}

void Transmitter::send_probe(const Neighbor& neighbor, const Burst& frames, StrobeLength length) {
  TransmitRequest request =
      build_unicast_request(neighbor, frames, kControlFlow, Direction::kNotDownward);
  start_unicast(neighbor, request, length);
}

void Transmitter::extend_strobe(TransmitRequest& request) const {
  duty_cycle_.extend_strobe(request);
  raise_attempt_count(request);
}

TransmitRequest Transmitter::build_unicast_request(const Neighbor& neighbor, const Burst& frames,
                                                   Flow flow, Direction direction) {
  TransmitRequest request = build_request(neighbor, frames);
  request.flow = flow;
  duty_cycle_.aim_unicast(neighbor, request);
  if (request.start && direction == Direction::kDownward &&
      FrameType{frames[0][0]} != FrameType::kReceipts) {
    request.strobe_duration +=
        kDownwardStrobePeriods * environment_.settings.profile.get_max_strobe_period();
  }
  if (neighbor.state == LinkState::kMismatched) raise_attempt_count(request);
  return request;
}

void Transmitter::send_handshake(const Neighbor& neighbor, const Burst& frames,
                                 std::optional<Instant> sampled_at, StrobeLength length) {
  TransmitRequest request = build_request(neighbor, frames);
  duty_cycle_.aim_handshake(neighbor, sampled_at, request);
  raise_attempt_count(request);
  start_unicast(neighbor, request, length);
}

void Transmitter::send_unicast(const Neighbor& neighbor, const FrameBuffer& frame) {
  Burst frames;
  frames.push_back(frame);
  send_unicast(neighbor, frames);
}

void Transmitter::send_without_session(NodeId destination, const Burst& frames) {
  TransmitRequest request{.destination = destination, .frames = frames, .has_short_gaps = true};
  request.strobe_duration = environment_.get_sample_interval();
  channels_.draw_data_channels(request);
  // A search has only one chance on a weak link, so it follows a failure on kControlChannel.
  if (std::exchange(needs_visit_search_, false)) {
    // Every version of the protocol makes this visit, whatever its samples are.
    request.prefers_alternate_control = true;
    request.strobe_duration = kMaxVisitInterval + environment_.settings.profile.get_visit_window();
  } else {
    if (environment_.is_low_power())
      request.preamble_duration = environment_.settings.profile.get_max_preamble_duration();
    extend_strobe(request);
  }
  start_transmit(request);
}

void Transmitter::send_broadcast(const FrameBuffer& frame, BroadcastMode mode) {
  send_broadcast(Burst(std::span(&frame, 1)), mode);
}

void Transmitter::send_broadcast(const Burst& frames, BroadcastMode mode) {
  TransmitRequest request{.frames = frames,
                          .backoff_slot_count = kBroadcastBackoffSlotCount,
                          .max_attempt_count = kBroadcastAttemptCount};
  duty_cycle_.aim_broadcast(mode, request);
  channels_.draw_data_channels(request);
  if (mode >= BroadcastMode::kAllInPhase) channels_.choose_beacon_channel(request);
  if (request.strobe_duration == Duration{}) request.channel = kControlChannel;
  start_transmit(request);
}

void Transmitter::send_wake_strobe(FrameBuffer frame, Duration duration) {
  while (!frame.full()) frame.push_back(0);
  TransmitRequest request{
      .frames = Burst(std::span(&frame, 1)),
      .backoff_slot_count = 1,
      .strobe_duration = duration + environment_.settings.profile.get_airtime(kMaxAirFrameBytes)};
  start_transmit(request);
}

void Transmitter::withdraw_keyed_frames() {
  if (frame_type_ != FrameType::kWake && frame_type_ != FrameType::kOrderBroadcast)
    cancel_transmit();
}

void Transmitter::start_unicast(const Neighbor& neighbor, TransmitRequest& request,
                                StrobeLength length) {
  if (length == StrobeLength::kSearch && channels_.try_search_weak_link(request))
    return start_transmit(request);
  if (length != StrobeLength::kShort) extend_strobe(request);
  const Instant now = environment_.get_time();
  // Beacons are deferred while a rotation's fronts pass, which a search would miss.
  const bool is_awake = now < neighbor.awake_until || duty_cycle_.is_mesh_awake(now) ||
                        now < duty_cycle_.get_earliest_beacon_time();
  channels_.choose_control_channel(neighbor, is_awake, request);
  start_transmit(request);
}

void Transmitter::start_transmit(TransmitRequest& request) {
  assert(is_idle());
  scheduler_.limit_backoff(request, duty_cycle_.is_mesh_awake(environment_.get_time()));
  scheduler_.record_start();
  destination_ = request.destination;
  flow_ = request.flow;
  frame_type_ = FrameType{request.frames[0][0]};
  radio_.start_transmit(request);
}

void Transmitter::request_beacon_search() {
  if (channels_.try_request_beacon_search())
    neighbors_.queue_event({.type = LinkEvent::Type::kSolicitation});
}

void Transmitter::cancel_transmit() {
  if (!is_idle()) radio_.cancel_transmit();
}

Neighbor* Transmitter::complete_transmit(const TransmitResult& result) {
  Neighbor* neighbor = neighbors_.find_neighbor(destination_);
  scheduler_.record_result(result);
  channels_.record_result(neighbor, result);
  if (channels_.is_control_channel_failing()) request_beacon_search();
  duty_cycle_.update_sample_window();
  if (is_frozen(frame_type_) && destination_ != kNoNode)
    needs_visit_search_ = !result.answered_at && !result.used_alternate_control;
  if (neighbor == nullptr) return nullptr;
  if (result.status != TransmitStatus::kSent)
    neighbor->session.send_counter = align_counter(neighbor->session.send_counter);
  if (!duty_cycle_.record_result(*neighbor, result)) return neighbor;
  const Instant now = environment_.get_time();
  const bool is_awake = neighbor->is_pump || now < neighbor->awake_until;
  const Duration backoff_unit = scheduler_.draw_backoff_unit(
      classify_frame(*neighbor, frame_type_), result.status,
      is_awake ? Duration{} : duty_cycle_.get_sample_interval(neighbor->load.level));
  if (neighbor->is_alive()) neighbor->quality.expire_failures(now, neighbor->heard_at);
  neighbor->quality.record_result(result, flow_, now, backoff_unit);
  return neighbor;
}

}  // namespace fieldmesh
