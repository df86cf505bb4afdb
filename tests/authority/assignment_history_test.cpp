#include <gtest/gtest.h>

#include <random>

#include "authority/authority.h"

namespace fieldmesh {
namespace {

constexpr std::uint32_t kPumpCount = 3;
constexpr std::uint32_t kControllerCount = 4;

bool may_have_moved(const SignedOrder& order, std::size_t version, NodeId controller, NodeId pump) {
  return StoredOrder(parse_order(order.bytes).value(), order.bytes)
      .may_have_moved_since(static_cast<std::uint16_t>(version), controller, pump);
}

/// Adds, changes or removes up to two entries, and creates no cycle.
AssignmentMap change_table(AssignmentMap table, std::mt19937& random) {
  for (int change_count = 0; change_count < 2; ++change_count) {
    const NodeId id{1 + static_cast<std::uint32_t>(random() % (kPumpCount + kControllerCount))};
    const NodeId pump{static_cast<std::uint32_t>(random() % (kPumpCount + 1))};
    table.erase(id);
    if (pump != kNoNode && resolve_pump(table, pump, pump) != id) table[id] = pump;
  }
  return table;
}

TEST(AssignmentHistoryTest, EverySkippedAssignmentIsSuspected) {
  std::size_t assignment_count = 0;
  std::size_t cleared_count = 0;
  Authority initial({}, {});
  for (std::uint32_t seed = 1; seed <= 300; ++seed) {
    std::mt19937 random(seed);
    Authority authority = initial;
    std::vector<AssignmentMap> tables(1);  // By version.
    while (tables.size() <= 12) {
      const AssignmentMap table = change_table(tables.back(), random);
      if (table == tables.back()) continue;
      const SignedOrder order = authority.sign_assignments(table).value();
      for (std::uint32_t index = 0; index < kControllerCount; ++index) {
        const NodeId controller{kPumpCount + 1 + index};
        const NodeId home{1 + index % kPumpCount};
        const NodeId pump = resolve_pump(table, controller, home);
        bool was_reassigned = false;
        for (std::size_t version = tables.size(); version-- > 0;) {
          if (resolve_pump(tables[version], controller, home) != pump) {
            was_reassigned = true;
          } else if (was_reassigned) {
            ++assignment_count;
            ASSERT_TRUE(may_have_moved(order, version, controller, home)) << seed;
            ASSERT_TRUE(may_have_moved(order, version, controller, kNoNode)) << seed;
          } else {
            cleared_count += may_have_moved(order, version, controller, home) ? 0 : 1;
          }
        }
      }
      tables.push_back(table);
    }
  }
  EXPECT_GT(assignment_count, 1000U);
  EXPECT_GT(cleared_count, 1000U);
}

TEST(AssignmentHistoryTest, AssignmentThatANodeHasSeenEndIsNotSuspected) {
  Authority authority({}, {});
  const AssignmentMap other{{NodeId{50}, NodeId{2}}};
  for (const AssignmentMap& table : {AssignmentMap{{NodeId{1}, NodeId{2}}}, AssignmentMap{}, other})
    ASSERT_TRUE(authority.sign_assignments(table));
  const SignedOrder order = authority.sign_assignments({}).value();
  EXPECT_TRUE(may_have_moved(order, 0, NodeId{51}, NodeId{1}));
  EXPECT_FALSE(may_have_moved(order, 2, NodeId{51}, NodeId{1}));
}

TEST(AssignmentHistoryTest, RestoredAuthorityStatesNothingAboutSkippedVersions) {
  OrderLedger ledger;
  ledger.skip_table_versions();
  const auto order = Authority({}, ledger).sign_assignments({{NodeId{50}, NodeId{2}}}).value();
  EXPECT_TRUE(may_have_moved(order, 0, NodeId{51}, NodeId{1}));
}

}  // namespace
}  // namespace fieldmesh
