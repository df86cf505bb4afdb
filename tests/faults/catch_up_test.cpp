// Nodes that lack more than one key offer can carry, and the order log behind them.
#include "faults/fault_mesh.h"
#include "harness/random_streams.h"

namespace fieldmesh::harness {
namespace {

using CatchUpTest = PowerModeTest;
INSTANTIATE_FOR_POWER_MODES(CatchUpTest);
using CatchUpHeavyTest = PowerModeTest;
INSTANTIATE_FOR_POWER_MODES(CatchUpHeavyTest);

void expect_catch_up(PowerMode power_mode, std::uint32_t missed_count) {
  constexpr NodeId kStopped{6};
  FaultScenario scenario(power_mode, 3, 2);
  ScenarioTime time = 5s;
  scenario.add_event(time, Action::kKill, {kStopped});
  for (const NodeId id : scenario.add_spare_nodes(missed_count)) {
    scenario.add_revocation(time += 500ms, {id}, {kPump});
  }
  scenario.add_event(time += 10s, Action::kRestart, {kStopped});
  scenario.duration = time + 20s;
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(time);
  ASSERT_EQ(mesh.get_epoch(kStopped), 0U);
  mesh.simulation.run_until(time + 15s);
  mesh.expect_common_key(missed_count);
  expect_all_acknowledged(mesh.expect_no_violation());
}

TEST_P(CatchUpTest, NodeMissedOneEpoch) { expect_catch_up(GetParam(), 1); }
TEST_P(CatchUpTest, NodeMissedTwoEpochs) { expect_catch_up(GetParam(), 2); }
TEST_P(CatchUpHeavyTest, NodeMissed200Epochs) { expect_catch_up(GetParam(), 200); }

TEST_P(CatchUpHeavyTest, OneOrderOf1000Ids) {
  // The thief has the highest id, so only the last chunk names it.
  constexpr NodeId kThief{5000};
  FaultScenario scenario(GetParam(), 4, 3);
  NodeIds ids = scenario.add_spare_nodes(999);
  scenario.field.nodes.push_back({.id = kThief, .position = {200, 200}});
  ids.push_back(kThief);
  scenario.add_revocation(10s, ids, {NodeId{12}});
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(20s);
  mesh.expect_common_key(1000, {kThief});
  expect_all_acknowledged(mesh.expect_no_violation());
}

TEST_P(CatchUpHeavyTest, OrderLogCompactsUnderTraffic) {
  constexpr NodeId kThief{5};
  constexpr std::uint32_t kOrderCount = 220;
  FaultScenario scenario(GetParam(), 3, 2);
  const NodeIds spares = scenario.add_spare_nodes(1000);
  ScenarioTime time = 1s;
  scenario.add_revocation(time, {kThief}, {kPump});
  // Each order replaces its predecessor. Together they exceed the order region.
  for (auto end = spares.end() - kOrderCount; end != spares.end(); ++end) {
    scenario.add_revocation(time += 6s, {spares.begin(), end + 1}, {kPump});
  }
  scenario.add_event(time += 10s, Action::kRestart, make_id_range(1, 6));
  scenario.duration = time + 20s;
  FaultMesh mesh(scenario);
  expect_all_acknowledged(mesh.expect_no_violation());
  mesh.expect_common_key(1001, {kThief});
  const FlashWear wear = mesh.simulation.get_node(NodeId{6}).get_disk().get_wear();
  EXPECT_GT(wear.order_byte_count, kOrderRegion.page_count * kFlashPageBytes);
}

TEST_P(CatchUpHeavyTest, FullOrderLogFetchesCompactingOrder) {
  constexpr NodeId kController{2};
  constexpr std::uint32_t kOrderCount = kMaxStoredOrderCount;
  FaultScenario scenario(GetParam(), 2, 1);
  FaultMesh mesh(scenario);
  // An authority without its ledger, as from a backup, never compacts by itself.
  const auto submit_revocation = [&](const NodeIds& ids) {
    SeededEntropy entropy(create_random(scenario.seed, RandomStream::kAuthority));
    mesh.simulation.get_node(kPump).submit_order(Authority(entropy).sign_revocation(ids).value());
  };
  const NodeIds ids = make_id_range(1001, 1000 + kOrderCount);
  mesh.simulation.run_until(0s);
  for (const NodeId id : ids) submit_revocation({id});
  mesh.simulation.run_until(60s);
  mesh.expect_common_key(kOrderCount);

  // The controller gets no chunk of the compacting order until its full log has rejected the other.
  const auto has_rejected_order = [&] {
    return mesh.get_drop_count(kController, DropReason::kBadOrder) > 0;
  };
  mesh.simulation.set_drop_predicate([&](NodeId /*receiver*/, const Frame& frame) {
    const FrameType type = frame.header.type;
    return (type == FrameType::kOrderChunk || type == FrameType::kOrderBroadcast) &&
           frame.body.size() > kMaxOrderHeadBytes && !has_rejected_order();
  });
  submit_revocation(ids);
  submit_revocation({NodeId{9000}});
  mesh.simulation.run_until(90s);
  mesh.expect_common_key(kOrderCount + 1);
  EXPECT_TRUE(has_rejected_order());
}

TEST_P(CatchUpHeavyTest, EmptyDisksFetchALongHistoryAndTheThiefStaysOut) {
  constexpr NodeId kThief{7};
  constexpr std::uint32_t kPastIdCount = 65'535;
  FaultScenario scenario(GetParam(), 4, 3);
  scenario.history = {kPastIdCount, 300};
  scenario.add_revocation(5s, {kThief}, {kPump});
  scenario.add_event(15s, Action::kRestart, {NodeId{4}, NodeId{8}, NodeId{12}}).disk =
      DiskMode::kEmpty;
  scenario.duration = 60s;
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(0s);
  mesh.expect_common_key(kPastIdCount);
  mesh.simulation.run_until(45s);
  mesh.expect_common_key(kPastIdCount + 1, {kThief});
  mesh.expect_no_violation();
}

TEST(CatchUpDeadlineTest, ReportOfAHealIncludesTheFetchOfTheHistory) {
  FaultScenario scenario(PowerMode::kLow, 4, 1);
  scenario.history = {2000, 10};
  scenario.add_event(1s, Action::kPartition, {NodeId{4}});
  scenario.add_event(2s, Action::kRestart, {NodeId{4}}).disk = DiskMode::kEmpty;
  scenario.add_event(20s, Action::kHeal);
  scenario.duration = 50s;
  const Outcome outcome = FaultMesh(scenario).expect_no_violation();
  EXPECT_GT(outcome.report.at("rotations").at(0).at("adoption_s").at("max"), 0.1);
}

TEST(CatchUpDeadlineTest, LineHealsInTimeAfterManyLargeOrders) {
  constexpr std::uint32_t kOrderCount = 150;
  constexpr std::uint32_t kIdCount = 50;
  constexpr NodeId kLastNode{40};
  constexpr ScenarioTime kHealTime = 100s;
  FaultScenario scenario(PowerMode::kLow, to_underlying(kLastNode), 1);
  scenario.mesh.profile = kOqpsk250k;
  scenario.add_event(5s, Action::kPartition, {kPump, NodeId{2}});
  scenario.add_event(kHealTime, Action::kHeal);
  scenario.duration = 400s;
  FaultMesh mesh(scenario);
  SeededEntropy entropy(create_random(scenario.seed, RandomStream::kAuthority));
  Authority authority(entropy);
  for (std::uint32_t index = 0; index < kOrderCount; ++index) {
    mesh.simulation.run_until(10s + index * 200ms);
    NodeIds ids;
    for (std::uint32_t id = 1000 + 8 * index; ids.size() < kIdCount; id += 8 * kOrderCount + 1)
      ids.push_back(NodeId{id});
    mesh.simulation.get_node(kPump).submit_order(authority.sign_revocation(ids).value());
  }
  mesh.simulation.run_until(kHealTime + 60s);
  ASSERT_EQ(mesh.get_epoch(kPump), kOrderCount * kIdCount);
  ASSERT_GT(mesh.get_epoch(kLastNode), 0U);
  EXPECT_EQ(mesh.get_status(kLastNode).key_commitment, mesh.get_status(kPump).key_commitment)
      << "the last node lacks the key 60 s after the heal";
}

}  // namespace
}  // namespace fieldmesh::harness
