#include "core/epoch/wake_relay.h"

namespace fieldmesh {
namespace {

constexpr unsigned kSuppressionCount = 3;

}  // namespace

bool WakeRelay::handle_frame(const Frame& frame, Epoch own_epoch) {
  Reader reader(frame.body);
  const Epoch epoch{reader.read_u24()};
  const std::uint8_t hop_limit = reader.read_u8();
  if (!environment_.is_synchronized() || !reader.is_complete() ||
      hop_limit > settings_.wake_hop_limit) {
    return false;
  }
  const Instant now = environment_.get_time();
  const Instant window = transmitter_.get_schedule().get_window_start(now);
  heard_count_ = window == counted_window_ ? heard_count_ + 1 : 1;
  counted_window_ = window;
  if (epoch <= own_epoch) return false;
  if (now >= awake_until_) {
    if (!budget_.try_consume_token(now)) return false;
    awake_until_ = now + get_awake_time();
    transmitter_.keep_awake(get_awake_time());
  }
  if (hop_limit > 0) start_relay(epoch, hop_limit - 1);
  return hop_limit == settings_.wake_hop_limit;
}

void WakeRelay::wake_neighbors(Epoch epoch) {
  if (!environment_.is_synchronized()) return;
  budget_ = {};
  transmitter_.keep_awake(get_awake_time());
  start_relay(epoch, settings_.wake_hop_limit);
}

void WakeRelay::start_relay(Epoch epoch, std::uint8_t hop_limit) {
  if (epoch == relayed_epoch_) {
    hop_limit_ = std::max(hop_limit_, hop_limit);
    return;
  }
  relayed_epoch_ = epoch;
  hop_limit_ = hop_limit;
  offer_at_ = kNever;
  transmit_at_ = transmitter_.get_window_time(transmitter_.get_schedule().get_origin());
  transmitter_.cancel_transmit();
}

void WakeRelay::transmit_next(Instant now) {
  transmit_at_ = kNever;
  const bool is_repetition = offer_at_ != kNever;
  if (is_repetition && heard_count_ >= kSuppressionCount &&
      counted_window_ == transmitter_.get_schedule().get_window_start(now)) {
    return;
  }
  FrameBuffer frame =
      encode_frame_header({FrameType::kWake, environment_.own_id, kNoNode, kNoKeyId});
  Writer(frame).write_u24(to_underlying(relayed_epoch_)).write_u8(hop_limit_);
  transmitter_.send_wake_frame(frame);
}

void WakeRelay::handle_transmit_result(Neighbor* /*neighbor*/, const TransmitResult& result) {
  if (offer_at_ != kNever) return;
  const Instant now = environment_.get_time();
  const Instant window = transmitter_.get_schedule().get_window_start(now);
  transmit_at_ = window + settings_.interval + settings_.guard;
  if (result.status != TransmitStatus::kSent || now > window + settings_.window) return;
  offer_at_ =
      window + settings_.window + environment_.draw_delay({}, environment_.get_contention_time());
  transmit_at_ += environment_.draw_delay({}, settings_.window / 2);
}

}  // namespace fieldmesh
