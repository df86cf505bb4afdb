// The receive path of Mesh: authenticates each frame and hands it to its layer.
#include <utility>

#include "core/mesh.h"

namespace fieldmesh {
namespace {

/// An insider can forge a neighbour's beacons. A larger jump needs a status to confirm it.
constexpr std::uint32_t kMaxBeaconCounterJump = 256;

}  // namespace

void Mesh::handle_frame(const ReceivedFrame& received) {
  const auto frame = parse_frame(received.bytes);
  if (!frame) return environment_.count_drop(DropReason::kMalformed);
  const FrameHeader& header = frame->header;
  if (header.source == environment_.own_id ||
      (!is_broadcast(header.type) && header.destination != environment_.own_id)) {
    return environment_.count_drop(DropReason::kMalformed);
  }
  if (revocations_.is_revoked(header.source)) return environment_.count_drop(DropReason::kRevoked);

  if (header.type == FrameType::kBeacon) {
    handle_beacon(*frame, received.snr_db, received.received_at);
  } else if (header.type == FrameType::kKeyOffer) {
    may_have_new_key_ = true;
    key_spreader_.handle_offer(*frame);
  } else if (header.type == FrameType::kHelloReject) {
    handle_reject(*frame);
  } else if (is_handshake(header.type)) {
    handshake_.handle_frame(*frame, received.snr_db);
  } else {
    handle_sealed_frame(*frame, received.snr_db);
  }
}

void Mesh::handle_beacon(const Frame& frame, std::int8_t snr_db, Instant received_at) {
  const auto beacon = parse_beacon(frame);
  if (!beacon) return environment_.count_drop(DropReason::kMalformed);
  // The previous state's keys do not count, because the thief holds them.
  const bool is_authentic = std::ranges::any_of(links_.keys.current, [&](const EpochKey& key) {
    return verify_beacon(environment_.crypto, key, frame);
  });

  Neighbor* sender = links_.neighbors.find_session(frame.header.source);
  if (sender == nullptr || !sender->is_alive()) {
    const bool is_required = !is_authentic || router_.is_improved_by(beacon->adverts, snr_db);
    if (sender == nullptr) {
      handshake_.request_session(frame.header.source, snr_db,
                                 is_required ? LinkDemand::kRequired : LinkDemand::kOptional);
    } else if (is_required || beacon->boot_id != sender->session.boot_id ||
               sender->quality.is_probe_due(environment_.get_time())) {
      reconciler_.handle_hint(*sender);
    }
    return;
  }
  LinkSession& session = sender->session;
  const bool is_fresh = beacon->boot_id == session.boot_id &&
                        beacon->counter - session.beacon_counter - 1 < kMaxBeaconCounterJump;
  if (!is_authentic || !is_fresh) {
    environment_.count_drop(is_authentic ? DropReason::kReplay : DropReason::kUnknownKey);
    return reconciler_.handle_hint(*sender);
  }

  session.beacon_counter = beacon->counter;
  sender->heard_at = environment_.get_time();
  sender->quality.record_reception();
  Transmitter::record_phase(*sender, received_at);
  sender->load = beacon->load;
  sender->good_neighbors = beacon->good_neighbors;
  environment_.observer.on_frame_accepted(sender->id, revocations_.get_state().epoch);
  router_.handle_adverts(*sender, beacon->adverts);
  forwarder_.handle_route_change();
}

void Mesh::handle_reject(const Frame& frame) {
  Neighbor* sender = links_.neighbors.find_session(frame.header.source);
  if (sender == nullptr) return;
  // Anyone can forge a reject, so it only closes a session whose queries have gone unanswered.
  if (sender->is_alive()) return reconciler_.handle_hint(*sender);
  links_.neighbors.set_state(*sender, LinkState::kUnauthenticated);
}

void Mesh::handle_sealed_frame(const Frame& frame, std::int8_t snr_db) {
  Neighbor* sender = links_.neighbors.find_session(frame.header.source);
  if (sender == nullptr) return handshake_.handle_missing_session(frame.header.source, snr_db);
  const auto opened = links_.cipher.open_frame(*sender, frame);
  if (opened) return dispatch_frame(*opened, snr_db);

  environment_.count_drop(opened.error());
  if (opened.error() != DropReason::kReplay) reconciler_.handle_hint(*sender);
  if (opened.error() == DropReason::kUnknownKey) {
    if (deferred_frames_.full()) deferred_frames_.erase(deferred_frames_.begin());
    deferred_frames_.push_back(FrameBuffer(frame.bytes));
  }
}

void Mesh::dispatch_frame(const AuthenticatedFrame& frame, std::int8_t snr_db) {
  if (uses_traffic_key(frame.type) && frame.sender.state != LinkState::kReady) {
    const bool is_current = frame.sender.session.highest_epoch == revocations_.get_state().epoch;
    if (is_current || !frame.sender.is_alive()) {
      links_.neighbors.set_state(frame.sender, LinkState::kReady);
    }
  }
  switch (frame.type) {
    case FrameType::kStatus:
      may_have_new_key_ = true;
      return reconciler_.handle_status(frame, snr_db);
    case FrameType::kOrderRequest:
      return order_server_.handle_request(frame);
    case FrameType::kOrderInventory:
    case FrameType::kOrderChunk:
      if (order_fetcher_.handle_response(frame)) reconciler_.schedule_query(frame.sender.index);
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

void Mesh::retry_deferred_frames() {
  for (FrameBuffer* bytes = deferred_frames_.begin(); bytes != deferred_frames_.end();) {
    const auto frame = parse_frame(*bytes);
    Neighbor* sender = frame ? links_.neighbors.find_session(frame->header.source) : nullptr;
    if (sender != nullptr) {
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
