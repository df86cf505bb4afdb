#include "station/recovery_notice.h"

#include <gmock/gmock.h>

#include "station/reading_alarms.h"
#include "support/pump_store_fixture.h"

namespace fieldmesh::station {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using enum RangeState;

constexpr NodeId kSource{7};

/// The pump starts an hour after kStartTime, at which the lost messages were sent.
struct RecoveryNoticeTest : testing::Test, SqliteFixture {
  RecoveryNoticeTest() { restart_after(1h); }

  void restart_after(WallTime::duration duration) {
    clock.time += duration;
    reopen_store();
  }

  void commit_batch(PumpBatch batch) {
    for (ReadingRange& range : batch.ranges)
      range.detected_at = to_pump_time(clock.time.time_since_epoch());
    ASSERT_TRUE(store->commit_batch(batch));
  }

  /// The controller has evicted the messages 0 to 9, and still holds 10 to 19.
  void commit_inventory() {
    commit_batch({.refilling_ids = {kSource},
                  .ranges = {make_reading_range(kMissing, 0, 10, kUnknownStream),
                             make_reading_range(kPending, 10, 20)}});
  }

  void commit_message(std::uint32_t sequence, std::vector<ReadingRange> ranges = {}) {
    InboxMessage message =
        make_message(static_cast<std::uint32_t>(store->get_last_inbox_cursor()) + 1);
    message.id.sequence = SequenceNumber{sequence};
    message.sent_at = make_reading_range(kStored, sequence, sequence + 1).first_sent_at;
    commit_batch({.messages = {message}, .ranges = std::move(ranges)});
  }

  void refill_messages(std::uint32_t first, std::uint32_t end) {
    for (std::uint32_t sequence = first; sequence < end; ++sequence) {
      commit_message(sequence, {make_reading_range(kPending, sequence, sequence),
                                make_reading_range(kPending, sequence + 1, 20),
                                make_reading_range(kStored, 10, sequence + 1)});
    }
  }

  Recovery load_notice() const {
    return load_recovery(reader, load_disk_loss(reader).value(), NodeId{1});
  }

  Database reader{path, Database::Access::kReadOnly};
  SiteIndex sites{{Site{.id = kSource, .name = "Ford"}, Site{.id = NodeId{8}, .name = "Weir"}}};
};

TEST_F(RecoveryNoticeTest, NewPumpHasNoNotice) {
  commit_message(0, {make_reading_range(kStored, 0, 1), make_reading_range(kPending, 1, 5)});
  EXPECT_EQ(load_disk_loss(reader), std::nullopt);
}

TEST_F(RecoveryNoticeTest, NamesSitesAndPeriodsAndLastsAcrossRestarts) {
  commit_inventory();
  refill_messages(10, 13);
  restart_after(2h);
  commit_batch({.refilling_ids = {kSource}});
  refill_messages(13, 14);
  commit_message(20);  // A new reading

  Recovery recovery = load_notice();
  ControllerTable table;
  table.entries[kSource] = {.last_seen_at = clock.time, .has_inventory = true};
  table.entries[NodeId{8}].last_seen_at = clock.time;
  table.entries[NodeId{9}].is_stored_spare = true;
  recovery.add_unreported_controllers(table);
  EXPECT_THAT(describe_recovery(recovery, sites),
              AllOf(HasSubstr("started at 2024-10-04T01:00:00Z with an empty database. "
                              "Any programs and codecs of a lost disk are gone, and such a program "
                              "no longer waters. "
                              "Recovered: 4 messages of 1 controller(s) (7 \"Ford\") "
                              "from 2024-10-04T00:00:10Z until 2024-10-04T00:00:13Z. "
                              "Awaited: 6 messages of 1 controller(s) (7 \"Ford\") "
                              "from 2024-10-04T00:00:14Z until 2024-10-04T00:00:19Z. "
                              "Known to be lost: 10 messages of 1 controller(s) (7 \"Ford\") "
                              "until 2024-10-04T00:00:10Z. "),
                    HasSubstr("1 controller(s) that have not reported (8 \"Weir\")"),
                    HasSubstr("all earlier commands is gone"), HasSubstr("keep the pump running")));
  EXPECT_TRUE(is_recent_loss(reader, recovery.loss, clock.time + 169h)) << "a step is no age";
  add_uptime(167h);
  EXPECT_TRUE(is_recent_loss(reader, recovery.loss, clock.time + 167h));
  add_uptime(2h);
  EXPECT_FALSE(is_recent_loss(reader, recovery.loss, clock.time + 169h));
}

TEST_F(RecoveryNoticeTest, CountsTheRangesThatAreFoundAfterAStepBack) {
  commit_batch({.refilling_ids = {kSource}});
  clock.time -= 30min;
  commit_inventory();
  const SiteRecovery site = load_notice().sites[kSource];
  EXPECT_EQ(site.lost.message_count, 10);
  EXPECT_EQ(site.awaited.message_count, 10);
}

TEST_F(RecoveryNoticeTest, RangesOfARevokedPumpAreNotPartOfIt) {
  commit_inventory();
  ReadingRange foreign = make_reading_range(kMissing, 30, 40);
  foreign.holder = NodeId{2};
  commit_batch({.ranges = {foreign}});
  EXPECT_EQ(load_notice().sites.at(kSource).lost.message_count, 10);
}

TEST_F(RecoveryNoticeTest, CountsEvictedMessagesOnlyIfTheyMayPrecedeTheLoss) {
  store->get_disk_loss_log().report_replacement();
  commit_batch({.ranges = {make_reading_range(kMissing, 0, 10, kUnknownStream),
                           make_reading_range(kStored, 10, 5000),
                           make_reading_range(kMissing, 5000, 5001, kUnknownStream)}});
  EXPECT_EQ(load_notice().sites.at(kSource).lost.message_count, 10);
}

TEST_F(RecoveryNoticeTest, RevokedControllerIsUnknownOnlyIfItWasActiveAtTheBackup) {
  Recovery recovery{{.started_at = kStartTime + 5h, .last_kept_at = kStartTime}};
  ControllerTable table;
  table.entries[NodeId{8}] = {ControllerState::kRevoked, kStartTime - 1min};
  table.entries[NodeId{9}] = {ControllerState::kRevoked, kStartTime - 24h};
  recovery.add_unreported_controllers(table);
  EXPECT_THAT(recovery.sites, testing::ElementsAre(testing::Key(NodeId{8})));
}

TEST_F(RecoveryNoticeTest, ControllerWithANewLogStaysUnknown) {
  commit_inventory();
  ReadingRange new_log = make_reading_range(kStored, 0, 1);
  new_log.source = NodeId{8};
  new_log.first_sent_at = new_log.last_sent_at = to_pump_time(clock.time.time_since_epoch());
  commit_batch({.ranges = {new_log}});
  ControllerTable table;
  for (const std::uint32_t id : {7, 8, 9})
    table.entries[NodeId{id}] = {.last_seen_at = clock.time, .has_inventory = true};

  Recovery recovery = load_notice();
  EXPECT_THAT(describe_recovery(recovery, sites),
              HasSubstr("whose log is new or empty (8 \"Weir\") until 2024-10-04T01:00:00Z"));
  recovery.add_unreported_controllers(table);
  EXPECT_THAT(describe_recovery(recovery, sites), HasSubstr("new or empty (8 \"Weir\", 9);"));
}

TEST_F(RecoveryNoticeTest, LogThatWasReplacedAfterTheBackupLeavesAnUnknownPeriod) {
  const ReadingRange kept = make_reading_range(kStored, 0, 100);
  commit_message(99, {kept});
  restart_after(1h);
  ReadingRange new_log = make_reading_range(kPending, 0, 5, StreamId{1U << 12U});
  new_log.first_sent_at = new_log.last_sent_at =
      to_pump_time(kStartTime.time_since_epoch() + 90min);
  commit_batch({.refilling_ids = {kSource}, .ranges = {new_log}});
  const std::optional<MessagePeriod> unknown = load_notice().sites.at(kSource).unknown;
  ASSERT_TRUE(unknown);
  EXPECT_EQ(unknown->from, to_wall_time(kept.last_sent_at));
  EXPECT_EQ(unknown->to, kStartTime + 90min);
}

TEST_F(RecoveryNoticeTest, LaterRollbackReplacesIt) {
  commit_inventory();
  refill_messages(10, 20);
  const WallTime last_kept_at = clock.time;
  restart_after(48h);
  commit_batch({.refilling_ids = {kSource}, .ranges = {make_reading_range(kPending, 20, 25)}});
  const Json notice = encode_recovery(load_notice(), sites);
  EXPECT_EQ(notice.at("kind"), "restored");
  EXPECT_EQ(notice.at("last_kept_us"), client::to_microseconds(last_kept_at));
  EXPECT_EQ(notice.at("recovered_count"), 0);
  EXPECT_EQ(notice.at("awaited_count"), 5);
  EXPECT_EQ(notice.at("lost_count"), 0);
  EXPECT_EQ(load_reading_losses(reader, clock.time).lost_count, 0) << "a counter falls only to 0";
}

TEST_F(RecoveryNoticeTest, ControllerThatReturnsLateContinuesIt) {
  commit_inventory();
  refill_messages(10, 20);
  restart_after(30 * 24h);
  commit_batch({.refilling_ids = {NodeId{8}}});
  const Recovery recovery = load_notice();
  EXPECT_TRUE(recovery.loss.is_empty && is_recent_loss(reader, recovery.loss, clock.time));
  EXPECT_EQ(recovery.sites.at(kSource).recovered.message_count, 10);
}

TEST_F(RecoveryNoticeTest, OutlastsTheSettingOfTheClock) {
  restart_after(WallTime{1min} - clock.time);
  commit_inventory();
  clock.time = kStartTime + 1h;
  commit_message(20);
  EXPECT_TRUE(is_recent_loss(reader, load_notice().loss, clock.time));
  EXPECT_EQ(load_notice().sites.at(kSource).awaited.message_count, 10);
}

TEST_F(RecoveryNoticeTest, OutlastsTheCorrectionOfASlowClockWithItsAlarm) {
  restart_after(-30 * 24h);
  commit_inventory();
  clock.time += 30 * 24h;
  for (int commit_count = 0; commit_count < 2; ++commit_count) {
    EXPECT_TRUE(is_recent_loss(reader, load_notice().loss, clock.time));
    EXPECT_EQ(load_reading_losses(reader, clock.time).recently_lost_count, 10);
    commit_batch({});
  }
}

TEST_F(RecoveryNoticeTest, EmptyDatabaseThatRestartsBeforeItsFirstContactIsEmpty) {
  const WallTime first_started_at = clock.time;
  commit_batch(
      {.commands = {{.destination = kSource, .id = {kStream, {}}, .created_at = clock.time}}});
  restart_after(10s);
  commit_inventory();
  const Json notice = encode_recovery(load_notice(), sites);
  EXPECT_EQ(notice.at("kind"), "empty");
  EXPECT_EQ(notice.at("detected_us"), client::to_microseconds(first_started_at));
}

TEST_F(RecoveryNoticeTest, NamesTheValvesThatThisLossHasClosed) {
  store->get_disk_loss_log().report_replacement();
  const auto make_report = [](std::uint32_t cursor, std::uint32_t source, WallTime sent_at) {
    InboxMessage message = make_message(cursor, source);
    message.kind = MessageKind::kValve;
    message.payload =
        encode_valve_report({.action = ValveAction::kOpen, .outcome = ValveOutcome::kAbandoned});
    message.sent_at = to_pump_time(sent_at.time_since_epoch());
    return message;
  };
  commit_batch({.messages = {make_report(1, 7, kStartTime), make_report(2, 8, clock.time)}});
  EXPECT_THAT(describe_recovery(load_notice(), sites), HasSubstr("so far 1 (8 \"Weir\")"));
}

}  // namespace
}  // namespace fieldmesh::station
