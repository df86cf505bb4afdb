#include "pump/summary_link.h"

#include <utility>

namespace fieldmesh {
namespace {

/// Bounds the queue while the mesh takes no segment. Timeouts repeat what is dropped.
constexpr std::size_t kMaxLinkQueueSize = 2 * kMaxPumpCount + 32;
/// With shorter links, the paths would keep a large part of the mesh awake, for little gain.
constexpr std::uint32_t kMinWokenRouteCost = 16;

}  // namespace

SummaryLink::SummaryLink(const TransportContext& context, const KnownPumps& pumps, NodeId peer_id)
    : context_(context),
      pumps_(pumps),
      peer_id_(peer_id),
      link_id_(static_cast<std::uint32_t>(context.generate_u64())),
      created_at_(context.clock.get_time()) {}

void SummaryLink::set_role(LinkRole role) {
  const LinkRole previous_role = std::exchange(role_, role);
  if (previous_role == role) return;
  list_at_ = {};
  if (previous_role == LinkRole::kBackup && role == LinkRole::kPrimary) expedite_first_pushes();
}

void SummaryLink::expedite_first_pushes() {
  for (auto& [pump_id, push] : pushes_) {
    const auto pump = pumps_.find(pump_id);
    if (push.attempt_count == 0 && pump != pumps_.end())
      push.due_at = std::min(push.due_at, std::max(get_time(), pump->second.forward_at));
  }
}

bool SummaryLink::has_failed() const {
  return !is_alive() && get_time() > created_at_ + get_timeout(3);
}

bool SummaryLink::is_unused() const {
  return !is_selected() && queue_.empty() && !is_alive() && get_time() > created_at_ + kLinkTimeout;
}

bool SummaryLink::take_loss() {
  if (!heard_at_ || is_alive() || (role_ == LinkRole::kNone && peer_role_ == LinkRole::kNone))
    return false;
  return !std::exchange(is_loss_reported_, true);
}

Duration SummaryLink::get_timeout(unsigned attempt_count) const {
  Duration round_trip = context_.network.estimate_round_trip(peer_id_);
  if (context_.network.get_route_cost(peer_id_) == 0) {
    // The peer is farther than the pumps to which there are routes.
    for (const NodeId id : context_.network.list_reachable_pumps())
      round_trip = std::max(round_trip, context_.network.estimate_round_trip(id));
  }
  return round_trip + compute_backoff(kMinSummaryTimeout, attempt_count, kMaxSummaryTimeout);
}

bool SummaryLink::takes_urgent_summaries() const {
  if (is_primary() || pumps_.size() <= kMaxFloodingPumpCount) return true;
  const Network& network = context_.network;
  const std::uint32_t cost = network.get_route_cost(peer_id_);
  return cost > 0 && std::ranges::count_if(network.list_reachable_pumps(), [&](NodeId id) {
                       return network.get_route_cost(id) < cost;
                     }) < kUrgentNeighborCount;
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
  const bool was_selected = is_selected() && is_alive();
  heard_at_ = get_time();
  is_loss_reported_ = false;
  contact_attempt_count_ = 0;
  const auto* list = std::get_if<VersionList>(&message->body);
  if (list != nullptr && std::exchange(peer_role_, list->role) == LinkRole::kBackup &&
      peer_role_ == LinkRole::kPrimary)
    expedite_first_pushes();
  if (std::exchange(peer_link_id_, message->link_id) != message->link_id) {
    peer_versions_.clear();
    restart_link();
  } else if (!was_selected && is_selected()) {
    restart_link();
  }
  if (list == nullptr) return message;
  for (const auto& [pump_id, version] : list->versions) {
    if (pumps_.contains(pump_id) || peer_versions_.size() < 2 * kMaxPumpCount)
      peer_versions_[pump_id] = std::max(peer_versions_[pump_id], version);
  }
  return message;
}

void SummaryLink::restart_link() {
  for (const auto& [pump_id, pump] : pumps_) {
    if (!pump.latest) continue;
    unlisted_ids_.insert(pump_id);
    // The peer first lists what it has.
    pushes_[pump_id] = {get_time() + context_.network.estimate_round_trip(peer_id_)};
  }
  list_at_ = {};
}

std::optional<ByteVector> SummaryLink::add_fragment(const SummaryFragment& fragment) {
  const auto pump = pumps_.find(fragment.pump_id);
  if (pump == pumps_.end()) return std::nullopt;
  SummaryVersion& peer_version = peer_versions_[fragment.pump_id];
  peer_version = std::max(peer_version, fragment.version);
  if (fragment.version <= pump->second.get_version()) {
    schedule_version(fragment.pump_id);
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
  if (role_ != LinkRole::kNone) list_at_ = {};
}

void SummaryLink::schedule_version(NodeId pump_id) {
  unlisted_ids_.insert(pump_id);
  const Duration delay = is_urgent(pumps_.at(pump_id)) ? kMinVersionListDelay : get_list_delay();
  list_at_ = std::min(list_at_, get_time() + delay);
}

void SummaryLink::schedule_summary(NodeId pump_id) {
  if (!is_selected()) return;
  const KnownPump& pump = pumps_.at(pump_id);
  const bool is_eager = is_primary() || is_urgent(pump);
  // The summary itself tells the peer that this pump has it.
  if (!is_eager || peer_versions_[pump_id] >= pump.get_version()) schedule_version(pump_id);
  const Instant due_at =
      std::max(get_time(), pump.forward_at) + (is_eager ? 0s : get_list_delay() + get_timeout(1));
  if (is_urgent(pump) && pump.forward_at <= get_time()) {
    pushes_[pump_id] = {};  // Ahead of all others.
    return;
  }
  Push& push = pushes_.try_emplace(pump_id, Push{due_at}).first->second;
  // A push that waits for its first attempt keeps its turn.
  push = {push.attempt_count == 0 ? std::min(push.due_at, due_at) : due_at};
}

void SummaryLink::expedite_retries() {
  contact_attempt_count_ = 0;
  if (!is_selected()) return;
  if (!is_alive()) list_at_ = {};
  for (auto& [pump_id, push] : pushes_) {
    if (push.attempt_count > 1) push = {get_time(), 1};
  }
}

void SummaryLink::wake_path() {
  if (is_selected() && is_alive() && takes_urgent_summaries() && queue_.empty() &&
      context_.network.get_route_cost(peer_id_) >= kMinWokenRouteCost)
    queue_.emplace_back();  // See Packet::wakes_path().
}

Instant SummaryLink::run_timers() {
  const Instant now = get_time();
  if (now >= list_at_ && !prepare_codec()) {
    if (role_ != LinkRole::kNone)
      queue_introduction(context_.identity.get_id(), /*is_request=*/true);
  } else if (now >= list_at_) {
    queue_version_lists();
  }
  if (now >= list_at_) {
    const Duration interval =
        is_alive() ? kLinkKeepaliveInterval : get_timeout(contact_attempt_count_++);
    list_at_ = is_selected() ? now + interval : kNever;
  }
  if (!is_alive() || !is_selected() || !queue_.empty()) return list_at_;
  return std::min(list_at_, queue_next_push());
}

Instant SummaryLink::queue_next_push() {
  std::erase_if(pushes_, [this](const auto& entry) {
    const auto pump = pumps_.find(entry.first);
    return pump == pumps_.end() || peer_versions_[entry.first] >= pump->second.get_version();
  });
  const auto next =
      std::ranges::min_element(pushes_, {}, [](const auto& entry) { return entry.second.due_at; });
  if (next == pushes_.end()) return kNever;
  auto& [pump_id, push] = *next;
  const Instant send_at = push.skips_bucket() ? urgent_at_ : std::max(push.due_at, get_send_time());
  if (send_at > get_time()) return send_at;
  if (peer_versions_[pump_id] == 0 && pump_id != peer_id_)
    queue_introduction(pump_id, /*is_request=*/false);
  queue_summary(pumps_.at(pump_id));
  urgent_at_ = get_time() + kUrgentSummaryFrameTimes * context_.network.get_frame_time();
  if (push.attempt_count > 0 || !(is_primary() || push.skips_bucket()))
    consume_tokens(kRepairSegmentCount);
  const Duration timeout = get_list_delay() + get_timeout(push.attempt_count);
  // The estimate of the round trip is for a busy path whose relays sleep.
  const bool is_prompt = push.attempt_count++ == 0 && is_urgent(pumps_.at(pump_id));
  push.due_at = get_time() + (is_prompt ? std::max(timeout / 4, 2 * kMinSummaryTimeout) : timeout);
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
  do {
    VersionList list{role_};
    while (!unlisted_ids_.empty() && list.versions.size() < VersionList::kMaxCount) {
      const auto pump = pumps_.find(unlisted_ids_.extract(unlisted_ids_.begin()).value());
      if (pump != pumps_.end()) list.versions.emplace_back(pump->first, pump->second.get_version());
    }
    queue_message(std::move(list));
  } while (!unlisted_ids_.empty());
}

void SummaryLink::queue_summary(const KnownPump& pump) {
  const ByteView bytes = pump.latest->bytes;
  SummaryFragment fragment{
      .pump_id = pump.latest->summary.pump_id,
      .version = pump.get_version(),
      .count = static_cast<std::uint8_t>(SummaryFragment::count_fragments(bytes.size()))};
  for (Reader reader(bytes); fragment.index < fragment.count; ++fragment.index) {
    fragment.content = reader.read_buffer<decltype(fragment.content)>();
    queue_message(fragment);
  }
}

void SummaryLink::queue_message(LinkMessage::Body body) {
  if (prepare_codec()) queue_segment(codec_->seal_message({link_id_, std::move(body)}));
}

void SummaryLink::queue_segment(const Segment& segment) {
  if (queue_.size() >= kMaxLinkQueueSize) return;
  queue_.push_back(segment);
  consume_tokens(1);
}

void SummaryLink::consume_tokens(int count) {
  // Segments that do not wait for the bucket cannot hold the others up for long.
  const Instant now = get_time();
  bucket_full_at_ = std::min(std::max(bucket_full_at_, now) + count * get_segment_interval(),
                             now + 2 * kLinkBurstCount * get_segment_interval());
}

void SummaryLink::send_queued_segment() {
  if (!context_.network.send_to_pump(peer_id_, queue_.front()) && !is_alive())
    list_at_ = std::min(list_at_, get_time() + kMinSummaryTimeout);  // Nothing was transmitted.
  queue_.pop_front();
}

}  // namespace fieldmesh
