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
  return is_on_air() ? transmit_time_ - (signal_.end_time - environment_.now) : transmit_time_;
}

void Transceiver::schedule_event(EventKind kind, MediumTime deadline) {
  assert(deadline >= environment_.now);
  if (std::exchange(deadlines_[to_underlying(kind)], deadline) != deadline &&
      deadline != kMaxTime) {
    environment_.events.push_event({deadline, kind, original_index_, node_});
  }
}

bool Transceiver::take_due_timer(EventKind kind) {
  MediumTime& deadline = deadlines_[to_underlying(kind)];
  if (deadline != environment_.now) return false;
  if (kind >= EventKind::kFirstTimer && get_receiver().is_asleep(deadline)) {
    const LocalClock& clock = get_receiver().get_clock();
    const MediumTime tick = clock.to_medium_time(round_up_to_tick(clock.to_local_time(deadline)));
    if (tick > deadline) {
      schedule_event(kind, tick);
      return false;
    }
  }
  deadline = kMaxTime;
  return true;
}

void Transceiver::notify_host(const std::optional<TransmitResult>& result) {
  environment_.notifications.push_back({node_, result});
}

Instant Transceiver::to_node_time(RadioInstant time) const {
  return get_receiver().get_clock().to_local_time(to_medium_time(time));
}

RadioInstant Transceiver::to_radio_time(Instant time) const {
  return to_radio_time(get_receiver().get_clock().to_medium_time(time));
}

MediumTime Transceiver::to_medium_time(RadioInstant time) const {
  return time == kRadioNever ? kMaxTime : reset_time_ + time.time_since_epoch();
}

void Transceiver::set_timer(PhyTimer timer, RadioInstant deadline) {
  schedule_event(to_event_kind(timer), std::max(environment_.now, to_medium_time(deadline)));
}

void Transceiver::configure_listening(const ListenSettings& settings) {
  get_receiver().configure_listening(environment_.now, settings);
}

void Transceiver::keep_awake(RadioInstant until) {
  get_receiver().keep_awake(environment_.now, to_medium_time(until));
}

RadioInstant Transceiver::get_ready_time() const {
  return to_radio_time(get_receiver().get_state().listen_from);
}

RadioInstant Transceiver::get_lock_end() const {
  const MediumTime lock_end = get_receiver().get_state().locked_until;
  return lock_end == MediumTime::min() ? RadioInstant::min() : to_radio_time(lock_end);
}

bool Transceiver::is_carrier_busy() const {
  return environment_.channel.is_carrier_busy(node_, environment_.now);
}

void Transceiver::tune_channel(std::uint8_t channel) {
  if (get_receiver().get_state().channel == channel) return;
  get_receiver().tune_channel(channel, environment_.now + get_profile().turnaround);
}

bool Transceiver::decode_signal(const Signal& signal, const PowerLink& link) {
  const DecodeOutcome outcome = environment_.channel.decode_signal(signal, link);
  if (outcome == DecodeOutcome::kCollided) ++environment_.counters.collision_count;
  return outcome == DecodeOutcome::kDelivered;
}

RadioInstant Transceiver::send_frame(ByteView bytes, std::uint8_t channel) {
  const RadioProfile& profile = get_profile();
  const MediumTime start_time = environment_.now + profile.turnaround;
  // Only a transmitter that stays on its channel needs no turnaround between two frames.
  assert(environment_.now >= prepared_signal_.end_time ||
         (start_time == signal_.end_time && channel == signal_.channel));
  const MediumTime end_time = start_time + profile.get_airtime(bytes.size() + kChecksumBytes);
  prepared_signal_ = {mac::parse_air_frame(bytes),
                      start_time,
                      end_time,
                      node_,
                      channel,
                      attenuation_db_,
                      get_receiver().get_settings().network_tag};
  get_receiver().tune_channel(channel, end_time + profile.turnaround);
  get_receiver().get_state().expected_token = prepared_signal_.frame.token;
  schedule_event(EventKind::kFrameStart, start_time);
  if (environment_.export_signal) environment_.export_signal(prepared_signal_);
  return to_radio_time(end_time);
}

void Transceiver::schedule_signal(const Signal& signal) {
  prepared_signal_ = signal;
  schedule_event(EventKind::kFrameStart, signal.start_time);
}

void Transceiver::record_signal() {
  transmit_time_ += signal_.end_time - signal_.start_time;
  ++sent_frame_count_;

  const ByteView bytes = signal_.frame.bytes;
  MediumCounters& counters = environment_.counters;
  ++counters.frame_count;
  ++counters.frame_count_by_type[bytes[0]];
  counters.max_frame_bytes = std::max(counters.max_frame_bytes, bytes.size() + kChecksumBytes);
  for (const Tap& tap : environment_.taps) tap({signal_.start_time, node_, signal_.channel, bytes});
}

void Transceiver::reset_state() {
  transmit_time_ = get_transmit_time();
  environment_.channel.truncate_signal(node_, environment_.now);
  signal_ = prepared_signal_ = {};
  attenuation_db_ = 0;
  deadlines_.fill(kMaxTime);
  reset_time_ = environment_.now;
  get_receiver().reset_state(environment_.now);
  std::erase_if(environment_.notifications,
                [this](const Notification& notification) { return notification.node == node_; });
}

bool Transceiver::is_on_air() const { return environment_.now < signal_.end_time; }

}  // namespace fieldmesh::radio
