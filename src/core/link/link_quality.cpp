#include "core/link/link_quality.h"

namespace fieldmesh {
namespace {

constexpr unsigned kMinFailureCount = 8;
constexpr unsigned kMaxCountedAttempts = 32;
constexpr Duration kMaxProbeInterval = 10min;

/// The cost before any measurement. It rises steeply near the sensitivity limit, where weak
/// interference is enough to destroy a frame.
Cost estimate_cost(int snr_db) {
  constexpr int kLowestSnrDb = 6;
  constexpr std::array<Cost, 9> kCosts{320, 160, 72, 40, 26, 20, 18, 17, kUnitCost};
  return kCosts[std::clamp<int>(snr_db - kLowestSnrDb, 0, kCosts.size() - 1)];
}

std::uint8_t increment_count(std::uint8_t count) {
  return static_cast<std::uint8_t>(std::min(count + 1U, kMaxCountedAttempts));
}

}  // namespace

void LinkQuality::set_signal(std::int8_t snr_db) { snr_db_ = snr_db; }

void LinkQuality::record_result(const TransmitResult& result, Instant now, Duration hop_time) {
  if (result.status == TransmitStatus::kCancelled) return;
  if (result.transmission_count > 0) {
    const unsigned sample = result.acknowledged_count > 0
                                ? kUnitCost * result.transmission_count / result.acknowledged_count
                                : kUnitCost * (result.transmission_count + 1U);
    measured_cost_ = static_cast<Cost>((15U * measured_cost_ + sample) / 16U);
  }
  const bool is_refused = result.status == TransmitStatus::kReceiverBusy;
  if (result.acknowledged_count > 0 || is_refused) failure_count_ = 0;
  if (result.acknowledged_count > 0) refusal_count_ = 0;

  if (is_refused) {
    retry_at_ = now + compute_backoff(hop_time, refusal_count_, 32 * hop_time);
    refusal_count_ = increment_count(refusal_count_);
  } else if (result.status == TransmitStatus::kNoAcknowledgement) {
    if (failure_count_ == 0) first_failure_at_ = now;
    retry_at_ = now + compute_backoff(hop_time, failure_count_, 8 * hop_time);
    failure_count_ = increment_count(failure_count_);
  }
}

void LinkQuality::record_reception() {
  measured_cost_ = static_cast<Cost>((15U * measured_cost_ + kUnitCost) / 16U);
}

Cost LinkQuality::get_cost() const { return std::max(estimate_cost(snr_db_), measured_cost_); }

bool LinkQuality::is_probe_due(Instant now) const {
  return failure_count_ == 0 ||
         now - retry_at_ >=
             std::min<Duration>(2 * (retry_at_ - first_failure_at_), kMaxProbeInterval);
}

bool LinkQuality::has_failed(Instant now, Instant heard_at, bool is_congested) const {
  Duration timeout = kLinkFailureTimeout * (heard_at > first_failure_at_ ? 4 : 1);
  if (is_congested || now - heard_at < kLinkFailureTimeout) timeout = kCongestedLinkFailureTimeout;
  return failure_count_ >= kMinFailureCount && now - first_failure_at_ >= timeout;
}

}  // namespace fieldmesh
