#include "radio/power_cache.h"

#include <gtest/gtest.h>

namespace fieldmesh::radio {
namespace {

void expect_powers_of_table(PowerCache& cache, const LinkTable& table, NodeIndex node) {
  for (NodeIndex other = 0; other < table.get_node_count(); ++other) {
    if (other == node) continue;
    for (const auto& [sender, receiver] : {std::pair(node, other), std::pair(other, node)}) {
      const float snr_db = table.get_snr_db(sender, receiver);
      ASSERT_EQ(cache.find_power(sender, receiver),
                snr_db < kInterferenceSnrDb ? 0 : to_power(snr_db));
    }
  }
}

TEST(PowerCache, MatchesLinkTableBeforeAndAfterMoves) {
  Random random(1);
  const auto draw_position = [&] {
    return Position{5000 * random.draw_fraction(), 5000 * random.draw_fraction()};
  };
  std::vector<Position> positions(1500);
  std::ranges::generate(positions, draw_position);
  LinkTable table(positions, 268, 1);
  PowerCache cache(table);
  for (NodeIndex node = 0; node < positions.size(); node += 50) {
    expect_powers_of_table(cache, table, node);
    table.move_node(node, draw_position());
    cache.handle_move(node);
    expect_powers_of_table(cache, table, node);
  }
}

}  // namespace
}  // namespace fieldmesh::radio
