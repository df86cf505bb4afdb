#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

struct DiskFaultTest : SessionTest {
  void send_readings_across_boots(std::size_t boot_count, std::size_t readings_per_boot) {
    while (boot_count-- > 0) {
      controller.restart_node();
      controller.send_messages(readings_per_boot);
      run_for(20s);
    }
  }
  void send_commands_across_boots(std::size_t boot_count) {
    while (boot_count-- > 0) {
      pump.restart_node();
      pump.send_messages(1);
      run_for(5s);
    }
  }
};

TEST_F(DiskFaultTest, RestartedPumpResumesWithoutAHandshake) {
  for (int boot = 0; boot < 5; ++boot) {
    pump.send_messages(1);
    pump.restart_node();
    controller.send_messages(2);
    pump.send_messages(1);
    run_for(5s);
  }
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 10));
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 10));
  EXPECT_EQ(path.count_segments(SegmentType::kHello), 0);
}

TEST_F(DiskFaultTest, EmptyPumpIsRefilledInOrderUnderTheOriginalIds) {
  send_readings_across_boots(4, 50);
  pump.restart_node(Disk{});
  run_for(90s);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 200));
  for (const InboxMessage& message : pump.read_messages()) {
    EXPECT_EQ(controller.accepted.at(message.id), Reader(message.payload).read_u32());
  }
}

TEST_F(DiskFaultTest, RolledBackPumpIsRefilled) {
  MessageNumber sent_count = 0;
  // 256 makes the sequence bits of a segment match the restored position.
  for (const MessageNumber lost_count : {1, 20, 127, 128, 256}) {
    const Disk snapshot = pump.disk;
    controller.send_messages(lost_count);
    run_for(30s);
    pump.restart_node(snapshot);
    run_for(90s);
    sent_count += lost_count;
    EXPECT_EQ(pump.read_numbers(), make_numbers(0, sent_count));
  }
}

TEST_F(DiskFaultTest, PumpRolledBackAcrossStreamsIsRefilled) {
  send_readings_across_boots(1, 5);
  const Disk snapshot = pump.disk;
  controller.send_messages(5);
  send_readings_across_boots(3, 5);
  pump.restart_node(snapshot);
  run_for(90s);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 25));
}

TEST_F(DiskFaultTest, DelayedRequestDoesNotCloseAStreamThatNeedsARefill) {
  controller.send_messages(10);
  controller.restart_node();
  controller.send_messages(1);
  while (pump.read_numbers().empty()) run_for(10ms);
  ASSERT_LT(pump.read_numbers().size(), 10);
  const Disk snapshot = pump.disk;
  run_for(10s);
  pump.restart_node(snapshot);
  for (const Datagram& datagram : path.history) {
    if (datagram.has_type(SegmentType::kUpControl)) deliver_datagram(datagram);
  }
  run_for(90s);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 11));
}

TEST_F(DiskFaultTest, RefillSkipsMessagesThatTheLogEvicts) {
  for (int batch = 0; batch < 20; ++batch) {
    controller.send_messages(100);
    run_for(20s);
  }
  pump.restart_node(Disk{});
  controller.send_messages(1);
  run_for(1s);
  controller.send_messages(299);
  run_for(2min);
  const MessageNumbers numbers = pump.read_numbers();
  ASSERT_GT(numbers.size(), 1000);
  EXPECT_EQ(MessageNumbers(numbers.end() - 1000, numbers.end()), make_numbers(1300, 2300));
  EXPECT_THAT(controller.acknowledged, SizeIs(2300));
}

TEST_F(DiskFaultTest, NewReadingOfARolledBackOrEmptyControllerIsNotADuplicate) {
  controller.send_messages(1);
  const Disk snapshot = controller.disk;
  for (const Disk& disk : {snapshot, snapshot, Disk{}}) {
    controller.send_messages(1);
    run_for(10s);
    controller.restart_node(disk);
  }
  controller.send_messages(1);
  run_for(10s);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 5));
  EXPECT_THAT(controller.failed, IsEmpty());
}

TEST_F(DiskFaultTest, NewCommandOfARolledBackOrEmptyPumpIsNotADuplicate) {
  pump.send_messages(1);
  const Disk snapshot = pump.disk;
  for (const Disk& disk : {snapshot, snapshot, Disk{}}) {
    pump.send_messages(1);
    run_for(10s);
    pump.restart_node(disk);
  }
  pump.send_messages(1);
  run_for(70s);
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 5));
  EXPECT_THAT(pump.failed, IsEmpty());
}

TEST_F(DiskFaultTest, IdOfAFailedWriteIsNotReused) {
  const MessageId first_id = controller.send_message().value();
  controller.disk.flash.inject_io_errors(1, 2);
  ASSERT_EQ(controller.send_message().error(), SendError::kStorageFailure);
  EXPECT_NE(controller.send_message().value().stream, first_id.stream);

  const MessageId first_command_id = pump.send_message().value();
  pump.disk.pump_store.set_disk_full(true);
  ASSERT_EQ(pump.send_message().error(), SendError::kStorageFailure);
  pump.disk.pump_store.set_disk_full(false);
  EXPECT_GT(pump.send_message().value().stream, first_command_id.stream);
  run_for(10s);
  EXPECT_THAT(pump.read_numbers(), ElementsAre(0, 2));
  EXPECT_THAT(controller.read_numbers(), ElementsAre(0, 2));
}

TEST_F(DiskFaultTest, RestoredReadingOfAClosedStreamIsStoredAsUnordered) {
  controller.send_messages(1);
  const Disk snapshot = controller.disk;
  controller.restart_node(Disk{});
  controller.send_messages(1);
  run_for(10s);
  controller.restart_node(snapshot);
  controller.send_messages(1);
  run_for(10s);
  EXPECT_THAT(controller.unordered, ElementsAre(0));
  EXPECT_THAT(pump.read_numbers(), ElementsAre(1, 2));
  pump.restart_node(Disk{});
  run_for(70s);
  EXPECT_THAT(pump.read_numbers(), ElementsAre(0, 2));
}

TEST_F(DiskFaultTest, ClosedStreamReopensInOrderIfNoLaterReadingIsStored) {
  send_readings_across_boots(1, 1);
  controller.send_messages(1);
  const Disk snapshot = controller.disk;
  for (const Disk& disk : {Disk{}, snapshot, snapshot}) {
    controller.restart_node(disk);
    run_for(20s);
  }
  EXPECT_THAT(pump.read_numbers(), ElementsAre(0, 1));
  EXPECT_THAT(controller.acknowledged, ElementsAre(0, 1));
  EXPECT_THAT(controller.failed, IsEmpty());
}

TEST_F(DiskFaultTest, RefillFromABackupAfterANewerDiskIsStoredOnceAsUnordered) {
  send_readings_across_boots(2, 2);
  const Disk snapshot = controller.disk;
  pump.restart_node(Disk{});
  for (const Disk& disk : {Disk{}, snapshot, snapshot}) {
    controller.restart_node(disk);
    controller.send_messages(1);
    run_for(20s);
  }
  EXPECT_EQ(pump.read_numbers(), make_numbers(4, 7));
  EXPECT_EQ(pump.read_numbers(MessageKind::kUnordered), make_numbers(0, 4));
}

TEST_F(DiskFaultTest, OnlyTheRunningBootOfADiskThatThePumpsBackupLacksIsOrdered) {
  send_readings_across_boots(1, 2);
  const Disk snapshot = pump.disk;
  controller.restart_node(Disk{});
  send_readings_across_boots(3, 2);
  pump.restart_node(snapshot);
  run_for(90s);
  EXPECT_THAT(pump.read_numbers(), testing::ElementsAre(0, 1, 6, 7));
  EXPECT_EQ(pump.read_numbers(MessageKind::kUnordered), make_numbers(2, 6));
}

TEST_F(DiskFaultTest, ReplacementDiskThatRestartsBeforeItsFirstSessionLosesNothing) {
  send_readings_across_boots(1, 1);
  path.settings.is_reachable = false;
  controller.restart_node(Disk{});
  send_readings_across_boots(2, 20);
  path.settings.is_reachable = true;
  send_readings_across_boots(1, 1);
  EXPECT_THAT(pump.read_numbers(), ElementsAre(0, 41));
  EXPECT_EQ(pump.read_numbers(MessageKind::kUnordered), make_numbers(1, 41));
  EXPECT_THAT(controller.unordered, SizeIs(40));
}

TEST_F(DiskFaultTest, OutboxThatFillsBetweenTwoOfflineRestartsDrainsInOrder) {
  send_readings_across_boots(1, 17);  // One whole flash page, which a full outbox could evict.
  controller.restart_node();
  MessageNumber sent_count = 17;
  while (controller.send_message()) ++sent_count;
  controller.restart_node();
  run_for(2min);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, sent_count));
}

TEST_F(DiskFaultTest, CommandOfAReplacementPumpDiskSurvivesARestartBeforeItsFirstSession) {
  send_commands_across_boots(kInboxMarkCount);
  pump.restart_node(Disk{});
  pump.send_messages(1);
  pump.restart_node();
  run_for(70s);
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, kInboxMarkCount + 1));
}

TEST_F(DiskFaultTest, SkippedCorruptReadingIsStoredAsUnorderedAfterARestore) {
  controller.send_messages(2);
  const Disk snapshot = controller.disk;
  const std::size_t first_record = kOutboxRegion.first_page * kFlashPageBytes + kPageHeaderBytes;
  ASSERT_TRUE(controller.disk.flash.write_bytes(first_record, Bytes<kFlashWordBytes>{}));
  ASSERT_TRUE(controller.disk.flash.sync_writes());
  controller.restart_node();
  while (pump.read_numbers().empty()) run_for(10ms);
  // The stream is open at the first restore, and closed at the second.
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    controller.failed.clear();
    controller.unordered.clear();
    controller.restart_node(snapshot);
    run_for(10s);
    EXPECT_THAT(pump.read_numbers(), ElementsAre(1));
    EXPECT_THAT(controller.acknowledged, ElementsAre(1));
    EXPECT_THAT(pump.read_numbers(MessageKind::kUnordered), ElementsAre(0));
    EXPECT_THAT(controller.unordered, ElementsAre(0));
    EXPECT_THAT(controller.failed, IsEmpty());
  }
}

TEST_F(DiskFaultTest, RestoredReadingOfAnUnopenedStreamDoesNotFollowALaterOne) {
  controller.restart_node();
  controller.send_messages(1);
  const Disk snapshot = controller.disk;
  for (const Disk& disk : {Disk{}, snapshot}) {
    controller.restart_node(disk);
    controller.send_messages(1);
    run_for(10s);
  }
  EXPECT_THAT(pump.read_numbers(), ElementsAre(1, 2));
  EXPECT_THAT(controller.unordered, ElementsAre(0));
}

TEST_F(DiskFaultTest, RefusedReadingIsWipedWhenTheFlashRecovers) {
  for (int attempt = 0; attempt < 10; ++attempt) {
    controller.disk.flash.inject_io_errors(1, 3);
    ASSERT_EQ(controller.send_message().error(), SendError::kStorageFailure);
    run_for(1s);
    ASSERT_TRUE(controller.disk.flash.sync_writes());
    controller.restart_node();
    run_for(10s);
  }
  EXPECT_THAT(pump.read_numbers(), IsEmpty());
}

TEST_F(DiskFaultTest, CommandOfAnEvictedStreamIsNotRepeated) {
  pump.send_messages(1);
  const Disk snapshot = pump.disk;
  environment.wall_origin -= 1h;  // The order of the stream ids no longer reveals the rollback.
  send_commands_across_boots(2 * kInboxMarkCount);
  pump.restart_node(snapshot);
  pump.send_messages(1);
  run_for(10s);
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 2 * kInboxMarkCount + 2));
  EXPECT_EQ(pump.transport->get_queued_count(), 0);
}

TEST_F(DiskFaultTest, RestoredCommandDoesNotFollowALaterOneOnANewControllerDisk) {
  pump.send_messages(1);
  const Disk snapshot = pump.disk;
  send_commands_across_boots(1);
  controller.restart_node(Disk{});
  pump.send_messages(1);
  run_for(10s);
  pump.restart_node(snapshot);
  run_for(70s);
  EXPECT_THAT(controller.read_numbers(), ElementsAre(2));
  EXPECT_EQ(pump.transport->get_queued_count(), 0);
}

TEST_F(DiskFaultTest, FullPumpDiskStopsAcknowledgements) {
  pump.disk.pump_store.set_disk_full(true);
  EXPECT_EQ(pump.send_message().error(), SendError::kStorageFailure);
  controller.send_messages(3);
  run_for(1min);
  controller.restart_node();  // A handshake reply would also reveal the uncommitted position.
  run_for(1min);
  EXPECT_TRUE(pump.transport->has_storage_failure());
  EXPECT_THAT(controller.acknowledged, IsEmpty());
  pump.disk.pump_store.set_disk_full(false);
  run_for(10s);
  EXPECT_FALSE(pump.transport->has_storage_failure());
  EXPECT_THAT(controller.acknowledged, SizeIs(3));
  EXPECT_THAT(controller.read_numbers(), IsEmpty());
}

TEST_F(DiskFaultTest, CommandIsDeliveredWhileTheStoreRefusesOnlyReadings) {
  struct ReservingStore final : MemoryPumpStore {
    bool commit_batch(const PumpBatch& batch) override {
      return batch.messages.empty() && MemoryPumpStore::commit_batch(batch);
    }
  } store;
  pump.transport.emplace(pump.make_context(), store, environment);
  controller.send_messages(1);
  run_for(10s);
  pump.send_messages(1);
  run_for(1s);
  EXPECT_TRUE(pump.transport->has_storage_failure());
  EXPECT_THAT(controller.acknowledged, IsEmpty());
  EXPECT_THAT(controller.read_numbers(), ElementsAre(0));
}

TEST_F(DiskFaultTest, MalformedControllerRowStopsThePump) {
  ASSERT_TRUE(pump.disk.pump_store.commit_batch({.controllers = {{kControllerId, {1, 2, 3}}}}));
  EXPECT_THROW(pump.restart_node(), std::runtime_error);
}

TEST_F(DiskFaultTest, StreamsOfManyOfflineBootsDrainInOrder) {
  path.settings.is_reachable = false;
  send_readings_across_boots(50, 2);
  send_commands_across_boots(50);
  path.settings.is_reachable = true;
  run_for(2min);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 100));
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 50));
}

using HeavyRestartTest = SessionTest;

TEST_F(HeavyRestartTest, ThousandsOfRestartsLoseNothing) {
  constexpr MessageNumber kRestartCount = 2000;
  for (MessageNumber index = 0; index < kRestartCount; ++index) {
    controller.send_messages(1);
    pump.send_messages(1);
    run_for(environment.random() % 1500 * 1ms);
    index % 2 == 0 ? controller.restart_node() : pump.restart_node();
  }
  run_for(1min);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, kRestartCount));
  EXPECT_EQ(controller.transport->get_last_inbox_cursor(), InboxCursor{kRestartCount});
  EXPECT_THAT(controller.acknowledged, SizeIs(kRestartCount));
  EXPECT_THAT(pump.acknowledged, SizeIs(kRestartCount));
}

/// Sends three messages each way from a cold start, calling `step` every 10 ms.
void run_exchange(Testbed& testbed, const std::function<void(int)>& step) {
  for (int step_index = 0; step_index < 90; ++step_index) {
    if (step_index % 30 == 0) {
      std::ignore = testbed.controller.send_message();
      testbed.pump.send_messages(1);
    }
    step(step_index);
    testbed.run_for(10ms);
  }
  testbed.run_for(1min);
  EXPECT_EQ(testbed.controller.read_numbers(), make_numbers(0, 3));
  EXPECT_THAT(testbed.pump.acknowledged, SizeIs(3));
  const MessageNumbers readings = testbed.pump.read_numbers();
  EXPECT_TRUE(is_strictly_increasing(readings));
  for (const auto& [id, number] : testbed.controller.accepted) {
    EXPECT_THAT(readings, testing::Contains(number));
    EXPECT_EQ(testbed.controller.transport->get_message_state(kPumpId, id),
              MessageState::kAcknowledged);
  }
}

TEST(PowerLossTest, ControllerLosesPowerAtEveryFlashOperation) {
  for (std::uint64_t operation_count = 0;; ++operation_count) {
    SCOPED_TRACE(operation_count);
    Testbed testbed(operation_count);
    MemoryFlash& flash = testbed.controller.disk.flash;
    const std::uint64_t failing_operation = flash.get_counters().operation_count + operation_count;
    flash.schedule_power_loss(operation_count);
    run_exchange(testbed, [](int) {});
    if (flash.get_counters().operation_count <= failing_operation) break;
  }
}

TEST(PowerLossTest, PumpLosesPowerAroundEveryCommit) {
  for (int restart_index = 0; restart_index < 90; ++restart_index) {
    SCOPED_TRACE(restart_index);
    Testbed testbed;
    run_exchange(testbed, [&](int step_index) {
      if (step_index == restart_index) testbed.pump.restart_node();
    });
  }
}

}  // namespace
}  // namespace fieldmesh::test
