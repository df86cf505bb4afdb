#include "pump/quarantine.h"

#include <utility>

#include "core/transport/control_message.h"
#include "core/transport/segment.h"
#include "pump/pump_limits.h"
#include "pump/summary_exchange.h"

namespace fieldmesh {
namespace {

/// A solicitation may cause a path search, so the pause after each round over the awaited
/// controllers doubles.
constexpr Duration kSolicitationInterval = 1s;
constexpr Duration kMaxSolicitationPause = 32s;

}  // namespace

void Quarantine::start_quarantine(bool is_restored, FarmRecords records) {
  records_ = std::move(records);
  listed_ids_.assign(records_.revoked_ids.begin(), records_.revoked_ids.end());
  is_restored_ = is_restored;
  started_at_ = context_.clock.get_time();
  digest_.reset();
  const bool is_store_empty = list_controllers_(/*includes_moved=*/true).empty();
  // A pump that has served a controller from this store is most likely waiting for a new order.
  is_active_ = is_restored || (is_store_empty && lacks_known_revocation());
  const std::size_t listed_controller_count =
      std::ranges::count_if(records_.provisioned_pumps, [this](const auto& entry) {
        return entry.second == context_.identity.get_id() &&
               !records_.revoked_ids.contains(entry.first);
      });
  has_several_controllers_ = listed_controller_count >= kReplicaCount;
  is_awaiting_first_contact_ = is_store_empty && !is_restored;
  publish_confirmation();
}

void Quarantine::publish_confirmation() {
  context_.network.set_state_unconfirmed(is_active_ || !listed_ids_.empty() ||
                                         (is_awaiting_first_contact_ && has_several_controllers_));
}

void Quarantine::unblock_payloads() {
  is_active_ = false;
  records_.revoked_ids.clear();
  listed_ids_.clear();
  publish_confirmation();
}

void Quarantine::handle_first_contact(NodeId id, ByteView payload) {
  const std::optional<UpControl> control = parse_up_control(payload);
  if (!control || !control->page) return;
  const auto listed = records_.provisioned_pumps.find(id);
  const bool is_borrowed =
      listed != records_.provisioned_pumps.end() && listed->second != context_.identity.get_id();
  if (!control->page->has_earlier_session || (!has_several_controllers_ && !is_borrowed)) {
    is_awaiting_first_contact_ = is_active_;
    publish_confirmation();
    return;
  }
  is_awaiting_first_contact_ = false;
  is_active_ = true;
  claimant_id_ = id;
  digest_.reset();
  publish_confirmation();
}

bool Quarantine::needs_witness(NodeId id) const {
  // A controller that is moved away makes one handshake per boot of the pump, for a
  // SecondarySession.
  return is_active_ || (is_blocking_listed_ids() && !records_.revoked_ids.contains(id) &&
                        (is_asking_controllers() || moved_ids_.contains(id)));
}

bool Quarantine::is_asking_controllers() const {
  return is_blocking_listed_ids() && context_.clock.get_time() >= started_at_ + kNeighborTimeout;
}

/// The digest may be a replay, but the acknowledgement is not. A pump with the missing order would
/// not have sent it, because it shares no key with this one.
bool Quarantine::has_pump_witness() const {
  return summaries_ != nullptr &&
         std::ranges::any_of(summaries_->list_reports(), [this](const PumpReport* report) {
           return report->pump_id != context_.identity.get_id() && report->heard_at &&
                  !report->is_unconfirmed && report->digest == digest_ &&
                  !records_.revoked_ids.contains(report->pump_id);
         });
}

void Quarantine::add_witness(NodeId id) {
  if (!is_active_) return unblock_payloads();  // One unlisted witness unblocks the listed devices.
  refresh_state();
  witness_ids_.insert(id);
  awaited_ids_.erase(id);
  evaluate_witnesses();
}

void Quarantine::run_timers() {
  const Instant now = context_.clock.get_time();
  if (now < get_deadline()) return;
  poll_at_ = now + kReachabilityPollInterval;
  refresh_state();
  if (!is_active_) {
    if (!is_outdated_ || !context_.network.poll_witnesses(listed_ids_).empty() ||
        has_pump_witness())
      unblock_payloads();
    if (is_blocking_listed_ids() && summaries_ != nullptr) summaries_->probe_unconfirmed_pumps();
    if (is_asking_controllers() && now >= solicit_at_) solicit_next_controller(now);
    return;
  }
  for (const NodeId id : context_.network.poll_witnesses({})) add_witness(id);
  evaluate_witnesses();
  if (is_active_ && claimant_id_ != kNoNode && summaries_ != nullptr)
    summaries_->probe_unconfirmed_pumps();
  if (is_active_ && !is_outdated_ && now >= solicit_at_) solicit_next_controller(now);
}

void Quarantine::refresh_state() {
  const RevocationLog& revocations = context_.revocations;
  if (std::exchange(digest_, revocations.get_state().digest) == revocations.get_state().digest)
    return;
  is_outdated_ = lacks_known_revocation();
  witness_ids_.clear();
  awaited_ids_ = list_controllers_(/*includes_moved=*/false);
  moved_ids_.clear();
  // One witness is enough here, whereas a restored pump would have to wait for each of them.
  if (!is_active_) {
    for (const NodeId id : list_controllers_(/*includes_moved=*/true)) {
      if (awaited_ids_.insert(id).second) moved_ids_.insert(id);
    }
  }
  for (const auto& [id, pump_id] : records_.provisioned_pumps) {
    if (revocations.resolve_pump(id, pump_id) == context_.identity.get_id())
      awaited_ids_.insert(id);
  }
  std::erase_if(awaited_ids_, [&](NodeId id) {
    return revocations.is_revoked(id) || records_.revoked_ids.contains(id);
  });
  solicitation_round_count_ = 0;
  solicit_at_ = {};
}

bool Quarantine::lacks_known_revocation() const {
  const RevocationLog& revocations = context_.revocations;
  return revocations.get_state().revoked_count < context_.identity.revoked_count_at_issue ||
         !std::ranges::all_of(records_.revoked_ids,
                              [&](NodeId id) { return revocations.is_revoked(id); });
}

void Quarantine::evaluate_witnesses() {
  const bool has_majority = witness_ids_.size() > awaited_ids_.size() &&
                            context_.clock.get_time() >= started_at_ + kMajorityDelay;
  const bool has_quorum =
      witness_ids_.size() >= kReplicaCount && (awaited_ids_.empty() || has_majority);
  const bool has_other_witness = witness_ids_.size() > witness_ids_.count(claimant_id_);
  const bool is_confirmed =
      is_restored_ ? has_quorum
                   : claimant_id_ == kNoNode || has_other_witness || has_pump_witness();
  if (!is_outdated_ && !context_.revocations.has_lost_orders() && is_confirmed) unblock_payloads();
}

/// A controller with nothing to send would otherwise stay silent for minutes.
void Quarantine::solicit_next_controller(Instant now) {
  const auto next = awaited_ids_.upper_bound(solicited_id_);
  if (next == awaited_ids_.end()) {
    solicited_id_ = kNoNode;
    solicit_at_ = now + compute_backoff(kSolicitationInterval, solicitation_round_count_++,
                                        kMaxSolicitationPause);
    return;
  }
  const SegmentType type =
      moved_ids_.contains(*next) ? SegmentType::kInventoryRequest : SegmentType::kSolicitation;
  if (context_.network.send_segment(*next, Bytes<1>{to_underlying(type)},
                                    SegmentPriority::kExpedited)) {
    solicited_id_ = *next;
    solicit_at_ = now + kSolicitationInterval / 2;
  }
}

}  // namespace fieldmesh
