#include "core/mac/mac.h"

namespace fieldmesh::mac {

void Mac::configure_listening(const ListenSettings& settings) {
  context_.settings = settings;
  context_.phy.configure_listening(settings);
  hopper_.schedule_visit();
  if (context_.has_joined_wave()) responder_.end_scan();
}

void Mac::handle_timer(PhyTimer timer) {
  switch (timer) {
    case PhyTimer::kDwell:
      responder_.handle_dwell_timeout();
      if (!responder_.is_dwelling()) initiator_.resume_request();
      break;
    case PhyTimer::kScheduledReception:
      responder_.handle_reception_timer(!initiator_.is_committed());
      break;
    case PhyTimer::kRequest:
      handle_request_timer();
      break;
    case PhyTimer::kToneCheck:
      tone_detector_.handle_timer(!initiator_.is_committed());
      break;
    case PhyTimer::kVisit:
      handle_visit_timer();
      break;
  }
}

void Mac::handle_request_timer() {
  const bool was_away = context_.has_attempt() && context_.get_control_channel() != kControlChannel;
  initiator_.handle_timer();
  // The attempts of a search are one sample interval apart, so they can cover every sample.
  if (was_away && initiator_.has_request() && !context_.has_attempt())
    tone_detector_.replace_sample();
}

void Mac::handle_visit_timer() {
  if (!responder_.is_dwelling() && !initiator_.is_committed() &&
      (hopper_.is_visiting() || context_.has_attempt() || context_.is_listening_continuously())) {
    tone_detector_.poll_carrier();
  }
  hopper_.handle_timer(responder_.is_dwelling() || tone_detector_.is_checking());
}

void Mac::dispatch_frame(const Reception& reception, bool is_addressed) {
  const bool can_answer = is_addressed && !initiator_.is_committed();
  switch (reception.frame.kind) {
    case FrameKind::kBroadcast:
      responder_.handle_broadcast(reception);
      break;
    case FrameKind::kUnicast:
      if (can_answer) responder_.handle_unicast(reception);
      break;
    case FrameKind::kAnswer:
      initiator_.handle_answer(reception.frame);
      break;
    case FrameKind::kStrobe:
      if (!can_answer) break;
      responder_.handle_strobe(reception);
      hopper_.record_exchange(reception.channel);
      break;
    case FrameKind::kBroadcastStrobe:
      if (reception.channel == kAlternateControlChannel &&
          reception.frame.countdown > kMaxCountdown) {
        hopper_.record_broadcast_search();  // A frequent visit meets one of the last strobes.
      } else {
        responder_.handle_broadcast_strobe(reception.frame);
      }
      if (reception.frame.is_sender_jammed) hopper_.record_jammed_neighbor();
      if (!reception.frame.has_short_gap) break;
      if (context_.profile.has_energy_samples() && reception.channel == kControlChannel) {
        tone_detector_.cancel_check();  // These strobes have no gaps either.
      } else {
        initiator_.handle_broadcast_strobe();
      }
      break;
    case FrameKind::kPreamble:
      break;
  }
}

}  // namespace fieldmesh::mac
