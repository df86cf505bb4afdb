#pragma once

#include <memory>

#include "core/mac/mac.h"
#include "core/mac/receive_queue.h"
#include "radio/transceiver.h"

namespace fieldmesh::radio {

/// The radio of one node: the core's MAC on a simulated transceiver, with its buffers.
class Coprocessor final : public mac::MacListener {
 public:
  Coprocessor(Environment& environment, NodeIndex node) : transceiver_(environment, node) {}

  Transceiver& get_transceiver() { return transceiver_; }
  mac::Mac& get_mac() { return *mac_; }

  bool is_powered() const { return powered_since_.has_value(); }
  void power_on(LocalClock clock);
  void power_off();
  RadioUsage compute_usage();

  bool has_request() const { return request_ != nullptr; }
  void start_transmit(const TransmitRequest& request);
  std::span<const QueuedFrame> get_queued_frames() const { return queue_; }
  std::optional<QueuedFrame> pop_frame();

  void handle_timer(EventKind kind);
  /// Handles the end of a signal that this radio, the receiver of `link`, is locked on to.
  void handle_signal_end(const Signal& signal, const PowerLink& link);

 private:
  bool is_queue_full() const override { return queue_.size() == kReceiveQueueCapacity; }
  void queue_frame(const ReceivedFrame& frame) override;
  void queue_result(const TransmitResult& result) override;
  Duration get_powered_time() const;

  Transceiver transceiver_;
  /// Always engaged; a loss of power constructs it again.
  std::optional<mac::Mac> mac_{std::in_place, transceiver_, *this, transceiver_.get_profile()};
  /// Both are allocated only while in use, so that all radios share a little cached memory.
  std::unique_ptr<const TransmitRequest> request_;
  std::vector<QueuedFrame> queue_;
  std::optional<MediumTime> powered_since_;
  Duration earlier_powered_time_{};
};

}  // namespace fieldmesh::radio
