#include "core/epoch/wake_wave.h"

#include <utility>

#include "core/epoch/key_wrap.h"

namespace fieldmesh {
namespace {

/// The wake token of the next order, or of the one after it.
constexpr int kMaxFreeHashCount = 3;
/// The offers and their repairs around a node end this long after its adoption.
constexpr int kKeyFrontContentionTimes = 12;
/// The confirmations reach their pumps, and the summaries the other pumps, within this time.
constexpr int kConfirmationReplyTimeouts = 24;

}  // namespace

FrameBuffer encode_wake_frame(NodeId source, const OrderToken& wake_token) {
  FrameBuffer frame = encode_frame_header({FrameType::kWake, source, kNoNode, kNoKeyId});
  Writer(frame).write_u16(wake_token.index).write_bytes(wake_token.value);
  assert(frame.size() + kChecksumBytes == kWakeFrameBytes);
  return frame;
}

void WakeWave::handle_wake_frame(ByteView body) {
  Reader reader(body);
  const OrderToken token{reader.read_u16(), reader.read_array<OrderToken::Value>()};
  // A forged token far ahead takes 9 ms to refute. The next orders' tokens are always checked.
  const bool is_checked = tokens_.count_check_hashes(token) <= kMaxFreeHashCount ||
                          distant_token_budget_.try_consume_token(environment_.get_time());
  if (is_checked && try_join_wave(token, Role::kRelay)) return;
  const Instant now = environment_.get_time();
  const Duration timeout = environment_.get_reply_timeout();
  if (now < tokenless_wake_until_ || !budget_.try_consume_token(now)) return;
  tokenless_wake_until_ = now + get_awake_time() - timeout;
  // The frame may be forged, so the radio must soon detect the genuine wave again.
  links_.duty_cycle.join_wave(get_awake_time(), 2 * environment_.get_sample_interval());
}

void WakeWave::start_wave(const OrderToken& order_token, Role role) {
  if (environment_.is_low_power()) try_join_wave(tokens_.compute_wake_token(order_token), role);
}

bool WakeWave::try_join_wave(const OrderToken& wake_token, Role role) {
  if (!tokens_.try_use_wake_token(wake_token)) return false;
  const Instant now = environment_.get_time();
  role_ = role;
  await_key(kKeyWaitReplyTimeouts * environment_.get_reply_timeout());
  if (now >= neighbors_awake_until_) request_strobe(wake_token, role);
  stay_awake(now);
  return true;
}

void WakeWave::await_key(Duration duration) {
  const Instant now = environment_.get_time();
  key_expected_until_ = now + duration;
  links_.duty_cycle.defer_beacons(now + get_front_timeout());
}

Duration WakeWave::get_awake_time() const { return 5 * environment_.get_reply_timeout(); }

Duration WakeWave::get_front_timeout() const { return 2 * environment_.get_reply_timeout(); }

void WakeWave::record_progress() {
  if (!environment_.is_low_power()) return;
  const Instant now = environment_.get_time();
  if (now >= neighbors_awake_until_) request_strobe({}, Role::kSource);
  budget_ = {};
  stay_awake(now);
}

void WakeWave::handle_key_adoption(bool is_awaiting_final_key) {
  if (is_expecting_key()) {
    links_.duty_cycle.defer_beacons(
        environment_.get_time() +
        (is_awaiting_final_key ? get_front_timeout()
                               : kKeyFrontContentionTimes * environment_.get_contention_time()));
    links_.transmitter.withdraw_keyed_frames();  // The offer goes first.
    await_confirmations();
  }
  // A key that some node has generated after a timeout is probably not the last.
  if (!is_awaiting_final_key &&
      get_key_origin(links_.keys.get_adopted_key().commitment) < KeyOrigin::kTimeout)
    key_expected_until_ = {};
  if (are_neighbors_awake()) record_progress();
}

void WakeWave::await_confirmations() {
  const Duration timeout = environment_.get_reply_timeout();
  const Duration awake_time = kConfirmationReplyTimeouts * timeout;
  links_.duty_cycle.keep_awake(awake_time);
  // In a dense layout, longer paths and prompt retries would add to the contention.
  if (role_ == Role::kSource || links_.scheduler.is_dense()) return;
  const Instant until = environment_.get_time() + awake_time - timeout;
  links_.duty_cycle.set_mesh_awake_until(until);
  assume_neighbors_awake(until);
}

void WakeWave::assume_neighbors_awake(Instant until) {
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    Instant& awake_until = links_.neighbors[index].awake_until;
    awake_until = std::max(awake_until, until);
  }
}

void WakeWave::wake_speculatively() {
  const Instant now = environment_.get_time();
  if (!environment_.is_low_power() || now < neighbors_awake_until_) return;
  if (!budget_.try_consume_token(now)) return;
  request_strobe({}, Role::kSource);
  stay_awake(now);
}

Instant WakeWave::run_timers(Instant now) {
  if (neighbors_awake_until_ >= key_expected_until_) return kNever;
  if (now >= neighbors_awake_until_) stay_awake(now);
  return neighbors_awake_until_;
}

void WakeWave::request_strobe(const OrderToken& token, Role role) {
  // The last neighbour to sample still needs the time for a scan.
  const Duration full_duration = environment_.get_sample_interval() +
                                 2 * environment_.settings.profile.get_airtime(kMaxAirFrameBytes);
  strobe_ = {token, role == Role::kRelay ? compute_strobe_share() : full_duration};
  links_.transmitter.cancel_transmit();
}

Duration WakeWave::compute_strobe_share() const {
  Duration duration{};
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    const Neighbor& neighbor = links_.neighbors[index];
    // Such a neighbour hears far more nodes than it has links.
    if (links_.scheduler.is_dense() && neighbor.quality.get_signal() >= kCloseSnrDb) continue;
    const unsigned link_count =
        std::max(neighbor.live_neighbors.estimate_size(), kStrobeRedundancy);
    duration =
        std::max(duration, environment_.get_sample_interval() * kStrobeRedundancy / link_count);
  }
  return duration;
}

void WakeWave::stay_awake(Instant now) {
  const Duration awake_time = get_awake_time();
  // The neighbours started their periods up to a few hop times earlier.
  neighbors_awake_until_ = now + awake_time - environment_.get_reply_timeout();
  links_.duty_cycle.join_wave(awake_time, neighbors_awake_until_ - now);
  assume_neighbors_awake(neighbors_awake_until_);
}

void WakeWave::transmit_next(Instant now) {
  const auto [token, duration] = *std::exchange(strobe_, std::nullopt);
  links_.transmitter.send_wake_strobe(encode_wake_frame(environment_.own_id, token), duration);
  // The last neighbour starts its strobe as this one ends, and its own neighbours a little later.
  const Duration interval = environment_.get_sample_interval();
  ready_at_ = now + (token.index == 0 ? interval : interval * 5 / 2);
}

}  // namespace fieldmesh
