#include "radio/coprocessor.h"

#include <cmath>

namespace fieldmesh::radio {

void Coprocessor::power_on(LocalClock clock) {
  power_off();
  powered_since_ = transceiver_.get_medium_time();
  transceiver_.get_receiver().set_clock(transceiver_.get_medium_time(), clock);
}

void Coprocessor::power_off() {
  earlier_powered_time_ = get_powered_time();
  powered_since_.reset();
  transceiver_.reset_state();
  mac_.emplace(transceiver_, *this, transceiver_.get_profile());
  request_.reset();
  queue_.clear();
}

RadioUsage Coprocessor::compute_usage() {
  const AwakeTotals totals =
      transceiver_.get_receiver().compute_totals(transceiver_.get_medium_time());
  const Duration transmit_time = transceiver_.get_transmit_time();
  return {.listen_time = totals.awake_time - transmit_time,
          .transmit_time = transmit_time,
          .sleep_time = get_powered_time() - totals.awake_time,
          .wake_up_count = totals.wake_up_count,
          .sent_frame_count = transceiver_.get_sent_frame_count()};
}

void Coprocessor::start_transmit(const TransmitRequest& request) {
  request_ = std::make_unique<const TransmitRequest>(request);
  transceiver_.set_attenuation(request.attenuation_db);
  mac_->start_transmit(*request_);
}

void Coprocessor::queue_result(const TransmitResult& result) {
  request_.reset();
  transceiver_.set_attenuation(0);
  transceiver_.notify_host(result);
}

void Coprocessor::queue_frame(const ReceivedFrame& frame) {
  queue_.push_back({FrameBuffer(frame.bytes), frame.snr_db, frame.received_at});
  transceiver_.notify_host(std::nullopt);
}

std::optional<QueuedFrame> Coprocessor::pop_frame() {
  if (queue_.empty()) return std::nullopt;
  std::optional<QueuedFrame> frame = queue_.front();
  queue_.erase(queue_.begin());
  if (queue_.empty()) queue_.shrink_to_fit();
  return frame;
}

void Coprocessor::handle_timer(EventKind kind) {
  if (kind >= EventKind::kFirstTimer) {
    mac_->handle_timer(to_phy_timer(kind));
  } else if (kind == EventKind::kFrameStart) {
    transceiver_.start_signal();
    if (is_powered()) transceiver_.record_signal();  // Otherwise it is imported.
  }
}

void Coprocessor::handle_signal_end(const Signal& signal, const PowerLink& link) {
  Receiver& receiver = transceiver_.get_receiver();
  // Another node's frame may have delayed a strobe for this one.
  receiver.extend_sample(signal.end_time);
  if (signal.network_tag != receiver.get_settings().network_tag) return;
  if (mac_->is_redundant(signal.frame) || !transceiver_.decode_signal(signal, link)) return;
  const auto snr_db =
      static_cast<std::int8_t>(std::lround(std::min<float>(to_snr_db(link.power), INT8_MAX)));
  transceiver_.report_reception([&] {
    const RadioInstant start_time = transceiver_.get_time() - (signal.end_time - signal.start_time);
    const mac::Reception reception{signal.frame, start_time, signal.channel, snr_db};
    if (receiver.get_state().is_promiscuous) {
      mac_->dispatch_frame(reception, /*is_addressed=*/true);
    } else {
      mac_->handle_frame(reception);
    }
  });
}

Duration Coprocessor::get_powered_time() const {
  const MediumTime now = transceiver_.get_medium_time();
  return earlier_powered_time_ + now - powered_since_.value_or(now);
}

}  // namespace fieldmesh::radio
