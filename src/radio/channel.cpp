#include "radio/channel.h"

#include "radio/prefetch.h"

namespace fieldmesh::radio {
namespace {

constexpr Duration kMaxSensingInterval = 2ms;

/// False if the receiver is on another channel, is locked, or does not listen during `signal`.
bool can_notice(const ReceiverState& state, const Signal& signal) {
  return (static_cast<int>(state.channel == signal.channel) &
          static_cast<int>(state.locked_until <= signal.start_time) &
          static_cast<int>(state.listen_from < signal.end_time)) != 0;
}

/// False if the receiver behaves the same whether or not it decodes `frame`.
bool passes_filter(const ReceiverState& state, const AirFrame& frame) {
  if (state.is_sampling || state.is_promiscuous) return true;
  switch (frame.kind) {
    case FrameKind::kUnicast:
    case FrameKind::kStrobe:
      return frame.destination == state.address;
    case FrameKind::kAnswer:
      return frame.token == state.expected_token;
    case FrameKind::kPreamble:
      return false;
    default:
      return true;
  }
}

}  // namespace

Channel::Channel(LinkTable links, const RadioProfile& profile, double loss, Random random)
    : topology_(std::move(links)),
      interference_(random.derive_stream(2)),
      signals_(topology_, interference_, profile.get_airtime(kMaxAirFrameBytes)),
      bursty_loss_(topology_.get_link_table(), loss, random.derive_stream(0)),
      random_(derive_local_stream(random.derive_stream(1), topology_.get_link_table())),
      energy_time_(profile.energy_time),
      states_(topology_.get_link_table().get_node_count()),
      receivers_(states_.begin(), states_.end()),
      decoding_links_(states_.size()) {}

void Channel::prefetch_node(NodeIndex node) const {
  prefetch_object(states_[node]);
  prefetch_object(receivers_[node]);
  prefetch_object(decoding_links_[node]);
  topology_.prefetch_node(node);
}

void Channel::prefetch_receivers(NodeIndex sender) const {
  for (const PowerLink& link : topology_.get_links(sender))
    prefetch_object(states_[link.receiver], 1);
}

void Channel::prefetch_links(NodeIndex sender) const {
  prefetch_range(topology_.get_links(sender));
  prefetch_range<PowerLink>(decoding_links_[sender]);
}

std::span<const PowerLink> Channel::start_signal(const Signal& signal) {
  const std::span<const PowerLink> links = topology_.get_links(signal.sender);
  // Most receivers are unaffected. This loop drops them without a branch, so its loads overlap.
  if (affected_links_.size() < links.size()) affected_links_.resize(links.size());
  std::size_t affected_count = 0;
  for (const PowerLink& link : links) {
    affected_links_[affected_count] = link;
    affected_count += static_cast<std::size_t>(can_notice(states_[link.receiver], signal));
  }
  const std::span<const PowerLink> affected_links(affected_links_.data(), affected_count);
  for (const PowerLink& link : affected_links) {
    if (signal.start_time > states_[link.receiver].listen_until)
      prefetch_object(receivers_[link.receiver]);
  }
  signals_.add_signal(signal, signal.start_time);

  std::vector<PowerLink>& decoding_links = decoding_links_[signal.sender];
  decoding_links.clear();
  carrier_receivers_.clear();
  for (PowerLink link : affected_links) {
    link.power = attenuate_power(link.power, signal.attenuation_db);
    if (signal.attenuation_db != 0 && to_snr_db(link.power) < kLockSnrDb) continue;
    if (lock_receiver(signal, link) && passes_filter(states_[link.receiver], signal.frame)) {
      decoding_links.push_back(link);
    }
  }
  return decoding_links;
}

std::span<const PowerLink> Channel::end_signal(const Signal& signal) {
  std::erase_if(decoding_links_[signal.sender], [&](const PowerLink& link) {
    return states_[link.receiver].listen_from > signal.start_time;
  });
  return decoding_links_[signal.sender];
}

bool Channel::try_add_interferer(const Signal& signal, MediumTime now) {
  if (!topology_.get_links(signal.sender).empty()) return false;
  signals_.add_signal(signal, now);
  return true;
}

DecodeOutcome Channel::decode_signal(const Signal& signal, const PowerLink& link) {
  if (topology_.is_cut(signal.sender, link.receiver) ||
      bursty_loss_.is_bad(signal.sender, link.receiver, signal.start_time)) {
    return DecodeOutcome::kLost;
  }
  const float variate = random_.draw_fraction();
  if (variate >= get_delivery_probability(to_snr_db(link.power))) return DecodeOutcome::kLost;
  const float interference = signals_.measure_peak_interference(link.receiver, signal);
  if (interference == 0) return DecodeOutcome::kDelivered;
  return variate < get_delivery_probability(to_snr_db(link.power / (1 + interference)))
             ? DecodeOutcome::kDelivered
             : DecodeOutcome::kCollided;
}

bool Channel::is_carrier_busy(NodeIndex node, MediumTime now) {
  const ReceiverState& state = states_[node];
  return now < state.locked_until ||
         signals_.measure_power(node, state.channel, now) >= busy_power_;
}

bool Channel::sense_interference(NodeIndex node, MediumTime now) {
  receivers_[node].advance_to(now);
  const ReceiverState& state = states_[node];
  if (!state.is_sampling || now < state.listen_from) return false;
  float total_power = 0;
  MediumTime energy_end = kMaxTime;
  interference_.visit_bursts(topology_.get_link_table().get_position(node), kControlChannel, now,
                             now + 1us,
                             [&](MediumTime /*start_time*/, MediumTime end_time, float power) {
                               total_power += power;
                               energy_end = std::min(energy_end, end_time);
                             });
  if (total_power < busy_power_ || energy_end - now < energy_time_) return false;
  receivers_[node].extend_sample(energy_end);
  return true;
}

MediumTime Channel::find_next_sensing_time(NodeIndex node, MediumTime now) {
  const MediumTime burst_time = interference_.find_next_burst(
      topology_.get_link_table().get_position(node), kControlChannel, now);
  if (burst_time == kMaxTime) return kMaxTime;
  receivers_[node].advance_to(now);
  const ReceiverState& state = states_[node];
  // Any command can end a period or move a sample, so the state is read again soon.
  const MediumTime latest_time = std::min(burst_time, now + kMaxSensingInterval);
  if (now < state.listen_from) return std::min(latest_time, state.listen_from);
  return state.listen_until < latest_time ? state.listen_until + 1us : latest_time;
}

bool Channel::lock_receiver(const Signal& signal, const PowerLink& link) {
  ReceiverState& state = states_[link.receiver];
  const MediumTime now = signal.start_time;
  // A receiver that stayed on only for the end of a frame does not lock on to the next one.
  if (now == state.listen_until && now == state.locked_until) return false;
  if (now > state.listen_until) receivers_[link.receiver].advance_to(now);
  if (now < state.listen_from) {
    if (signal.end_time - energy_time_ >= state.listen_from && link.power >= busy_power_) {
      receivers_[link.receiver].extend_sample(signal.end_time);
      if (is_control_channel(signal.channel)) carrier_receivers_.push_back(link.receiver);
    }
    return false;
  }
  if (is_control_channel(signal.channel) && signal.frame.bytes.size() > kWakeFrameBytes) {
    carrier_receivers_.push_back(link.receiver);
  }
  state.locked_until = signal.end_time;
  state.listen_until = std::max(state.listen_until, signal.end_time);
  return true;
}

}  // namespace fieldmesh::radio
