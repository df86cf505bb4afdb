#include <gtest/gtest.h>

#include "core/link/link_quality.h"

namespace fieldmesh {
namespace {

constexpr TransmitResult kFailure{.status = TransmitStatus::kNoAcknowledgement};
constexpr TransmitResult kSuccess{.status = TransmitStatus::kSent, .acknowledged_count = 1};

/// Fails a transmission every 10 ms, and returns the time until the link is suspect.
Duration measure_suspicion_delay(LinkQuality& quality, FailureEvidence evidence) {
  for (Duration elapsed{};; elapsed += 10ms) {
    quality.record_result(kFailure, kControlFlow, Instant{elapsed}, {});
    quality.record_failure_evidence(evidence, Instant{elapsed});
    if (quality.is_suspect()) return elapsed;
  }
}

TEST(LinkSuspicion, CorroborationShortensTheTimeoutUntilTheNextSuccess) {
  LinkQuality quality;
  EXPECT_EQ(measure_suspicion_delay(quality, FailureEvidence::kRouteRequest), 70ms);
  quality.record_result(kSuccess, kControlFlow, {}, {});
  quality.record_failure_evidence(FailureEvidence::kRouteRequest, {});
  EXPECT_EQ(measure_suspicion_delay(quality, FailureEvidence::kNone), 1s);
}

}  // namespace
}  // namespace fieldmesh
