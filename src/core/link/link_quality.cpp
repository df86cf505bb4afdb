#include "core/link/link_quality.h"

namespace fieldmesh {
namespace {

/// Per transmission that a frame is expected to need.
constexpr unsigned kSuspectFailureCount = 8;
/// Bounds of the backoff, in fractions of its unit.
constexpr int kMinRefusalEighths = 16;
constexpr int kMaxRefusalCount = 20;
/// An accepted burst cancels this many refusals, so the backoff converges where a relay that stays
/// full is polled about this often per burst. More polls would congest the control channel.
constexpr std::uint8_t kRefusalsPerBurst = 2;
constexpr int kMaxFailureHalves = 16;
constexpr Cost kAvoidanceCost = 18 * kUnitCost;
constexpr unsigned kMaxCountedAttempts = 32;
/// Most loss bursts end within this time.
constexpr Duration kMaxFailureGap = 500ms;
constexpr Duration kMaxProbeInterval = 10min;

/// The cost before any measurement. It rises steeply near the sensitivity limit, where weak
/// interference is enough to destroy a frame. Below 8 dB a link is only a last resort.
Cost estimate_cost(int snr_db) {
  constexpr int kLowestSnrDb = 6;
  constexpr std::array<Cost, 9> kCosts{3072, 2048, 112, 44, 26, 20, 18, 17, kUnitCost};
  return kCosts[std::clamp<int>(snr_db - kLowestSnrDb, 0, kCosts.size() - 1)];
}

std::uint8_t increment_count(std::uint8_t count) {
  return static_cast<std::uint8_t>(std::min(count + 1U, kMaxCountedAttempts));
}

}  // namespace

void LinkQuality::record_result(const TransmitResult& result, Flow flow, Instant now,
                                Duration backoff_unit) {
  if (result.status == TransmitStatus::kCancelled) return;
  if (result.transmission_count > 0) {
    const unsigned sample = result.acknowledged_count > 0
                                ? kUnitCost * result.transmission_count / result.acknowledged_count
                                : kUnitCost * (result.transmission_count + 1U);
    measured_cost_ = static_cast<Cost>((15U * measured_cost_ + sample) / 16U);
  }
  const bool is_busy = result.status == TransmitStatus::kReceiverBusy;
  if (result.acknowledged_count > 0 || is_busy) {
    failure_count_ = 0;
    is_suspect_ = false;
    has_failure_evidence_ = false;
  }
  if (result.acknowledged_count > 0) {
    refusal_count_ -= std::min(refusal_count_, kRefusalsPerBurst);
    refused_flows_ &= ~to_mask(flow);
  }

  // Each backoff is a small share of the time already spent waiting. With a doubling one, a chain
  // of blocked relays stays as slow as it has ever been.
  const Duration refusal_delay =
      backoff_unit * (kMinRefusalEighths + refusal_count_ * refusal_count_) / 8;
  if (is_busy) {
    refusal_delay_ = refusal_delay;
    refused_flows_ |= to_mask(flow);
    retry_at_ = now;
    if (refusal_count_ < kMaxRefusalCount) ++refusal_count_;
  } else if (result.status == TransmitStatus::kNoAcknowledgement) {
    if (failure_count_ == 0) first_failure_at_ = now;
    failure_count_ = increment_count(failure_count_);
    const Duration delay = backoff_unit * std::min<int>(failure_count_, kMaxFailureHalves) / 2;
    retry_at_ = now + delay;
    // The callers of a full relay collide, and prompt retries would keep it from draining.
    refusal_delay_ = std::max(refusal_delay - delay, Duration{});
  }
}

void LinkQuality::expire_failures(Instant now, Instant heard_at) {
  if (!is_suspect_ && heard_at > retry_at_ && now - retry_at_ > kMaxFailureGap) clear_failures();
}

void LinkQuality::update_suspicion(Instant now, Duration timeout) {
  if (has_failure_evidence_) timeout -= kLinkSuspicionTimeout;
  const unsigned min_count =
      std::min(kSuspectFailureCount * estimate_cost(snr_db_) / kUnitCost, kMaxCountedAttempts);
  if (failure_count_ > 0)
    is_suspect_ = failure_count_ >= min_count && now - first_failure_at_ >= timeout;
}

void LinkQuality::record_reception() {
  measured_cost_ = static_cast<Cost>((15U * measured_cost_ + kUnitCost) / 16U);
}

Cost LinkQuality::get_cost() const {
  const Cost cost = std::max(estimate_cost(snr_db_), measured_cost_);
  return is_avoided() ? static_cast<Cost>(cost + kAvoidanceCost) : cost;
}

bool LinkQuality::is_probe_due(Instant now) const {
  return failure_count_ == 0 ||
         now - retry_at_ >= std::min<Duration>(2 * get_failure_duration(), kMaxProbeInterval);
}

bool LinkQuality::has_failed(Instant now, Instant heard_at) const {
  return failure_count_ == kMaxCountedAttempts &&
         now - first_failure_at_ >= kLinkFailureTimeout * (heard_at > first_failure_at_ ? 2 : 1);
}

}  // namespace fieldmesh
