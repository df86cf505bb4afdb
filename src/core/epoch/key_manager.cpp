#include "core/epoch/key_manager.h"

#include <bit>
#include <utility>

namespace fieldmesh {
namespace {

/// Not inlined, so that the checksum's 2 KiB are on the stack only during this call.
[[gnu::noinline]] void await_stored_checksum(RevocationLog& revocations, KeyStore& key_store,
                                             bool is_abandoned) {
  revocations.await_ids(key_store.load_checksum(), is_abandoned);
}

}  // namespace
namespace {

/// Leaves the CPU free for frames between the 2 ms steps of a flash erase.
constexpr Duration kMaintenanceStepInterval = 10ms;
constexpr Duration kMaintenanceRetryInterval = 10s;
constexpr int kGenerationSlotCount = 12;
constexpr Duration kShutdownDelay = 15s;

}  // namespace

KeyManager::KeyManager(Environment& environment, Flash& flash, RevocationLog& revocations,
                       Links& links, EpochListener& listener)
    : environment_(environment),
      revocations_(revocations),
      links_(links),
      listener_(listener),
      seal_secret_(compute_seal_secret(environment.crypto, environment.identity)),
      key_store_(flash) {
  load_key();
  entered_revision_ = revocations_.get_revision();
  entered_at_ = environment_.get_time();
}

void KeyManager::load_key() {
  const RevocationState& state = get_state();
  std::optional<StoredKey> stored = key_store_.load_key();
  load_count_ = revocations_.get_load_count();
  if (stored) revocations_.raise_floor(stored->get_floor(), stored->id_checksum);
  has_key_without_summary_ = stored && !stored->has_id_summary;
  if (stored && !stored->has_id_summary)
    revocations_.await_state({stored->epoch, stored->state_digest});
  await_stored_checksum(revocations_, key_store_,
                        stored ? stored->state_digest == state.digest : state.epoch == Epoch{0});
  if (revocations_.has_lost_orders()) return;
  // The provisioned key is not in the store, but it is the last one that the node had.
  if (state.epoch == Epoch{0} || !stored) {
    stored = StoredKey{Epoch{0}, revocations_.compute_empty_digest(),
                       environment_.identity.initial_epoch_key};
  }
  const EpochKey key =
      bind_key(environment_.crypto, stored->epoch, stored->state_digest, stored->key);
  environment_.observer.on_epoch_adopted(key.epoch, key.commitment);
  if (stored->state_digest == state.digest) {
    links_.keys.current.push_back(key);
    // After a later order, only the summary shows that the orders of this state are intact.
    if (!stored->has_id_summary) save_key(stored->key);
    return;
  }
  environment_.observer.on_epoch_retired(key.epoch);
  // Power was lost between storing an order and storing its key.
  schedule_generation(KeyOrigin::kTimeout, kKeyTimeout);
}

bool KeyManager::should_reject_source(NodeId id) {
  if (!revocations_.may_be_revoked(id)) return false;
  // The order that lists `id` may be corrupt, and its loss would show only at the next boot.
  if (links_.neighbors.find_session(id) == nullptr) check_stored_orders();
  return revocations_.is_excluded(id);
}

void KeyManager::check_stored_orders() {
  if (!check_budget_.try_consume_token(environment_.get_time())) return;
  revocations_.drop_corrupt_orders();
  enter_state();
}

RevocationLog::Result KeyManager::submit_order(ByteView order) {
  links_.transmitter.withdraw_keyed_frames();
  const RevocationLog::Result result = revocations_.add_order(order);
  order_retry_.record_order(result, order, environment_.get_time());
  needs_seal_check_ = true;  // An order that adds nothing may still name the final key.
  if (!enter_state()) return result;
  generation_origin_ = KeyOrigin::kHandOver;
  generate_own_key();
  return result;
}

RevocationLog::Result KeyManager::merge_head(Epoch sender_epoch, const OrderHead& head) {
  if (head.chunk_count == 1) links_.transmitter.withdraw_keyed_frames();
  const RevocationLog::Result result = revocations_.add_head(head);
  order_retry_.record_order(result, head.bytes, environment_.get_time());
  return finish_merge(result, sender_epoch);
}

RevocationLog::Result KeyManager::merge_chunk(Epoch sender_epoch, ByteView chunk) {
  if (revocations_.is_expecting_last_chunk()) links_.transmitter.withdraw_keyed_frames();
  const RevocationLog::Result result = revocations_.add_chunk(chunk);
  order_retry_.record_chunk(result, chunk, environment_.get_time());
  return finish_merge(result, sender_epoch);
}

RevocationLog::Result KeyManager::finish_merge(RevocationLog::Result result, Epoch sender_epoch) {
  if (!result) environment_.count_drop(DropReason::kBadOrder);
  if (result && result != OrderOutcome::kIncomplete) needs_seal_check_ = true;
  if (!enter_state()) return result;
  // A state above the sender's is a merge of two diverged states, for which nobody has a key yet.
  if (get_state().epoch > sender_epoch) {
    schedule_generation(KeyOrigin::kMerge, environment_.get_reply_timeout());
  } else {
    schedule_generation(KeyOrigin::kTimeout, kKeyTimeout);
  }
  return result;
}

bool KeyManager::enter_state() {
  if (std::exchange(load_count_, revocations_.get_load_count()) != revocations_.get_load_count())
    await_stored_checksum(revocations_, key_store_, /*is_abandoned=*/false);
  const std::uint32_t revision = revocations_.get_revision();
  if (std::exchange(entered_revision_, revision) == revision) return false;
  entered_at_ = environment_.get_time();
  needs_seal_check_ = true;
  KeyRing& keys = links_.keys;
  const Instant overlap_end = environment_.get_time() + kKeyOverlap;
  if (keys.has_key()) {
    retire_previous_keys();
    std::swap(keys.current, keys.previous);
    retire_at_ = overlap_end;
  }
  if (revocations_.has_lost_orders()) {
    // The epoch is not reported as retired, because the node may return to it.
    if (!keys.previous.empty()) dropped_epoch_ = keys.previous[0].epoch;
    keys.previous = {};
    links_.transmitter.cancel_transmit();
  }
  replace_at_ = kNever;
  replacement_.reset();
  replacement_limiter_ = {};
  maintain_at_ = overlap_end;
  for (NeighborIndex index = 0; index < kNeighborCapacity; ++index) {
    Neighbor& neighbor = links_.neighbors[index];
    neighbor.session.traffic_key.reset();
    if (revocations_.is_excluded(neighbor.id)) links_.neighbors.remove_neighbor(neighbor);
  }
  // The checksum is the only other record of the new ids, in case their order becomes corrupt.
  needs_checksum_ = true;
  save_checksum();
  listener_.handle_state_change();
  return true;
}

bool KeyManager::outranks_key(const KeyCommitment& left, const KeyCommitment& right) const {
  if (is_final_key(left) != is_final_key(right)) return is_final_key(left);
  return has_better_rank(left, right);
}

bool KeyManager::would_adopt(Epoch epoch, const KeyCommitment& commitment) const {
  if (epoch != get_state().epoch) return epoch > get_state().epoch;
  if (!links_.keys.has_key()) return true;
  // The key of epoch 0 is provisioned and has no competitors.
  const EpochKey& best_key = replacement_ ? *replacement_ : links_.keys.get_adopted_key();
  return epoch != Epoch{0} && outranks_key(commitment, best_key.commitment);
}

void KeyManager::record_key_claim(Epoch epoch) {
  if (epoch == get_state().epoch && generate_at_ != kNever &&
      !std::exchange(is_generation_postponed_, true)) {
    generate_at_ += kKeyTimeoutExtension;
  }
}

void KeyManager::add_key(const EpochKey& key, NodeId sender) {
  assert(key.epoch == get_state().epoch);
  if (revocations_.has_lost_orders() &&
      environment_.get_time() >= entered_at_ + kLostOrderTimeout) {
    revocations_.abandon_corrupt_orders(sender);
    enter_state();
  }
  if (!links_.keys.has_key()) return adopt_key(key);
  if (key.epoch != Epoch{0}) links_.keys.insert_key(key);
  if (!would_adopt(key.epoch, key.commitment)) return;
  // There are only one final key and four origins, so these need no limit.
  if (is_final_key(key.commitment) ||
      get_key_origin(key.commitment) < get_key_origin(links_.keys.get_adopted_key().commitment) ||
      replacement_limiter_.admit_key(sender, key.commitment, environment_.get_time(),
                                     environment_.get_reply_timeout())) {
    adopt_key(key);
  }
}

KeyWrap KeyManager::wrap_key_for(const Neighbor& neighbor) {
  assert(neighbor.has_session() && !revocations_.is_revoked(neighbor.id) &&
         may_share_key(neighbor.id));
  const EpochKey& key = links_.keys.get_adopted_key();
  environment_.observer.on_key_wrapped(neighbor.id, key.commitment);
  return wrap_key(environment_.crypto, neighbor.session.pairwise_key,
                  {environment_.own_id, neighbor.id, get_state(), key.commitment}, key.key);
}

Instant KeyManager::run_timers(Instant now) {
  if (now >= retire_at_) retire_previous_keys();
  if (now >= order_retry_.get_deadline()) {
    links_.transmitter.withdraw_keyed_frames();
    order_retry_.retry_orders(revocations_, now);
    if (enter_state()) schedule_generation(KeyOrigin::kTimeout, kKeyTimeout);
  }
  if (std::exchange(needs_seal_check_, false)) adopt_sealed_key();
  if (now >= generate_at_) generate_own_key();
  if (now >= replace_at_) adopt_key(EpochKey(*replacement_));
  if (now >= maintain_at_) run_maintenance(now);
  return std::min(
      {retire_at_, generate_at_, replace_at_, maintain_at_, order_retry_.get_deadline()});
}

void KeyManager::run_maintenance(Instant now) {
  if (key_store_.step_maintenance() || (needs_checksum_ && save_checksum()) ||
      (!has_key_without_summary_ && revocations_.step_maintenance())) {
    maintain_at_ = now + kMaintenanceStepInterval;
  } else {
    const bool has_failed = key_store_.has_unwiped_keys() || needs_checksum_;
    maintain_at_ = has_failed ? now + kMaintenanceRetryInterval : kNever;
  }
  enter_state();  // Compaction may have found a corrupt order.
}

void KeyManager::schedule_generation(KeyOrigin origin, Duration delay) {
  generation_origin_ = origin;
  is_generation_postponed_ = false;
  // Each earlier slot is half as likely. However many nodes wait, the first few keys then reach
  // most of them in time, whereas a uniform delay would have thousands compete.
  const int earliness = std::countr_zero(environment_.draw_index(1U << kGenerationSlotCount) |
                                         1U << (kGenerationSlotCount - 1));
  const Duration slot = delay / kGenerationSlotCount;
  generate_at_ =
      environment_.get_time() + 2 * delay - earliness * slot - environment_.draw_delay({}, slot);
}

bool KeyManager::adopt_sealed_key() {
  if (!seal_secret_ || !is_awaiting_final_key()) return false;
  const OrderChunk bytes =
      revocations_.read_chunk(revocations_.get_final_key_index().get_order_index(), 0)
          .value_or(OrderChunk{});
  const auto head = parse_order_head(bytes);
  if (!head) return false;
  const auto key = open_final_key(environment_.crypto, *seal_secret_, get_state(), *head);
  if (key) adopt_key(*key);
  return key.has_value();
}

void KeyManager::generate_own_key() {
  generate_at_ = kNever;
  if (adopt_sealed_key()) return;
  const EpochKeys& previous = links_.keys.previous;
  adopt_key(generate_key(environment_.crypto, environment_.entropy, get_state(), generation_origin_,
                         previous.empty() ? kNoKeyId : previous[0].get_id()));
}

void KeyManager::adopt_key(const EpochKey& key) {
  replacement_.reset();
  replace_at_ = kNever;
  if (revocations_.has_lost_orders()) return;
  if (revocations_.is_revoked(environment_.own_id)) {
    shutdown_at_ = std::min(shutdown_at_, environment_.get_time() + kShutdownDelay);
    return;
  }
  EpochKeys& keys = links_.keys.current;
  if (!save_key(key.key)) {
    // A key is never used before it is durable, so the adoption is retried later.
    if (keys.empty()) return schedule_generation(KeyOrigin::kTimeout, kKeyTimeout);
    replacement_ = key;
    replace_at_ = environment_.get_time() + kKeyTimeout;
    return;
  }
  std::swap(keys[0], links_.keys.insert_key(key));
  generate_at_ = kNever;
  maintain_at_ = environment_.get_time() + kKeyOverlap;
  environment_.observer.on_epoch_adopted(key.epoch, key.commitment);
  if (const auto dropped = std::exchange(dropped_epoch_, std::nullopt);
      dropped && *dropped < key.epoch)
    environment_.observer.on_epoch_retired(*dropped);
  listener_.handle_key_adoption();
}

bool KeyManager::save_key(const SymmetricKey& key) {
  const StateFloor& floor = revocations_.get_floor();
  const bool is_saved =
      save_checksum() &&
      key_store_.save_key({get_state().epoch, get_state().digest, key, floor.rotation_count,
                           floor.id_counts, revocations_.get_id_checksum()});
  if (is_saved) has_key_without_summary_ = false;
  return is_saved;
}

bool KeyManager::save_checksum() {
  needs_checksum_ =
      needs_checksum_ && !key_store_.save_checksum(revocations_.compute_wide_checksum());
  return !needs_checksum_;
}

void KeyManager::retire_previous_keys() {
  retire_at_ = kNever;
  EpochKeys& previous = links_.keys.previous;
  if (previous.empty()) return;
  environment_.observer.on_epoch_retired(previous[0].epoch);
  previous = {};
}

}  // namespace fieldmesh
