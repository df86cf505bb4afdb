// The receive path of Mesh: authenticates each frame and hands it to its layer.
#include <utility>

#include "core/mesh.h"

namespace fieldmesh {

void Mesh::handle_frame(const ReceivedFrame& received) {
  const auto frame = parse_frame(received.bytes);
  if (!frame) return environment_.count_drop(DropReason::kMalformed);
  const FrameHeader& header = frame->header;
  if (header.source == environment_.own_id ||
      (!is_broadcast(header.type) && header.destination != environment_.own_id)) {
    return environment_.count_drop(DropReason::kMalformed);
  }
  if (key_manager_.should_reject_source(header.source) || is_withheld_frame(header)) {
    return environment_.count_drop(DropReason::kRevoked);
  }

  if (header.type != FrameType::kKeyOffer) dissemination_.handle_key_id(header);
  if (header.type == FrameType::kBeacon) {
    beacon_receiver_.handle_beacon(*frame, received);
    forwarder_.handle_route_change();
  } else if (header.type == FrameType::kKeyOffer) {
    may_have_new_key_ = true;
    // An offer may be the only frame that an isolated node hears from a congested neighbour.
    if (monitor_.is_isolated()) monitor_.require_link({header.source, received.snr_db}, Epoch{});
    dissemination_.handle_key_offer(*frame);
  } else if (header.type == FrameType::kOrderBroadcast) {
    dissemination_.handle_order_broadcast(*frame);
  } else if (header.type == FrameType::kWake) {
    dissemination_.handle_wake_frame(frame->body);
    // Every hop of the wave would otherwise wait for all the timers.
    if (dissemination_.wave.has_pending_strobe()) start_transmission();
  } else if (is_frozen(header.type)) {
    if (updater_) updater_->handle_frozen_frame(*frame);
  } else if (is_handshake(header.type)) {
    handshake_.handle_frame(*frame, received.snr_db, received.received_at);
  } else {
    handle_sealed_frame(*frame, received.snr_db);
  }
  dispatch_link_events();
}

bool Mesh::is_withheld_frame(const FrameHeader& header) {
  if (key_manager_.may_share_key(header.source)) return false;
  // A beacon starts the session, but must not supply a route.
  if (header.type == FrameType::kBeacon)
    return links_.keys.has_key() && links_.neighbors.find_session(header.source) != nullptr;
  return header.type == FrameType::kKeyOffer || uses_traffic_key(header.type);
}

void Mesh::handle_sealed_frame(const Frame& frame, std::int8_t snr_db) {
  Neighbor* sender = links_.neighbors.find_session(frame.header.source);
  if (sender == nullptr) {
    environment_.count_drop(DropReason::kUnknownNeighbor);
    monitor_.record_candidate({frame.header.source, snr_db});
    // Beacons never tell a false positive of the neighbour filter that its session has ended.
    const bool is_false_positive = links_.neighbors.build_filter().contains(frame.header.source);
    // The radio acknowledges the frames of a route from before a restart, so it stays selected.
    const bool is_next_hop = uses_traffic_key(frame.header.type);
    const LinkDemand demand =
        is_false_positive || is_next_hop ? LinkDemand::kRequired : LinkDemand::kUseful;
    return handshake_.request_session(frame.header.source, snr_db, demand, std::nullopt);
  }
  const auto opened = links_.cipher.open_frame(*sender, frame);
  if (opened) {
    links_.duty_cycle.record_reception(environment_.get_time());
    confirmer_.record_frame(*sender, environment_.get_time());
    return dispatch_frame(*opened, snr_db);
  }

  environment_.count_drop(opened.error());
  if (opened.error() != DropReason::kReplay)
    monitor_.report_evidence(*sender, Evidence::kInconsistency);
  if (opened.error() == DropReason::kUnknownKey) {
    confirmer_.record_deferred_frame(*sender);
    deferred_frames_.push_back_evicting(FrameBuffer(frame.bytes));
    start_key_wait();
  }
}

void Mesh::start_key_wait() {
  const Instant now = environment_.get_time();
  // Just after the final key, the frame is probably under a drawn one, which will never arrive.
  if (key_wait_ends_at_ != kNever ||
      (key_manager_.has_final_key() && links_.duty_cycle.is_mesh_awake(now)) ||
      !key_wait_budget_.try_consume_token(now))
    return;
  key_wait_ends_at_ = now + 2 * environment_.get_reply_timeout();
  links_.duty_cycle.set_refuses_all_flows(true);
}

void Mesh::end_key_wait() {
  key_wait_ends_at_ = kNever;
  links_.duty_cycle.set_refuses_all_flows(false);
}

void Mesh::dispatch_frame(const AuthenticatedFrame& frame, std::int8_t snr_db) {
  if (uses_traffic_key(frame.type)) monitor_.report_evidence(frame.sender, Evidence::kTraffic);
  switch (frame.type) {
    case FrameType::kStatus:
      may_have_new_key_ = true;
      reconciler_.handle_status(frame, snr_db);
      return replica_tracker_.handle_status(frame);
    case FrameType::kOrderRequest:
      monitor_.report_evidence(frame.sender, Evidence::kRequest);
      return dissemination_.server.handle_request(frame);
    case FrameType::kOrderChunk:
      return dissemination_.handle_order_chunk(frame);
    case FrameType::kConfirmation:
      return dispatch_confirmation(frame);
    case FrameType::kUpdate:
      if (updater_) updater_->handle_link_frame(frame);
      return;
    case FrameType::kPacket:
      return forwarder_.handle_packet(frame);
    case FrameType::kReceipts:
      return receipt_relay_.handle_batch(frame);
    default:
      router_.handle_frame(frame);
      return forwarder_.handle_route_change();
  }
}

void Mesh::dispatch_confirmation(const AuthenticatedFrame& frame) {
  const auto confirmation = parse_confirmation(frame.payload);
  if (!confirmation) return environment_.count_drop(DropReason::kMalformed);
  confirmer_.handle_confirmation(frame.sender, *confirmation, environment_.get_time());
  forwarder_.handle_confirmation(frame.sender, confirmation->window);
  receipt_relay_.handle_confirmation(frame.sender, confirmation->window);
}

void Mesh::retry_deferred_frames() {
  for (FrameBuffer* bytes = deferred_frames_.begin(); bytes != deferred_frames_.end();) {
    const auto frame = parse_frame(*bytes);
    Neighbor* sender = frame ? links_.neighbors.find_session(frame->header.source) : nullptr;
    if (sender != nullptr && !is_withheld_frame(frame->header)) {
      const auto opened = links_.cipher.open_frame(*sender, *frame);
      if (opened) dispatch_frame(*opened, 0);
      if (!opened && opened.error() == DropReason::kUnknownKey) {
        ++bytes;
        continue;
      }
    }
    bytes = deferred_frames_.erase(bytes);
  }
}

}  // namespace fieldmesh
