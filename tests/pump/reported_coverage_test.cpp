// What a pump's coverage says after each kind of loss. Each test ends with the checks of R1 to R5.
#include "support/transport/reading_fixture.h"

namespace fieldmesh::test {
namespace {

using enum CoverageState;
using testing::ElementsAre;
using testing::IsEmpty;

struct ReportedCoverageTest : ReadingFixture {
  static std::vector<CoverageState> list_states(const Pump& node) {
    std::vector<CoverageState> states;
    for (const CoverageInterval& interval : compute_coverage(read_ranges(node)))
      states.push_back(interval.state);
    return states;
  }
  void destroy_newest_outbox_page() {
    MemoryFlash& flash = controller.disk.flash;
    const std::uint32_t page = get_page(RecordLog(flash, kOutboxRegion, 0).get_end() - 1);
    ASSERT_TRUE(erase_page(flash, kOutboxRegion.first_page + page % kOutboxRegion.page_count));
  }
  /// Restarts the controller as a host does that has saved the high-water mark.
  void restart_with_mark(const std::optional<Disk>& replacement = {}) {
    const HighWaterMark mark = controller.transport->get_store().get_high_water_mark();
    controller.restart_node(replacement);
    controller.transport.emplace(controller.make_context(), controller.disk.flash, mark);
    for (const SignedOrder& order : orders) controller.apply_order(order);
  }
  void revoke_controller() {
    apply_order(environment.authority.sign_revocation({&kControllerId, 1}).value());
  }
};

TEST_F(ReportedCoverageTest, AssignmentIsElsewhereAndARestartIsUnverified) {
  deliver_readings(2);
  assign_controller(3);
  deliver_readings(2);
  controller.restart_node();
  run_for(1h);
  deliver_readings(2);
  EXPECT_THAT(list_states(pump), ElementsAre(kUnverified, kComplete, kElsewhere, kComplete,
                                             kUnverified, kComplete, kUnverified));
  EXPECT_THAT(list_alarms(pump), IsEmpty());
}

TEST_F(ReportedCoverageTest, ReadingsThatAreHoursApartShareOneRange) {
  for (int index = 0; index < 5; ++index) {
    controller.send_messages(1);
    run_for(2h);
  }
  EXPECT_NE(pump.read_messages().at(0).id.stream, pump.read_messages().at(4).id.stream);
  EXPECT_EQ(read_ranges(pump).size(), 1U);
  replace_disk(pump);
  run_for(5min);
  EXPECT_EQ(read_ranges(pump).size(), 1U);
  const auto messages = pump.read_messages();
  const Duration span = to_unix_time(messages.at(4).sent_at) - to_unix_time(messages.at(0).sent_at);
  EXPECT_LE(std::chrono::abs(span - 8h), 1s);
}

TEST_F(ReportedCoverageTest, RefillIsPendingUntilItArrives) {
  deliver_readings(1500);
  replace_disk(pump);
  while (pump.read_numbers().empty()) run_for(10ms);
  EXPECT_THAT(list_states(pump),
              ElementsAre(kUnverified, kMissing, kUnverified, kComplete, kPending, kUnverified));
  run_for(10min);
  EXPECT_EQ(pump.read_numbers().size() + count_lost_messages(pump), 1500U);
  EXPECT_THAT(list_alarms(pump), ElementsAre(CoverageAlarm::kReadingsLost));
}

TEST_F(ReportedCoverageTest, InterruptedRefillIsMissingUntilItsDiskReturns) {
  deliver_readings(500);
  replace_disk(pump);
  while (pump.read_numbers().empty()) run_for(10ms);
  const Disk original = controller.disk;
  replace_disk(controller);
  deliver_readings(3);
  EXPECT_EQ(pump.read_numbers().size() + count_lost_messages(pump), 503U);
  replace_disk(controller, original);
  run_for(5min);
  EXPECT_EQ(count_lost_messages(pump), 0U);
}

TEST_F(ReportedCoverageTest, RefillThatARevocationInterruptsIsMissing) {
  deliver_readings(500);
  replace_disk(pump);
  while (pump.read_numbers().empty()) run_for(10ms);
  for (int step = 0; step < 100 && pump.transport->get_deadline() > pump.get_time() + 25ms; ++step)
    run_for(10ms);
  revoke_controller();
  run_for(1min);
  EXPECT_EQ(pump.read_numbers().size() + count_lost_messages(pump), 500U);
}

TEST_F(ReportedCoverageTest, RevocationWithAReadingInFlightClaimsNoLoss) {
  deliver_readings(2);
  controller.send_messages(1);
  run_for(path.settings.latency + 1ms);
  revoke_controller();
  run_for(1min);
  EXPECT_THAT(pump.read_numbers(), ElementsAre(0, 1));
  EXPECT_THAT(list_alarms(pump), IsEmpty());
}

TEST_F(ReportedCoverageTest, RevokedPumpWithoutReadingsRaisesNoAlarm) {
  move_controller(temporary_pump);
  revoke_pump(pump);
  controller.send_messages(1);
  run_for(20s);
  revoke_controller();
  run_for(1min);
  EXPECT_THAT(list_alarms(temporary_pump), IsEmpty());
}

TEST_F(ReportedCoverageTest, SuccessorsReportARevokedPumpsEvictedReadingsAsTheSameRange) {
  assign_controller(30);
  deliver_readings(1500);
  revoke_pump(temporary_pump);
  run_for(2min);
  move_controller(third_pump);
  run_for(2min);
  for (const Pump* node : {&pump, &third_pump}) {
    const CoverageInterval gap = compute_coverage(read_ranges(*node)).at(1);
    EXPECT_EQ(gap.alarm, CoverageAlarm::kReadingsLost);
    EXPECT_EQ(gap.first.sequence, SequenceNumber{0});
    EXPECT_EQ(gap.get_count(), 30U);
  }
}

// Nothing remembers the readings in between, so the pump must not imply that there were none.
TEST_F(ReportedCoverageTest, ReadingsThatBothDisksHaveLostAreOutsideTheCoverage) {
  deliver_readings(2);
  const Disk pump_backup = pump.disk;
  const Disk controller_backup = controller.disk;
  deliver_readings(3);
  run_for(10min);
  replace_disk(pump, pump_backup);
  replace_disk(controller, controller_backup);
  deliver_readings(1);
  // The sequence numbers continue, as after an ordinary restart.
  EXPECT_THAT(list_states(pump),
              ElementsAre(kUnverified, kComplete, kUnverified, kComplete, kUnverified));

  replace_disk(pump, pump_backup);
  replace_disk(controller);
  deliver_readings(1);
  EXPECT_THAT(list_alarms(pump), ElementsAre(CoverageAlarm::kReadingsUnverified));

  replace_disk(pump);
  run_for(2min);
  EXPECT_THAT(list_states(pump), ElementsAre(kUnverified, kComplete, kUnverified));
  EXPECT_EQ(compute_coverage(read_ranges(pump)).at(0).to, pump.read_messages().at(0).sent_at);
}

TEST_F(ReportedCoverageTest, ReadingsOfADiskThatReturnsAfterLaterOnesAreUnordered) {
  deliver_readings(1);
  path.settings.is_reachable = false;
  controller.send_messages(2);
  const Disk original = controller.disk;
  path.settings = {};
  replace_disk(controller);
  deliver_readings(1);
  replace_disk(controller, original);
  deliver_readings(1);
  EXPECT_THAT(pump.read_numbers(), ElementsAre(0, 3, 4));
  EXPECT_THAT(pump.read_numbers(MessageKind::kUnordered), ElementsAre(1, 2));
  EXPECT_THAT(controller.unordered, ElementsAre(1, 2));
}

TEST_F(ReportedCoverageTest, DestroyedNewestPageCountsOnlyTheReadingsThatNoPumpHas) {
  deliver_readings(2);
  assign_controller(3);
  deliver_readings(1);
  path.settings.is_reachable = false;
  controller.send_messages(4);
  destroy_newest_outbox_page();
  for (int boot_index = 0; boot_index < 2; ++boot_index) restart_with_mark();
  path.settings = {};
  run_for(5min);
  EXPECT_EQ(count_lost_messages(pump), 4U);
  EXPECT_EQ(count_lost_messages(temporary_pump), 0U);
}

TEST_F(ReportedCoverageTest, HighWaterMarkRaisesNoGapForAFlashFromBeforeAnAssignment) {
  deliver_readings(2);
  const Disk backup = controller.disk;
  assign_controller(3);
  deliver_readings(1);
  restart_with_mark(backup);
  run_for(5min);
  EXPECT_EQ(count_lost_messages(pump) + count_lost_messages(temporary_pump), 0U);
}

TEST_F(ReportedCoverageTest, CorruptReadingIsMissingUntilAnIntactBackupReturns) {
  deliver_readings(3);
  const Disk backup = controller.disk;
  corrupt_record_at(kOutboxRegion, list_records(kOutboxRegion, RecordType::kOutboxMessage).at(1));
  replace_disk(pump);
  run_for(2min);
  EXPECT_EQ(count_lost_messages(pump), 1U);
  replace_disk(controller, backup);
  run_for(1min);
  EXPECT_EQ(count_lost_messages(pump), 0U);
}

TEST_F(ReportedCoverageTest, FormerPumpCountsAReadingThatBecomesCorruptAfterItsExchange) {
  deliver_readings(1);
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kUpApplication);
  };
  path.settings.is_reachable = false;
  controller.send_messages(1);
  controller.restart_node();
  controller.send_messages(2);
  path.settings.is_reachable = true;
  run_for(10s);
  move_controller(temporary_pump);
  run_for(1min);
  corrupt_record_at(kOutboxRegion, list_records(kOutboxRegion, RecordType::kOutboxMessage).at(2));
  path.settings = {};
  run_for(2min);
  EXPECT_EQ(count_lost_messages(pump), 1U);
}

TEST_F(ReportedCoverageTest, CorruptFirstReadingOfANewDiskIsLost) {
  path.settings.is_reachable = false;
  replace_disk(controller);
  controller.send_messages(2);
  corrupt_record_at(kOutboxRegion, list_records(kOutboxRegion, RecordType::kOutboxMessage).at(0));
  controller.restart_node();
  path.settings = {};
  run_for(1min);
  EXPECT_THAT(list_alarms(pump), ElementsAre(CoverageAlarm::kReadingsLost));
}

TEST_F(ReportedCoverageTest, ReadingsDestroyedBeforeAMoveMayBeAtThePreviousPump) {
  deliver_readings(1);
  controller.send_messages(1);
  const Disk backup = controller.disk;
  deliver_readings(10);
  move_controller(temporary_pump);
  controller.disk = backup;
  restart_with_mark();
  deliver_readings(1);
  EXPECT_THAT(list_alarms(pump), IsEmpty());
  EXPECT_THAT(list_alarms(temporary_pump), ElementsAre(CoverageAlarm::kReadingsUnverified));
}

TEST_F(ReportedCoverageTest, DestroyedNewestPageWithoutAHighWaterMarkIsUnverified) {
  deliver_readings(20);
  path.settings.is_reachable = false;
  controller.send_messages(4);
  run_for(10min);
  destroy_newest_outbox_page();
  controller.restart_node();
  path.settings = {};
  deliver_readings(1);
  EXPECT_THAT(list_states(pump),
              ElementsAre(kUnverified, kComplete, kUnverified, kComplete, kUnverified));
}

TEST_F(ReportedCoverageTest, DestroyedInboxPageUsesUpTheCursorsThatThePumpHasHadAcknowledged) {
  for (const bool has_mark : {false, true}) {
    pump.send_messages(5);
    run_for(1min);
    const InboxCursor last_cursor = controller.transport->get_last_inbox_cursor();
    ASSERT_TRUE(erase_page(controller.disk.flash, kInboxApplicationRegion.first_page));
    has_mark ? restart_with_mark() : controller.restart_node();
    run_for(1min);
    EXPECT_EQ(controller.transport->get_last_inbox_cursor(), last_cursor);
    controller.restart_node();
    run_for(1min);
    EXPECT_EQ(controller.transport->get_last_inbox_cursor(), last_cursor);
  }
}

}  // namespace
}  // namespace fieldmesh::test
