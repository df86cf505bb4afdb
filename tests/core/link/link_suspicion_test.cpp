#include <gtest/gtest.h>

#include "core/link/link_quality.h"

namespace fieldmesh {
namespace {

constexpr TransmitResult kFailure{.status = TransmitStatus::kNoAcknowledgement};
constexpr TransmitResult kSuccess{.status = TransmitStatus::kSent, .acknowledged_count = 1};

/// Fails a transmission every 10 ms, and returns the time until the link is suspect.
Duration measure_suspicion_delay(LinkQuality& quality, bool has_evidence,
                                 Duration timeout = kLinkSuspicionTimeout) {
  for (Duration elapsed{};; elapsed += 10ms) {
    quality.record_result(kFailure, kControlFlow, Instant{elapsed}, {});
    if (has_evidence) quality.record_failure_evidence();
    quality.update_suspicion(Instant{elapsed}, timeout);
    if (quality.is_suspect()) return elapsed;
  }
}

TEST(LinkSuspicion, EvidenceShortensTheTimeoutUntilTheNextSuccess) {
  LinkQuality quality;
  quality.set_signal(20);
  EXPECT_EQ(measure_suspicion_delay(quality, true), 70ms);
  quality.record_result(kSuccess, kControlFlow, {}, {});
  quality.record_failure_evidence();
  EXPECT_EQ(measure_suspicion_delay(quality, false), 1s);
}

TEST(LinkSuspicion, EvidenceShortensALongTimeoutOnlyByOneSecond) {
  LinkQuality quality;
  EXPECT_EQ(measure_suspicion_delay(quality, true, 3s), 2s);
}

TEST(LinkSuspicion, WeakLinkNeedsMoreFailures) {
  LinkQuality quality;
  quality.set_signal(9);
  EXPECT_EQ(measure_suspicion_delay(quality, true), 210ms);
}

TEST(LinkSuspicion, SeparateLossBurstsAddUpOnlyIfTheNeighborIsNotHeard) {
  for (const bool is_heard : {true, false}) {
    LinkQuality quality;
    quality.set_signal(20);
    for (Instant now{10s}; now < Instant{90s}; now += 10s) {
      quality.expire_failures(now, is_heard ? now - 1s : Instant{});
      quality.record_result(kFailure, kControlFlow, now, {});
      quality.update_suspicion(now, kLinkSuspicionTimeout);
    }
    EXPECT_NE(quality.is_suspect(), is_heard);
  }
}

}  // namespace
}  // namespace fieldmesh
