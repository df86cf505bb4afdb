#include <gtest/gtest.h>

#include "core/link/link_quality.h"

namespace fieldmesh {
namespace {

constexpr TransmitResult kFailure{.status = TransmitStatus::kNoAcknowledgement};
constexpr TransmitResult kSuccess{.status = TransmitStatus::kSent, .acknowledged_count = 1};

/// Fails a transmission every 10 ms, and returns the time until the link is suspect.
Duration measure_suspicion_delay(LinkQuality& quality, Corroboration corroboration) {
  for (Duration elapsed{};; elapsed += 10ms) {
    quality.record_result(kFailure, kControlFlow, Instant{elapsed}, {});
    quality.corroborate_failures(corroboration, Instant{elapsed});
    if (quality.is_suspect()) return elapsed;
  }
}

TEST(LinkSuspicion, CorroborationShortensTheTimeoutUntilTheNextSuccess) {
  LinkQuality quality;
  EXPECT_EQ(measure_suspicion_delay(quality, Corroboration::kRouteRequest), 70ms);
  quality.record_result(kSuccess, kControlFlow, {}, {});
  EXPECT_EQ(measure_suspicion_delay(quality, Corroboration::kDetour), 400ms);
  quality.record_result(kSuccess, kControlFlow, {}, {});
  quality.corroborate_failures(Corroboration::kRouteRequest, {});
  EXPECT_EQ(measure_suspicion_delay(quality, Corroboration::kNone), 1s);
}

}  // namespace
}  // namespace fieldmesh
