#include "radio/coprocessor.h"

namespace fieldmesh::radio {

void Coprocessor::power_on(LocalClock clock) {
  power_off();
  powered_since_ = transceiver_.get_time();
  transceiver_.get_receiver().set_clock(transceiver_.get_time(), clock);
}

void Coprocessor::power_off() {
  earlier_powered_time_ = get_powered_time();
  powered_since_.reset();
  transceiver_.reset_state();
  responder_ = Responder(transceiver_);
  initiator_ = Initiator(transceiver_, responder_);
}

RadioUsage Coprocessor::compute_usage() {
  const AwakeTotals totals = transceiver_.get_receiver().compute_totals(transceiver_.get_time());
  const Duration transmit_time = transceiver_.get_transmit_time();
  return {.listen_time = totals.awake_time - transmit_time,
          .transmit_time = transmit_time,
          .sleep_time = get_powered_time() - totals.awake_time,
          .wake_up_count = totals.wake_up_count};
}

void Coprocessor::handle_timer(EventKind kind) {
  switch (kind) {
    case EventKind::kFrameEnd:
      break;
    case EventKind::kFrameStart:
      if (is_powered()) transceiver_.record_signal();  // Otherwise the signal is imported.
      break;
    case EventKind::kVisitTimeout:
      responder_.handle_visit_timeout();
      if (!responder_.is_visiting()) initiator_.resume_request();
      break;
    case EventKind::kAppointment:
      responder_.handle_appointment_timer(!initiator_.is_committed());
      break;
    case EventKind::kRequest:
      initiator_.handle_timer();
      break;
  }
}

void Coprocessor::handle_signal_end(const Signal& signal, const PowerLink& link) {
  Receiver& receiver = transceiver_.get_receiver();
  const bool is_redundant =
      signal.frame.kind == FrameKind::kAnnouncement && responder_.has_appointment(signal.frame);
  // Another node's frame may have delayed a call for this one.
  receiver.extend_sample(signal.end_time);
  if (!is_redundant && transceiver_.decode_signal(signal, link))
    dispatch_signal(signal, link.power);
}

void Coprocessor::dispatch_signal(const Signal& signal, float power) {
  const ReceiverState& state = transceiver_.get_receiver().get_state();
  const bool is_addressed = signal.frame.destination == state.address || state.is_promiscuous;
  const bool can_answer = is_addressed && !initiator_.is_committed();
  switch (signal.frame.kind) {
    case FrameKind::kBroadcast:
      responder_.handle_broadcast(signal, power);
      break;
    case FrameKind::kUnicast:
      if (can_answer) responder_.handle_unicast(signal, power);
      break;
    case FrameKind::kAnswer:
      initiator_.handle_answer(signal.frame);
      break;
    case FrameKind::kCall:
      if (can_answer) responder_.handle_call(signal);
      break;
    case FrameKind::kAnnouncement:
      responder_.handle_announcement(signal);
      break;
  }
}

Duration Coprocessor::get_powered_time() const {
  const MediumTime now = transceiver_.get_time();
  return earlier_powered_time_ + now - powered_since_.value_or(now);
}

}  // namespace fieldmesh::radio
