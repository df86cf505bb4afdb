#include "core/link/lag_detector.h"

#include <algorithm>

namespace fieldmesh {
namespace {

constexpr Duration kMinLag = 4s;
constexpr Duration kMaxLag = 60s;
/// Forged epochs make a node lag at most this often.
constexpr Duration kMinLagInterval = 5min;
/// Congestion alone loses the replies to a few hellos.
constexpr int kToleratedHelloCount = 6;
constexpr int kMaxIgnoredHelloCount = 26;
/// Revoked nodes answer each other, so one session does not reset the count.
constexpr int kHellosPerSession = 4;
constexpr Duration kHelloIntervalStep = 300ms;

}  // namespace

void LagDetector::record_higher_epoch(Epoch epoch, Instant now) {
  if (now - behind_since_ < kMinLagInterval) return;
  behind_since_ = now;
  awaited_epoch_ = epoch;
}

void LagDetector::record_adoption(Epoch epoch) {
  if (epoch >= awaited_epoch_) behind_since_ = Instant{-kMinLagInterval};
}

void LagDetector::record_delivered_hello() {
  ignored_hello_count_ = std::min(ignored_hello_count_ + 1, kMaxIgnoredHelloCount);
}

void LagDetector::record_session() {
  ignored_hello_count_ =
      std::clamp(ignored_hello_count_ - kHellosPerSession, 0, 2 * kHellosPerSession);
}

bool LagDetector::is_behind(Instant now) const {
  return now - behind_since_ < kMaxLag && ignored_hello_count_ < kToleratedHelloCount;
}

bool LagDetector::is_lagging(Instant now) const {
  return is_behind(now) && now - behind_since_ > kMinLag;
}

Duration LagDetector::get_hello_interval() const {
  return std::max(ignored_hello_count_ - kToleratedHelloCount, 0) * kHelloIntervalStep;
}

}  // namespace fieldmesh
