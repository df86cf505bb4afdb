#include "harness/lifetime/projection.h"

#include <gmock/gmock.h>

#include "harness/report/energy_report.h"

namespace fieldmesh::harness {
namespace {

constexpr NodeIndex kFirstRelay = 1;
constexpr NodeIndex kSecondRelay = 2;
constexpr double kOneYearCurrentMa = kBatteryCapacityMah / kHoursPerYear;

/// 300 controllers reach the pump through either of two relays. One more is unreachable.
Field build_field() {
  std::vector<FieldNode> nodes{{NodeId{1}, Role::kPump, {0, 0}}};
  const auto add_controllers = [&](std::size_t count, double x_m) {
    for (std::size_t index = 0; index < count; ++index) {
      nodes.push_back({static_cast<NodeId>(nodes.size() + 1), Role::kController, {x_m, 0}});
    }
  };
  add_controllers(2, 190);
  add_controllers(3, 400);
  add_controllers(297, 640);
  add_controllers(1, 9000);
  return {nodes, 268, 1};
}

/// The first relay that has charge lasts two years, and every other node 20.
std::vector<double> compute_currents(const std::vector<FieldNode>& nodes, double /*years*/) {
  std::vector<double> currents(nodes.size(), kOneYearCurrentMa / 20);
  currents[nodes[kFirstRelay].remaining_charge_fraction > 0 ? kFirstRelay : kSecondRelay] =
      kOneYearCurrentMa / 2;
  return currents;
}

TEST(Projection, LoadMovesToTheNextRelayWhoseDepletionCutsOffTheField) {
  const Field field = build_field();
  ASSERT_THAT(field.get_neighbors(0), testing::ElementsAre(kFirstRelay, kSecondRelay));
  const Projection projection = project_lifetime(field, {}, 10, compute_currents);
  ASSERT_EQ(projection.depletions.size(), 2);
  EXPECT_EQ(projection.depletions[0].node, kFirstRelay);
  EXPECT_NEAR(projection.depletions[0].years, 2, 1e-6);
  EXPECT_NEAR(projection.loss_years.value(), 2 + 0.9 * 2, 1e-6);
}

TEST(Projection, SolarRelayIsNeverDepleted) {
  const Field field = build_field();
  const std::array panels{kFirstRelay};
  const Projection projection = project_lifetime(field, panels, 19, compute_currents);
  EXPECT_TRUE(projection.depletions.empty());
  EXPECT_FALSE(projection.loss_years);
  EXPECT_NEAR(project_lifetime(field, panels, 21, compute_currents).loss_years.value(), 20, 1e-6);
}

}  // namespace
}  // namespace fieldmesh::harness
