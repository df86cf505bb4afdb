#include "pump/contact_recorder.h"

#include <utility>

#include "pump/pump_limits.h"
#include "pump/silence_limits.h"

namespace fieldmesh {
namespace {

/// A question about an earlier revocation excuses no silent device.
constexpr std::size_t kMaxRevocationCount = 64;
/// A smaller gain is not worth saving the snapshot again.
constexpr Duration kMinBoundImprovement = 500ms;

std::vector<NodeId> list_revoked_ids(const RevocationLog& revocations) {
  std::vector<NodeId> ids;
  for (auto id = revocations.find_next_revoked(kNoNode); id;
       id = revocations.find_next_revoked(*id))
    ids.push_back(*id);
  return ids;
}

}  // namespace

ContactRecorder::ContactRecorder(const PumpContext& context, const SummarySource& source,
                                 const FreshnessTracker& freshness)
    : context_(context),
      source_(source),
      freshness_(freshness),
      started_at_(get_time()),
      listening_since_(started_at_),
      listening_checked_at_(started_at_),
      digest_(context.revocations.get_state().digest),
      revoked_ids_(list_revoked_ids(context.revocations)) {}

WallTime ContactRecorder::to_snapshot_time(Instant time) const {
  return snapshot_.value().ordered_at +
         std::chrono::floor<WallTime::duration>(time - snapshot_at_.value());
}

std::optional<Instant> ContactRecorder::find_contact_time(NodeId id) const {
  const auto entry = discard_times_.find(id);
  const std::optional<Instant> time = source_.find_contact_time(id);
  return entry == discard_times_.end() ? time : std::max(time, std::optional(entry->second));
}

Instant ContactRecorder::get_settle_time() const {
  return snapshot_at_.value_or(started_at_) + 2 * freshness_.get_timeout();
}

std::optional<OrderEvidence> ContactRecorder::make_evidence() const {
  if (!snapshot_) return std::nullopt;
  OrderEvidence evidence{.ordered_at = snapshot_->ordered_at,
                         .listening_time = snapshot_->listening_time,
                         .previous_digest = snapshot_->previous_digest,
                         .silent_pumps = snapshot_->silent_pumps};
  if (snapshot_at_) evidence.age = (get_time() - *snapshot_at_) / kOrderAgeUnit * kOrderAgeUnit;
  return evidence;
}

ConfirmationTable ContactRecorder::build_table() {
  ConfirmationTable table = source_.build_table();
  if (!snapshot_) return table;
  if (snapshot_at_) {
    date_contacts(table);
    detect_heal(table);
    return table;
  }
  table = restore_contacts(table, *snapshot_);
  for (TableEntry& entry : table) {
    if (!entry.is_confirmed() && find_contact_time(entry.id))
      entry.value = std::max(entry.value,
                             TableEntry::make_unconfirmed(entry.id, snapshot_->ordered_at).value);
  }
  return table;
}

void ContactRecorder::date_contacts(ConfirmationTable& table) const {
  const WallTime ordered_at = snapshot_.value().ordered_at;
  for (TableEntry& entry : table) {
    if (entry.is_confirmed()) continue;
    const std::optional<Instant> contact_at = find_contact_time(entry.id);
    // The snapshot still has that contact, whereas a later step of the clock has shifted `entry`.
    const TableEntry* const earlier = find_table_entry(snapshot_->controllers, entry.id);
    if (!contact_at && earlier != nullptr) entry.value = earlier->value;
    const WallTime time = to_snapshot_time(contact_at.value_or(started_at_));
    const WallTime stored_time = entry.get_last_seen_time();
    // A stored time that agrees stays, so that an order changes no entry of a long silent device.
    const bool agrees = contact_at ? std::chrono::abs(stored_time - time) <=
                                         compute_time_tolerance(ordered_at - time)
                                   : stored_time <= time;
    if (!agrees) entry = TableEntry::make_unconfirmed(entry.id, time);
  }
}

void ContactRecorder::detect_heal(const ConfirmationTable& table) {
  if (newly_silent_ids_.empty()) return;
  if (get_time() > get_settle_time() + kMaxListeningGap) return newly_silent_ids_.clear();
  const std::size_t returned_count = std::ranges::count_if(
      newly_silent_ids_, [this](NodeId id) { return find_contact_time(id) >= snapshot_at_; });
  if (100 * returned_count <= kRegionalSilencePercent * table.size()) return;
  // They were running, so it is this pump that could not hear them.
  newly_silent_ids_.clear();
  snapshot_.value().listening_time = 0s;
  ++revision_;
}

void ContactRecorder::restore_snapshot(ContactSnapshot snapshot) {
  if (snapshot.digest == digest_ && !snapshot_) snapshot_ = std::move(snapshot);
}

void ContactRecorder::record_discarded_segment(NodeId origin) {
  // Any insider can forge `origin`, which only withholds an excuse.
  if (get_time() <= started_at_ + kMaxListeningWait &&
      discard_times_.size() < kMaxSummaryEntryCount) {
    discard_times_[origin] = get_time();
  } else {
    listening_since_ = get_time();
  }
}

void ContactRecorder::update_listening() {
  const Instant now = get_time();
  if (now - std::exchange(listening_checked_at_, now) > kMaxListeningGap ||
      context_.revocations.has_lost_orders() ||
      (now > started_at_ + kMaxListeningWait && source_.is_waiting()))
    listening_since_ = now;
}

bool ContactRecorder::handle_state_change(const ConfirmationTable& previous_table) {
  const StateDigest& digest = context_.revocations.get_state().digest;
  if (digest == digest_) return false;
  previous_digest_ = std::exchange(digest_, digest);
  update_listening();
  const Instant now = get_time();
  ConfirmationTable controllers = source_.build_table();
  for (const auto& [id, time] : discard_times_) {
    // No entry would show that contact.
    if (find_table_entry(controllers, id) == nullptr && !context_.revocations.is_revoked(id))
      listening_since_ = std::max(listening_since_, time);
  }
  const WallTime ordered_at = std::chrono::floor<std::chrono::seconds>(
      std::max(context_.wall_clock.get_wall_time(), kEarliestSnapshotTime));
  std::optional<ContactSnapshot> previous = std::exchange(
      snapshot_, ContactSnapshot{.digest = digest,
                                 .previous_digest = take_prefix<DigestPrefix>(previous_digest_),
                                 .ordered_at = ordered_at,
                                 .listening_time = std::chrono::floor<std::chrono::seconds>(
                                     now - listening_since_),
                                 .controllers = std::move(controllers),
                                 .earliest_at = ordered_at});
  if (previous) snapshot_->settled_silences = std::move(previous->settled_silences);
  if (const auto previous_at = std::exchange(snapshot_at_, now))
    inherit_revocations(std::move(previous).value(), *previous_at);
  ContactSnapshot& snapshot = snapshot_.value();
  if (!std::exchange(has_unindexed_ids_, true))
    snapshot.revocations.push_back({.earliest_at = ordered_at});
  snapshot.revocations.back().stored_at = ordered_at;
  record_pump_contacts();

  newly_silent_ids_.clear();
  for (TableEntry& entry : snapshot.controllers) {
    if (entry.is_confirmed()) entry = TableEntry::make_unconfirmed(entry.id, ordered_at);
  }
  date_contacts(snapshot.controllers);
  for (const TableEntry& entry : snapshot.controllers) {
    if (entry.get_last_seen_time() + kControllerSilenceTime >= ordered_at) continue;
    const TableEntry* earlier = find_table_entry(previous_table, entry.id);
    if (earlier != nullptr && earlier->value == TableEntry::kConfirmed)
      newly_silent_ids_.push_back(entry.id);
  }
  ++revision_;
  return true;
}

void ContactRecorder::inherit_revocations(ContactSnapshot previous, Instant previous_at) {
  ContactSnapshot& snapshot = snapshot_.value();
  const WallTime::duration shift = to_snapshot_time(previous_at) - previous.ordered_at;
  const WallTime first_order_time = previous.find_first_order_time();
  snapshot.revocations = std::move(previous.revocations);
  for (ContactSnapshot::Revocation& revocation : snapshot.revocations) {
    revocation.earliest_at = std::min(revocation.earliest_at, first_order_time) + shift;
    revocation.stored_at += shift;
  }
  if (snapshot.revocations.size() > kMaxRevocationCount)
    snapshot.revocations.erase(snapshot.revocations.begin());
  snapshot.revoked_pumps = std::move(previous.revoked_pumps);
  for (auto& [id, pump] : snapshot.revoked_pumps) pump.revoked_at += shift;
}

void ContactRecorder::record_pump_contacts() {
  ContactSnapshot& snapshot = snapshot_.value();
  for (const NodeId id : freshness_.list_pump_ids()) {
    const std::optional<Instant> silent_since = freshness_.find_silence_start(id);
    const Duration silence = silent_since ? get_time() - *silent_since : Duration{};
    const bool is_silent = silence >= kMinPumpSilenceTime;
    if (is_silent && snapshot.silent_pumps.size() < kMaxPumpCount) {
      snapshot.silent_pumps.push_back(
          {id, static_cast<std::uint32_t>(std::min(silence, kMaxPumpSilenceTime) / 1s)});
      if (freshness_.get_contact(id).unreachable_since) snapshot.unreachable_pump_ids.push_back(id);
    }
    if (context_.revocations.is_revoked(id)) {
      snapshot.revoked_pumps[id] = {snapshot.ordered_at, is_silent};
      shared_states_.erase(id);
    }
  }
}

void ContactRecorder::add_settled_silence(ContactSnapshot::SettledSilence silence) {
  auto& silences = snapshot_.value().settled_silences;
  if (silences.size() >= 2 * kMaxRevocationCount) silences.erase(silences.begin());
  silences.push_back(std::move(silence));
  ++revision_;
}

void ContactRecorder::index_revocations() {
  if (!std::exchange(has_unindexed_ids_, false)) return;
  std::vector<ContactSnapshot::Revocation>& revocations = snapshot_.value().revocations;
  if (context_.revocations.count_revoked_ids() != revoked_ids_.size()) {
    std::vector<NodeId> ids = list_revoked_ids(context_.revocations);
    std::ranges::set_difference(ids, revoked_ids_, std::back_inserter(revocations.back().ids));
    revoked_ids_ = std::move(ids);
  }
  if (revocations.back().ids.empty()) revocations.pop_back();
  ++revision_;
}

void ContactRecorder::handle_summary(const Summary& summary) {
  const std::optional<Instant> heard_at = freshness_.get_contact(summary.pump_id).heard_at;
  const bool has_state = summary.digest == digest_;
  // Without a bound, it may be the last summary of a dead pump, which another has passed on.
  if (heard_at || has_state) remove_silent_pump(summary.pump_id);
  // Until a summary has a bound, the pump is not compared, and so no silence is proven.
  if (!has_state || !heard_at) return;
  if (snapshot_at_ && summary.evidence && summary.evidence->age)
    compare_order_time(summary.pump_id, *summary.evidence, *heard_at);
  bound_revocation_times(summary, *heard_at);
}

void ContactRecorder::remove_silent_pump(NodeId pump_id) {
  if (!snapshot_) return;
  std::erase(snapshot_->unreachable_pump_ids, pump_id);
  revision_ += std::erase_if(snapshot_->silent_pumps,
                             [pump_id](const TableEntry& entry) { return entry.id == pump_id; });
}

void ContactRecorder::compare_order_time(NodeId pump_id, const OrderEvidence& evidence,
                                         Instant heard_at) {
  ContactSnapshot& snapshot = snapshot_.value();
  const Duration age = evidence.age.value();
  const Duration drift = age / (1'000'000 / (2 * kMaxClockDriftPpm));
  const ContactSnapshot::PeerOrder bounds{evidence.ordered_at,
                                          to_snapshot_time(heard_at - age - kOrderAgeUnit - drift),
                                          to_snapshot_time(get_time() - age + drift)};
  const auto [entry, is_new] = snapshot.peer_orders.try_emplace(pump_id, bounds);
  ContactSnapshot::PeerOrder& order = entry->second;
  if (order.snapshot_id != bounds.snapshot_id) {
    // That pump has lost the state, and has stored it again.
    snapshot.earliest_at = std::min(snapshot.earliest_at, order.earliest_at);
    order = bounds;
  } else if (std::max(bounds.earliest_at - order.earliest_at, order.latest_at - bounds.latest_at) >=
             kMinBoundImprovement) {
    order.earliest_at = std::max(order.earliest_at, bounds.earliest_at);
    order.latest_at = std::min(order.latest_at, bounds.latest_at);
  } else if (!is_new) {
    return;
  }
  ++revision_;
}

void ContactRecorder::bound_revocation_times(const Summary& summary, Instant heard_at) {
  SharedState& shared = shared_states_[summary.pump_id];
  const bool has_same_history =
      shared.digest == digest_ ||
      (snapshot_at_ && shared.digest == previous_digest_ && summary.evidence &&
       summary.evidence->age && summary.evidence->previous_digest == snapshot_->previous_digest);
  if (!has_same_history && snapshot_at_) {
    // That pump may have stored any id as early as it last had this pump's state.
    const WallTime time = shared.signed_at ? to_snapshot_time(*shared.signed_at) : WallTime{};
    for (ContactSnapshot::Revocation& revocation : snapshot_->revocations) {
      if (revocation.stored_at >= time)
        revocation.earliest_at = std::min(revocation.earliest_at, time);
    }
    ++revision_;
  }
  shared = {digest_, std::max(shared.signed_at, std::optional(heard_at))};
}

}  // namespace fieldmesh
