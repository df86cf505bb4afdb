#include "radio/bursty_loss.h"

#include <gtest/gtest.h>

#include <cmath>

namespace fieldmesh::radio {
namespace {

LinkTable create_table(std::size_t node_count) { return {std::vector<Position>(node_count), 1, 0}; }

TEST(BurstyLossTest, BadStateTakesItsShareAndLasts200Milliseconds) {
  constexpr Duration kStep = 4ms;
  constexpr Duration kDuration = 4000s;
  for (const double loss : {0.05, 0.4}) {
    const LinkTable table = create_table(2);
    const BurstyLoss process(table, loss, Random(1));
    std::chrono::duration<double, std::milli> bad_time{};
    int burst_count = 0;
    bool was_bad = false;
    for (MediumTime time{}; time < kDuration; time += kStep) {
      const bool is_bad = process.is_bad(0, 1, time);
      if (is_bad) bad_time += kStep;
      if (!std::exchange(was_bad, is_bad) && is_bad) ++burst_count;
    }
    EXPECT_NEAR(bad_time / kDuration, loss, 0.03 * std::sqrt(loss));
    EXPECT_NEAR(bad_time.count() / burst_count, 200, 20);
  }
}

TEST(BurstyLossTest, LinksAreIndependentAndSymmetric) {
  const LinkTable table = create_table(500);
  const BurstyLoss process(table, 0.2, Random(1));
  int bad_count = 0;
  for (NodeIndex first = 0; first < 500; ++first) {
    for (NodeIndex second = 0; second < first; ++second) {
      ASSERT_EQ(process.is_bad(first, second, 0s), process.is_bad(second, first, 0s));
      bad_count += process.is_bad(first, second, 0s) ? 1 : 0;
    }
  }
  EXPECT_NEAR(bad_count / (500 * 499 / 2.0), 0.2, 0.005);
}

TEST(BurstyLossTest, LatestSettingOfEitherEndApplies) {
  const LinkTable table = create_table(3);
  BurstyLoss process(table, 0, Random(1));
  process.set_loss(1, std::vector<NodeIndex>{1});
  EXPECT_TRUE(process.is_bad(0, 1, 1s));
  EXPECT_FALSE(process.is_bad(0, 2, 1s));
  process.set_loss(0, std::vector<NodeIndex>{0});
  EXPECT_FALSE(process.is_bad(0, 1, 1s));
  EXPECT_TRUE(process.is_bad(2, 1, 1s));
  process.set_loss(0);
  EXPECT_FALSE(process.is_bad(2, 1, 1s));
}

}  // namespace
}  // namespace fieldmesh::radio
