#include "radio/channel.h"

namespace fieldmesh::radio {
namespace {

/// False if the receiver behaves the same whether or not it decodes `frame`.
bool passes_filter(const ReceiverState& state, const AirFrame& frame) {
  if (state.is_sampling || state.is_promiscuous) return true;
  switch (frame.kind) {
    case FrameKind::kUnicast:
    case FrameKind::kCall:
      return frame.destination == state.address;
    case FrameKind::kAnswer:
      return frame.token == state.expected_token;
    default:
      return true;
  }
}

}  // namespace

Channel::Channel(LinkTable links, Duration max_airtime, double loss, Random random)
    : topology_(std::move(links)),
      signals_(topology_, max_airtime),
      bursty_loss_(topology_.get_link_table().get_node_count(), loss, random.derive_stream(0)),
      random_(random.derive_stream(1)),
      states_(topology_.get_link_table().get_node_count()),
      receivers_(states_.begin(), states_.end()),
      decoding_links_(states_.size()) {}

void Channel::start_signal(const Signal& signal) {
  signals_.add_signal(signal);
  decoding_links_[signal.sender].clear();
  for (const PowerLink& link : topology_.get_links(signal.sender)) {
    if (lock_receiver(signal, link) && passes_filter(states_[link.receiver], signal.frame)) {
      decoding_links_[signal.sender].push_back(link);
    }
  }
}

std::span<const PowerLink> Channel::end_signal(const Signal& signal) {
  std::erase_if(decoding_links_[signal.sender], [&](const PowerLink& link) {
    return states_[link.receiver].listen_from > signal.start_time;
  });
  return decoding_links_[signal.sender];
}

void Channel::truncate_signal(const Signal& signal, MediumTime now) {
  signals_.truncate_signal(signal, now);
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

bool Channel::lock_receiver(const Signal& signal, const PowerLink& link) {
  ReceiverState& state = states_[link.receiver];
  const MediumTime now = signal.start_time;
  if (state.channel != signal.channel || now < state.locked_until) return false;
  if (now > state.listen_until) receivers_[link.receiver].advance_to(now);
  if (now < state.listen_from) {
    if (signal.end_time > state.listen_from && link.power >= busy_power_) {
      receivers_[link.receiver].extend_sample(signal.end_time);
    }
    return false;
  }
  state.locked_until = signal.end_time;
  state.listen_until = std::max(state.listen_until, signal.end_time);
  return true;
}

}  // namespace fieldmesh::radio
