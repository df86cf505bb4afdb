#include "pump/summary_link.h"

#include <utility>

namespace fieldmesh {
namespace {

/// Bounds the queue while the mesh takes no segment. Timeouts repeat what is dropped.
constexpr std::size_t kMaxLinkQueueSize = 2 * kMaxPumpCount + 32;
/// With shorter links, the paths of a flood would keep a large part of the mesh awake, for little
/// gain.
constexpr std::uint32_t kMinWokenRouteCost = 16;
/// A link of this route cost has twice the weight of its hops.
constexpr std::uint32_t kDoubleWeightRouteCost = 64;
/// Each pump on a path checks the signature, and paces its link.
constexpr std::uint32_t kPumpWeight = 4;
/// A reverse path has no alternate next hops, and its length is unknown.
constexpr std::uint32_t kReversePathWeight = 1024;
constexpr Duration kMinOfferDelay = 100ms;

}  // namespace

SummaryLink::SummaryLink(const TransportContext& context, const KnownPumps& pumps,
                         const Subscriptions& subscriptions, NodeId peer_id)
    : context_(context),
      pumps_(pumps),
      subscriptions_(subscriptions),
      peer_id_(peer_id),
      link_id_(static_cast<std::uint32_t>(context.generate_u64())),
      route_cost_(context.network.get_route_cost(peer_id)),
      created_at_(context.clock.get_time()) {}

void SummaryLink::set_selected(bool is_selected) {
  if (std::exchange(is_selected_, is_selected) == is_selected) return;
  list_at_ = {};
  if (is_selected && !is_selected_by_peer_ && is_alive()) restart_link();
}

bool SummaryLink::has_failed() const {
  return !is_alive() && get_time() > created_at_ + get_timeout(3);
}

bool SummaryLink::is_unused() const {
  return !is_active() && queue_.empty() && !is_alive() && get_time() > created_at_ + kLinkTimeout;
}

bool SummaryLink::take_loss() {
  if (!heard_at_ || is_alive() || (!is_selected_ && !is_selected_by_peer_)) return false;
  return !std::exchange(is_loss_reported_, true);
}

Duration SummaryLink::estimate_round_trip() const {
  Duration round_trip = context_.network.estimate_round_trip(peer_id_);
  if (context_.network.get_route_cost(peer_id_) == 0) {
    // The peer is farther than the pumps to which there are routes.
    for (const NodeId id : context_.network.list_reachable_pumps())
      round_trip = std::max(round_trip, context_.network.estimate_round_trip(id));
  }
  return round_trip;
}

Duration SummaryLink::get_timeout(unsigned attempt_count) const {
  return estimate_round_trip() +
         compute_backoff(kMinSummaryTimeout, attempt_count, kMaxSummaryTimeout);
}

Duration SummaryLink::get_list_delay(bool is_urgent) const {
  const int pump_count = is_urgent ? 0 : static_cast<int>(pumps_.size());
  return std::max(
      {kMinVersionListDelay, pump_count * kVersionListDelayPerPump, estimate_round_trip() / 2});
}

Duration SummaryLink::get_push_timeout(const KnownPump& pump, unsigned attempt_count) const {
  // The estimate of the round trip is for a busy path whose relays sleep.
  return get_list_delay(pump.is_urgent()) +
         (pump.is_urgent() && attempt_count == 0 ? get_timeout(1) / 2 : get_timeout(attempt_count));
}

std::uint32_t SummaryLink::get_weight() const {
  if (route_cost_ == 0) return kReversePathWeight;
  return kPumpWeight + route_cost_ + route_cost_ * route_cost_ / kDoubleWeightRouteCost;
}

OverlayDistance SummaryLink::compute_offered_distance(NodeId pump_id) const {
  std::uint32_t distance = 0;
  if (pump_id != context_.identity.get_id()) {
    const auto subscription = subscriptions_.find(pump_id);
    if (subscription == subscriptions_.end() || subscription->second.source_id == peer_id_)
      return kMaxOverlayDistance;
    distance = subscription->second.distance;
  }
  return static_cast<OverlayDistance>(
      std::min<std::uint32_t>(distance + get_weight(), kMaxOverlayDistance));
}

const VersionEntry& SummaryLink::get_peer_entry(NodeId pump_id) const {
  static constexpr VersionEntry kNoEntry;
  const auto entry = peer_entries_.find(pump_id);
  return entry != peer_entries_.end() ? entry->second : kNoEntry;
}

std::optional<OverlayDistance> SummaryLink::find_distance(NodeId pump_id) const {
  const VersionEntry& entry = get_peer_entry(pump_id);
  if (!is_active() || !is_alive() || entry.version == 0 || entry.is_subscribed) return std::nullopt;
  return entry.distance;
}

bool SummaryLink::is_pushed(NodeId pump_id) const {
  const VersionEntry& entry = get_peer_entry(pump_id);
  if (entry.is_subscribed || entry.is_requested ||
      (is_flooding() && pumps_.at(pump_id).is_urgent()))
    return true;
  // An offer and a subscription at each link would add two trips to a first summary. So
  // it follows the subscriptions to the pump that it has come from.
  const auto subscription = subscriptions_.find(pump_id);
  return entry.version == 0 && subscription != subscriptions_.end() &&
         get_peer_entry(subscription->second.source_id).is_subscribed;
}

bool SummaryLink::prepare_codec() {
  if (const auto peer = pumps_.find(peer_id_); !codec_ && peer != pumps_.end()) {
    codec_ = SummaryCodec::create_codec(context_.crypto, context_.identity,
                                        peer->second.introduction.certificate);
  }
  return codec_.has_value();
}

std::optional<LinkMessage> SummaryLink::open_message(ByteView segment) {
  if (!prepare_codec()) {
    queue_introduction(context_.identity.get_id(), /*is_request=*/true);
    return std::nullopt;
  }
  auto message = codec_->open_message(segment);
  if (!message) return std::nullopt;
  const bool was_active = is_active() && is_alive();
  heard_at_ = get_time();
  is_loss_reported_ = false;
  contact_attempt_count_ = 0;
  const auto* list = std::get_if<VersionList>(&message->body);
  if (list != nullptr) is_selected_by_peer_ = list->is_selected;
  if (std::exchange(peer_link_id_, message->link_id) != message->link_id) {
    peer_entries_.clear();
    restart_link();
  } else if (!was_active && is_active()) {
    restart_link();
  }
  if (list == nullptr) return message;
  for (const VersionEntry& entry : list->entries) handle_entry(entry);
  return message;
}

void SummaryLink::handle_entry(const VersionEntry& entry) {
  const bool is_known = pumps_.contains(entry.pump_id);
  if (!is_known && !peer_entries_.contains(entry.pump_id) &&
      peer_entries_.size() >= 2 * kMaxPumpCount)
    return;
  const bool was_pushed = is_known && is_pushed(entry.pump_id);
  VersionEntry& stored = peer_entries_[entry.pump_id];
  const SummaryVersion version = std::max(stored.version, entry.version);
  stored = entry;
  stored.version = version;
  if (entry.is_overdue) schedule_entry(entry.pump_id, get_list_delay(/*is_urgent=*/true));
  if (is_known && !was_pushed && is_pushed(entry.pump_id)) start_push(entry.pump_id);
}

void SummaryLink::restart_link() {
  pushes_.clear();
  for (const auto& [pump_id, pump] : pumps_) {
    if (!pump.latest) continue;
    schedule_entry(pump_id, {});
    // The peer first lists what it has.
    pushes_[pump_id] = {get_time() + get_push_timeout(pump, 0)};
  }
  list_at_ = {};
}

std::optional<ByteVector> SummaryLink::add_fragment(const SummaryFragment& fragment) {
  const auto pump = pumps_.find(fragment.pump_id);
  if (pump == pumps_.end()) return std::nullopt;
  fragment_at_ = get_time();
  ++unacknowledged_fragment_count_;
  SummaryVersion& peer_version = peer_entries_[fragment.pump_id].version;
  peer_version = std::max(peer_version, fragment.version);
  if (fragment.version <= pump->second.get_version()) {
    schedule_entry(fragment.pump_id, get_list_delay(pump->second.is_urgent()));
    return std::nullopt;
  }
  Assembly& assembly = assemblies_[fragment.pump_id];
  if (fragment.version < assembly.version) return std::nullopt;
  if (fragment.version > assembly.version) assembly = {fragment.version};
  assembly.fragments[fragment.index].assign(fragment.content.begin(), fragment.content.end());
  if (assembly.fragments.size() < fragment.count) return std::nullopt;
  ByteVector bytes;
  for (const auto& [index, content] : assembly.fragments)
    bytes.insert(bytes.end(), content.begin(), content.end());
  assemblies_.erase(fragment.pump_id);
  return bytes;
}

void SummaryLink::handle_introduction(bool is_request) {
  if (is_request) {
    queue_introduction(context_.identity.get_id(), /*is_request=*/false);
  } else if (codec_) {
    return;
  }
  if (is_selected_) list_at_ = {};
}

VersionEntry& SummaryLink::schedule_entry(NodeId pump_id, Duration delay) {
  const bool opens_window = unacknowledged_fragment_count_ >= kLinkWindowSize / 2;
  list_at_ = std::min(list_at_, get_time() + (opens_window ? 0s : delay));
  return unlisted_entries_[pump_id];
}

void SummaryLink::schedule_summary(NodeId pump_id) {
  if (!is_active()) return;
  const KnownPump& pump = pumps_.at(pump_id);
  if (!listed_distances_.contains(pump_id)) {
    // The peer may be waiting for its first offer.
    schedule_entry(pump_id, std::max(kMinOfferDelay, estimate_round_trip() / 4));
  } else if (!is_pushed(pump_id) || get_peer_entry(pump_id).version >= pump.get_version()) {
    // Otherwise the summary itself tells the peer that this pump has it.
    schedule_entry(pump_id, get_list_delay(pump.is_urgent()));
  }
  start_push(pump_id);
}

void SummaryLink::start_push(NodeId pump_id) {
  const KnownPump& pump = pumps_.at(pump_id);
  Push& push = pushes_.try_emplace(pump_id, Push{kNever}).first->second;
  // A push that waits for its first attempt keeps its turn.
  if (std::exchange(push.attempt_count, 0) > 0) push.due_at = kNever;
  Instant due_at = std::max(get_time(), pump.forward_at);
  if (!is_pushed(pump_id)) {
    due_at += get_push_timeout(pump, 0);
  } else if (pump.is_urgent() && due_at == get_time() && push.sent_version != pump.get_version()) {
    due_at = {};  // Ahead of all others.
  }
  push.due_at = std::min(push.due_at, due_at);
}

void SummaryLink::schedule_subscription(NodeId pump_id) {
  const bool is_source = subscriptions_.at(pump_id).source_id == peer_id_;
  schedule_entry(pump_id, is_source ? 0s : get_list_delay(/*is_urgent=*/true));
}

void SummaryLink::request_summary(NodeId pump_id) {
  schedule_entry(pump_id, {}).is_requested = true;
}

void SummaryLink::refresh_distances() {
  if (const std::uint32_t cost = context_.network.get_route_cost(peer_id_)) route_cost_ = cost;
  std::erase_if(listed_distances_,
                [this](const auto& entry) { return !pumps_.contains(entry.first); });
  if (!is_active() || !is_alive()) return;
  for (const auto& [pump_id, listed] : listed_distances_) {
    // The threshold also ends the counting in a loop, which each further round changes less.
    if (std::abs(compute_offered_distance(pump_id) - listed) > listed / 8 + int{kPumpWeight})
      schedule_entry(pump_id, get_list_delay(/*is_urgent=*/false));
  }
}

void SummaryLink::expedite_retries() {
  contact_attempt_count_ = 0;
  if (!is_active()) return;
  if (!is_alive()) list_at_ = {};
  for (auto& [pump_id, push] : pushes_) {
    if (push.attempt_count <= 1) continue;
    push.due_at = get_time();
    push.attempt_count = 1;
  }
}

void SummaryLink::wake_path(std::span<const NodeId> pump_ids) {
  const auto is_subscribed = [this](NodeId id) { return get_peer_entry(id).is_subscribed; };
  const std::uint32_t cost = context_.network.get_route_cost(peer_id_);
  const bool is_useful = is_flooding() ? cost >= kMinWokenRouteCost
                                       : cost > 1 && std::ranges::any_of(pump_ids, is_subscribed);
  if (is_useful && is_active() && is_alive() && queue_.empty())
    queue_.push_back({.is_urgent = true});  // See Packet::wakes_path().
}

Instant SummaryLink::run_timers() {
  const Instant now = get_time();
  std::erase_if(pushes_, [this](const auto& entry) {
    const auto pump = pumps_.find(entry.first);
    return pump == pumps_.end() ||
           get_peer_entry(entry.first).version >= pump->second.get_version();
  });
  const bool may_push = is_alive() && is_active();
  const Instant overdue_at = may_push ? schedule_overdue_entries() : kNever;
  if (now >= list_at_) {
    if (prepare_codec()) {
      queue_version_lists();
    } else if (is_selected_) {
      queue_introduction(context_.identity.get_id(), /*is_request=*/true);
    }
    const Duration interval =
        is_alive() ? kLinkKeepaliveInterval : get_timeout(contact_attempt_count_++);
    list_at_ = is_active() ? now + interval : kNever;
  }
  return std::min({list_at_, overdue_at, may_push && queue_.empty() ? queue_next_push() : kNever});
}

Instant SummaryLink::schedule_overdue_entries() {
  const Instant now = get_time();
  Instant deadline = kNever;
  for (auto& [pump_id, push] : pushes_) {
    if (is_pushed(pump_id)) continue;
    if (now >= push.due_at) {
      const KnownPump& pump = pumps_.at(pump_id);
      schedule_entry(pump_id, get_list_delay(pump.is_urgent()) / 2).is_overdue = true;
      push.due_at = now + get_push_timeout(pump, ++push.attempt_count);
    }
    deadline = std::min(deadline, push.due_at);
  }
  return deadline;
}

bool SummaryLink::is_in_flight(NodeId pump_id, const Push& push) const {
  return push.sent_version > get_peer_entry(pump_id).version && is_pushed(pump_id);
}

Instant SummaryLink::queue_next_push() {
  std::size_t in_flight_count = 0;
  for (const auto& [pump_id, push] : pushes_)
    in_flight_count += is_in_flight(pump_id, push) ? push.sent_segment_count : 0;
  const auto get_due_time = [&](const auto& entry) {
    const auto& [pump_id, push] = entry;
    const bool fits_window =
        in_flight_count < kLinkWindowSize || push.skips_bucket() || is_in_flight(pump_id, push);
    return fits_window && is_pushed(pump_id) ? push.due_at : kNever;
  };
  const auto next = std::ranges::min_element(pushes_, {}, get_due_time);
  if (next == pushes_.end() || get_due_time(*next) == kNever) return kNever;
  auto& [pump_id, push] = *next;
  const Instant send_at = push.skips_bucket() ? urgent_at_ : std::max(push.due_at, get_send_time());
  if (send_at > get_time()) return send_at;
  const KnownPump& pump = pumps_.at(pump_id);
  const bool needs_introduction = get_peer_entry(pump_id).version == 0 && pump_id != peer_id_;
  if (needs_introduction) queue_introduction(pump_id, /*is_request=*/false);
  queue_summary(pump);
  push.sent_segment_count =
      SummaryFragment::count_fragments(pump.latest->bytes.size()) + (needs_introduction ? 1 : 0);
  urgent_at_ = get_time() + kUrgentSummaryFrameTimes * context_.network.get_frame_time();
  if (std::exchange(push.sent_version, pump.get_version()) == pump.get_version())
    consume_tokens(kRepairSegmentCount);
  push.due_at = get_time() + get_push_timeout(pump, push.attempt_count++);
  return get_time();
}

void SummaryLink::queue_introduction(NodeId pump_id, bool is_request) {
  // Any insider can cause the introductions of this pump.
  if (pump_id == context_.identity.get_id() && !is_alive()) {
    if (get_time() < introduce_at_) return;
    introduce_at_ = get_time() + kMinSummaryTimeout / 4;
  }
  PumpIntroduction introduction = pumps_.at(pump_id).introduction;
  introduction.is_request = is_request;
  queue_segment(encode_introduction(introduction));
}

void SummaryLink::queue_version_lists() {
  unacknowledged_fragment_count_ = 0;
  do {
    VersionList list{is_selected_};
    while (!unlisted_entries_.empty() && list.entries.size() < VersionList::kMaxCount) {
      const auto node = unlisted_entries_.extract(unlisted_entries_.begin());
      VersionEntry& entry = list.entries.emplace_back(node.mapped());
      entry.pump_id = node.key();
      entry.distance = compute_offered_distance(entry.pump_id);
      const auto subscription = subscriptions_.find(entry.pump_id);
      entry.is_subscribed =
          subscription != subscriptions_.end() && subscription->second.source_id == peer_id_;
      const auto pump = pumps_.find(entry.pump_id);
      if (pump == pumps_.end() || !pump->second.latest) continue;
      entry.version = pump->second.get_version();
      entry.is_urgent = pump->second.is_urgent();
      listed_distances_[entry.pump_id] = entry.distance;
    }
    queue_message(std::move(list));
  } while (!unlisted_entries_.empty());
}

void SummaryLink::queue_summary(const KnownPump& pump) {
  const ByteView bytes = pump.latest->bytes;
  SummaryFragment fragment{
      .pump_id = pump.latest->summary.pump_id,
      .version = pump.get_version(),
      .count = static_cast<std::uint8_t>(SummaryFragment::count_fragments(bytes.size()))};
  for (Reader reader(bytes); fragment.index < fragment.count; ++fragment.index) {
    fragment.content = reader.read_buffer<decltype(fragment.content)>();
    queue_message(fragment, pump.is_urgent());
  }
}

void SummaryLink::queue_message(LinkMessage::Body body, bool is_urgent) {
  if (prepare_codec()) queue_segment(codec_->seal_message({link_id_, std::move(body)}), is_urgent);
}

void SummaryLink::queue_segment(const Segment& segment, bool is_urgent) {
  if (queue_.size() >= kMaxLinkQueueSize) return;
  queue_.push_back({segment, is_urgent});
  consume_tokens(1);
}

void SummaryLink::consume_tokens(int count) {
  // Segments that do not wait for the bucket cannot hold the others up for long.
  const Instant now = get_time();
  bucket_full_at_ = std::min(std::max(bucket_full_at_, now) + count * get_segment_interval(),
                             now + 2 * kLinkBurstCount * get_segment_interval());
}

void SummaryLink::send_queued_segment() {
  Network& network = context_.network;
  const auto& [bytes, is_urgent] = queue_.front();
  const bool is_sent = is_urgent && network.get_route_cost(peer_id_) > 0
                           ? network.send_segment(peer_id_, bytes, SegmentPriority::kExpedited)
                           : network.send_to_pump(peer_id_, bytes);
  if (!is_sent && !is_alive())
    list_at_ = std::min(list_at_, get_time() + kMinSummaryTimeout);  // Nothing was transmitted.
  queue_.pop_front();
}

}  // namespace fieldmesh
