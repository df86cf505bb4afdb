// Medium access on the chip's own radio.
#pragma once

#include "core/mac/mac.h"
#include "firmware/buffered_radio.h"
#include "firmware/frame_queue.h"
#include "firmware/radio_driver.h"

namespace fieldmesh::firmware {

/// Connects the main loop with the MAC, which runs in the radio's interrupt.
class MacRadio final : public BufferedRadio, public Radio, private mac::MacListener {
 public:
  /// `profile` must outlive the radio.
  MacRadio(RadioDriver& driver, const RadioProfile& profile)
      : driver_(driver), mac_(driver, *this, profile) {}

  /// Gives every pending event of the driver to the MAC.
  void handle_interrupt();

  void configure_listening(const ListenSettings& settings) override;
  void start_transmit(const TransmitRequest& request) override;
  void cancel_transmit() override;

  FrameQueue& get_frames() { return frames_; }

  Radio& get_radio() override { return *this; }
  Instant run_timers() override { return kNever; }
  std::optional<TransmitResult> pop_result() override;
  std::optional<QueuedFrame> pop_frame() override { return frames_.pop_frame(); }

 private:
  bool is_queue_full() const override { return frames_.is_full(); }
  void queue_frame(const ReceivedFrame& frame) override { frames_.push_frame(frame); }
  void queue_result(const TransmitResult& result) override { result_ = result; }

  RadioDriver& driver_;
  mac::Mac mac_;
  TransmitRequest request_;
  std::optional<TransmitResult> result_;
  FrameQueue frames_;
};

/// Constructs the image's MacRadio. The board enables the radio's interrupt afterwards.
extern "C" MacRadio* create_mac_radio(RadioDriver& driver, const RadioProfile& profile);
/// The interrupt handler of that radio and its timers.
extern "C" void handle_radio_interrupt();

}  // namespace fieldmesh::firmware
