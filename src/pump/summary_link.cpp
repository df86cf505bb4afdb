#include "pump/summary_link.h"

#include <utility>

namespace fieldmesh {
namespace {

/// Bounds the queue while the mesh takes no segment. Timeouts repeat what is dropped.
constexpr std::size_t kMaxLinkQueueSize = 2 * kMaxPumpCount + 32;
constexpr std::size_t kMaxPeerRecordCount = 2 * kMaxPumpCount * kRecordKinds.size();
/// A record passes few links of a small farm, so waking shorter ones would gain little.
constexpr std::uint32_t kMinSmallFarmWakeCost = 16;
/// A link of this route cost has twice the weight of its hops.
constexpr std::uint32_t kDoubleWeightRouteCost = 64;
/// Each pump on a path checks the signature, and paces its link.
constexpr std::uint32_t kPumpWeight = 4;
/// A reverse path has no alternate next hops, and its length is unknown. A direct link ends soon.
constexpr std::uint32_t kLastResortWeight = 1024;
constexpr Duration kMinOfferDelay = 100ms;
/// Network::estimate_round_trip() is for a busy path whose relays sleep. Urgent segments are
/// usually this many times as fast.
constexpr int kUrgentSpeedup = 4;
constexpr Duration kMinUrgentTransitTime = 200ms;

bool can_append(FragmentList fragments, ByteView record) {
  if (record.size() > SummaryFragment::kMaxContentBytes) return false;
  fragments.emplace_back().content.assign(record);
  return count_encoded_bytes(fragments) <= kMaxLinkBodyBytes;
}

}  // namespace

SummaryLink::SummaryLink(const TransportContext& context, const OverlayStore& store, NodeId peer_id)
    : context_(context),
      store_(store),
      peer_id_(peer_id),
      link_id_(static_cast<std::uint32_t>(context.generate_u64())),
      route_cost_(context.network.get_route_cost(peer_id)),
      selected_at_(context.clock.get_time()) {}

void SummaryLink::set_own_role(LinkRole role) {
  if (own_role_ == role) return;
  const LinkRole previous_role = get_role();
  own_role_ = role;
  if (is_alive()) list_at_ = {};
  if (previous_role != LinkRole::kNone) return;
  selected_at_ = get_time();
  if (is_alive()) restart_link();
}

bool SummaryLink::has_failed() const {
  return !is_alive() && get_time() > selected_at_ + get_timeout(3);
}

bool SummaryLink::is_unused() const {
  return !is_active() && queue_.empty() && !is_alive() && get_time() > selected_at_ + kLinkTimeout;
}

bool SummaryLink::take_loss() {
  if (!heard_at_ || is_alive() || std::max(own_role_, peer_role_) == LinkRole::kNone) return false;
  return !std::exchange(is_loss_reported_, true);
}

std::uint32_t SummaryLink::get_weight() const {
  if (route_cost_ == 0 || get_role() == LinkRole::kRepair) return kLastResortWeight;
  return kPumpWeight + route_cost_ + route_cost_ * route_cost_ / kDoubleWeightRouteCost;
}

OverlayDistance SummaryLink::compute_offered_distance(NodeId pump_id) const {
  std::uint32_t distance = 0;
  if (pump_id != context_.identity.get_id()) {
    const auto subscription = store_.subscriptions.find(pump_id);
    if (subscription == store_.subscriptions.end() || subscription->second.source_id == peer_id_)
      return kMaxOverlayDistance;
    distance = subscription->second.distance;
  }
  return static_cast<OverlayDistance>(
      std::min<std::uint32_t>(distance + get_weight(), kMaxOverlayDistance));
}

std::optional<OverlayDistance> SummaryLink::find_distance(NodeId pump_id) const {
  const auto pump = peer_pumps_.find(pump_id);
  if (!is_active() || !is_alive() || pump == peer_pumps_.end() || pump->second.is_subscribed)
    return std::nullopt;
  return pump->second.distance;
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

Duration SummaryLink::multiply_frame_time(int count_per_pump) const {
  return static_cast<int>(store_.introductions.size()) * count_per_pump *
         context_.network.get_frame_time();
}

Duration SummaryLink::get_list_delay(bool is_urgent, bool is_acknowledgement) const {
  const int frame_times = is_urgent ? kUrgentListFrameTimesPerPump : kListFrameTimesPerPump;
  const Duration delay =
      std::max({kMinVersionListDelay, estimate_round_trip() / (is_urgent ? kUrgentSpeedup : 2),
                multiply_frame_time(frame_times)});
  return std::min(is_urgent || is_acknowledgement ? delay : kOfferDelayFactor * delay,
                  kLinkKeepaliveInterval);
}

Duration SummaryLink::get_offer_timeout(RecordId id, const Offer& offer) const {
  const bool is_urgent = id.is_urgent();
  // The estimate of the round trip is for a busy path whose relays sleep.
  return get_list_delay(is_urgent, is_pushed(id, offer)) + (is_urgent && offer.attempt_count == 0
                                                                ? get_timeout(1) / 2
                                                                : get_timeout(offer.attempt_count));
}

SummaryVersion SummaryLink::get_peer_version(RecordId id) const {
  const auto record = peer_records_.find(id);
  return record != peer_records_.end() ? record->second.version : 0;
}

Duration SummaryLink::get_transit_time(bool is_urgent) const {
  return is_urgent ? kMinUrgentTransitTime + estimate_round_trip() / (2 * kUrgentSpeedup)
                   : get_list_delay(is_urgent, /*is_acknowledgement=*/true) + get_timeout(0);
}

Instant SummaryLink::compute_loss_time(RecordId id, Instant listed_at) const {
  const Duration max_queueing_time =
      id.is_urgent() ? multiply_frame_time(kUrgentSegmentFrameTimes) / 2 : kMaxRecordLag;
  // While other records arrive, it probably waits behind them.
  return std::clamp(fragment_at_, listed_at, listed_at + max_queueing_time) +
         get_transit_time(id.is_urgent());
}

bool SummaryLink::is_subscribed(NodeId pump_id) const {
  const auto pump = peer_pumps_.find(pump_id);
  return pump != peer_pumps_.end() && pump->second.is_subscribed;
}

bool SummaryLink::is_pushed(RecordId id, const Offer& offer) const {
  if (offer.is_requested || is_subscribed(id.pump_id)) return true;
  // An offer and a subscription at each link would add two trips to a first record. So it follows
  // the subscriptions to the pump that it has come from.
  const auto subscription = store_.subscriptions.find(id.pump_id);
  return !peer_pumps_.contains(id.pump_id) && subscription != store_.subscriptions.end() &&
         is_subscribed(subscription->second.source_id);
}

bool SummaryLink::prepare_codec() {
  const auto peer = store_.introductions.find(peer_id_);
  if (!codec_ && peer != store_.introductions.end()) {
    codec_ =
        SummaryCodec::create_codec(context_.crypto, context_.identity, peer->second.certificate);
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
  query_at_ = get_time() + kLinkQueryDelay;
  query_count_ = 0;
  const auto* list = std::get_if<VersionList>(&message->body);
  if (list != nullptr) peer_role_ = list->role;
  if (std::exchange(peer_link_id_, message->link_id) != message->link_id) {
    peer_pumps_.clear();
    peer_records_.clear();
    lags_.clear();
    restart_link();
  } else if (!was_active && is_active()) {
    restart_link();
  }
  if (std::holds_alternative<FragmentList>(message->body)) ++unacknowledged_segment_count_;
  if (list == nullptr) return message;
  if (list->is_query) {
    list_at_ = {};
    is_list_urgent_ |= was_active;
  }
  for (const VersionEntry& entry : list->entries) handle_entry(entry);
  return message;
}

SummaryLink::PeerRecord* SummaryLink::record_peer_version(RecordId id, SummaryVersion version) {
  if (!store_.introductions.contains(id.pump_id) && !peer_records_.contains(id) &&
      peer_records_.size() >= kMaxPeerRecordCount)
    return nullptr;
  PeerRecord& record = peer_records_[id];
  if (const auto offer = offers_.find(id); offer != offers_.end()) {
    const SummaryVersion sent_version = offer->second.sent_version;
    if (record.version < sent_version && sent_version <= version) acknowledged_at_ = get_time();
    if (version >= store_.get_version(id)) offers_.erase(offer);
  }
  record.version = std::max(record.version, version);
  return &record;
}

void SummaryLink::handle_entry(const VersionEntry& entry) {
  if (record_peer_version(entry.id, entry.version) == nullptr) return;
  const NodeId pump_id = entry.id.pump_id;
  std::vector<RecordId> listed_ids;
  for (const RecordKind kind : kRecordKinds) {
    const auto offer = offers_.find({pump_id, kind});
    if (offer != offers_.end() && !is_pushed(offer->first, offer->second))
      listed_ids.push_back(offer->first);
  }
  PeerPump& pump = peer_pumps_[pump_id];
  pump.is_subscribed = entry.is_subscribed;
  if (pump.distance || entry.version > 0) pump.distance = entry.distance;
  if (entry.is_overdue) schedule_version(entry.id, /*is_acknowledgement=*/true);
  if (entry.version > store_.get_version(entry.id) && !context_.is_either_revoked(pump_id))
    lags_.try_emplace(entry.id, get_time());
  if (entry.is_requested && offers_.contains(entry.id)) offers_.at(entry.id).is_requested = true;
  for (const RecordId id : listed_ids) {
    if (is_pushed(id, offers_.at(id))) start_offer(id);
  }
}

void SummaryLink::restart_link() {
  offers_.clear();
  if (!is_active()) return;
  list_at_ = {};
  for (const auto& [id, record] : store_.records) {
    schedule_entry(id, {});
    if (get_peer_version(id) >= record.version) continue;
    // The peer first lists what it has.
    Offer& offer = offers_[id];
    offer.due_at = get_time() + get_offer_timeout(id, offer);
  }
}

std::optional<ByteVector> SummaryLink::add_fragment(const SummaryFragment& fragment) {
  if (!store_.introductions.contains(fragment.id.pump_id)) return std::nullopt;
  fragment_at_ = get_time();
  // A first record may come before its offer.
  PeerPump& pump = peer_pumps_[fragment.id.pump_id];
  pump.distance = pump.distance.value_or(kMaxOverlayDistance);
  const auto offer = offers_.find(fragment.id);
  const bool has_crossed = offer != offers_.end() && offer->second.sent_version == fragment.version;
  PeerRecord& record = *record_peer_version(fragment.id, fragment.version);
  if (fragment.version <= store_.get_version(fragment.id)) {
    // Two copies that have crossed acknowledge each other.
    if (!has_crossed && is_active()) schedule_version(fragment.id, /*is_acknowledgement=*/true);
    return std::nullopt;
  }
  if (fragment.version < record.assembled_version) return std::nullopt;
  if (std::exchange(record.assembled_version, fragment.version) < fragment.version)
    record.fragments.clear();
  record.fragments[fragment.index] = fragment;
  const SummaryFragment& last = record.fragments.rbegin()->second;
  if (!last.is_last || record.fragments.size() <= last.index) return std::nullopt;
  ByteVector bytes;
  for (const auto& [index, part] : std::exchange(record.fragments, {}))
    bytes.insert(bytes.end(), part.content.begin(), part.content.end());
  return bytes;
}

void SummaryLink::handle_introduction(bool is_request) {
  if (is_request) {
    queue_introduction(context_.identity.get_id(), /*is_request=*/false);
  } else if (codec_) {
    return;
  }
  if (is_active()) list_at_ = {};
}

void SummaryLink::schedule_version(RecordId id, bool is_acknowledgement) {
  is_list_urgent_ |= id.is_urgent();
  schedule_entry(id, get_list_delay(id.is_urgent(), is_acknowledgement));
}

VersionEntry& SummaryLink::schedule_entry(RecordId id, Duration delay) {
  const bool opens_window = unacknowledged_segment_count_ >= kLinkWindowSize / 2;
  list_at_ = std::min(list_at_, get_time() + (opens_window ? 0s : delay));
  return unlisted_entries_[id];
}

void SummaryLink::schedule_record(RecordId id) {
  const OverlayRecord& record = store_.records.at(id);
  const bool was_received =
      peer_records_.contains(id) && peer_records_.at(id).assembled_version == record.version;
  if (get_peer_version(id) <= record.version) lags_.erase(id);
  if (!is_active() || !is_alive()) return;
  if (get_peer_version(id) < record.version) {
    start_offer(id);
  } else {
    offers_.erase(id);
  }
  if (!listed_distances_.contains(id.pump_id)) {
    // The peer may be waiting for its first offer.
    schedule_entry(id, std::max({kMinOfferDelay, estimate_round_trip() / kUrgentSpeedup,
                                 multiply_frame_time(kUrgentListFrameTimesPerPump)}));
  } else if (!offers_.contains(id) || !is_pushed(id, offers_.at(id))) {
    // Otherwise the record itself tells the peer that this pump has it.
    schedule_version(id, was_received);
  }
}

void SummaryLink::start_offer(RecordId id) {
  Offer& offer = offers_[id];
  // An offer that waits for its first attempt keeps its turn.
  if (std::exchange(offer.attempt_count, 0) > 0) offer.due_at = kNever;
  const Instant start = std::max(get_time(), store_.records.at(id).forward_at);
  offer.due_at =
      std::min(offer.due_at, is_pushed(id, offer) ? start : start + get_offer_timeout(id, offer));
}

void SummaryLink::request_record(RecordId id) {
  lags_.erase(id);
  is_list_urgent_ |= id.is_urgent();
  schedule_entry(id, {}).is_requested = true;
}

void SummaryLink::schedule_subscription(NodeId pump_id, bool is_urgent) {
  if (store_.subscriptions.at(pump_id).source_id != peer_id_) {
    // The new source should learn of the change first.
    schedule_entry({pump_id}, get_list_delay(/*is_urgent=*/false, /*is_acknowledgement=*/true));
    return;
  }
  const bool is_missing = std::ranges::any_of(kRecordKinds, [&](RecordKind kind) {
    return lags_.contains({pump_id, kind});
  });
  is_list_urgent_ |= is_urgent;
  schedule_entry({pump_id},
                 is_urgent || is_missing ? 0s : multiply_frame_time(kUrgentListFrameTimesPerPump));
}

void SummaryLink::refresh_distances() {
  if (const std::uint32_t cost = context_.network.get_route_cost(peer_id_)) route_cost_ = cost;
  if (!is_active() || !is_alive()) return;
  for (const auto& [pump_id, listed] : listed_distances_) {
    // The threshold also ends the counting in a loop, which each further round changes less.
    if (std::abs(compute_offered_distance(pump_id) - listed) > listed / 8 + int{kPumpWeight})
      schedule_entry({pump_id}, get_list_delay(/*is_urgent=*/false, /*is_acknowledgement=*/true));
  }
}

void SummaryLink::handle_state_change() {
  std::erase_if(offers_,
                [this](const auto& entry) { return !store_.records.contains(entry.first); });
  std::erase_if(
      lags_, [this](const auto& entry) { return context_.is_either_revoked(entry.first.pump_id); });
  std::erase_if(listed_distances_,
                [this](const auto& entry) { return !store_.introductions.contains(entry.first); });
  query_count_ = 0;
  if (!is_alive()) query_at_ = {};
  for (auto& [id, offer] : offers_) {
    if (offer.attempt_count <= 1) continue;
    offer.due_at = get_time();
    offer.attempt_count = 1;
  }
}

void SummaryLink::wake_path(std::span<const NodeId> pump_ids) {
  const std::uint32_t min_cost = store_.is_small_farm() ? kMinSmallFarmWakeCost : 2;
  const bool is_useful =
      context_.network.get_route_cost(peer_id_) >= min_cost &&
      std::ranges::any_of(pump_ids, std::bind_front(&SummaryLink::is_subscribed, this));
  if (is_useful && is_active() && is_alive() && woken_at_ <= get_time() - kPathWakeInterval / 2)
    queue_segment({}, /*is_urgent=*/true);  // See Packet::wakes_path().
}

Instant SummaryLink::run_timers() {
  if (!is_active()) offers_.clear();
  if (!is_alive()) return run_list_timers();
  const Instant overdue_at = schedule_overdue_entries();
  const Instant urgent_at = queue_.empty() ? queue_pushes(/*is_urgent=*/true) : kNever;
  const Instant list_at = run_list_timers();
  const Instant push_at = queue_.empty() ? queue_pushes(/*is_urgent=*/false) : kNever;
  return std::min({overdue_at, urgent_at, list_at, push_at});
}

Instant SummaryLink::run_list_timers() {
  const auto get_deadline = [this] { return std::min(list_at_, is_active() ? query_at_ : kNever); };
  const Instant now = get_time();
  if (now < get_deadline()) return get_deadline();
  const bool is_query = is_active() && now >= query_at_;
  if (is_query) query_at_ = now + get_timeout(is_alive() ? 3 : query_count_++);
  list_at_ = is_active() && is_alive() ? now + kLinkKeepaliveInterval : kNever;
  if (prepare_codec()) {
    queue_version_lists(is_query);
  } else if (is_active()) {
    queue_introduction(context_.identity.get_id(), /*is_request=*/true);
  }
  return get_deadline();
}

Instant SummaryLink::schedule_overdue_entries() {
  const Instant now = get_time();
  Instant deadline = kNever;
  for (auto& [id, offer] : offers_) {
    if (is_pushed(id, offer)) continue;
    if (now >= offer.due_at) {
      schedule_entry(id, get_list_delay(id.is_urgent(), /*is_acknowledgement=*/true) / 2)
          .is_overdue = true;
      ++offer.attempt_count;
      offer.due_at = now + get_offer_timeout(id, offer);
    }
    deadline = std::min(deadline, offer.due_at);
  }
  return deadline;
}

std::vector<std::pair<Instant, RecordId>> SummaryLink::list_pushes(bool is_urgent) const {
  const auto is_selected = [&](RecordId id, const Offer& offer) {
    return id.is_urgent() == is_urgent && is_pushed(id, offer);
  };
  const auto is_in_flight = [this](RecordId id, const Offer& offer) {
    return offer.sent_version > get_peer_version(id);
  };
  std::size_t in_flight_count = 0;
  for (const auto& [id, offer] : offers_) {
    if (is_selected(id, offer) && is_in_flight(id, offer))
      in_flight_count += offer.sent_segment_count;
  }
  const bool has_room =
      in_flight_count <
      std::clamp<std::size_t>(std::size_t{2} * route_cost_, kLinkWindowSize, kMaxLinkWindowSize);
  // While the peer acknowledges other records, a missing one is probably still queued on the path.
  const Instant stalled_at = acknowledged_at_ + get_timeout(0);
  std::vector<std::pair<Instant, RecordId>> pushes;
  for (const auto& [id, offer] : offers_) {
    if (!is_selected(id, offer) || !(has_room || is_in_flight(id, offer))) continue;
    const bool is_repeat = offer.attempt_count > 0 && !is_urgent;
    pushes.emplace_back(
        is_repeat ? std::clamp(stalled_at, offer.due_at, offer.due_at + kMaxSummaryTimeout)
                  : offer.due_at,
        id);
  }
  std::ranges::sort(pushes);
  return pushes;
}

Instant SummaryLink::queue_pushes(bool is_urgent) {
  const auto pushes = list_pushes(is_urgent);
  if (pushes.empty()) return kNever;
  const auto get_push_time = [&](const std::pair<Instant, RecordId>& push) {
    const bool skips_bucket = is_urgent && offers_.at(push.second).attempt_count == 0;
    return std::max(push.first, skips_bucket ? urgent_at_ : get_send_time());
  };
  const auto first = std::ranges::min_element(pushes, {}, get_push_time);
  if (get_push_time(*first) > get_time()) return get_push_time(*first);
  // Records that wait here can still share a segment, unlike those in the queue of a busy radio.
  if (is_urgent && context_.network.has_queued_segment(peer_id_))
    return get_time() + context_.network.get_frame_time();
  FragmentList fragments;
  add_record(first->second, fragments);
  for (const auto& [due_at, id] : pushes) {
    if (id != first->second && due_at <= get_time() &&
        can_append(fragments, store_.records.at(id).bytes))
      add_record(id, fragments);
  }
  queue_message(std::move(fragments), is_urgent);
  if (is_urgent)
    urgent_at_ = get_time() + kUrgentSegmentFrameTimes * context_.network.get_frame_time();
  return get_time();
}

void SummaryLink::add_record(RecordId id, FragmentList& fragments) {
  const OverlayRecord& record = store_.records.at(id);
  Offer& offer = offers_.at(id);
  const auto shows_pump = [&](RecordKind kind) {
    const auto other = offers_.find({id.pump_id, kind});
    return get_peer_version({id.pump_id, kind}) > 0 ||
           (offer.attempt_count == 0 && other != offers_.end() && other->second.sent_version > 0);
  };
  // A record that shares a segment adds nothing to the window.
  offer.sent_segment_count =
      fragments.empty() ? SummaryFragment::count_fragments(record.bytes.size()) : 0;
  if (id.pump_id != peer_id_ && id.pump_id != context_.identity.get_id() &&
      std::ranges::none_of(kRecordKinds, shows_pump)) {
    queue_introduction(id.pump_id, /*is_request=*/false, id.is_urgent());
    ++offer.sent_segment_count;
  }
  split_record(id, fragments);
  if (std::exchange(offer.sent_version, record.version) == record.version)
    consume_tokens(kRepairSegmentCount);
  offer.due_at = get_time() + get_offer_timeout(id, offer);
  ++offer.attempt_count;
}

void SummaryLink::split_record(RecordId id, FragmentList& fragments) {
  const OverlayRecord& record = store_.records.at(id);
  SummaryFragment fragment{id, record.version};
  for (Reader reader(record.bytes);; ++fragment.index) {
    fragment.content = reader.read_buffer<decltype(fragment.content)>();
    fragment.is_last = reader.get_remaining_size() == 0;
    if (fragment.is_last) break;
    queue_message(FragmentList{fragment}, id.is_urgent());
  }
  fragments.push_back(fragment);
}

void SummaryLink::send_record_once(RecordId id) {
  if (offers_.contains(id) && is_pushed(id, offers_.at(id))) return;
  FragmentList fragments;
  split_record(id, fragments);
  queue_message(std::move(fragments), /*is_urgent=*/true);
}

void SummaryLink::queue_introduction(NodeId pump_id, bool is_request, bool is_urgent) {
  // Any insider can cause the introductions of this pump.
  if (pump_id == context_.identity.get_id()) {
    if (get_time() < introduce_at_) return;
    introduce_at_ = get_time() + kMinSummaryTimeout / 4;
  }
  PumpIntroduction introduction = store_.introductions.at(pump_id);
  introduction.is_request = is_request;
  queue_segment(encode_introduction(introduction), is_urgent);
}

void SummaryLink::queue_version_lists(bool is_query) {
  unacknowledged_segment_count_ = 0;
  do {
    VersionList list{own_role_, std::exchange(is_query, false)};
    while (!unlisted_entries_.empty() && list.entries.size() < VersionList::kMaxCount) {
      const auto node = unlisted_entries_.extract(unlisted_entries_.begin());
      VersionEntry& entry = list.entries.emplace_back(node.mapped());
      entry.id = node.key();
      entry.distance = compute_offered_distance(entry.id.pump_id);
      const auto subscription = store_.subscriptions.find(entry.id.pump_id);
      entry.is_subscribed =
          subscription != store_.subscriptions.end() && subscription->second.source_id == peer_id_;
      const auto record = store_.records.find(entry.id);
      if (record == store_.records.end()) continue;
      entry.version = record->second.version;
      listed_distances_[entry.id.pump_id] = entry.distance;
    }
    // A query must pass the backlog that may have delayed the keepalives.
    const bool is_urgent = is_list_urgent_ || (list.is_query && is_alive());
    queue_message(std::move(list), is_urgent);
  } while (!unlisted_entries_.empty());
  is_list_urgent_ = false;
}

void SummaryLink::queue_message(LinkMessage::Body body, bool is_urgent) {
  if (prepare_codec()) queue_segment(codec_->seal_message({link_id_, std::move(body)}), is_urgent);
}

void SummaryLink::queue_segment(const Segment& segment, bool is_urgent) {
  if (queue_.size() >= kMaxLinkQueueSize) return;
  queue_.push_back({segment, is_urgent});
  if (is_urgent) woken_at_ = get_time();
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
    query_at_ = std::min(query_at_, get_time() + kMinSummaryTimeout);  // Nothing was transmitted.
  queue_.pop_front();
}

}  // namespace fieldmesh
