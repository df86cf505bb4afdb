#include "core/link/drift_estimator.h"

#include <gtest/gtest.h>

namespace fieldmesh {
namespace {

constexpr Duration kInterval = 25ms;

/// Returns the local time of the sample that a neighbour takes at `time` on its own clock.
Instant get_sample_time(Duration time, int drift_ppm) {
  return Instant{time + time * drift_ppm / 1'000'000};
}

TEST(DriftEstimator, PredictsThePhaseWithinItsStatedError) {
  for (const int drift_ppm : {-80, -3, 0, 47, 80}) {
    DriftEstimator estimator;
    for (const Duration time : {1s, 9s})
      estimator.record_phase(get_sample_time(time, drift_ppm), kInterval);
    const Instant expected = get_sample_time(41s, drift_ppm);
    const auto prediction = estimator.predict_phase(expected).value();
    EXPECT_LE(std::chrono::abs(wrap_offset(expected - prediction.anchor, kInterval)), 2us);
    EXPECT_LT(prediction.max_error, 80us);
  }
}

TEST(DriftEstimator, NeedsObservationsThatAreNeitherCloseNorAmbiguous) {
  for (const Duration separation : {3s, 200s}) {
    DriftEstimator estimator;
    estimator.record_phase(Instant{}, kInterval);
    estimator.record_phase(get_sample_time(separation, 70), kInterval);
    EXPECT_FALSE(estimator.predict_phase(Instant{300s}));
  }
}

TEST(DriftEstimator, KnownDriftResolvesALongSeparation) {
  DriftEstimator estimator;
  for (const Duration time : {0s, 8s, 1000s})
    estimator.record_phase(get_sample_time(time, 70), kInterval);
  const Instant expected = get_sample_time(1030s, 70);
  const Instant anchor = estimator.predict_phase(expected).value().anchor;
  EXPECT_LE(std::chrono::abs(wrap_offset(expected - anchor, kInterval)), 2us);
}

TEST(DriftEstimator, ImpossibleStepDiscardsTheEstimate) {
  DriftEstimator estimator;
  for (const Duration time : {0ms, 8000ms, 16'001ms})
    estimator.record_phase(Instant{time}, kInterval);
  EXPECT_FALSE(estimator.predict_phase(Instant{20s}));
  EXPECT_TRUE(estimator.is_exact(Instant{16'001ms}));
}

}  // namespace
}  // namespace fieldmesh
