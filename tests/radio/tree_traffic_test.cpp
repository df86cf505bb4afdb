#include "radio/tree_traffic.h"

#include <gtest/gtest.h>

namespace fieldmesh::radio {
namespace {

class TreeTrafficTest : public testing::TestWithParam<bool> {
 protected:
  static TreeTrafficOptions make_options(std::uint64_t seed) {
    return {.node_count = 200,
            .sink_count = 1,
            .is_low_power = GetParam(),
            .reading_interval = 10s,
            .seed = seed};
  }

  static std::uint64_t hash_transmissions(std::uint64_t seed, Duration usage_query_interval) {
    TreeTraffic traffic(make_options(seed));
    Random hash(0);
    traffic.get_medium().add_tap([&](const Transmission& transmission) {
      hash = hash.derive_stream(transmission.start_time.count()).derive_stream(transmission.sender);
    });
    for (MediumTime time = usage_query_interval; time <= 2s; time += usage_query_interval) {
      traffic.run_until(time);
      for (NodeIndex node = 0; node < 200; ++node) traffic.get_medium().get_usage(node);
    }
    return hash.draw_bits();
  }
};

TEST_P(TreeTrafficTest, DeliversReadingsAndBroadcasts) {
  TreeTraffic traffic(make_options(1));
  traffic.run_until(10s);
  traffic.get_medium().advance_to(30s);  // Drains the backlogs.
  const TreeTrafficTotals& totals = traffic.get_totals();
  EXPECT_GT(totals.offered_count, 180U);
  EXPECT_EQ(totals.delivered_count, totals.offered_count);
  EXPECT_GT(totals.broadcast_reception_count, totals.broadcast_count * 10);
}

TEST_P(TreeTrafficTest, DependsOnTheSeedAndNotOnObservation) {
  EXPECT_EQ(hash_transmissions(1, 2s), hash_transmissions(1, 1ms));
  EXPECT_NE(hash_transmissions(1, 2s), hash_transmissions(2, 2s));
}

INSTANTIATE_TEST_SUITE_P(LowPower, TreeTrafficTest, testing::Bool());

}  // namespace
}  // namespace fieldmesh::radio
