#include "core/transport/send_window.h"

#include <algorithm>
#include <utility>

#include "core/base/mix_bits.h"

namespace fieldmesh {
namespace {

/// The queueing that a round trip may include before the window shrinks.
constexpr Duration kTargetDelay = 2s;
constexpr int kCongestedLossRoundTrips = 4;
/// Twice what alternate next hops let a segment overtake another by while a backlog drains.
constexpr Duration kMaxReorderingDelay = 20s;
/// Before the first round trip. A restarted pump has to search for the path of each retry.
constexpr Duration kInitialTimeout = 3s;
/// In low power, a reading and its receipt take up to this many route estimates on a lossy route:
/// relays hold the receipt, and it waits out each loss burst on its one reverse path.
constexpr int kReceiptRouteEstimates = 2;
/// The limit of that allowance. A lost reading is then still repeated within 30 s.
constexpr Duration kMaxReceiptTimeout = 20s;
/// A controller's timeout follows longer round trips up to this limit.
constexpr Duration kMaxControllerTimeout = 60s;

}  // namespace

Duration SendWindow::scale_interval(Duration interval) const {
  return std::clamp(std::ranges::min(latest_round_trips_) * 3 / 2, interval, kMaxCongestedTimeout);
}

bool SendWindow::is_loss_proven(Duration echo_age) const {
  if (in_flight_count_ == 0) return false;
  if (is_oldest_suspect()) return get_oldest_age() > echo_age + kMinRetransmitTimeout;
  // The smoothed round trip stays long for minutes after the queues have drained.
  if (get_oldest_age() > echo_age + std::max(echo_age / 2, kMaxReorderingDelay)) return true;
  const Duration round_trip = std::max(echo_age, smoothed_round_trip_);
  // Queues delay the paths of one origin unequally.
  if (is_queueing(round_trip)) return get_oldest_age() > kCongestedLossRoundTrips * round_trip;
  return get_oldest_age() >
         std::max(round_trip * 3 / 2, std::max(round_trip, context_.network.get_receipt_delay()) +
                                          kMinRetransmitTimeout);
}

bool SendWindow::is_loss_probable() const {
  return is_oldest_suspect() || (!is_queueing(get_latest_round_trip()) &&
                                 get_oldest_age() > get_latest_round_trip() * 3 / 2);
}

void SendWindow::record_round_trip(Duration sample) {
  min_round_trip_ = std::min(min_round_trip_, sample);
  latest_round_trips_ = {sample, latest_round_trips_[0]};
  if (smoothed_round_trip_ == Duration::zero()) {
    latest_round_trips_ = {sample, sample};
    smoothed_round_trip_ = sample;
    round_trip_deviation_ = sample / 2;
    return;
  }
  // TCP's estimator, with a higher gain because samples are half a minute apart.
  const Duration error = sample - smoothed_round_trip_;
  round_trip_deviation_ += (std::chrono::abs(error) - round_trip_deviation_) / 4;
  smoothed_round_trip_ += error / 4;
  if (in_flight_count_ > 0) deadline_ = std::min(deadline_, compute_deadline());
}

void SendWindow::record_offer(bool has_unsent_message) {
  const Instant now = context_.clock.get_time();
  const Duration offer_interval = now - std::exchange(offered_at_, now);
  size_ = std::clamp(in_flight_count_ + 1, size_, kMaxWindowSize);
  if (feedback_.is_overloaded || has_unsent_message) return;
  const Duration spread = std::min<Duration>(feedback_.interval, offer_interval * 2 / 3);
  // A fixed phase keeps the interval between a sender's transmissions.
  const auto phase = static_cast<std::uint8_t>(mix_bits(to_underlying(context_.identity.get_id())));
  send_at_ = now + spread * phase / UINT8_MAX;
}

void SendWindow::record_send() {
  if (feedback_.is_overloaded && ++paced_count_ % DemandFeedback::kPacedMessageCount == 0)
    send_at_ = context_.clock.get_time() + context_.add_jitter(feedback_.interval);
  sent_at_[in_flight_count_] = context_.clock.get_time();
  if (in_flight_count_++ == 0) deadline_ = compute_deadline();
}

void SendWindow::record_progress(std::size_t count) {
  adjust_size(count);
  count = std::min(count, in_flight_count_);
  std::shift_left(sent_at_.begin(), sent_at_.end(), static_cast<std::ptrdiff_t>(count));
  in_flight_count_ -= count;
  timeout_count_ = 0;
  deadline_ = in_flight_count_ == 0 ? kNever : compute_deadline();
}

void SendWindow::record_timeout(NodeId peer) {
  context_.network.report_timeout(peer, ++timeout_count_);
  deadline_ = compute_deadline();
}

Duration SendWindow::get_queueing_threshold() const {
  // A pump has no routes to its controllers, and so no estimate.
  const Duration estimate = context_.network.estimate_round_trip(context_.pump_id);
  const Duration base =
      estimate > Duration::zero() ? std::min(estimate, min_round_trip_) : min_round_trip_;
  return 2 * base + context_.network.get_receipt_delay() + kTargetDelay;
}

void SendWindow::adjust_size(std::size_t completed_count) {
  if (is_queueing(get_latest_round_trip())) {
    size_ = std::max(size_ - std::min(size_, (completed_count + 1) / 2), kMinWindowSize);
  } else if (context_.identity.is_pump()) {
    // Few controllers have a backlog of commands, and one of 200 hops has no time for doubling.
    size_ = kMaxWindowSize;
  } else if (!has_room()) {
    // Only a window that limited the sender has been shown to be too small.
    size_ =
        std::clamp(size_ + std::min(completed_count, size_), kInitialWindowSize, kMaxWindowSize);
  } else if (completed_count >= in_flight_count_) {
    size_ = kInitialWindowSize;
  }
}

void SendWindow::clear_in_flight() {
  in_flight_count_ = 0;
  deadline_ = kNever;
}

void SendWindow::reset_backoff() {
  if (timeout_count_ == 0) return;
  timeout_count_ = 0;
  if (in_flight_count_ > 0) deadline_ = std::min(deadline_, compute_deadline());
}

void SendWindow::handle_path_change(Duration convergence_time) {
  path_converges_at_ = std::max(path_converges_at_, context_.clock.get_time() + convergence_time);
  timeout_count_ = 0;
  if (in_flight_count_ > 0) deadline_ = std::min(deadline_, compute_deadline());
}

Duration SendWindow::compute_first_timeout() const {
  Duration timeout =
      std::max(smoothed_round_trip_ + std::max(4 * round_trip_deviation_, smoothed_round_trip_ / 2),
               kMinRetransmitTimeout);
  // One segment that waited out a fault inflates the estimate for minutes; congestion delays all.
  timeout = std::min(timeout, kMinRetransmitTimeout + context_.network.get_receipt_delay() / 4 +
                                  3 * std::ranges::min(latest_round_trips_) / 2);
  if (smoothed_round_trip_ == Duration::zero()) timeout = kInitialTimeout;
  const bool is_pump = context_.identity.is_pump();
  const bool awaits_held_receipt = !is_pump && context_.network.is_low_power();
  const Duration route_estimate = context_.network.estimate_round_trip(context_.pump_id);
  // The last round trips may be those of control segments, which are not held.
  if (awaits_held_receipt) timeout = std::max(timeout, kReceiptRouteEstimates * route_estimate);
  // The measured round trips include the long holds of receipts, which a rotation suspends. The
  // pump may have changed its state some seconds earlier.
  // A controller keeps that timeout for the messages of that time, because retries may be
  // discarded.
  if ((is_pump ? context_.clock.get_time() : sent_at_[0]) <
      path_converges_at_ - kRotationRecoveryTime / 2) {
    timeout = std::min(timeout, kMinRetransmitTimeout + route_estimate / 2);
  }
  // A controller is answered by receipts, which the mesh may hold.
  if (!is_pump) timeout += context_.network.get_receipt_delay();
  if (!context_.is_secondary) return timeout;
  // The queues towards a standby grow within one round trip, as a failover spreads.
  return std::max({timeout, context_.get_min_timeout(), get_latest_round_trip() * 3 / 2});
}

Duration SendWindow::get_max_timeout() const {
  const Duration limit = context_.get_max_timeout();
  if (context_.identity.is_pump()) return scale_interval(limit);
  const Duration allowance = context_.network.is_low_power() ? kMaxReceiptTimeout : Duration{};
  const Duration congested_limit = context_.is_secondary
                                       ? kMaxControllerTimeout
                                       : std::min(scale_interval(allowance), kMaxControllerTimeout);
  return std::max(limit, std::min(compute_first_timeout(), congested_limit));
}

Instant SendWindow::compute_deadline() const {
  // The mesh needs two timeouts to route around a dead relay, and traffic should follow at once.
  const unsigned backoff_count = std::max(timeout_count_, 1U) - 1;
  const Duration timeout =
      compute_backoff(compute_first_timeout(), backoff_count, get_max_timeout());
  return context_.clock.get_time() + context_.add_jitter(timeout);
}

}  // namespace fieldmesh
