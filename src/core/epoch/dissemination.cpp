#include "core/epoch/dissemination.h"

#include <utility>

namespace fieldmesh {
namespace {

/// Bounds the wait of a last chunk for the bursts before it.
constexpr int kMaxHoldReplyTimeouts = 2;

}  // namespace

Dissemination::Dissemination(Environment& environment, Links& links, KeyManager& key_manager,
                             OrderStream& stream, OrderFetcher& fetcher, Reconciler& reconciler,
                             NeighborMonitor& monitor)
    : environment_(environment),
      links_(links),
      key_manager_(key_manager),
      stream_(stream),
      fetcher_(fetcher),
      monitor_(monitor),
      tokens_(environment.crypto, environment.identity.root_key),
      receiver_(environment, key_manager),
      wave(environment, links, tokens_),
      flood(environment, links, key_manager.get_revocations(), receiver_, stream, wave),
      key_disseminator(environment, links, key_manager, monitor, wave, flood),
      server(environment, links, key_manager, receiver_, stream, reconciler, fetcher) {
  restore_tokens();
  is_final_key_relayed_ = key_manager_.get_revocations().get_final_key_index().has_final_key();
}

void Dissemination::restore_tokens() {
  if (environment_.identity.token_anchor)
    tokens_.restore_token(*environment_.identity.token_anchor);
  const std::uint16_t duty_serial = select_duty_chain();
  const RevocationLog& revocations = key_manager_.get_revocations();
  for (std::size_t order_index = 0; order_index < revocations.get_order_count(); ++order_index) {
    const OrderChunk bytes = revocations.read_chunk(order_index, 0).value_or(OrderChunk{});
    const auto head = parse_order_head(bytes);
    if (head && head->token && (head->kind != OrderKind::kDuty || head->duty_serial == duty_serial))
      tokens_.restore_token(*head->token);
  }
}

std::uint16_t Dissemination::select_duty_chain() {
  const DutyState& duty = key_manager_.get_revocations().get_duty_log().get_state();
  tokens_.select_duty_chain(duty.get_serial(), duty.get_delegation().token_anchor);
  return duty.get_serial();
}

RevocationLog::Result Dissemination::submit_order(ByteView order) {
  merge_held_chunk();
  const RevocationLog::Result result = key_manager_.submit_order(order);
  const auto head = parse_order(order);
  if (head && result == OrderOutcome::kApplied) relay_new_chunks(head->id, head->bytes);
  return result;
}

void Dissemination::handle_order_broadcast(const Frame& frame) {
  const auto message = parse_order_chunk_message(frame.body);
  if (!message) return environment_.count_drop(DropReason::kMalformed);
  const ExpectedChunk& position = message->position;
  if (message->chunk.empty())
    return handle_advert(links_.neighbors.find_session(frame.header.source), *message, false);
  if (!receiver_.can_check_signature(nullptr)) {
    if (const auto head = parse_order_head(message->chunk); head && head->token)
      tokens_.try_advance(*head->token);
    refill_budgets();
  }
  const bool is_held = held_chunk_ && (held_chunk_->is_head()
                                           ? std::ranges::equal(held_chunk_->bytes, message->chunk)
                                           : held_chunk_->position.order_id == position.order_id);
  if (!is_held) {
    // A copy of a known forgery must neither end the wait of the held head nor count as its relay.
    const bool is_head = receiver_.classify_chunk(position) == ChunkRelation::kUnknownHead;
    if (is_head && !receiver_.admit_head(*message, nullptr)) return;
    merge_held_chunk();
  }
  flood.record_sender(links_.neighbors.find_session(frame.header.source), position);
  if (!held_chunk_) handle_new_broadcast(frame.header.source, *message);
}

void Dissemination::handle_advert(const Neighbor* sender, const OrderChunkMessage& advert,
                                  bool is_unicast) {
  if (sender == nullptr) return;
  flood.record_advert(*sender, advert);
  fetcher_.handle_advert(*sender, advert, is_unicast);
}

void Dissemination::refill_budgets() {
  if (!tokens_.take_advance()) return;
  receiver_.expect_forgeries();
  fetcher_.refill_hint_budget();
}

void Dissemination::handle_new_broadcast(NodeId sender, const OrderChunkMessage& message) {
  const ChunkRelation relation = receiver_.classify_chunk(message.position);
  if (relation == ChunkRelation::kExpected) {
    if (key_manager_.get_revocations().is_genuine_last_chunk(message.chunk))
      return hold_last_chunk(sender, message);
    merge_broadcast(sender, message);
  } else if (const auto head = receiver_.admit_head(message, nullptr)) {
    hold_head(sender, message, *head);
  } else if (relation == ChunkRelation::kAfterGap) {
    const Neighbor* neighbor = links_.neighbors.find_session(sender);
    if (stream_.is_active() && neighbor != nullptr) return fetcher_.handle_gap(*neighbor);
    fetcher_.handle_hint(neighbor, message.sender_epoch, environment_.get_contention_time());
  }
}

void Dissemination::hold_head(NodeId sender, const OrderChunkMessage& message,
                              const OrderHead& head) {
  held_chunk_ = {sender,
                 message.sender_epoch,
                 message.position,
                 OrderChunk(head.bytes),
                 environment_.get_time(),
                 message.is_streamed};
  if (head.token) wave.start_wave(*head.token, WakeWave::Role::kRelay);
  wave.wake_speculatively();
  if (!head.token || !tokens_.try_use_order_token(*head.token, message.unverified_hop_count))
    return;
  receiver_.expect_forgeries();
  const RevocationLog& revocations = key_manager_.get_revocations();
  OrderChunkMessage relayed = held_chunk_->get_message();
  if (!message.is_streamed) {
    relayed.sender_epoch =
        head.chunk_count == 1 ? revocations.preview_epoch(head) : revocations.get_state().epoch;
  }
  relayed.unverified_hop_count =
      std::min<std::uint8_t>(message.unverified_hop_count, UINT8_MAX - 1) + 1;
  flood.relay_unverified_head(relayed);
}

void Dissemination::hold_last_chunk(NodeId sender, const OrderChunkMessage& message) {
  held_chunk_ = {sender,
                 message.sender_epoch,
                 message.position,
                 OrderChunk(message.chunk),
                 environment_.get_time(),
                 message.is_streamed};
  stream_.set_held_chunk(held_chunk_->bytes);
  receiver_.record_progress();
  wave.record_progress();
  flood.relay_last_chunk(held_chunk_->get_message());
  record_progress(sender, message.sender_epoch);
}

void Dissemination::merge_held_chunk() {
  if (!held_chunk_) return;
  flood.drop_held_chunk();
  stream_.set_held_chunk({});
  const HeldChunk chunk = *std::exchange(held_chunk_, std::nullopt);
  const OrderChunkMessage message = chunk.get_message();
  merge_broadcast(chunk.sender, message);
  if (receiver_.classify_chunk(message.position) == ChunkRelation::kUnknownHead) {
    flood.forget_head(chunk.position.order_id);
  }
}

void Dissemination::merge_broadcast(NodeId sender, const OrderChunkMessage& message) {
  if (receiver_.merge_chunk(message, nullptr)) relay_merged_chunk(sender, message);
}

void Dissemination::relay_merged_chunk(NodeId sender, const OrderChunkMessage& message) {
  stream_.record_chunk(message, sender == kNoNode && !fetcher_.is_following_flood());
  relay_new_chunks(message.position.order_id,
                   message.position.chunk_index == 0 ? message.chunk : ByteView{});
  record_progress(sender, message.sender_epoch);
  // The key of a state on the way would only cause traffic, which the next order ends.
  if (stream_.is_active() && !key_manager_.get_revocations().get_expected_chunk() &&
      key_manager_.get_state().epoch <= stream_.get_claimed_epoch())
    key_manager_.set_key_timeout(kStreamTimeout / 2);
}

void Dissemination::record_progress(NodeId sender, Epoch sender_epoch) {
  // The order may have revoked the sender.
  const Neighbor* relay = links_.neighbors.find_session(sender);
  if (stream_.is_active()) {
    if (environment_.is_low_power()) wave.await_key(stream_.get_remaining_time());
    fetcher_.handle_stream_progress(relay);
  } else if (sender != kNoNode) {
    fetcher_.handle_flood_progress(relay, sender_epoch);
  }
}

void Dissemination::handle_order_chunk(const AuthenticatedFrame& frame) {
  const auto message = parse_order_chunk_message(frame.payload);
  if (!message) return environment_.count_drop(DropReason::kMalformed);
  if (message->chunk.empty()) return handle_advert(&frame.sender, *message, true);
  if (!stream_.get_held_chunk().empty() && stream_.is_active() &&
      message->position.order_id == held_chunk_->position.order_id)
    return;
  merge_held_chunk();
  const bool is_awaited = fetcher_.is_awaiting_answer(frame.sender);
  const ChunkRelation relation = receiver_.classify_chunk(message->position);
  if (stream_.is_active() && relation == ChunkRelation::kExpected &&
      message->position.chunk_index >= kMaxBurstFrameCount &&
      key_manager_.get_revocations().is_genuine_last_chunk(message->chunk)) {
    if (is_awaited) fetcher_.handle_answer(OrderOutcome::kIncomplete);
    return hold_last_chunk(kNoNode, *message);
  }
  if (!is_awaited) return merge_late_answer(frame.sender, *message);
  links_.duty_cycle.record_exchange(frame.sender);
  const auto outcome = receiver_.merge_chunk(*message, &frame.sender);
  if (outcome) {
    relay_merged_chunk(kNoNode, *message);
  } else if (relation == ChunkRelation::kUnknownHead || relation == ChunkRelation::kExpected) {
    const auto head = parse_order_head(message->chunk);
    fetcher_.skip_order(message->position.order_id,
                        relation == ChunkRelation::kUnknownHead && head &&
                            !key_manager_.get_revocations().proves_new_state(*head));
  }
  fetcher_.handle_answer(outcome);
  // The chunks were only searched, and have a new id. The next order would displace that finding.
  if (outcome == OrderOutcome::kIncomplete && !key_manager_.get_revocations().get_expected_chunk())
    fetcher_.repeat_request();
}

void Dissemination::merge_late_answer(const Neighbor& sender, const OrderChunkMessage& message) {
  const ByteView head_bytes = message.position.chunk_index == 0 ? message.chunk : ByteView{};
  const auto head = parse_order_head(head_bytes);
  // Only the awaited source may displace a partial order, so a longer one counts as a broadcast.
  if (receiver_.merge_chunk(message, head && head->chunk_count == 1 ? &sender : nullptr))
    relay_merged_chunk(kNoNode, message);
}

void Dissemination::relay_new_chunks(const OrderId& order_id, ByteView head_bytes) {
  // The token of a late duty order is not in the newest key's chain.
  if (const auto head = parse_order_head(head_bytes);
      head && head->token && !key_manager_.get_revocations().get_duty_log().is_late_order(*head)) {
    tokens_.add_signed_token(*head->token);
    wave.start_wave(*head->token, WakeWave::Role::kSource);
  }
  wave.record_progress();
  flood.relay_order(order_id);
}

void Dissemination::relay_final_key_order() {
  const RevocationLog& revocations = key_manager_.get_revocations();
  const FinalKeyIndex& index = revocations.get_final_key_index();
  if (is_final_key_relayed_ || !index.has_final_key()) return;
  is_final_key_relayed_ = true;
  if (const auto head = revocations.read_chunk(index.get_order_index(), 0))
    relay_new_chunks(revocations.get_order_id(index.get_order_index()), *head);
}

void Dissemination::handle_key_offer(const Frame& frame) {
  const auto offer = parse_key_offer(frame);
  if (!offer) return environment_.count_drop(DropReason::kMalformed);
  merge_held_chunk();  // It may revoke the sender.
  Neighbor* sender = links_.neighbors.find_session(frame.header.source);
  key_disseminator.handle_offer(sender, *offer);
  if (!key_manager_.would_adopt(offer->epoch, offer->commitment)) return;
  key_manager_.record_key_claim(offer->epoch);
  fetcher_.handle_offer(sender, offer->epoch, key_disseminator.get_repair_delay());
  if (sender == nullptr) return monitor_.report_epoch(offer->epoch);
  monitor_.report_evidence(*sender, Evidence::kNewerState);
  monitor_.require_link({sender->id, sender->quality.get_signal()}, offer->epoch);
}

void Dissemination::handle_key_id(const FrameHeader& header) {
  if (header.key_id == kNoKeyId || !wave.is_expecting_key() || links_.keys.has_id(header.key_id))
    return;
  const Neighbor* sender = links_.neighbors.find_session(header.source);
  if (sender == nullptr) return;
  fetcher_.handle_hint(sender, key_manager_.get_state().epoch,
                       key_disseminator.get_repair_delay() / 2);
}

void Dissemination::handle_state_change() {
  is_final_key_relayed_ = key_manager_.get_revocations().get_final_key_index().has_final_key();
  select_duty_chain();
  key_disseminator.handle_state_change();
}

void Dissemination::handle_key_adoption() {
  stream_.handle_key_adoption();
  wave.handle_key_adoption(key_manager_.is_awaiting_final_key());
  key_disseminator.handle_key_adoption();
  fetcher_.handle_key_adoption();
}

Instant Dissemination::run_timers(Instant now) {
  refill_budgets();
  if (now >= get_verification_time()) merge_held_chunk();
  relay_final_key_order();
  ReplacementLimiter& limiter = key_manager_.get_replacement_limiter();
  if (now >= limiter.get_deadline()) {
    const Neighbor* sender = links_.neighbors.find_session(limiter.take_due_sender(now));
    if (sender != nullptr) monitor_.schedule_query(sender->index);
  }
  return std::min(limiter.get_deadline(), wave.run_timers(now));
}

Instant Dissemination::get_verification_time() const {
  if (!held_chunk_) return kNever;
  if (!held_chunk_->is_head()) {
    const bool is_relayed = flood.get_completion_time() != kNever;
    return held_chunk_->received_at +
           (is_relayed ? 0 : kMaxHoldReplyTimeouts) * environment_.get_reply_timeout();
  }
  // The first bound is for a radio that stays busy. The second lets a strobe start.
  return held_chunk_->received_at +
         (flood.has_unverified_head()
              ? environment_.get_reply_timeout()
              : environment_.settings.profile.get_airtime(kMaxAirFrameBytes) / 2);
}

}  // namespace fieldmesh
