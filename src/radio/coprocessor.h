#pragma once

#include "radio/initiator.h"
#include "radio/responder.h"
#include "radio/transceiver.h"

namespace fieldmesh::radio {

/// The radio of one node. It dispatches timers and frames to its initiator and its responder.
class Coprocessor {
 public:
  Coprocessor(Environment& environment, NodeIndex node) : transceiver_(environment, node) {}
  Coprocessor(const Coprocessor&) = delete;
  Coprocessor& operator=(const Coprocessor&) = delete;

  Transceiver& get_transceiver() { return transceiver_; }
  Responder& get_responder() { return responder_; }
  Initiator& get_initiator() { return initiator_; }

  bool is_powered() const { return powered_since_.has_value(); }
  void power_on(LocalClock clock);
  void power_off();
  RadioUsage compute_usage();

  void handle_timer(EventKind kind);
  /// Handles the end of a signal that this radio, the receiver of `link`, is locked on to.
  void handle_signal_end(const Signal& signal, const PowerLink& link);

 private:
  void dispatch_signal(const Signal& signal, float power);
  Duration get_powered_time() const;

  Transceiver transceiver_;
  Responder responder_{transceiver_};
  Initiator initiator_{transceiver_, responder_};
  std::optional<MediumTime> powered_since_;
  Duration earlier_powered_time_{};
};

}  // namespace fieldmesh::radio
