// Old, empty, full and corrupt disks on controllers and pumps.
#include "core/storage/record_log.h"
#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

using DiskTest = PowerModeTest;
INSTANTIATE_FOR_POWER_MODES(DiskTest);

constexpr NodeId kRelay{2};
constexpr NodeId kThief{5};

/// `victim`, a neighbour of kThief, restarts on a disk that may predate the revocation.
void expect_recovery(PowerMode power_mode, NodeId victim, DiskMode disk_mode) {
  FaultScenario scenario(power_mode, 3, 2);
  scenario.duration = 50s;
  scenario.add_event(10s, Action::kSnapshot, {victim});
  scenario.add_revocation(15s, {kThief}, {NodeId{3}});
  scenario.add_event(30s, Action::kRestart, {victim}).disk = disk_mode;
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(29s);
  mesh.expect_common_key(1, {kThief});
  mesh.simulation.run_until(30s);
  if (disk_mode != DiskMode::kCorrupt) {
    EXPECT_EQ(mesh.get_epoch(victim), 0U);
  }
  mesh.simulation.run_until(45s);
  mesh.expect_common_key(1, {kThief});
  mesh.expect_no_violation();
  EXPECT_GT(mesh.find_events(EventType::kAck, victim).back().time, 30s);
  EXPECT_EQ(mesh.simulation.get_node(victim).get_firmware().get_status().queued_message_count, 0U);
}

TEST_P(DiskTest, OldControllerDisk) { expect_recovery(GetParam(), kRelay, DiskMode::kSnapshot); }
TEST_P(DiskTest, EmptyControllerDisk) { expect_recovery(GetParam(), kRelay, DiskMode::kEmpty); }
TEST_P(DiskTest, CorruptControllerDisk) { expect_recovery(GetParam(), kRelay, DiskMode::kCorrupt); }
TEST_P(DiskTest, OldPumpDisk) { expect_recovery(GetParam(), kPump, DiskMode::kSnapshot); }
TEST_P(DiskTest, EmptyPumpDisk) { expect_recovery(GetParam(), kPump, DiskMode::kEmpty); }
TEST_P(DiskTest, CorruptPumpDisk) { expect_recovery(GetParam(), kPump, DiskMode::kCorrupt); }

void expect_full_disk_recovery(PowerMode power_mode, NodeId victim) {
  FaultScenario scenario(power_mode, 3, 2);
  scenario.duration = 60s;
  scenario.add_event(10s, Action::kFillDisk, {victim});
  scenario.add_revocation(25s, {kThief}, {NodeId{3}});
  scenario.add_event(40s, Action::kFreeDisk, {victim});
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(11s);
  const std::size_t delivered_count = mesh.find_events(EventType::kDeliver, victim).size();
  mesh.simulation.run_until(39s);
  EXPECT_EQ(mesh.find_events(EventType::kDeliver, victim).size(), delivered_count);
  EXPECT_GT(mesh.get_drop_count(victim, DropReason::kBadOrder), 0U);
  EXPECT_EQ(mesh.find_adoption_time(victim, 1), kMaxTime);
  mesh.simulation.run_until(55s);
  mesh.expect_common_key(1, {kThief});
  mesh.expect_no_violation();
  EXPECT_GT(mesh.find_events(EventType::kDeliver, victim).size(), delivered_count);
}

TEST_P(DiskTest, FullControllerDisk) { expect_full_disk_recovery(GetParam(), kRelay); }
TEST_P(DiskTest, FullPumpDisk) { expect_full_disk_recovery(GetParam(), kPump); }

TEST_P(DiskTest, PumpRefillsFromControllerLogs) {
  FaultScenario scenario(GetParam(), 3, 2);
  scenario.duration = 80s;
  scenario.add_event(60s, Action::kRestart, {kPump}).disk = DiskMode::kEmpty;
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(59s);
  ASSERT_GE(mesh.find_events(EventType::kDeliver, kPump).size(), 50U);
  const Outcome outcome = mesh.expect_no_violation();
  const NodeStatus status = mesh.simulation.get_node(kPump).get_firmware().get_status();
  EXPECT_EQ(to_underlying(status.last_inbox_cursor),
            outcome.report["readings"]["sent"].get<std::uint64_t>());
}

/// Zeroes the first id of the first order in the flash of the running node kRelay.
void corrupt_first_order(FaultMesh& mesh) {
  constexpr std::size_t kOffset = kPageHeaderBytes + kRecordHeaderBytes + OrderLayout::kHeaderBytes;
  SimulatedNode& node = mesh.simulation.get_node(kRelay);
  node.post_call([&node](Node& /*firmware*/) {
    std::size_t page = 0;
    while (find_logical_page(node.get_disk(), page, kPageHeaderBytes) != kOrderRegion.first_page) {
      ASSERT_LT(++page, kFlashPageCount);
    }
    ASSERT_TRUE(
        node.get_disk().write_bytes(page * kFlashPageBytes + kOffset, Bytes<kFlashWordBytes>{}));
  });
}

/// No neighbour can repair the order until 50 s, and until then the state is at `reduced_epoch`.
void expect_no_key_while_order_is_lost(const Scenario& scenario, std::uint32_t reduced_epoch) {
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(20s);
  mesh.expect_common_key(1, {kThief});
  corrupt_first_order(mesh);
  mesh.simulation.set_drop_predicate([](NodeId receiver, const Frame& frame) {
    return receiver == kRelay && frame.header.source != kThief;
  });
  mesh.simulation.run_until(50s);
  EXPECT_EQ(mesh.get_epoch(kRelay), reduced_epoch);
  EXPECT_EQ(mesh.get_status(kRelay).state.revoked_count, 0U);
  EXPECT_FALSE(mesh.get_status(kRelay).key_commitment);
  mesh.simulation.set_drop_predicate({});
  mesh.expect_no_violation();
  mesh.expect_common_key(reduced_epoch + 1, {kThief});
}

TEST_P(DiskTest, OrderCorruptedAtRunTimeKeepsThiefExcluded) {
  FaultScenario scenario(GetParam(), 3, 2);
  scenario.duration = 80s;
  scenario.add_revocation(5s, {kThief}, {kPump});
  scenario.add_event(25s, Action::kRestart, {kThief}).disk = DiskMode::kEmpty;
  expect_no_key_while_order_is_lost(scenario, 0);

  // A new order restores the epoch number, but not the lost id.
  scenario.add_rotation(20100ms, {kRelay});
  expect_no_key_while_order_is_lost(scenario, 1);
}

}  // namespace
}  // namespace fieldmesh::harness
