#include "core/update/update_peers.h"

namespace fieldmesh {
namespace {

/// Readings go first on a congested channel.
constexpr int kRequestChannelDelays = 4;

/// The contention time grows with the nodes in range, and is 4 frames among few.
constexpr int kDenseContentionDivisor = 16;

}  // namespace

bool UpdatePeers::is_usable(PeerIndex peer) const {
  if (environment_.get_time() < budgets_[peer].get_available_time()) return false;
  if (peer == kFrozenPeer) return frozen_link.has_session();
  const Neighbor& neighbor = links_.neighbors[peer];
  return neighbor.is_alive() && !revocations_.may_have_lost_id(neighbor.id);
}

PeerSet UpdatePeers::get_usable_peers() const {
  PeerSet peers;
  for (PeerIndex peer = 0; peer < kPeerCount; ++peer) peers[peer] = is_usable(peer);
  return peers;
}

bool UpdatePeers::is_withholding_parts() const {
  const bool is_unconfirmed_pump = environment_.identity.is_pump() &&
                                   reconciler_.is_state_unconfirmed() &&
                                   !do_parts_predate_revocations;
  return is_unconfirmed_pump || revocations_.has_lost_orders() || is_awaiting_source_state();
}

bool UpdatePeers::may_serve_parts(PeerIndex peer) const {
  return !is_withholding_parts() &&
         (peer == kFrozenPeer || links_.neighbors[peer].state == LinkState::kReady);
}

void UpdatePeers::record_frozen_part() {
  const Instant now = environment_.get_time();
  const NodeId source_id = frozen_link.get_peer_id();
  if (!transfer_ || transfer_->source_id != source_id ||
      now >= transfer_->last_part_at + kFrozenSourceTimeout) {
    transfer_ = {source_id, now, now, is_awaiting_source_state()};
  }
  transfer_->last_part_at = now;
  frozen_link.record_progress();
}

bool UpdatePeers::is_awaiting_source_state() const {
  if (!transfer_) return false;
  const Duration age = environment_.get_time() - transfer_->started_at;
  const Neighbor* source = links_.neighbors.find_session(transfer_->source_id);
  const bool has_link =
      source != nullptr && source->is_alive() && source->heard_at >= transfer_->started_at;
  if (has_link && source->state != LinkState::kReady) return age < kMaxFrozenSourceTimeout;
  return (!has_link || transfer_->has_earlier_source) && age < kFrozenSourceTimeout;
}

NodeId UpdatePeers::get_id(PeerIndex peer) const {
  return peer == kFrozenPeer ? frozen_link.get_peer_id() : links_.neighbors[peer].id;
}

Cost UpdatePeers::get_cost(PeerIndex peer) const {
  return peer == kFrozenPeer ? kInfiniteCost : links_.neighbors[peer].quality.get_cost();
}

Instant UpdatePeers::get_retry_time(PeerIndex peer) const {
  return peer == kFrozenPeer ? environment_.get_time() + environment_.get_hop_time()
                             : links_.neighbors[peer].quality.get_retry_time();
}

Duration UpdatePeers::get_request_interval(PeerIndex peer) const {
  // On the frozen link, both ends listen all the time, so a slow transfer would cost more.
  const std::size_t neighbor_count =
      std::clamp(peer == kFrozenPeer ? 0 : links_.neighbors.count_current_sessions(),
                 kMinPacedNeighborCount, kMaxPacedNeighborCount);
  const Duration frame_time = environment_.settings.profile.get_airtime(kMaxAirFrameBytes);
  const Duration unit =
      std::max(frame_time, environment_.get_contention_time() / kDenseContentionDivisor);
  return kRequestFrameTimes * static_cast<int>(neighbor_count) * unit +
         kRequestChannelDelays * links_.scheduler.get_queueing_delay();
}

FrameBuffer UpdatePeers::seal_message(PeerIndex peer, ByteView message) {
  static_assert(kMaxUpdateMessageBytes <= kMaxLinkPayloadBytes);
  return peer == kFrozenPeer
             ? frozen_link.seal_message(message)
             : links_.cipher.seal_frame(links_.neighbors[peer], FrameType::kUpdate, message);
}

void UpdatePeers::send_frames(PeerIndex peer, const Burst& frames) {
  const int token_count = peer == kFrozenPeer || frames.size() > 1 ? kBurstTokenCount : 1;
  for (int token = 0; token < token_count; ++token)
    budgets_[peer].consume_token(environment_.get_time());
  if (peer == kFrozenPeer) return frozen_link.send_frames(frames);
  links_.transmitter.send_unicast(links_.neighbors[peer], frames);
}

void UpdatePeers::send_status(PeerIndex peer, const UpdateStatus& status) {
  Burst frames;
  frames.push_back(seal_message(peer, encode_update_message(status)));
  send_frames(peer, frames);
}

}  // namespace fieldmesh
