#include "pump/summary_overlay.h"

#include <climits>
#include <utility>

namespace fieldmesh {
namespace {

constexpr std::size_t kParentCount = 2;
/// Shortcuts to the nearest pumps of any id.
constexpr std::size_t kNearestLinkCount = 2;
constexpr int kSourceHysteresis = 2;
/// An honest pump stays below half of the rate that this allows.
constexpr int kForwardBurstCount = 16;

}  // namespace

SummaryOverlay::SummaryOverlay(const TransportContext& context, const VerificationKey& own_key,
                               OverlayListener& listener)
    : context_(context), listener_(listener) {
  store_.introductions[context.identity.get_id()] = {false, context.identity.certificate, own_key};
}

SummaryLink& SummaryOverlay::get_or_create_link(NodeId pump_id) {
  return links_.try_emplace(pump_id, context_, store_, pump_id).first->second;
}

const SignedSummary* SummaryOverlay::find_summary(NodeId pump_id) const {
  const auto pump = pumps_.find(pump_id);
  return pump != pumps_.end() && pump->second.summary ? &*pump->second.summary : nullptr;
}

bool SummaryOverlay::has_live_link() const {
  return std::ranges::any_of(links_, [](const auto& entry) { return entry.second.is_alive(); });
}

void SummaryOverlay::handle_segment(NodeId origin, ByteView segment) {
  if (origin == context_.identity.get_id()) return;
  run_at_ = {};
  if (get_segment_type(segment) == SegmentType::kPumpIntroduction) {
    if (const auto introduction = parse_introduction(segment))
      handle_introduction(origin, *introduction);
    return;
  }
  // Any insider can forge `origin`.
  if (!store_.introductions.contains(origin) && !links_.contains(origin) &&
      links_.size() >= 2 * kMaxPumpCount)
    return;
  SummaryLink& link = get_or_create_link(origin);
  const auto message = link.open_message(segment);
  if (!message) return;
  if (const auto* fragments = std::get_if<FragmentList>(&message->body)) {
    for (const SummaryFragment& fragment : *fragments) handle_fragment(link, fragment);
  } else if (const auto* list = std::get_if<VersionList>(&message->body)) {
    for (const VersionEntry& entry : list->entries) handle_entry(link, entry);
  } else if (const auto* request = std::get_if<AttachmentRequest>(&message->body)) {
    attachments_.handle_request(origin, *request);
  } else if (const auto* chunk = std::get_if<AttachmentChunk>(&message->body)) {
    if (attachments_.handle_chunk(origin, *chunk)) listener_.handle_attachment();
  }
}

void SummaryOverlay::handle_introduction(NodeId origin, const PumpIntroduction& introduction) {
  const Certificate& certificate = introduction.certificate;
  if (!store_.introductions.contains(certificate.id)) {
    if (certificate.role != Role::kPump || context_.is_either_revoked(certificate.id) ||
        !verify_certificate(context_.crypto, context_.identity.root_key, certificate) ||
        !is_verification_key_of(introduction.verification_key, certificate.public_key))
      return;
    store_.introductions[certificate.id] = introduction;
    listener_.handle_pump(certificate.id);
  }
  if (certificate.id == origin)
    get_or_create_link(origin).handle_introduction(introduction.is_request);
}

void SummaryOverlay::handle_entry(SummaryLink& link, const VersionEntry& entry) {
  if (entry.id.pump_id != context_.identity.get_id()) {
    if (!context_.is_either_revoked(entry.id.pump_id)) choose_source(entry.id.pump_id);
  } else if (entry.version > store_.get_version(entry.id)) {
    link.request_record(entry.id);  // It is of an earlier boot, whose versions this one must pass.
  }
}

Instant SummaryOverlay::compute_request_time(const SummaryLink& link, RecordId id,
                                             Instant listed_at) const {
  const auto subscription = store_.subscriptions.find(id.pump_id);
  // A source that only lists a record has missed the subscription.
  const bool has_other_source = subscription != store_.subscriptions.end() &&
                                subscription->second.source_id != link.get_peer_id();
  const Instant lost_at =
      has_other_source ? links_.at(subscription->second.source_id).compute_loss_time(id, listed_at)
                       : listed_at + link.get_transit_time(id.is_urgent());
  const auto request = request_times_.find(id);
  return request != request_times_.end() ? std::max(lost_at, request->second) : lost_at;
}

Instant SummaryOverlay::request_lost_records() {
  const Instant now = context_.clock.get_time();
  std::vector<std::tuple<Instant, RecordId, NodeId>> due_lags;
  Instant deadline = kNever;
  for (const auto& [peer_id, link] : links_) {
    for (const auto& [id, listed_at] : link.get_lags()) {
      const Instant request_at = compute_request_time(link, id, listed_at);
      if (request_at <= now) due_lags.emplace_back(listed_at, id, peer_id);
      deadline = std::min(deadline, request_at);
    }
  }
  // A stolen pump that lists a record again and again thus takes turns with the others.
  std::ranges::sort(due_lags);
  for (const auto& [listed_at, id, peer_id] : due_lags) {
    if (now < request_times_[id]) continue;
    SummaryLink& link = links_.at(peer_id);
    request_times_[id] = now + 2 * link.get_transit_time(id.is_urgent());
    link.request_record(id);
  }
  return deadline;
}

void SummaryOverlay::choose_source(NodeId pump_id) {
  Subscription& subscription = store_.subscriptions[pump_id];
  const NodeId previous_id = std::exchange(subscription.source_id, kNoNode);
  int best_score = INT_MAX;
  for (const auto& [peer_id, link] : links_) {
    const auto distance = link.find_distance(pump_id);
    if (!distance) continue;
    const int score = *distance - (peer_id == previous_id ? *distance / 32 + kSourceHysteresis : 0);
    if (score >= best_score) continue;
    best_score = score;
    subscription.source_id = peer_id;
    subscription.distance = *distance;
  }
  // The results of a rotation follow the revocation of a pump at once.
  const bool has_lost_source = previous_id != kNoNode && !links_.contains(previous_id);
  for (const NodeId id : {previous_id, subscription.source_id}) {
    if (previous_id != subscription.source_id && links_.contains(id))
      links_.at(id).schedule_subscription(pump_id, has_lost_source);
  }
  if (subscription.source_id == kNoNode) store_.subscriptions.erase(pump_id);
}

void SummaryOverlay::choose_sources() {
  for (const auto& [id, introduction] : store_.introductions) {
    if (id != context_.identity.get_id()) store_.subscriptions.try_emplace(id);
  }
  std::erase_if(store_.subscriptions,
                [this](const auto& entry) { return context_.is_either_revoked(entry.first); });
  for (auto entry = store_.subscriptions.begin(); entry != store_.subscriptions.end();)
    choose_source((entry++)->first);
  for (auto& [peer_id, link] : links_) link.refresh_distances();
}

void SummaryOverlay::handle_fragment(SummaryLink& link, const SummaryFragment& fragment) {
  const auto bytes = link.add_fragment(fragment);
  if (!bytes) return;
  const NodeId pump_id = fragment.id.pump_id;
  const VerificationKey& key = store_.introductions.at(pump_id).verification_key;
  // One of this pump is of an earlier boot, whose versions this one must pass.
  const bool is_own = pump_id == context_.identity.get_id();
  if (fragment.id.kind == RecordKind::kStatement) {
    Reader reader(*bytes);
    SignedStatement statement{.pump_id = pump_id,
                              .version = fragment.version,
                              .digest = reader.read_array<StateDigest>()};
    const ByteView rest = reader.read_remaining();
    statement.bytes.assign(rest.begin(), rest.end());
    if (!verify_statement(context_.crypto, key, statement)) return;
    if (!is_own) store_statement(statement, link.get_peer_id());
    return listener_.handle_statement(statement);
  }
  const auto summary = parse_summary(pump_id, fragment.version, *bytes);
  if (!summary || !verify_summary(context_.crypto, key, *summary)) return;
  if (!is_own) store_summary(*summary, link.get_peer_id());
  listener_.handle_summary(*summary);
}

void SummaryOverlay::store_summary(SignedSummary summary, NodeId source) {
  const NodeId pump_id = summary.summary.pump_id;
  store_record({pump_id, RecordKind::kSummary}, {summary.summary.version, summary.bytes}, source);
  pumps_[pump_id].summary = std::move(summary);
}

void SummaryOverlay::store_statement(const SignedStatement& statement, NodeId source) {
  ByteVector bytes(statement.digest.begin(), statement.digest.end());
  bytes.insert(bytes.end(), statement.bytes.begin(), statement.bytes.end());
  store_record({statement.pump_id, RecordKind::kStatement}, {statement.version, std::move(bytes)},
               source);
}

void SummaryOverlay::store_record(RecordId id, OverlayRecord record, NodeId source) {
  Pump& pump = pumps_[id.pump_id];
  pump.source_id = source;
  direct_links_.handle_record(id.pump_id, source);
  if (source != kNoNode && !store_.subscriptions.contains(id.pump_id)) choose_source(id.pump_id);
  const Duration interval =
      static_cast<int>(store_.introductions.size()) * kPublishIntervalPerPump / 2;
  const Instant now = context_.clock.get_time();
  Instant& full_at = pump.bucket_full_at.at(to_underlying(id.kind));
  // A record that replaces a waiting one takes its token.
  if (store_.records[id].forward_at <= now) full_at = std::max(full_at, now) + interval;
  record.forward_at = full_at - kForwardBurstCount * interval;
  request_times_.erase(id);
  store_.records[id] = std::move(record);
  for (auto& [peer_id, link] : links_) link.schedule_record(id);
  if (source == kNoNode && id.is_urgent() && store_.is_small_farm()) {
    // The route is shorter than a path through other pumps, and no stolen one is on it.
    for (const NodeId peer_id : context_.network.list_reachable_pumps()) {
      if (store_.introductions.contains(peer_id)) get_or_create_link(peer_id).send_record_once(id);
    }
  }
  run_at_ = {};
}

void SummaryOverlay::require_attachments(NodeId pump_id, std::span<const AttachmentId> ids) {
  Pump& pump = pumps_[pump_id];
  pump.attachment_ids.assign(ids.begin(), ids.end());
  for (const AttachmentId& id : ids) attachments_.require_content(id, pump.source_id);
  run_at_ = {};
}

void SummaryOverlay::handle_state_change() {
  const auto is_revoked = [this](const auto& entry) {
    return entry.first != context_.identity.get_id() && context_.is_either_revoked(entry.first);
  };
  std::erase_if(links_, is_revoked);
  std::erase_if(pumps_, is_revoked);
  std::erase_if(store_.introductions, is_revoked);
  std::erase_if(store_.records, [this](const auto& entry) {
    return !store_.introductions.contains(entry.first.pump_id);
  });
  for (auto& [peer_id, link] : links_) link.handle_state_change();
  choose_sources();
  run_at_ = {};
}

void SummaryOverlay::wake_paths(std::span<const NodeId> pump_ids) {
  for (auto& [peer_id, link] : links_) link.wake_path(pump_ids);
  run_at_ = {};
}

std::map<NodeId, LinkRole> SummaryOverlay::choose_links() {
  std::map<NodeId, std::uint32_t> costs;
  for (const NodeId id : context_.network.list_reachable_pumps()) {
    if (!context_.is_either_revoked(id)) costs[id] = 4 * context_.network.get_route_cost(id);
  }
  std::map<NodeId, LinkRole> roles;
  for (const auto& [id, link] : links_) {
    if (link.get_own_role() != LinkRole::kRegular || !link.is_alive()) continue;
    if (const auto cost = costs.find(id); cost != costs.end()) {
      cost->second -= cost->second / 4;  // A new link starts with a list of all versions.
    } else {
      roles[id] = LinkRole::kRegular;  // Its timeout shows whether the pump has failed.
    }
  }
  std::vector<NodeId> candidates;
  candidates.reserve(costs.size());
  for (const auto& [id, cost] : costs) candidates.push_back(id);
  std::ranges::stable_sort(candidates, {}, [&costs](NodeId id) { return costs.at(id); });

  std::size_t parent_count = 0;
  std::size_t nearest_count = 0;
  for (const NodeId id : candidates) {
    const bool is_parent = id < context_.identity.get_id() && parent_count < kParentCount;
    if (!is_parent && nearest_count >= kNearestLinkCount) continue;
    roles[id] = LinkRole::kRegular;
    // The route to a dead pump can linger, and an insider can invent one.
    if (get_or_create_link(id).has_failed()) continue;
    parent_count += is_parent ? 1 : 0;
    ++nearest_count;
  }

  for (const NodeId id : direct_links_.update_links(store_.records.size())) {
    context_.network.require_route(id);
    roles.try_emplace(id, LinkRole::kRepair);
  }
  return roles;
}

void SummaryOverlay::maintain_links() {
  const Instant now = context_.clock.get_time();
  for (auto& [id, link] : links_) {
    if (link.take_loss()) listener_.handle_link_loss(id);
  }
  std::map<NodeId, LinkRole> roles = choose_links();
  for (const auto& [id, role] : roles) get_or_create_link(id);
  for (auto& [id, link] : links_) link.set_own_role(roles[id]);
  std::erase_if(links_, [this](const auto& entry) {
    // A new link would delay an urgent record by its key agreement.
    return entry.second.is_unused() &&
           !(store_.is_small_farm() && store_.introductions.contains(entry.first));
  });
  choose_sources();
  std::erase_if(request_times_, [now](const auto& entry) { return entry.second <= now; });

  std::set<AttachmentId> attachment_ids;
  for (const auto& [id, pump] : pumps_)
    attachment_ids.insert(pump.attachment_ids.begin(), pump.attachment_ids.end());
  attachments_.retain_only(attachment_ids);
}

void SummaryOverlay::run_timers() {
  const Instant now = context_.clock.get_time();
  if (now >= maintain_at_) {
    maintain_at_ = now + kSummaryInterval;
    maintain_links();
  } else if (now < run_at_) {
    return;
  }
  run_at_ = request_lost_records();
  for (auto& [id, link] : links_) run_at_ = std::min(run_at_, link.run_timers());
  run_at_ = std::min(run_at_, attachments_.run_timers());

  // One segment for each link in turn, so that commands and replies find room too.
  auto link = links_.upper_bound(last_link_id_);
  for (std::size_t count = 0; count < links_.size(); ++count, ++link) {
    if (link == links_.end()) link = links_.begin();
    if (!link->second.has_queued_segment()) continue;
    run_at_ = std::min(run_at_, now);
    if (!context_.network.has_segment_capacity()) break;
    link->second.send_queued_segment();
    last_link_id_ = link->first;
  }
  run_at_ = std::max(run_at_, now + context_.network.get_frame_time());
}

Instant SummaryOverlay::get_deadline() const {
  return links_.empty() ? kNever : std::min(maintain_at_, run_at_);
}

}  // namespace fieldmesh
