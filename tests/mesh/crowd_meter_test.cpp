#include "core/link/crowd_meter.h"

#include <gtest/gtest.h>

namespace fieldmesh {
namespace {

void record_nodes(CrowdMeter& meter, std::uint32_t node_count, Instant now) {
  for (std::uint32_t id = 1; id <= node_count; ++id) meter.record_node(NodeId{id}, now);
}

TEST(CrowdMeter, DoesNotSpaceRequestsInAnOrdinaryNeighborhood) {
  CrowdMeter meter;
  for (Instant now{}; now < Instant{1min}; now += 8s) record_nodes(meter, 25, now);
  EXPECT_FALSE(meter.is_crowded());
  EXPECT_EQ(meter.get_request_interval(kOqpsk250k), Duration{});
}

TEST(CrowdMeter, KeepsItsLevelDuringCongestionAndExpiresDepartedNodes) {
  CrowdMeter meter;
  Instant now{};
  record_nodes(meter, 120, now);
  for (; now < Instant{2min}; now += 1s) record_nodes(meter, 5, now);
  EXPECT_TRUE(meter.is_crowded());
  for (; now < Instant{10min}; now += 1s) record_nodes(meter, 5, now);
  EXPECT_LE(meter.get_level(), 5);
}

TEST(CrowdMeter, UsesTheLevelOfANearbyNodeOnlyAfterABoot) {
  CrowdMeter meter;
  meter.record_reported_level(78, 10, Instant{1s});
  EXPECT_FALSE(meter.is_crowded());
  meter.record_reported_level(78, 40, Instant{1s});
  EXPECT_TRUE(meter.is_crowded());
  EXPECT_EQ(meter.get_measured_level(), 0);
  meter.record_reported_level(78, 40, Instant{2min});
  EXPECT_FALSE(meter.is_crowded());
}

}  // namespace
}  // namespace fieldmesh
