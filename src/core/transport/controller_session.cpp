#include "core/transport/controller_session.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "core/transport/stream_clock.h"

namespace fieldmesh {
namespace {

constexpr unsigned kIdleHelloTimeoutCount = 3;
constexpr unsigned kRepliesPerHello = 3;
constexpr int kFirstPromotionFactor = 2;
constexpr unsigned kPromptPromotionCount = 3;
/// Bounds the estimate of a round of handshakes. A longer round ends during the backoff.
constexpr int kMaxRoundTimeouts = 3;
/// Enough for a reject, a handshake and a stream request.
constexpr Duration kExpediteTime = 6s;

/// Assumes a field that is filled in every direction.
std::int64_t estimate_nearer_count(const TransportContext& context) {
  const std::int64_t cost = context.network.get_route_cost(context.pump_id);
  return kControllersPerSquaredCost * cost * cost;
}

/// In this time the pump can receive one segment from each controller that may be nearer to it.
Duration estimate_round_time(const TransportContext& context) {
  return context.network.get_segment_interval() * estimate_nearer_count(context);
}

}  // namespace

Duration get_spread_interval(const TransportContext& context) {
  // A long route spreads the arrivals by itself.
  const Duration transit_time = context.network.estimate_round_trip(context.pump_id);
  const Duration spread =
      std::min(kHelloInterval * estimate_nearer_count(context), kMaxHelloSpread);
  return std::max(spread - transit_time, Duration{});
}

void ControllerSession::record_state() {
  reset_retry_priority();  // A partition or a thief may have used up the promotions.
  state_prefixes_.push_back_evicting(
      take_prefix<Bytes<4>>(context_.revocations.get_state().digest));
}

void ControllerSession::close_session() {
  keys_.reset();
  hello_deadline_ = earliest_hello_;
}

void ControllerSession::reset_session() {
  initiator_.reset();
  demand_ = Demand::kNone;
  pump_epoch_ = {};
  origin_bound_ = {};
  earliest_hello_ = {};
  close_session();
}

void ControllerSession::schedule_hello() {
  // The outage has probably lost what was in flight, so the next retry is not discardable.
  reset_retry_priority();
  last_normal_at_ = Instant{-kMaxCongestedTimeout};
  if (is_open()) return;
  hello_timeout_count_ = 0;
  hello_deadline_ = initiator_ ? std::min(hello_deadline_, compute_hello_deadline())
                               : std::max(context_.clock.get_time(), earliest_hello_) +
                                     context_.generate_delay(get_spread_interval(context_));
}

void ControllerSession::expedite_hello() {
  if (is_open()) return;
  if (!initiator_) hello_deadline_ = earliest_hello_;
  if (demand_ != Demand::kNone) return;
  demand_ = Demand::kNew;
  // The hello in flight was discardable, unless the session is secondary.
  if (initiator_ && !context_.is_secondary)
    hello_deadline_ = std::min(hello_deadline_, last_sent_at_ + kMinHelloTimeout);
}

void ControllerSession::expedite_segments() {
  if (!is_expedited()) demand_ = Demand::kNone;  // The hello in flight may wait behind a backlog.
  expedited_until_ = context_.clock.get_time() + kExpediteTime;
  expedite_hello();
}

void ControllerSession::send_hello() {
  // The handshakes of idle controllers yield to messages. A secondary one cannot be repeated soon.
  if (!initiator_) last_normal_at_ = context_.clock.get_time();
  const bool is_required = context_.is_secondary ? !initiator_ : demand_ == Demand::kNew;
  const auto priority =
      is_required ? SegmentPriority::kNormal : choose_retry_priority(std::nullopt);
  if (demand_ == Demand::kNew) demand_ = Demand::kHelloSent;
  // The first retries of idle controllers are usually due to the other handshakes.
  if (hello_timeout_count_ >= (demand_ == Demand::kNone ? kIdleHelloTimeoutCount : 1))
    context_.network.report_timeout(context_.pump_id, hello_timeout_count_);
  if (!initiator_) initiator_.emplace(context_.crypto, context_.entropy, context_.identity);
  transmit_segment(initiator_->make_hello(context_.clock.get_time()), priority);
  reply_budget_ = kRepliesPerHello;
  hello_deadline_ = compute_hello_deadline();
  ++hello_timeout_count_;
}

std::optional<SessionOffer> ControllerSession::handle_reply(ByteView segment) {
  if (!initiator_ || reply_budget_ == 0) return std::nullopt;
  --reply_budget_;
  const auto result = initiator_->open_reply(segment, context_.pump_id);
  if (!result) return std::nullopt;

  demand_ = Demand::kNone;
  initiator_.reset();
  reset_retry_priority();
  hello_deadline_ = kNever;
  hello_timeout_count_ = 0;
  const Instant now = context_.clock.get_time();
  if (now > earliest_hello_ + kMaxSessionInterval) short_session_count_ = 0;
  earliest_hello_ =
      now + compute_backoff(kMinSessionInterval, short_session_count_++, kMaxSessionInterval);
  hello_sent_at_ = result->hello_sent_at;
  if (result->offer.is_congested ||
      now - hello_sent_at_ <= context_.network.estimate_round_trip(context_.pump_id)) {
    origin_bound_ =
        to_pump_time(to_unix_time(result->offer.time) - hello_sent_at_.time_since_epoch());
  }
  earliest_origin_ = to_pump_time(to_unix_time(result->offer.time) - now.time_since_epoch());
  keys_ = result->keys;
  pump_epoch_ = result->offer.epoch;
  pump_state_prefix_ = result->offer.state_prefix;
  next_counter_ = 1;
  sent_segments_ = {};
  return result->offer;
}

Duration ControllerSession::estimate_handshake_round_trip() const {
  // The answered hello may have waited out a fault, and the last one may still be in transit.
  const Instant now = context_.clock.get_time();
  const Duration limit = 2 * context_.network.estimate_round_trip(context_.pump_id);
  return std::max(now - last_sent_at_, std::min(now - hello_sent_at_, limit));
}

std::optional<PumpTime> ControllerSession::estimate_clock_origin(const SessionOffer& offer) const {
  // The pump read its clock between the hello that it has answered and now.
  const Duration round_trip = context_.clock.get_time() - hello_sent_at_;
  if (round_trip > kMaxClockRoundTrip) return std::nullopt;
  return to_pump_time(to_unix_time(offer.time) - hello_sent_at_.time_since_epoch() -
                      round_trip / 2);
}

void ControllerSession::handle_reject(ByteView segment) {
  const auto reject = parse_reject(segment);
  if (!is_open() || !reject) return;
  const SentSegment& sent = sent_segments_[reject->counter % sent_segments_.size()];
  if (*reject == sent.expected_reject && sent.is_rejectable) close_session();
}

void ControllerSession::ignore_earlier_rejects() {
  for (SentSegment& sent : sent_segments_) sent.is_rejectable = false;
}

void ControllerSession::ignore_last_reject() {
  sent_segments_[(next_counter_ - 1) % sent_segments_.size()].is_rejectable = false;
}

void ControllerSession::send_segment(SegmentType type, MessageId id, ByteView payload,
                                     SegmentPriority priority) {
  seal_and_send({.type = type}, id, payload, priority);
}

void ControllerSession::send_message(const OutboxMessage& message, bool is_fresh,
                                     SegmentPriority priority) {
  const bool is_valve = message.kind == MessageKind::kValve;
  const UpHeader header{.type = is_valve ? SegmentType::kUpValve : SegmentType::kUpApplication,
                        .send_time_bits = message.send_time.value_or(SendTime{}).low_bits,
                        .is_fresh = is_fresh};
  seal_and_send(header, message.id, message.payload, priority);
}

void ControllerSession::seal_and_send(UpHeader header, MessageId id, ByteView payload,
                                      SegmentPriority priority) {
  const StateDigest& digest = context_.revocations.get_state().digest;
  header.counter = static_cast<std::uint16_t>(next_counter_++);
  header.sequence_bits = truncate_sequence(id.sequence);
  header.battery_percent = battery_percent_;
  header.state_hint = digest[0];
  const Segment segment = seal_up_segment(context_.crypto, *keys_, header, {digest, id}, payload);
  transmit_segment(segment, priority);
  sent_segments_[header.counter % sent_segments_.size()] = {last_sent_at_, make_reject(segment),
                                                            true};
  if (header.counter == UINT16_MAX) close_session();
}

std::optional<Duration> ControllerSession::get_segment_age(std::uint32_t counter) const {
  const SentSegment& sent = sent_segments_[counter % sent_segments_.size()];
  if (sent.expected_reject.counter != counter) return std::nullopt;
  return context_.clock.get_time() - sent.sent_at;
}

bool ControllerSession::set_battery_percent(std::optional<std::uint8_t> percent) {
  const std::uint8_t level =
      percent ? std::min<std::uint8_t>(*percent, 100) : kUnknownBatteryPercent;
  return std::exchange(battery_percent_, level) != level;
}

SegmentPriority ControllerSession::choose_retry_priority(std::optional<Duration> round_trip) {
  // Lasting congestion must not discard every retry of a segment that was really lost. Without a
  // round trip, the estimate is that of a filled field, and far too long for a strip.
  const bool has_demand = is_open() || demand_ != Demand::kNone;
  const unsigned prompt_count = !round_trip && has_demand ? kPromptPromotionCount : 0;
  Duration interval = context_.get_max_timeout() * 3 / 2;
  if (promotion_count_ >= prompt_count) {
    const Duration estimate = round_trip.value_or(std::min(
        3 * estimate_round_time(context_) / 2, kMaxRoundTimeouts * context_.get_max_timeout()));
    interval =
        compute_backoff(kFirstPromotionFactor * std::max(context_.get_max_timeout(), estimate),
                        promotion_count_ - prompt_count, kMaxCongestedTimeout);
  }
  if (context_.clock.get_time() - last_normal_at_ < interval) return SegmentPriority::kDiscardable;
  ++promotion_count_;
  return SegmentPriority::kNormal;
}

Duration ControllerSession::get_max_hello_timeout() const {
  return std::max(context_.get_max_timeout(),
                  context_.estimate_loaded_round_trip(context_.pump_id));
}

Instant ControllerSession::compute_hello_deadline() const {
  const std::int64_t cost = context_.network.get_route_cost(context_.pump_id);
  const Duration timeout =
      std::max(kMinHelloTimeout + kHelloTimeoutPerCost * cost, context_.get_min_timeout());
  return context_.clock.get_time() + context_.add_jitter(compute_backoff(
                                         timeout, hello_timeout_count_, get_max_hello_timeout()));
}

void ControllerSession::transmit_segment(ByteView segment, SegmentPriority priority) {
  const SegmentType type = get_segment_type(segment);
  if (is_expedited() && type != SegmentType::kUpApplication && type != SegmentType::kUpValve)
    priority = SegmentPriority::kExpedited;
  // A refusal is handled like a loss, by the retransmission timers.
  std::ignore = context_.network.send_segment(context_.pump_id, segment, priority);
  last_sent_at_ = context_.clock.get_time();
  if (priority != SegmentPriority::kDiscardable) last_normal_at_ = last_sent_at_;
}

}  // namespace fieldmesh
