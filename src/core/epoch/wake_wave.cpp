#include "core/epoch/wake_wave.h"

#include <utility>

namespace fieldmesh {

FrameBuffer encode_wake_frame(NodeId source, const OrderToken& wake_token) {
  FrameBuffer frame = encode_frame_header({FrameType::kWake, source, kNoNode, kNoKeyId});
  Writer(frame).write_u16(wake_token.index).write_bytes(wake_token.value);
  assert(frame.size() + kChecksumBytes == kWakeFrameBytes);
  return frame;
}

bool WakeWave::handle_wake_frame(ByteView body) {
  Reader reader(body);
  if (try_join_wave({reader.read_u16(), reader.read_array<OrderToken::Value>()})) return true;
  if (!budget_.try_consume_token(environment_.get_time())) return false;
  links_.duty_cycle.join_wave(get_awake_time());
  return true;
}

void WakeWave::start_wave(const OrderToken& order_token) {
  if (environment_.is_low_power()) try_join_wave(tokens_.compute_wake_token(order_token));
}

bool WakeWave::try_join_wave(const OrderToken& wake_token) {
  if (!tokens_.try_use_wake_token(wake_token)) return false;
  const Instant now = environment_.get_time();
  // Anyone can compute the tokens before a revealed one, so their orders may not exist.
  if (tokens_.is_newest(wake_token)) key_expected_until_ = now + kMaxKeyWait;
  if (now >= neighbors_awake_until_) request_strobe(wake_token);
  stay_awake(now);
  return true;
}

Duration WakeWave::get_awake_time() const { return 5 * environment_.get_reply_timeout(); }

void WakeWave::record_progress() {
  if (!environment_.is_low_power()) return;
  const Instant now = environment_.get_time();
  if (now >= neighbors_awake_until_) request_strobe({});
  budget_ = {};
  stay_awake(now);
}

void WakeWave::handle_key_adoption() {
  key_expected_until_ = {};
  record_progress();
}

void WakeWave::wake_speculatively() {
  const Instant now = environment_.get_time();
  if (!environment_.is_low_power() || now < neighbors_awake_until_) return;
  if (!budget_.try_consume_token(now)) return;
  request_strobe({});
  stay_awake(now);
}

Instant WakeWave::run_timers(Instant now) {
  if (neighbors_awake_until_ >= key_expected_until_) return kNever;
  if (now >= neighbors_awake_until_) stay_awake(now);
  return neighbors_awake_until_;
}

void WakeWave::request_strobe(const OrderToken& token) {
  strobe_token_ = token;
  links_.transmitter.cancel_transmit();
}

void WakeWave::stay_awake(Instant now) {
  const Duration awake_time = get_awake_time();
  links_.duty_cycle.join_wave(awake_time);
  // The neighbours started their periods up to a few hop times earlier.
  neighbors_awake_until_ = now + awake_time - environment_.get_reply_timeout();
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    links_.neighbors[index].awake_until = neighbors_awake_until_;
  }
}

void WakeWave::transmit_next(Instant now) {
  const OrderToken token = *std::exchange(strobe_token_, std::nullopt);
  links_.transmitter.send_wake_strobe(encode_wake_frame(environment_.own_id, token));
  // The last neighbour starts its strobe as this one ends, and its own neighbours a little later.
  const Duration interval = environment_.get_sample_interval();
  ready_at_ = now + (token.index == 0 ? interval : interval * 5 / 2);
}

}  // namespace fieldmesh
