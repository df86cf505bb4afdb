// The 60 s promise in low power over more than 250 hops, on every radio profile.
#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

std::string get_profile_name(const testing::TestParamInfo<RadioProfile>& info) {
  return std::array{"gfsk_2m", "gfsk_1m", "oqpsk_250k"}.at(info.index);
}

using LongLayoutHeavyTest = testing::TestWithParam<RadioProfile>;
INSTANTIATE_TEST_SUITE_P(, LongLayoutHeavyTest, testing::Values(kGfsk2m, kGfsk1m, kOqpsk250k),
                         get_profile_name);

constexpr NodeId kFirstNode{1};

/// Checks the scenario's last revocation or heal.
void expect_adoption_in_time(Scenario scenario, const RadioProfile& profile) {
  scenario.mesh.profile = profile;
  const Outcome outcome = FaultMesh(scenario).expect_no_violation();
  const auto& rotation = outcome.report["rotations"].back();
  EXPECT_GE(rotation["max_hop_count"].get<int>(), 250);
  EXPECT_EQ(rotation["adopted_count"].get<int>(), rotation["eligible_count"].get<int>());
  EXPECT_LT(rotation["adoption_s"]["max"].get<double>(), 60);
  testing::Test::RecordProperty("adoption_s", rotation["adoption_s"]["max"].dump());
}

TEST_P(LongLayoutHeavyTest, Revocation) {
  expect_adoption_in_time(FaultScenario("canal.toml"), GetParam());
}

TEST_P(LongLayoutHeavyTest, HealThroughOneLossyLink) {
  const FaultScenario scenario("canal_lossy_heal.toml");
  const auto run = take_value_or_throw(ScenarioRun::create(scenario));
  ASSERT_EQ(run->get_field().get_neighbors(0).size(), 1U);
  expect_adoption_in_time(scenario, GetParam());
}

TEST_P(LongLayoutHeavyTest, OneOrderOf1000Ids) {
  FaultScenario scenario("canal.toml");
  scenario.events.clear();
  scenario.add_revocation(5s, scenario.add_spare_nodes(1000), {kFirstNode});
  expect_adoption_in_time(scenario, GetParam());
}

TEST_P(LongLayoutHeavyTest, LargestOrder) {
  FaultScenario scenario("canal.toml");
  scenario.events.clear();
  // An order with a table is not packed. This one lists each id twice, and fills every chunk.
  scenario.add_revocation(5s, scenario.add_spare_nodes(OrderLayout::kMaxWordCount / 2 - 1),
                          {kFirstNode});
  scenario.events.back().pump_id =
      std::ranges::find_if(scenario.field.nodes, &FieldNode::is_pump)->id;
  expect_adoption_in_time(scenario, GetParam());
}

// 15 neighbours per node, which share the control channel, over 78 km.
TEST_P(LongLayoutHeavyTest, OneOrderOf1000IdsOnDenseStrip) {
  constexpr std::uint32_t kNodeCount = 2600;
  FaultScenario scenario("canal.toml");
  scenario.events.clear();
  scenario.field.nodes.clear();
  for (std::uint32_t id = 1; id <= kNodeCount; ++id) {
    scenario.field.nodes.push_back({.id = NodeId{id},
                                    .role = id % 650 == 325 ? Role::kPump : Role::kController,
                                    .position = {30.0 * id, static_cast<double>(id * 113 % 300)}});
  }
  scenario.add_revocation(5s, scenario.add_spare_nodes(1000), {kFirstNode});
  expect_adoption_in_time(scenario, GetParam());
}

TEST_P(LongLayoutHeavyTest, PartitionMissed200Epochs) {
  FaultScenario scenario("canal.toml");
  scenario.events.clear();
  ScenarioTime time = -10s;
  scenario.add_event(time, Action::kPartition, {kFirstNode});
  for (const NodeId id : scenario.add_spare_nodes(200))
    scenario.add_revocation(time += 50ms, {id}, {kFirstNode});
  scenario.add_event(5s, Action::kHeal);
  expect_adoption_in_time(scenario, GetParam());
}

}  // namespace
}  // namespace fieldmesh::harness
