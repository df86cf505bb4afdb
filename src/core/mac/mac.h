// Medium access: the microsecond work behind the Radio interface. The firmware, the simulator and
// the medium process all run this code, each over its own Phy. docs/medium-access.md describes the
// protocol.
#pragma once

#include "core/mac/initiator.h"
#include "core/mac/tone_detector.h"

namespace fieldmesh::mac {

/// Dispatches timers and frames to the initiator and the responder. Its methods must not preempt
/// each other.
class Mac {
 public:
  /// `profile` must outlive the MAC.
  Mac(Phy& phy, MacListener& listener, const RadioProfile& profile)
      : context_(phy, listener, profile) {}
  Mac(const Mac&) = delete;
  Mac& operator=(const Mac&) = delete;

  // ---- For the node; see Radio ----

  void configure_listening(const ListenSettings& settings);
  /// `request` must stay valid until MacListener::queue_result() is called.
  void start_transmit(const TransmitRequest& request) { initiator_.start_request(request); }
  void cancel_transmit() { initiator_.cancel_request(); }

  // ---- For the PHY ----

  void handle_timer(PhyTimer timer);
  /// On a control channel, the radio has started to listen during a signal of 8 dB or more, or
  /// has locked on to a frame that is longer than a wake frame.
  void handle_carrier() { tone_detector_.handle_carrier(); }
  void handle_frame(const Reception& reception) {
    dispatch_frame(reception, reception.frame.destination == context_.settings.address);
  }
  /// As handle_frame(), for a PHY that matches addresses itself.
  void dispatch_frame(const Reception& reception, bool is_addressed);
  /// True if handle_frame() would learn nothing from `frame`, which ends now.
  bool is_redundant(const AirFrame& frame) const {
    if (frame.kind == FrameKind::kPreamble) return true;
    if (frame.get_type() == FrameType::kWake) return context_.has_joined_wave();
    return frame.kind == FrameKind::kBroadcastStrobe && !initiator_.is_blocked() &&
           !tone_detector_.is_checking() && responder_.is_reception_scheduled(frame);
  }

 private:
  void handle_request_timer();
  void handle_visit_timer();

  MacContext context_;
  Responder responder_{context_};
  ChannelHopper hopper_{context_};
  Initiator initiator_{context_, responder_, hopper_};
  ToneDetector tone_detector_{context_, responder_, hopper_};
};

}  // namespace fieldmesh::mac
