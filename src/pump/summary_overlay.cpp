#include "pump/summary_overlay.h"

#include <climits>
#include <utility>

namespace fieldmesh {
namespace {

constexpr std::size_t kParentCount = 2;
/// Shortcuts to the nearest pumps of any id.
constexpr std::size_t kNearestLinkCount = 2;
constexpr std::size_t kMaxDirectLinkCount = 4;
constexpr int kSourceHysteresis = 2;
/// An honest pump stays below half of the rate that this allows.
constexpr int kForwardBurstCount = 16;

}  // namespace

SummaryOverlay::SummaryOverlay(const TransportContext& context, const VerificationKey& own_key,
                               OverlayListener& listener)
    : context_(context), listener_(listener) {
  pumps_[context.identity.get_id()].introduction = {false, context.identity.certificate, own_key};
}

SummaryLink& SummaryOverlay::get_or_create_link(NodeId pump_id) {
  return links_.try_emplace(pump_id, context_, pumps_, subscriptions_, pump_id).first->second;
}

const SignedSummary* SummaryOverlay::find_summary(NodeId pump_id) const {
  const auto pump = pumps_.find(pump_id);
  return pump != pumps_.end() && pump->second.latest ? &*pump->second.latest : nullptr;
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
  if (!pumps_.contains(origin) && !links_.contains(origin) && links_.size() >= 2 * kMaxPumpCount)
    return;
  SummaryLink& link = get_or_create_link(origin);
  const auto message = link.open_message(segment);
  if (!message) return;
  if (const auto* fragment = std::get_if<SummaryFragment>(&message->body)) {
    handle_fragment(link, *fragment);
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
  if (!pumps_.contains(certificate.id)) {
    if (certificate.role != Role::kPump || context_.is_either_revoked(certificate.id) ||
        !verify_certificate(context_.crypto, context_.identity.root_key, certificate) ||
        !is_verification_key_of(introduction.verification_key, certificate.public_key))
      return;
    pumps_[certificate.id].introduction = introduction;
    listener_.handle_pump(certificate.id);
  }
  if (certificate.id == origin)
    get_or_create_link(origin).handle_introduction(introduction.is_request);
}

void SummaryOverlay::handle_entry(SummaryLink& link, const VersionEntry& entry) {
  if (context_.is_either_revoked(entry.pump_id)) return;
  const auto pump = pumps_.find(entry.pump_id);
  const bool is_later = entry.version > (pump != pumps_.end() ? pump->second.get_version() : 0);
  if (entry.pump_id == context_.identity.get_id()) {
    // It is of an earlier boot, whose versions this one must pass.
    if (is_later) link.request_summary(entry.pump_id);
    return;
  }
  choose_source(entry.pump_id);
  if (!subscriptions_.contains(entry.pump_id)) {
    if (is_later && entry.is_overdue) link.request_summary(entry.pump_id);
    return;
  }
  Subscription& subscription = subscriptions_.at(entry.pump_id);
  if (!is_later || !entry.is_overdue || subscription.source_id == link.get_peer_id()) return;
  const Instant now = context_.clock.get_time();
  if (!subscription.lagging_since) subscription.lagging_since = now;
  const bool is_probably_queued = !entry.is_urgent &&
                                  links_.at(subscription.source_id).is_delivering() &&
                                  now < *subscription.lagging_since + kMaxSubscriptionLag;
  if (is_probably_queued || now < subscription.request_at) return;
  subscription.request_at = now + link.get_timeout(0) / 2;
  link.request_summary(entry.pump_id);
}

void SummaryOverlay::choose_source(NodeId pump_id) {
  Subscription& subscription = subscriptions_[pump_id];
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
  for (const NodeId id : {previous_id, subscription.source_id}) {
    if (previous_id != subscription.source_id && links_.contains(id))
      links_.at(id).schedule_subscription(pump_id);
  }
  if (subscription.source_id == kNoNode) subscriptions_.erase(pump_id);
}

void SummaryOverlay::choose_sources() {
  for (const auto& [id, pump] : pumps_) {
    if (id != context_.identity.get_id()) subscriptions_.try_emplace(id);
  }
  std::erase_if(subscriptions_,
                [this](const auto& entry) { return context_.is_either_revoked(entry.first); });
  for (auto entry = subscriptions_.begin(); entry != subscriptions_.end();)
    choose_source((entry++)->first);
  for (auto& [peer_id, link] : links_) link.refresh_distances();
}

void SummaryOverlay::handle_fragment(SummaryLink& link, const SummaryFragment& fragment) {
  const auto bytes = link.add_fragment(fragment);
  auto summary = bytes ? parse_summary(fragment.pump_id, fragment.version, *bytes) : std::nullopt;
  if (!summary ||
      !verify_summary(context_.crypto, pumps_.at(fragment.pump_id).introduction.verification_key,
                      *summary))
    return;
  if (fragment.pump_id != context_.identity.get_id()) {
    // A first summary may come before its offer.
    if (!subscriptions_.contains(fragment.pump_id)) choose_source(fragment.pump_id);
    store_summary(*summary, link.get_peer_id());
  }
  listener_.handle_summary(*summary);
}

void SummaryOverlay::store_summary(SignedSummary summary, NodeId source) {
  const NodeId pump_id = summary.summary.pump_id;
  KnownPump& pump = pumps_.at(pump_id);
  const Duration interval = static_cast<int>(pumps_.size()) * kPublishIntervalPerPump / 2;
  const Instant now = context_.clock.get_time();
  Instant& full_at = buckets_[pump_id];
  // A summary that replaces a waiting one takes its token.
  if (pump.forward_at <= now) full_at = std::max(full_at, now) + interval;
  pump.forward_at = full_at - kForwardBurstCount * interval;
  for (const AttachmentId& id : summary.summary.list_attachments())
    attachments_.require_content(id, source);
  pump.latest = std::move(summary);
  if (subscriptions_.contains(pump_id)) subscriptions_.at(pump_id).lagging_since.reset();
  for (auto& [peer_id, link] : links_) link.schedule_summary(pump_id);
  run_at_ = {};
}

void SummaryOverlay::open_direct_link(NodeId pump_id) {
  const Instant now = context_.clock.get_time();
  if (direct_links_.contains(pump_id)) return;
  const std::vector<NodeId> ids = list_direct_links();
  if (ids.size() >= kMaxDirectLinkCount) {
    const NodeId oldest_id =
        std::ranges::min(ids, {}, [this](NodeId id) { return direct_links_.at(id); });
    if (now < direct_links_.at(oldest_id) + kDirectLinkTime) return;
    direct_links_.erase(oldest_id);
  }
  direct_links_[pump_id] = now;
}

std::vector<NodeId> SummaryOverlay::list_direct_links() const {
  std::vector<NodeId> ids;
  for (const auto& [id, opened_at] : direct_links_) {
    // A link that works has made up for something, so it stays.
    if (context_.clock.get_time() < opened_at + kDirectLinkTime ||
        (links_.contains(id) && links_.at(id).is_alive()))
      ids.push_back(id);
  }
  return ids;
}

void SummaryOverlay::handle_state_change() {
  const auto is_revoked = [this](const auto& entry) {
    return entry.first != context_.identity.get_id() && context_.is_either_revoked(entry.first);
  };
  std::erase_if(links_, is_revoked);
  std::erase_if(pumps_, is_revoked);
  std::erase_if(direct_links_, is_revoked);
  choose_sources();
  for (auto& [peer_id, link] : links_) link.expedite_retries();
  run_at_ = {};
}

void SummaryOverlay::wake_paths(std::span<const NodeId> pump_ids) {
  for (auto& [peer_id, link] : links_) link.wake_path(pump_ids);
  run_at_ = {};
}

std::set<NodeId> SummaryOverlay::choose_links() {
  const Instant now = context_.clock.get_time();
  std::map<NodeId, std::uint32_t> costs;
  for (const NodeId id : context_.network.list_reachable_pumps()) {
    if (!context_.is_either_revoked(id)) costs[id] = 4 * context_.network.get_route_cost(id);
  }
  std::set<NodeId> ids;
  for (const auto& [id, link] : links_) {
    if (!link.is_selected() || !link.is_alive()) continue;
    if (const auto cost = costs.find(id); cost != costs.end()) {
      cost->second -= cost->second / 4;  // A new link starts with a list of all versions.
    } else {
      ids.insert(id);  // Its timeout shows whether the pump has failed.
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
    ids.insert(id);
    // The route to a dead pump can linger, and an insider can invent one.
    if (get_or_create_link(id).has_failed()) continue;
    parent_count += is_parent ? 1 : 0;
    ++nearest_count;
  }

  std::erase_if(direct_links_,
                [now](const auto& entry) { return now >= entry.second + kDirectLinkInterval; });
  for (const NodeId id : list_direct_links()) {
    context_.network.require_route(id);
    ids.insert(id);
  }
  return ids;
}

void SummaryOverlay::maintain_links() {
  for (auto& [id, link] : links_) {
    if (link.take_loss()) listener_.handle_link_loss(id);
  }
  const std::set<NodeId> selected_ids = choose_links();
  for (const NodeId id : selected_ids) get_or_create_link(id);
  for (auto& [id, link] : links_) link.set_selected(selected_ids.contains(id));
  std::erase_if(links_, [](const auto& entry) { return entry.second.is_unused(); });
  choose_sources();

  std::set<AttachmentId> attachment_ids;
  for (const auto& [id, pump] : pumps_) {
    if (!pump.latest) continue;
    for (const AttachmentId& attachment : pump.latest->summary.list_attachments())
      attachment_ids.insert(attachment);
  }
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
  run_at_ = kNever;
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
