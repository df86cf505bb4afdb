#include "core/link/density_meter.h"

#include <gtest/gtest.h>

namespace fieldmesh {
namespace {

void record_nodes(DensityMeter& meter, std::uint32_t node_count, Instant now) {
  for (std::uint32_t id = 1; id <= node_count; ++id) meter.record_node(NodeId{id}, now);
}

TEST(DensityMeter, DoesNotSpaceRequestsInAnOrdinaryNeighborhood) {
  DensityMeter meter;
  for (Instant now{}; now < Instant{1min}; now += 8s) record_nodes(meter, 25, now);
  EXPECT_FALSE(meter.is_dense());
  EXPECT_EQ(meter.get_contender_count(), 0);
}

TEST(DensityMeter, KeepsItsLevelDuringCongestionAndExpiresDepartedNodes) {
  DensityMeter meter;
  Instant now{};
  record_nodes(meter, 120, now);
  for (; now < Instant{2min}; now += 1s) record_nodes(meter, 5, now);
  EXPECT_TRUE(meter.is_dense());
  for (; now < Instant{10min}; now += 1s) record_nodes(meter, 5, now);
  EXPECT_LE(meter.get_level(), 5);
}

TEST(DensityMeter, UsesTheLevelOfANearbyNodeOnlyAfterABoot) {
  DensityMeter meter;
  meter.record_reported_level(78, 10, Instant{1s});
  EXPECT_FALSE(meter.is_dense());
  meter.record_reported_level(78, 40, Instant{1s});
  EXPECT_TRUE(meter.is_dense());
  EXPECT_EQ(meter.get_measured_level(), 0);
  meter.record_reported_level(78, 40, Instant{2min});
  EXPECT_FALSE(meter.is_dense());
}

}  // namespace
}  // namespace fieldmesh
