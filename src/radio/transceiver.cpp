#include "radio/transceiver.h"

namespace fieldmesh::radio {

Transceiver::Transceiver(Environment& environment, NodeIndex node)
    : environment_(environment),
      node_(node),
      original_index_(
          environment.channel.get_topology().get_link_table().get_original_index(node)) {
  deadlines_.fill(kMaxTime);
}

Duration Transceiver::get_transmit_time() const {
  return is_on_air() ? transmit_time_ - (signal_.end_time - get_time()) : transmit_time_;
}

void Transceiver::set_timer(EventKind kind, MediumTime deadline) {
  assert(deadline >= get_time());
  if (std::exchange(deadlines_[to_underlying(kind)], deadline) != deadline &&
      deadline != kMaxTime) {
    environment_.events.push_event({deadline, kind, original_index_, node_});
  }
}

bool Transceiver::take_due_timer(EventKind kind) {
  MediumTime& deadline = deadlines_[to_underlying(kind)];
  if (deadline != get_time()) return false;
  deadline = kMaxTime;
  return true;
}

void Transceiver::notify_host(const std::optional<TransmitResult>& result) {
  environment_.notifications.push_back({node_, result});
}

void Transceiver::set_held(Holder holder, bool is_held) {
  holders_[to_underlying(holder)] = is_held;
  get_receiver().set_held(get_time(), holders_[0] || holders_[1]);
}

void Transceiver::tune_channel(std::uint8_t channel) {
  if (get_receiver().get_state().channel == channel) return;
  get_receiver().tune_channel(channel, get_time() + get_profile().turnaround);
}

bool Transceiver::decode_signal(const Signal& signal, const PowerLink& link) {
  const DecodeOutcome outcome = environment_.channel.decode_signal(signal, link);
  if (outcome == DecodeOutcome::kCollided) ++environment_.counters.collision_count;
  return outcome == DecodeOutcome::kDelivered;
}

MediumTime Transceiver::send_frame(ByteView bytes, std::uint8_t channel) {
  assert(get_time() >= signal_.end_time);
  const RadioProfile& profile = get_profile();
  const MediumTime start_time = get_time() + profile.turnaround;
  const MediumTime end_time = start_time + profile.get_airtime(bytes.size() + kChecksumBytes);
  signal_ = {parse_air_frame(bytes), start_time, end_time, node_, channel};
  get_receiver().tune_channel(channel, end_time + profile.turnaround);
  get_receiver().get_state().expected_token = signal_.frame.token;
  set_timer(EventKind::kFrameStart, start_time);
  if (environment_.export_signal) environment_.export_signal(signal_);
  return end_time;
}

void Transceiver::schedule_signal(const Signal& signal) {
  signal_ = signal;
  set_timer(EventKind::kFrameStart, signal.start_time);
}

MediumTime Transceiver::send_short_frame(const ShortFrame& frame, std::uint8_t channel) {
  short_frame_ = frame;
  return send_frame(short_frame_, channel);
}

void Transceiver::record_signal() {
  transmit_time_ += signal_.end_time - signal_.start_time;

  const ByteView bytes = signal_.frame.bytes;
  MediumCounters& counters = environment_.counters;
  ++counters.frame_count;
  ++counters.frame_count_by_type[bytes[0]];
  counters.max_frame_bytes = std::max(counters.max_frame_bytes, bytes.size() + kChecksumBytes);
  for (const Tap& tap : environment_.taps) tap({signal_.start_time, node_, signal_.channel, bytes});
}

void Transceiver::reset_state() {
  transmit_time_ = get_transmit_time();
  if (is_on_air()) environment_.channel.truncate_signal(signal_, get_time());
  signal_ = {};
  deadlines_.fill(kMaxTime);
  holders_ = {};
  get_receiver().reset_state(get_time());
  std::erase_if(environment_.notifications,
                [this](const Notification& notification) { return notification.node == node_; });
}

bool Transceiver::is_on_air() const {
  return deadlines_[to_underlying(EventKind::kFrameStart)] == kMaxTime &&
         get_time() < signal_.end_time;
}

}  // namespace fieldmesh::radio
