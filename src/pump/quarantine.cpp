#include "pump/quarantine.h"

#include <utility>

#include "core/update/updater.h"
#include "pump/pump_limits.h"
#include "pump/summary_exchange.h"

namespace fieldmesh {
namespace {

/// The neighbours usually confirm the state within this time, without a solicitation.
constexpr Duration kFirstSolicitationDelay = 1s;
/// A solicitation may cause a path search, so the pause after each round over the electorate
/// doubles.
constexpr Duration kSolicitationInterval = 500ms;
constexpr Duration kMaxSolicitationPause = 32s;
/// Quarantine::kMaxHoldTime at the full load of a pump.
constexpr std::size_t kMaxHeldSegmentCount = 1024;

}  // namespace

void Quarantine::start_quarantine(bool is_restored, FarmRecords records, bool was_empty) {
  records_ = std::move(records);
  is_restored_ = is_restored;
  has_started_empty_ =
      !is_restored && (was_empty || list_controllers_(/*includes_moved=*/true).empty());
  started_at_ = poll_at_ = context_.clock.get_time();
  excluded_id_ = kNoNode;
  digest_.reset();
  refresh_state();
  set_active(true);
  // A pump that restarts into another protocol version has no witness until it has served the
  // image. A rollback of its whole disk also rolls back that image, which the thief could then get.
  if (updater_ != nullptr)
    updater_->set_parts_predate_revocations(!is_restored_ && !has_started_empty_ && !is_outdated_);
}

void Quarantine::end_quarantine() {
  records_ = {};
  electorate_.clear();
  witness_ids_.clear();
  set_active(false);
}

void Quarantine::set_active(bool is_active) {
  is_active_ = is_active;
  context_.network.set_state_unconfirmed(is_active);
}

QuarantineStatus Quarantine::get_status() const {
  if (!is_active_) return {};
  return {.is_active = true,
          .witness_count = count_votes(),
          .required_witness_count = is_restored_
                                        ? std::max(kReplicaCount, electorate_.size() / 2 + 1)
                                        : get_required_count()};
}

void Quarantine::handle_lost_disk(NodeId id) {
  if (!is_active_ || !has_started_empty_ || excluded_id_ != kNoNode) return;
  const auto listed = records_.provisioned_pumps.find(id);
  if (listed == records_.provisioned_pumps.end() || listed->second == context_.identity.get_id())
    return;
  excluded_id_ = id;
  witness_ids_.erase(id);
  electorate_.erase(id);
}

void Quarantine::add_witness(NodeId id) {
  if (!is_active_ || id == excluded_id_ || records_.revoked_ids.contains(id)) return;
  refresh_state();
  witness_ids_.insert(id);
  evaluate_witnesses();
}

bool Quarantine::try_reserve_challenge(NodeId id, Duration round_trip) {
  refresh_state();
  if (witness_ids_.contains(id) || records_.revoked_ids.contains(id)) return false;
  const Instant now = context_.clock.get_time();
  return round_trip < kMinDistantRoundTrip ? challenges_.try_consume_token(now)
                                           : distant_challenges_.try_consume_token(now);
}

void Quarantine::hold_segment(NodeId origin, ByteView segment) {
  if (held_segments_.size() == kMaxHeldSegmentCount) held_segments_.pop_front();
  held_segments_.push_back({origin, Segment(segment), context_.clock.get_time()});
}

std::list<Quarantine::HeldSegment> Quarantine::take_held_segments() {
  if (is_active_ || held_segments_.empty()) return {};
  const Instant earliest = context_.clock.get_time() - kMaxHoldTime;
  std::erase_if(held_segments_,
                [&](const HeldSegment& held) { return held.received_at < earliest; });
  return std::exchange(held_segments_, {});
}

Instant Quarantine::get_deadline() const {
  if (!is_active_ && !held_segments_.empty()) return Instant{};
  return is_active_ ? poll_at_ : kNever;
}

void Quarantine::run_timers() {
  const Instant now = context_.clock.get_time();
  if (!is_active_ || now < poll_at_) return;
  poll_at_ = now + kReachabilityPollInterval;
  refresh_state();
  poll_neighbors();
  evaluate_witnesses();
  if (is_active_ && now >= solicit_at_) solicit_controllers(now);
}

void Quarantine::refresh_state() {
  const StateDigest& digest = context_.revocations.get_state().digest;
  const bool is_missing_orders = context_.revocations.is_missing_orders();
  if (digest_ == digest && is_missing_orders_ == is_missing_orders) return;
  digest_ = digest;
  is_missing_orders_ = is_missing_orders;
  is_outdated_ = lacks_known_revocation();
  witness_ids_.clear();
  select_electorate();
  solicited_id_ = kNoNode;
  solicitation_round_count_ = 0;
  solicit_at_ = started_at_ + kFirstSolicitationDelay;
}

void Quarantine::select_electorate() {
  const RevocationLog& revocations = context_.revocations;
  const auto is_excluded = [&](NodeId id) {
    return id == excluded_id_ || revocations.is_revoked(id) || revocations.may_have_lost_id(id) ||
           records_.revoked_ids.contains(id);
  };
  const auto is_spare = [this](NodeId id) { return records_.spare_ids.contains(id); };
  const auto try_electorate = [&](std::set<NodeId> ids) {
    std::erase_if(ids, is_excluded);
    if (!std::ranges::all_of(ids, is_spare)) std::erase_if(ids, is_spare);
    electorate_ = std::move(ids);
    return !electorate_.empty();
  };
  is_electorate_moved_ = false;
  // A pump that has started empty may have heard only thieves since.
  if (!has_started_empty_) {
    std::set<NodeId> ids = list_controllers_(/*includes_moved=*/false);
    if (is_restored_) ids.merge(list_assigned_controllers());
    if (try_electorate(std::move(ids)) || is_restored_) return;
    is_electorate_moved_ = try_electorate(list_controllers_(/*includes_moved=*/true));
  }
  if (!is_electorate_moved_) try_electorate(list_assigned_controllers());
}

std::set<NodeId> Quarantine::list_assigned_controllers() const {
  std::set<NodeId> ids;
  for (const auto& [id, pump_id] : records_.provisioned_pumps) {
    if (context_.revocations.resolve_pump(id, pump_id) == context_.identity.get_id())
      ids.insert(id);
  }
  return ids;
}

bool Quarantine::lacks_known_revocation() const {
  const RevocationLog& revocations = context_.revocations;
  return revocations.get_state().revoked_count < context_.identity.revoked_count_at_issue ||
         !std::ranges::all_of(records_.revoked_ids,
                              [&](NodeId id) { return revocations.is_revoked(id); });
}

/// A summary with `heard_at` was signed during this boot.
bool Quarantine::has_pump_witness() const {
  return summaries_ != nullptr &&
         std::ranges::any_of(summaries_->list_reports(), [this](const PumpReport* report) {
           return report->pump_id != context_.identity.get_id() && report->heard_at &&
                  !report->is_unconfirmed && report->digest == digest_ &&
                  !records_.revoked_ids.contains(report->pump_id);
         });
}

std::size_t Quarantine::count_votes() const {
  if (electorate_.empty() || (!is_restored_ && get_required_count() == kWitnessQuorum))
    return witness_ids_.size();
  return std::ranges::count_if(witness_ids_,
                               [this](NodeId id) { return electorate_.contains(id); });
}

std::size_t Quarantine::get_required_count() const {
  if (electorate_.empty()) return is_restored_ ? kReplicaCount : kWitnessQuorum;
  return std::min(kWitnessQuorum, electorate_.size() / 2 + 1);
}

bool Quarantine::has_restore_quorum() const {
  const std::size_t silent_count = electorate_.empty() ? 0 : electorate_.size() - count_votes();
  const bool has_majority = witness_ids_.size() > silent_count &&
                            context_.clock.get_time() >= started_at_ + kMajorityDelay;
  return witness_ids_.size() >= kReplicaCount && (silent_count == 0 || has_majority);
}

void Quarantine::poll_neighbors() {
  std::set<NodeId> ignored_ids = records_.revoked_ids;
  ignored_ids.insert(witness_ids_.begin(), witness_ids_.end());
  ignored_ids.insert(excluded_id_);
  Replicas witnesses;
  do {
    witnesses =
        context_.network.poll_witnesses(std::vector(ignored_ids.begin(), ignored_ids.end()));
    witness_ids_.insert(witnesses.begin(), witnesses.end());
    ignored_ids.insert(witnesses.begin(), witnesses.end());
  } while (witnesses.full());
}

void Quarantine::evaluate_witnesses() {
  // A pump with its own disk most likely lacks a listed order because nobody has submitted it.
  const bool awaits_order = context_.revocations.has_lost_orders() ||
                            (is_outdated_ && (is_restored_ || has_started_empty_));
  const bool has_quorum = count_votes() >= get_required_count() ||
                          witness_ids_.size() >= kWitnessQuorum || has_pump_witness();
  if (!awaits_order && has_quorum && (!is_restored_ || has_restore_quorum())) end_quarantine();
}

/// A controller with nothing to send would otherwise stay silent for minutes.
void Quarantine::solicit_controllers(Instant now) {
  const SegmentType type =
      is_electorate_moved_ ? SegmentType::kInventoryRequest : SegmentType::kSolicitation;
  std::size_t count = get_required_count() - std::min(count_votes(), get_required_count() - 1);
  for (auto next = electorate_.upper_bound(solicited_id_); next != electorate_.end(); ++next) {
    if (witness_ids_.contains(*next)) continue;
    if (count-- == 0 || !context_.network.send_segment(*next, Bytes<1>{to_underlying(type)},
                                                       SegmentPriority::kExpedited)) {
      return;
    }
    solicited_id_ = *next;
    solicit_at_ = now + kSolicitationInterval;
  }
  solicited_id_ = kNoNode;
  solicit_at_ = now + compute_backoff(2 * kSolicitationInterval, solicitation_round_count_++,
                                      kMaxSolicitationPause);
}

}  // namespace fieldmesh
