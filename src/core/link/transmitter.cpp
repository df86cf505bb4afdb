#include "core/link/transmitter.h"

#include <utility>

namespace fieldmesh {

namespace {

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
/// Fewer failures in a key exchange usually mean that the neighbour was busy.
constexpr unsigned kLongSeriesFailureCount = 2;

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
  duty_cycle_.extend_strobe(request);
  raise_attempt_count(request);
}

TransmitRequest Transmitter::build_unicast_request(const Neighbor& neighbor, const Burst& frames,
                                                   Flow flow, Direction direction) {
  TransmitRequest request = build_request(neighbor, frames);
  request.flow = flow;
  if (is_traffic(FrameType{frames[0][0]}) && !environment_.crowd.is_crowded())
    request.max_backoff_slot_count = kMaxTrafficBackoffSlotCount;
  prioritize_request(neighbor, direction, request);
  duty_cycle_.aim_unicast(neighbor, request);
  if (neighbor.state == LinkState::kMismatched) raise_attempt_count(request);
  return request;
}

void Transmitter::send_handshake(const Neighbor& neighbor, const FrameBuffer& frame,
                                 std::optional<Instant> sampled_at, CallSeries series) {
  TransmitRequest request = build_request(neighbor, {&frame, 1});
  duty_cycle_.aim_handshake(neighbor, sampled_at, request);
  raise_attempt_count(request);
  if (series == CallSeries::kLong) extend_calls(request);
  start_transmit(request);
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
  duty_cycle_.aim_broadcast(audience, request);
  if (request.call_duration > Duration{}) request.channel = draw_data_channel();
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
  if (neighbor == nullptr) return nullptr;
  if (result.status != TransmitStatus::kSent) {
    std::uint32_t& counter = neighbor->session.send_counter;
    counter += -counter % kCounterAlignment;
  }
  if (duty_cycle_.record_result(*neighbor, result))
    update_link(*neighbor, result, environment_.get_time());
  return neighbor;
}

Backoff Transmitter::draw_backoff(const Neighbor& neighbor, TransmitStatus status, Instant now) {
  const bool is_awake = neighbor.is_pump || now < neighbor.awake_until;
  Duration unit = environment_.get_contention_time() +
                  (is_awake ? Duration{} : duty_cycle_.get_sample_interval(neighbor.load));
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

}  // namespace fieldmesh
