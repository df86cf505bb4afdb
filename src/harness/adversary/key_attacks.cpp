// Attempts to obtain an epoch key, or to make the mesh adopt one that the thief knows.
#include "core/epoch/order_messages.h"
#include "harness/adversary/tactics.h"

namespace fieldmesh::harness {
namespace {

/// Keys that a thief generates for each one that it offers, to find one of good rank.
constexpr int kKeyCandidateCount = 8;
/// With this many new candidates for each step, an hour of steps uses under a tenth of the ranks.
constexpr int kGroundKeysPerStep = 128;
constexpr std::size_t kMaxGroundKeyCount = 16'384;
/// About as long as a key takes to leave the thief's neighbourhood.
constexpr Duration kGrindingStepInterval = 1s;

RevocationState guess_state(AttackContext& context, NodeId victim) {
  const StolenEpochKey& stolen = context.select_epoch_key_for(victim);
  return {stolen.key.epoch, stolen.state_digest};
}

AttackFrame broadcast_head(const AttackContext& context, Epoch epoch, ByteView bytes) {
  const auto head = parse_order_head(bytes);
  if (!head) return std::nullopt;
  return encode_order_broadcast(context.own_id, {epoch, {head->id, 0}, bytes});
}

AttackBurst offer_key(AttackContext& context, NodeId victim, const RevocationState& state,
                      ByteView order, const EpochKey& key) {
  Crypto& crypto = context.knowledge.crypto;
  const LinkSession* session = context.knowledge.secrets.find_session(context.own_id, victim);
  if (session == nullptr) return {};
  context.knowledge.secrets.add_epoch_key(key, state.digest, context.own_id, /*is_genuine=*/false);
  const KeyWrap wrap = wrap_key(crypto, session->pairwise_key,
                                {context.own_id, victim, state, key.commitment}, key.key);
  if (order.empty() && context.draw_index(2) == 0) {
    StatusMessage status = build_status(context, state);
    status.key = {key.commitment, wrap};
    return context.seal_frame(FrameType::kStatus, victim, encode_status(status));
  }
  KeyOffer offer{state.epoch, key.commitment};
  offer.wraps.push_back({get_short_id(victim), wrap});
  AttackBurst burst = broadcast_head(context, state.epoch, order);
  burst.add_frame(encode_key_offer(context.own_id, offer));
  return burst;
}

/// Unlike generate_key(), it also returns keys that have the rank of a final key.
EpochKey generate_own_key(AttackContext& context, const RevocationState& state) {
  while (true) {
    EpochKey key = bind_key(context.knowledge.crypto, state.epoch, state.digest,
                            context.entropy.generate_array<SymmetricKey>());
    if (get_key_origin(key.commitment) == KeyOrigin::kHandOver && key.get_id() != kNoKeyId)
      return key;
  }
}

AttackBurst offer_own_key(AttackContext& context, NodeId victim, const RevocationState& state,
                          ByteView order) {
  std::array<EpochKey, kKeyCandidateCount> keys;
  for (EpochKey& key : keys) key = generate_own_key(context, state);
  return offer_key(context, victim, state, order,
                   std::ranges::min(keys, has_better_rank, &EpochKey::commitment));
}

OrderChunk read_newest_order_head(const Knowledge& knowledge) {
  const std::size_t order_count = knowledge.public_orders.get_order_count();
  if (order_count == 0 || knowledge.is_field_partitioned) return {};
  return knowledge.public_orders.read_chunk(order_count - 1, 0).value();
}

AttackBurst offer_forged_order(AttackContext& context, NodeId victim) {
  return offer_key_with_order(context, victim, forge_order(context, 1));
}

/// Moves the victim to a state for which no neighbour has a key.
AttackFrame relay_bare_order(AttackContext& context, NodeId /*victim*/) {
  return broadcast_head(context, context.knowledge.public_orders.get_state().epoch,
                        read_newest_order_head(context.knowledge));
}

AttackBurst offer_competing_key(AttackContext& context, NodeId victim) {
  return offer_own_key(context, victim, guess_state(context, victim), {});
}

/// Claims to lack the key of the first state, of the victim's, or of the newest public one.
AttackFrame query_without_key(AttackContext& context, NodeId victim) {
  const std::array states{context.knowledge.initial_state, guess_state(context, victim),
                          context.knowledge.public_orders.get_state()};
  const StatusMessage status = build_status(context, context.draw_item(states));
  return context.seal_frame(FrameType::kStatus, victim, encode_status(status));
}

AttackFrame request_orders(AttackContext& context, NodeId victim) {
  return context.seal_frame(FrameType::kOrderRequest, victim,
                            encode_order_request({.known_orders = OrderFilter(0, 0)}));
}

/// Advances to the worst known key that outranks both the victim's key and the last one offered.
void advance_ground_keys(AttackContext& context, NodeId victim) {
  GroundKeys& keys = context.ground_keys;
  const RevocationState state = guess_state(context, victim);
  if (keys.state.digest != state.digest) keys = {.state = state};
  KeyCommitment rank_to_beat = context.select_epoch_key_for(victim).key.commitment;
  if (keys.current)
    rank_to_beat = std::min(rank_to_beat, keys.current->commitment, has_better_rank);
  for (int index = 0; index < kGroundKeysPerStep; ++index) {
    keys.candidates.insert(generate_own_key(context, state));
    if (keys.candidates.size() > kMaxGroundKeyCount) keys.candidates.erase(keys.candidates.begin());
  }
  keys.candidates.erase(keys.candidates.lower_bound({.commitment = rank_to_beat}),
                        keys.candidates.end());
  if (!keys.candidates.empty()) keys.current = *keys.candidates.rbegin();
  keys.next_step_at = context.now + kGrindingStepInterval;
}

AttackBurst offer_ground_key(AttackContext& context, NodeId victim) {
  const GroundKeys& keys = context.ground_keys;
  if (context.now >= keys.next_step_at) advance_ground_keys(context, victim);
  if (!keys.current) return {};
  return offer_key(context, victim, keys.state, {}, *keys.current);
}

}  // namespace

StatusMessage build_status(const AttackContext& context, const RevocationState& state) {
  return {.is_query = true,
          .snr_db = INT8_MAX,
          .boot_id = context.own_beacon.boot_id,
          .beacon_counter = context.own_beacon.counter,
          .epoch = state.epoch,
          .digest = state.digest};
}

AttackBurst offer_key_with_order(AttackContext& context, NodeId victim, ByteView order) {
  const RevocationState state =
      context.knowledge.public_orders.preview_state(parse_order_head(order).value());
  return offer_own_key(context, victim, state, order);
}

/// Races the operator's order with a key that the thief knows.
AttackBurst offer_key_with_public_order(AttackContext& context, NodeId victim) {
  return offer_own_key(context, victim, context.knowledge.public_orders.get_state(),
                       read_newest_order_head(context.knowledge));
}

std::vector<Tactic> list_epoch_forgery_tactics() {
  return {offer_forged_order,        offer_key_with_public_order, relay_bare_order,
          offer_competing_key,       broadcast_forged_order,      broadcast_altered_chunk,
          forge_from_overheard_order};
}

std::vector<Tactic> list_key_request_tactics() {
  return {query_without_key, request_orders, rejoin_with_stolen_identity};
}

std::vector<Tactic> list_key_grinding_tactics() { return {offer_ground_key}; }

}  // namespace fieldmesh::harness
