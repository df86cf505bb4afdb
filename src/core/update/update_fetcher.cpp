#include "core/update/update_fetcher.h"

#include <utility>

namespace fieldmesh {
namespace {

constexpr int kRequestCredit = kUpdateBurstChunkCount / 2;
constexpr int kInitialCredit = kRequestCredit;
/// A source may pause for this many requests, as it does when its own source is in a loss burst.
constexpr int kMaxCredit = 8 * kRequestCredit;
/// In request intervals without a delivery. A stalled fetch asks eight times while that time
/// doubles.
constexpr int kUrgentIntervalCount = 6;
constexpr int kStalledIntervalCount = 32;
constexpr int kStallBackoffDivisor = 12;
constexpr Duration kMaxUpdateRequestInterval = 10min;
/// Without any peer. A new link ends the wait.
constexpr Duration kSourcelessInterval = 1min;
/// A handler erases for at most 16 ms, which the receive queue outlasts.
constexpr int kEraseStepsPerCall = 8;

}  // namespace

bool UpdateFetcher::has_waited(int interval_count) const {
  return waiting_since_ < environment_.get_time() -
                              interval_count * peers_.get_request_interval(source_.value_or(0));
}

bool UpdateFetcher::needs_source() const { return !source_ || has_waited(kUrgentIntervalCount); }

bool UpdateFetcher::is_stalled() const {
  return !store_.is_complete() && (!source_ || has_waited(kStalledIntervalCount));
}

void UpdateFetcher::hasten_request(PeerIndex peer, int interval_divisor) {
  if (has_waited(kStalledIntervalCount)) return;
  const Duration delay = peers_.get_request_interval(peer) / interval_divisor;
  request_at_ = std::min(request_at_, environment_.get_time() + delay);
}

void UpdateFetcher::add_candidate(PeerIndex peer) {
  candidates_.set(peer);
  if (!peers_.is_usable(peer) || (source_ && !has_waited(kStalledIntervalCount))) return;
  source_.reset();
  // An offer over a better link may follow.
  const int cost = peer == kFrozenPeer ? kUnitCost : std::min<int>(peers_.get_cost(peer), 64);
  const Duration delay = peers_.get_request_interval(peer) * (cost - kUnitCost) / kUnitCost;
  request_at_ = std::min(request_at_, environment_.get_time() + delay);
}

void UpdateFetcher::handle_status(PeerIndex peer, const UpdateStatus& status) {
  const bool has_lead = status.progress.find_lead_over(store_.get_progress()).has_value();
  if (has_lead && !status.is_busy) return add_candidate(peer);
  candidates_[peer] = has_lead;
  if (peer != source_ || status.is_request) return;
  const UpdateKind kind = UpdateKind::kImage;
  const bool may_deliver_later = !store_.is_complete() && !status.is_busy &&
                                 status.progress[kind] == store_.get_progress()[kind];
  if (!may_deliver_later) source_.reset();
  hasten_request(peer, may_deliver_later ? 2 : 4);
}

bool UpdateFetcher::handle_manifest(PeerIndex peer, const UpdateManifest& manifest) {
  // One request pays for one signature check.
  if (peer != source_ || !std::exchange(is_manifest_expected_, false)) return false;
  const Revision previous = store_.get_progress()[manifest.kind].revision;
  if (store_.add_manifest(manifest) == tl::unexpected(UpdateError::kNotAuthentic))
    environment_.count_drop(DropReason::kBadTag);
  // A manifest that the flash has refused counts too.
  if (store_.get_progress()[manifest.kind].revision <= previous) {
    drop_source();
    return false;
  }
  record_delivery(peer, kUpdateBurstChunkCount);
  request_at_ = environment_.get_time();
  return true;
}

bool UpdateFetcher::handle_chunk(PeerIndex peer, const ChunkMessage& message) {
  if (peer != source_) return false;
  if (const UpdateResult result = store_.add_chunk(message); !result) {
    if (result.error() == UpdateError::kNotAuthentic) environment_.count_drop(DropReason::kBadTag);
    if (result.error() != UpdateError::kUnexpected) drop_source();
    return false;
  }
  record_delivery(peer, 1);
  return true;
}

void UpdateFetcher::record_delivery(PeerIndex peer, int credit) {
  credit_ = std::min(credit_ + credit, kMaxCredit);
  if (credit_ == kMaxCredit) tried_.reset();
  peers_.refund_token(peer);
  waiting_since_ = kNever;
  hasten_request(peer, 1);
}

void UpdateFetcher::resume_fetch() {
  if (!store_.is_complete())
    request_at_ = std::min(request_at_, environment_.get_time() + environment_.get_reply_timeout());
}

UpdateSlot* UpdateFetcher::find_unerased_slot() {
  for (const UpdateKind kind : kUpdateKinds) {
    UpdateSlot& slot = store_.get_slot(kind);
    if (slot.needs_erase(kUpdateBurstChunkCount)) return &slot;
  }
  return nullptr;
}

void UpdateFetcher::step_erase() {
  for (int step = 0; needs_erase_ && step < kEraseStepsPerCall; ++step) {
    UpdateSlot* slot = find_unerased_slot();
    needs_erase_ = slot != nullptr && slot->step_erase();
    has_erase_failed_ = slot != nullptr && !needs_erase_;
  }
}

void UpdateFetcher::drop_source() {
  if (source_) candidates_.reset(*source_);
  source_.reset();
}

void UpdateFetcher::choose_source() {
  const PeerSet usable = peers_.get_usable_peers();
  candidates_ &= usable;
  // A peer that was level with the node sends no second offer.
  const PeerSet fallback = store_.is_complete() ? candidates_ : usable;
  if ((fallback & ~tried_).none()) tried_.reset();
  // A stalled fetch asks too rarely to spend its requests on those.
  if ((candidates_ & ~tried_).none() && has_waited(kStalledIntervalCount)) tried_ &= ~candidates_;
  const PeerSet untried = ((candidates_ & ~tried_).any() ? candidates_ : fallback) & ~tried_;
  for (PeerIndex peer = 0; peer < kPeerCount; ++peer) {
    if (untried[peer] && (!source_ || peers_.get_cost(peer) < peers_.get_cost(*source_)))
      source_ = peer;
  }
  if (source_) tried_.set(*source_);
  credit_ = kInitialCredit;
}

void UpdateFetcher::transmit_next(Instant now) {
  // The answer may be a newer manifest, which needs none of these pages.
  needs_erase_ = !std::exchange(has_erase_failed_, false) && find_unerased_slot() != nullptr;
  if (needs_erase_) return;
  if (source_ && (credit_ < 0 || !peers_.is_usable(*source_))) source_.reset();
  if (!source_) choose_source();
  if (!source_) {
    if (store_.is_complete()) waiting_since_ = kNever;
    request_at_ = store_.is_complete() ? kNever : now + kSourcelessInterval;
    return;
  }
  credit_ -= kRequestCredit;
  waiting_since_ = std::min(waiting_since_, now);
  is_manifest_expected_ = true;
  const Duration interval =
      std::max(peers_.get_request_interval(*source_),
               std::min((now - waiting_since_) / kStallBackoffDivisor, kMaxUpdateRequestInterval));
  request_at_ = now + environment_.draw_delay(interval * 7 / 8, interval * 9 / 8);
  peers_.send_status(*source_, {.progress = store_.get_progress(),
                                .is_request = true,
                                .is_urgent = has_waited(kUrgentIntervalCount)});
}

void UpdateFetcher::handle_transmit_result(const TransmitResult& result) {
  if (result.status == TransmitStatus::kSent || !source_ || has_waited(kStalledIntervalCount))
    return;
  // Most failures are loss bursts, which are shorter than an interval.
  credit_ += kRequestCredit / 2;
  const Instant earliest = environment_.get_time() + peers_.get_request_interval(*source_) / 4;
  request_at_ = std::min(request_at_, std::max(earliest, peers_.get_retry_time(*source_)));
}

}  // namespace fieldmesh
