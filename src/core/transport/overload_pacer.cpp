#include "core/transport/overload_pacer.h"

#include <algorithm>
#include <utility>

#include "core/platform/radio.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kMinOfferCount = 3;
constexpr std::uint8_t kAveragedOfferCount = 16;
/// A slower client gets too few round trips to adapt its rate within a message's deadline.
constexpr Duration kMaxOfferInterval = 10s;
/// Beyond the receipt delay, a backlog of this age is reported to the pump.
constexpr Duration kMaxBacklogAge = 3s;
/// Beyond the receipt delay, a round trip of more than these has waited in a queue.
constexpr Duration kMaxQueueingDelay = 1500ms;
constexpr Duration kMaxDelayPerHop = 100ms;
/// A channel delay of this length shows that calls collide, even if this route has no queue.
constexpr Duration kMaxChannelDelay = 1500ms;
constexpr int kShareRate = 1000;
constexpr int kMinRate = kShareRate / 20;
/// The messages of one burst report the same queue.
constexpr Duration kMinDecreaseInterval = 2s;
/// The rate grows by one share in this time. It never exceeds one share, because a controller
/// beside its pump sees no queueing and would take all the airtime that the others leave.
constexpr Duration kIncreaseTime = 20s;
/// A burst needs only one call per hop, but a long pause after it would delay the next increase.
constexpr Duration kMaxBurstPause = 15s;

}  // namespace

bool OverloadPacer::is_delayed(std::size_t queued_count) const {
  const Duration backlog_age = (static_cast<std::int64_t>(queued_count) - 1) * offer_interval_;
  return is_frequent_sender() &&
         backlog_age > context_.network.get_receipt_delay() + kMaxBacklogAge;
}

void OverloadPacer::record_offer() {
  const Instant now = context_.clock.get_time();
  const Duration interval = now - std::exchange(offered_at_, now);
  if (offer_count_ > 0) offer_interval_ += (interval - offer_interval_) / offer_count_;
  if (offer_count_ < kAveragedOfferCount) ++offer_count_;
}

void OverloadPacer::record_send(bool has_more) {
  const auto share = find_share();
  if (!share) {
    send_at_ = {};
    return;
  }
  const Instant now = context_.clock.get_time();
  if (burst_count_ == 0) send_at_ = now;
  send_at_ += context_.add_jitter(*share) * kShareRate / rate_;
  // After a longer pause, a keepalive would cost almost as much airtime as the message.
  send_at_ = std::min(send_at_, now + kKeepaliveInterval);
  const bool continues_burst = has_more && send_at_ < now + kMaxBurstPause;
  burst_count_ = continues_burst ? (burst_count_ + 1U) % kMaxBurstFrameCount : 0;
}

void OverloadPacer::record_round_trip(std::optional<Duration> round_trip) {
  const Instant now = context_.clock.get_time();
  const Duration elapsed = std::min(now - std::exchange(adjusted_at_, now), kIncreaseTime);
  if (!find_share()) {
    rate_ = kInitialRate;
  } else if (round_trip && !is_queueing(*round_trip)) {
    const auto increase = static_cast<int>(kShareRate * elapsed / kIncreaseTime);
    rate_ = std::min(rate_ + increase, kShareRate);
  } else if (now >= decreased_at_ + kMinDecreaseInterval) {
    decreased_at_ = now;
    rate_ = std::clamp(rate_ / 2, kMinRate, kInitialRate);
  }
}

bool OverloadPacer::is_frequent_sender() const {
  return offer_count_ >= kMinOfferCount && offer_interval_ < kMaxOfferInterval;
}

std::optional<Duration> OverloadPacer::find_share() const {
  if (!is_frequent_sender()) return std::nullopt;
  return context_.network.find_overload_share(offer_interval_);
}

bool OverloadPacer::is_queueing(Duration round_trip) const {
  const Network& network = context_.network;
  const Duration path_delay = network.get_route_cost(context_.pump_id) * kMaxDelayPerHop;
  return round_trip > network.get_receipt_delay() + path_delay + kMaxQueueingDelay ||
         network.get_channel_delay() > kMaxChannelDelay;
}

}  // namespace fieldmesh
