#include "radio/link_table.h"

#include <gtest/gtest.h>

#include <cmath>

#include "radio/tree_traffic.h"

namespace fieldmesh::radio {
namespace {

TEST(LinkTableTest, ShadowingHasThreeDecibelsPerPairAndOnePerDirection) {
  const LinkTable links = generate_uniform_field(400, 1);
  double sum = 0;
  double square_sum = 0;
  double product_sum = 0;
  int pair_count = 0;
  for (NodeIndex first = 0; first < 400; ++first) {
    for (NodeIndex second = 0; second < first; ++second, ++pair_count) {
      const Position from = links.get_position(first);
      const Position to = links.get_position(second);
      const double distance_m = std::max(5.0, std::hypot(from.x_m - to.x_m, from.y_m - to.y_m));
      const double median_db = 8 + 35 * std::log10(268 / distance_m);
      const double shadowing_db = links.get_snr_db(first, second) - median_db;
      sum += shadowing_db;
      square_sum += shadowing_db * shadowing_db;
      product_sum += shadowing_db * (links.get_snr_db(second, first) - median_db);
    }
  }
  EXPECT_NEAR(sum / pair_count, 0, 0.05);
  EXPECT_NEAR(product_sum / pair_count, 9, 0.2);
  EXPECT_NEAR((square_sum - product_sum) / pair_count, 1, 0.06);
}

TEST(LinkTableTest, DistanceIsAtLeastFiveMetres) {
  LinkTable links({{0, 0}, {0, 0}}, 268, 1);
  const float snr_db = links.get_snr_db(0, 1);
  links.move_node(1, {3, 4});
  EXPECT_EQ(links.get_snr_db(0, 1), snr_db);
  links.move_node(1, {-30, 40});
  EXPECT_NEAR(links.get_snr_db(0, 1), snr_db - 35, 0.001);
}

TEST(LinkTableTest, SpatialSearchMatchesExhaustiveSearch) {
  LinkTable links = generate_uniform_field(3000, 2);
  links.move_node(0, {-100, -100});
  for (NodeIndex node = 0; node < 100; ++node) {
    std::vector<NodeIndex> expected_receivers;
    std::vector<NodeIndex> expected_neighbors;
    for (NodeIndex other = 0; other < 3000; ++other) {
      if (other == node) continue;
      if (links.get_snr_db(node, other) >= kInterferenceSnrDb) expected_receivers.push_back(other);
      if (links.is_usable(node, other)) expected_neighbors.push_back(other);
    }
    std::vector<NodeIndex> receivers;
    for (const Link& link : links.find_links(node, kInterferenceSnrDb)) {
      receivers.push_back(link.receiver);
    }
    EXPECT_EQ(receivers, expected_receivers);
    EXPECT_EQ(links.find_usable_neighbors(node), expected_neighbors);
  }
}

TEST(LinkTableTest, ReferenceDensityGivesAboutFifteenNeighbors) {
  const LinkTable links = generate_uniform_field(3000, 3);
  std::size_t neighbor_count = 0;
  for (NodeIndex node = 0; node < 3000; ++node) {
    neighbor_count += links.find_usable_neighbors(node).size();
  }
  EXPECT_NEAR(static_cast<double>(neighbor_count) / 3000, 15, 0.7);
}

}  // namespace
}  // namespace fieldmesh::radio
