#include "core/link/channel_selector.h"

#include <utility>

namespace fieldmesh {
namespace {

/// A pump's radio limits its throughput, so the relays around it keep off the first data channels.
constexpr std::uint8_t kPumpChannelCount = 3;
constexpr std::array<std::uint8_t, 11> kDrawnChannels{4, 5, 6, 7, 9, 10, 11, 12, 13, 14, 15};
/// Two channels that are this far apart are never among the same 4 adjacent ones.
constexpr int kMinFallbackDistance = 4;
/// After a failure of a pump's first channel, this many unicasts start on its second.
constexpr std::uint8_t kPumpFallbackCount = 16;
/// How often each link tries kControlChannel again.
constexpr Duration kControlProbeInterval = 60s;
/// That interval without a sign of a jam. A few lost frames have usually moved the link, and the
/// visits of both its ends take 0.16 mA meanwhile.
constexpr Duration kQuietProbeInterval = 1s;
/// A jammed node searches after this many failures, because its neighbour may not know of the jam.
constexpr unsigned kJammedSearchFailureCount = 2;
/// Loss bursts and collisions make many links suspect for less than this. A search that succeeds
/// takes both ends off kControlChannel for a part of the time, which causes more failures.
constexpr Duration kSuspectSearchDelay = 3s;
constexpr unsigned kHandshakeSearchFailureCount = 4;
/// The failure excess grows only while over three quarters of the unicasts fail on a clear channel.
/// Collisions beside a busy pump stay below that.
constexpr int kContraryWeight = 3;
constexpr int kFailingExcess = 12;
/// An answer and then this long without a unicast end a loss burst, so two bursts do not add up.
constexpr Duration kExcessTimeout = 1s;

/// A link below kGoodSnrDb fails for seconds without interference, and the probes of a lost link
/// last for hours. Both search kAlternateControlChannel by themselves.
bool is_expected_to_answer(const Neighbor& neighbor) {
  return neighbor.quality.get_signal() >= kGoodSnrDb && neighbor.state != LinkState::kSilent;
}

/// Not inlined, because each copy of its 64-bit divisions takes space in the firmware.
[[gnu::noinline]] Duration get_visit_interval(const Environment& environment) {
  return environment.get_visit_interval();
}

}  // namespace

void ChannelSelector::choose_data_channels(const Neighbor& neighbor, TransmitRequest& request) {
  if (!neighbor.is_pump && !environment_.identity.is_pump()) return draw_data_channels(request);
  const NodeId pump_id = neighbor.is_pump ? neighbor.id : environment_.own_id;
  request.channel = static_cast<std::uint8_t>(1 + to_underlying(pump_id) % kPumpChannelCount);
  request.fallback_channel = request.channel + kAlternateControlChannel;
  if (pump_fallback_count_ == 0) return;
  --pump_fallback_count_;
  std::swap(request.channel, request.fallback_channel);
}

void ChannelSelector::draw_data_channels(TransmitRequest& request) {
  StaticVector<std::uint8_t, kDrawnChannels.size()> channels;
  for (const std::uint8_t channel : kDrawnChannels) {
    if (std::ranges::count(failed_channels_, channel) == 0) channels.push_back(channel);
  }
  std::size_t index = environment_.draw_index(channels.size());
  request.channel = channels[index];
  // The 6 or more channels span at least 5, so only one in their middle has no such partner.
  request.fallback_channel =
      request.channel > kAlternateControlChannel ? kDrawnChannels.front() : kDrawnChannels.back();
  for (std::size_t count = channels.size(); count > 0; --count) {
    index = (index + 1) % channels.size();
    if (std::abs(channels[index] - request.channel) < kMinFallbackDistance) continue;
    request.fallback_channel = channels[index];
    return;
  }
}

void ChannelSelector::choose_control_channel(const Neighbor& neighbor, bool is_awake,
                                             TransmitRequest& request) {
  if (const Instant now = environment_.get_time(); now >= probe_at_) {
    probe_at_ = now + (interference_level_ == InterferenceLevel::kNone ? kQuietProbeInterval
                                                                       : kControlProbeInterval);
    next_on_alternate_.clear();
  }
  request.prefers_alternate_control = next_on_alternate_.contains(neighbor.index);
  if (!try_start_search(neighbor, is_awake)) return;
  request.prefers_alternate_control = true;
  if (!request.start) return set_search_strobe(request);
  request.start->interval = environment_.get_sample_interval();
  request.max_attempt_count =
      static_cast<std::uint8_t>(get_visit_interval(environment_) / request.start->interval);
}

void ChannelSelector::set_search_strobe(TransmitRequest& request) const {
  request.strobe_duration =
      get_visit_interval(environment_) + environment_.settings.profile.get_visit_window();
  request.max_attempt_count = 1;
}

bool ChannelSelector::try_search_weak_link(TransmitRequest& request) {
  // The searches of the nodes around the layout would collide, because they cannot hear each other.
  if (!scheduler_.is_dense() ||
      !weak_link_search_budget_.try_consume_token(environment_.get_time()))
    return false;
  request.prefers_alternate_control = true;
  request.start.reset();
  set_search_strobe(request);
  return true;
}

void ChannelSelector::choose_beacon_channel(TransmitRequest& request) {
  if (!std::exchange(is_beacon_search_due_, false)) return;
  const Duration duration = kMaxVisitInterval + kMaxCountdown;
  if (request.start) request.start->anchor -= duration - request.strobe_duration;
  request.strobe_duration = duration;
  request.prefers_alternate_control = true;
}

bool ChannelSelector::is_control_channel_failing() const {
  return failure_excess_ == kFailingExcess &&
         environment_.get_time() >= failing_since_ + kSuspectSearchDelay;
}

bool ChannelSelector::try_request_beacon_search() {
  failure_excess_ = 0;
  // A busy neighbourhood gets slower if it uses both channels.
  if (is_beacon_search_due_ || !scheduler_.is_channel_clear() || scheduler_.is_dense())
    return false;
  is_beacon_search_due_ = beacon_search_budget_.try_consume_token(environment_.get_time());
  return is_beacon_search_due_;
}

void ChannelSelector::handle_state_change() {
  beacon_search_budget_ = {};
  weak_link_search_budget_ = {};
}

bool ChannelSelector::try_start_search(const Neighbor& neighbor, bool is_awake) {
  const Instant now = environment_.get_time();
  const unsigned failure_count = neighbor.quality.get_failure_count();
  // These failures are collisions, and each search would cause more of them.
  if (scheduler_.is_congested()) return false;
  // A search for a neighbour that is awake is one long strobe, during which the node is deaf.
  if (interference_level_ == InterferenceLevel::kNone && is_awake) return false;
  if (answered_on_alternate_.contains(neighbor.index)) {
    // Its visits may have become rare again.
    return failure_count % 4 == 3 && jammed_search_budget_.try_consume_token(now);
  }
  if (interference_level_ == InterferenceLevel::kLocal) {
    return failure_count >= kJammedSearchFailureCount && failure_count % 2 == 0 &&
           jammed_search_budget_.try_consume_token(now);
  }
  // Interference below the threshold of the energy measurement shows only in lasting failures.
  // Only a link with a session becomes suspect.
  const bool keeps_failing =
      neighbor.has_session() ? neighbor.quality.is_suspect() &&
                                   neighbor.quality.get_failure_duration() >= kSuspectSearchDelay
                             : failure_count >= kHandshakeSearchFailureCount;
  return keeps_failing && failure_count % 4 == 0 && suspect_search_budget_.try_consume_token(now);
}

void ChannelSelector::record_result(const Neighbor* neighbor, const TransmitResult& result) {
  interference_level_ = result.interference_level;
  if (result.failed_channel != kControlChannel) record_failed_channel(result.failed_channel);
  if (neighbor == nullptr || result.status == TransmitStatus::kCancelled) return;
  record_control_result(neighbor->index, result);
  if (!result.used_alternate_control && is_expected_to_answer(*neighbor)) count_failure(result);
}

void ChannelSelector::count_failure(const TransmitResult& result) {
  const Instant now = environment_.get_time();
  if (now >= excess_expires_at_) failure_excess_ = 0;
  excess_expires_at_ = result.answered_at ? now + kExcessTimeout : kNever;
  if (failure_excess_ == 0) failing_since_ = now;
  // Near known interference, the retries already alternate between the channels.
  const bool is_unexplained = result.status == TransmitStatus::kNoAcknowledgement &&
                              !result.answered_at && !result.was_channel_busy &&
                              interference_level_ == InterferenceLevel::kNone;
  failure_excess_ = static_cast<std::uint8_t>(
      std::clamp(failure_excess_ + (is_unexplained ? 1 : -kContraryWeight), 0, kFailingExcess));
}

void ChannelSelector::record_control_result(NeighborIndex index, const TransmitResult& result) {
  bool is_next_on_alternate = false;
  if (!result.answered_at) {
    // Elsewhere, the retries of each loss burst would make receivers visit often for nothing.
    is_next_on_alternate =
        !result.used_alternate_control &&
        (interference_level_ != InterferenceLevel::kNone || answered_on_alternate_.contains(index));
  } else if (result.used_alternate_control) {
    // The first such answer may only show that a loss burst has ended.
    is_next_on_alternate =
        answered_on_alternate_.contains(index) || interference_level_ != InterferenceLevel::kNone;
    answered_on_alternate_.insert(index);
  } else {
    answered_on_alternate_.erase(index);
  }
  next_on_alternate_.erase(index);
  if (is_next_on_alternate) next_on_alternate_.insert(index);
}

void ChannelSelector::record_failed_channel(std::uint8_t channel) {
  if (channel <= kPumpChannelCount) {
    pump_fallback_count_ = kPumpFallbackCount;
  } else if (std::ranges::count(failed_channels_, channel) == 0) {
    failed_channels_.push_back_evicting(channel);
  }
}

}  // namespace fieldmesh
