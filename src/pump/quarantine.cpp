#include "pump/quarantine.h"

#include <utility>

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
/// A poll may query neighbours. A pump that serves without a confirmation may poll for ever.
constexpr Duration kInactivePollInterval = 10s;
/// Quarantine::kMaxHoldTime at the full load of a pump.
constexpr std::size_t kMaxHeldSegmentCount = 1024;

}  // namespace

void Quarantine::start_quarantine(bool is_restored, FarmRecords records, EmptyStart empty_start) {
  records_ = std::move(records);
  is_restored_ = is_restored;
  has_started_empty_ = !is_restored && (empty_start != EmptyStart::kNone ||
                                        list_controllers_(/*includes_moved=*/true).empty());
  empty_start_ =
      has_started_empty_ ? std::max(empty_start, EmptyStart::kUnserved) : EmptyStart::kNone;
  started_at_ = poll_at_ = context_.clock.get_time();
  is_confirmed_ = false;
  is_issue_expired_ = false;
  excluded_id_ = kNoNode;
  digest_.reset();
  refresh_state();
  is_active_ =
      is_restored || is_outdated_ || has_lost_disk() ||
      (!has_started_empty_ && (!electorate_.empty() || context_.revocations.is_missing_orders()));
  publish_confirmation();
}

void Quarantine::set_recently_issued(bool is_recent) {
  if (is_confirmed_ || empty_start_ == EmptyStart::kNone || is_issue_expired_ != is_recent) return;
  is_issue_expired_ = !is_recent;
  is_active_ = true;  // The next poll ends the wait of a recently issued pump.
  poll_at_ = {};
  publish_confirmation();
}

void Quarantine::end_quarantine() {
  is_active_ = false;
  is_confirmed_ = true;
  records_ = {};
  electorate_.clear();
  witness_ids_.clear();
  publish_confirmation();
}

QuarantineStatus Quarantine::get_status() const {
  if (is_confirmed_) return {};
  QuarantineStatus status{is_active_, true, count_votes(), get_required_count()};
  if (is_restored_) {
    status.required_witness_count = std::max(kReplicaCount, electorate_.size() / 2 + 1);
  }
  return status;
}

void Quarantine::publish_confirmation() {
  // A pump that serves controllers of its own knows as much as one that they have confirmed.
  context_.network.set_state_unconfirmed(
      !is_confirmed_ && (is_active_ || list_controllers_(/*includes_moved=*/true).empty()));
}

void Quarantine::handle_lost_disk(NodeId id) {
  if (is_confirmed_ || !has_started_empty_) return;
  refresh_state();
  const auto listed = records_.provisioned_pumps.find(id);
  if (excluded_id_ == kNoNode && listed != records_.provisioned_pumps.end() &&
      listed->second != context_.identity.get_id()) {
    excluded_id_ = id;
    witness_ids_.erase(id);
    electorate_.erase(id);
  }
  // Without a site list, `id` may be the farm's only controller.
  if (electorate_.empty() && excluded_id_ == kNoNode) return;
  is_active_ = true;
  empty_start_ = EmptyStart::kLostDisk;
  poll_at_ = {};
  publish_confirmation();
}

void Quarantine::add_witness(NodeId id) {
  if (is_confirmed_ || id == excluded_id_ || records_.revoked_ids.contains(id)) return;
  refresh_state();
  witness_ids_.insert(id);
  evaluate_witnesses();
  if (!is_active_) empty_start_ = EmptyStart::kNone;
}

bool Quarantine::try_reserve_challenge(NodeId id) {
  refresh_state();
  return !witness_ids_.contains(id) && !records_.revoked_ids.contains(id) &&
         challenges_.try_consume_token(context_.clock.get_time());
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
  return is_confirmed_ ? kNever : poll_at_;
}

void Quarantine::run_timers() {
  const Instant now = context_.clock.get_time();
  if (is_confirmed_ || now < poll_at_) return;
  poll_at_ = now + (is_active_ ? kReachabilityPollInterval : kInactivePollInterval);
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
  // A pump that has started empty may have heard only thieves since.
  electorate_ =
      has_started_empty_ ? std::set<NodeId>{} : list_controllers_(/*includes_moved=*/false);
  if (has_started_empty_ || is_restored_) {
    for (const auto& [id, pump_id] : records_.provisioned_pumps) {
      if (revocations.resolve_pump(id, pump_id) == context_.identity.get_id())
        electorate_.insert(id);
    }
  }
  std::erase_if(electorate_, is_excluded);
  const auto is_spare = [this](NodeId id) { return records_.spare_ids.contains(id); };
  if (!std::ranges::all_of(electorate_, is_spare)) std::erase_if(electorate_, is_spare);
  is_electorate_moved_ = electorate_.empty() && !has_started_empty_ && !is_restored_;
  if (!is_electorate_moved_) return;
  electorate_ = list_controllers_(/*includes_moved=*/true);
  std::erase_if(electorate_, is_excluded);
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
  if (electorate_.empty()) return is_active_ && !is_issue_expired_ ? 1 : kWitnessQuorum;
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
  // The pump may be part of a new farm, in which most controllers are not installed yet.
  if (has_started_empty_ && !has_lost_disk() && !awaits_order) is_active_ = false;
  const bool has_quorum = count_votes() >= get_required_count() ||
                          witness_ids_.size() >= kWitnessQuorum || has_pump_witness();
  if (awaits_order || !has_quorum || (is_restored_ && !has_restore_quorum()))
    return publish_confirmation();
  if (!distrusts_store_ || is_restored_ || has_started_empty_) return end_quarantine();
  // The pump continues where its first boot stopped.
  is_active_ = false;
  has_started_empty_ = true;
  select_electorate();
  poll_at_ = {};
  publish_confirmation();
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
