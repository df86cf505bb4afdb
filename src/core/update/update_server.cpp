#include "core/update/update_server.h"

#include <utility>

namespace fieldmesh {
namespace {

/// Then the requester asks again.
constexpr std::uint8_t kMaxAnswerAttemptCount = 3;
/// A client keeps its turn for this many request intervals.
constexpr int kClientTimeoutIntervals = 4;
/// An urgent client usually lacks another source only until its other neighbours have started.
constexpr int kUrgentTurnIntervals = 24;

constexpr Duration kMaxOfferInterval = 1min;

}  // namespace

void UpdateServer::handle_request(PeerIndex peer, const UpdateStatus& request) {
  offers_.reset(peer);
  if (peers_.is_usable(peer))
    queue_answer({request.progress, environment_.get_time(), peer, request.is_urgent});
}

void UpdateServer::queue_answer(const Answer& answer) {
  Answer* queued = std::ranges::find(answers_, answer.peer, &Answer::peer);
  if (queued == answers_.end()) {
    if (!answers_.full()) answers_.push_back(answer);
  } else if (answer.attempt_count == 0) {
    *queued = answer;
  }
}

void UpdateServer::offer_status(PeerSet peers) {
  offers_ |= peers;
  failed_offers_ &= ~peers;
  if (std::exchange(offer_failure_count_, 0) > 0) offer_at_ = {};
}

Instant UpdateServer::get_transmit_deadline() const {
  Instant deadline = offers_.any() ? offer_at_ : kNever;
  for (const Answer& answer : answers_) deadline = std::min(deadline, answer.due_at);
  return deadline;
}

void UpdateServer::transmit_next(Instant now) {
  Answer* due = std::ranges::min_element(answers_, {}, &Answer::due_at);
  if (due == answers_.end() || due->due_at > now) return transmit_offer(now);
  const Answer answer = *due;
  answers_.erase(due);
  if (peers_.is_usable(answer.peer)) transmit_answer(answer);
}

void UpdateServer::transmit_offer(Instant now) {
  offers_ &= peers_.get_usable_peers();
  if (offers_.none()) return;
  // The best links come first, because the first offer usually decides a peer's source.
  const PeerSet first_offers = offers_ & ~failed_offers_;
  const PeerSet candidates = first_offers.any() ? first_offers : offers_;
  std::optional<PeerIndex> best;
  for (PeerIndex peer = 0; peer < kPeerCount; ++peer) {
    if (candidates[peer] && (!best || peers_.get_cost(peer) < peers_.get_cost(*best))) best = peer;
  }
  offered_peer_ = best.value_or(0);
  offers_.reset(offered_peer_);
  offer_at_ = now + peers_.get_request_interval(offered_peer_) / 8;
  sent_answer_.reset();
  peers_.send_status(offered_peer_, {store_.get_progress()});
}

bool UpdateServer::admit_client(const Answer& answer) {
  const Instant now = environment_.get_time();
  const NodeId id = peers_.get_id(answer.peer);
  const Duration interval = peers_.get_request_interval(answer.peer);
  Client* client = std::ranges::find(clients_, id, &Client::id);
  if (client != clients_.end() && client->turn_ends_at <= now) client->expires_at = {};
  if (client == clients_.end() || client->expires_at <= now) {
    const auto active_count = static_cast<std::size_t>(std::ranges::count_if(
        clients_, [now](const Client& other) { return other.expires_at > now; }));
    if (active_count >= (answer.is_urgent ? kMaxUrgentClientCount : kMaxUpdateClientCount))
      return false;
    if (client == clients_.end())
      client = std::ranges::min_element(clients_, {}, &Client::expires_at);
    client->id = id;
    client->turn_ends_at =
        active_count < kMaxUpdateClientCount ? kNever : now + kUrgentTurnIntervals * interval;
  }
  client->expires_at = now + kClientTimeoutIntervals * interval;
  return true;
}

void UpdateServer::transmit_answer(Answer answer) {
  const UpdateProgress progress = store_.get_progress();
  auto kind = progress.find_lead_over(answer.peer_progress);
  // A newer image withdraws the peer's. So no activation overtakes its manifest, and a manifest
  // that no chunks follow takes no client's turn.
  const UpdatePosition image = progress[UpdateKind::kImage];
  const bool is_withdrawal = image.revision > answer.peer_progress[UpdateKind::kImage].revision &&
                             (kind == UpdateKind::kActivation || image.chunk_count == 0);
  if (is_withdrawal) kind = UpdateKind::kImage;
  const bool needs_turn = kind == UpdateKind::kImage && !is_withdrawal;
  // A cancellation has no content to keep from a revoked node, and a delay lets the image start.
  const bool may_serve =
      peers_.may_serve_parts(answer.peer) || (is_withdrawal && store_.has_cancellation());
  const bool is_busy = kind && (!may_serve || (needs_turn && !admit_client(answer)));
  Burst frames;
  if (kind && !is_busy) add_missing_parts(answer, *kind, frames);
  if (frames.empty()) {
    const UpdateStatus status{.progress = store_.get_progress(), .is_busy = is_busy};
    frames.push_back(peers_.seal_message(answer.peer, encode_update_message(status)));
  }
  ++answer.attempt_count;
  sent_answer_ = answer;
  peers_.send_frames(answer.peer, frames);
}

void UpdateServer::add_missing_parts(const Answer& answer, UpdateKind kind, Burst& frames) {
  const PeerIndex peer = answer.peer;
  const UpdatePosition position = answer.peer_progress[kind];
  UpdateSlot& slot = store_.get_slot(kind);
  if (position.revision != store_.get_progress()[kind].revision) {
    const auto manifest = store_.read_manifest(kind);
    if (!manifest) return slot.discard_contents();
    frames.push_back(peers_.seal_message(peer, encode_update_message(*manifest)));
    return;
  }
  const std::size_t end_index =
      std::min(position.chunk_count + kUpdateBurstChunkCount, slot.get_stored_chunk_count());
  for (auto index = static_cast<std::uint16_t>(position.chunk_count + answer.sent_chunk_count);
       index < end_index; ++index) {
    const auto chunk = slot.read_chunk(index);
    if (!chunk) return slot.discard_corrupt_chunk(index);
    frames.push_back(
        peers_.seal_message(peer, encode_update_message(ChunkMessage{kind, index, *chunk})));
  }
}

void UpdateServer::handle_transmit_result(const TransmitResult& result) {
  if (result.status == TransmitStatus::kSent) return;
  if (!sent_answer_) {
    failed_offers_.set(offered_peer_);
    offers_.set(offered_peer_);
    if ((offers_ & ~failed_offers_).any()) return;
    if (offer_failure_count_ < UINT8_MAX) ++offer_failure_count_;
    offer_at_ =
        environment_.get_time() + compute_backoff(environment_.get_reply_timeout(),
                                                  offer_failure_count_ / 2U, kMaxOfferInterval);
  } else if (sent_answer_->attempt_count < kMaxAnswerAttemptCount) {
    sent_answer_->sent_chunk_count += result.acknowledged_count;
    sent_answer_->due_at = peers_.get_retry_time(sent_answer_->peer);
    queue_answer(*sent_answer_);
  }
}

}  // namespace fieldmesh
