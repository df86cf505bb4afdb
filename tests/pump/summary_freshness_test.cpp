// What pumps sign to prove the age of their records, and how rarely.
#include "support/transport/summary_fixture.h"

namespace fieldmesh::test {
namespace {

class SummaryFreshnessTest : public SummaryExchangeTest {
 protected:
  struct RecordCounts {
    std::size_t record_count = 0;
    /// Of the longest record, and with a statement's digest.
    std::size_t max_size = 0;
  };

  /// Counts the distinct records in the path's history.
  RecordCounts count_records() const {
    std::map<std::tuple<RecordId, SummaryVersion>, std::size_t> sizes;
    for (const Datagram& datagram : environment.path.history) {
      if (!datagram.has_type(SegmentType::kSummaryFragment)) continue;
      const ByteView bytes = datagram.bytes;
      const auto message = parse_link_message(bytes.first(bytes.size() - kTagBytes));
      for (const SummaryFragment& fragment : std::get<FragmentList>(message.value().body)) {
        std::size_t& size = sizes[{fragment.id, fragment.version}];
        size = std::max(
            size, fragment.index * SummaryFragment::kMaxContentBytes + fragment.content.size());
      }
    }
    RecordCounts counts{sizes.size()};
    for (const auto& [record, size] : sizes) counts.max_size = std::max(counts.max_size, size);
    return counts;
  }
  /// Returns the number of pairs of pumps in which one has no proof of a record since `time`.
  std::size_t count_unproven_pairs(Instant time) {
    std::size_t count = 0;
    for (auto& [id, pump] : pumps) {
      pump.exchange->refresh_reports();
      for (const PumpReport* report : pump.exchange->list_reports())
        count += report->heard_at >= time ? 0 : 1;
    }
    return count;
  }
  void set_site_lists() {
    std::map<NodeId, NodeId> listed_pumps;
    for (auto& [id, pump] : pumps) {
      for (const auto& [controller, value] : pump.table) listed_pumps[controller] = id;
    }
    for (auto& [id, pump] : pumps) pump.exchange->set_listed_pumps(listed_pumps);
  }
  void drop_attachments() {
    environment.path.settings.drop_filter = [](const Datagram& datagram) {
      return datagram.has_type(SegmentType::kAttachmentChunk);
    };
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SummaryFreshnessTest, testing::Values(1));

TEST_P(SummaryFreshnessTest, TwoResultsFitInOneFrame) {
  create_pumps(20, 10);
  run_for(150s);
  environment.path.history.clear();
  run_rotation(0);
  run_for(10s);
  EXPECT_EQ(count_outdated_copies(), 0U);
  const RecordCounts counts = count_records();
  EXPECT_EQ(counts.record_count, 20U);
  EXPECT_LE(2 * (SummaryFragment::kHeaderBytes + counts.max_size) - sizeof(StateDigest),
            kMaxLinkBodyBytes);
}

TEST_P(SummaryFreshnessTest, QuestionsAtEveryPumpTakeTwoShortRecordsFromEach) {
  constexpr std::uint32_t kPumpCount = 40;
  create_pumps(kPumpCount, 1);
  run_for(150s);
  environment.path.history.clear();
  const Instant asked_at = environment.now;
  for (auto& [id, pump] : pumps) pump.exchange->challenge_pumps(asked_at);
  run_for(15s);
  EXPECT_EQ(count_unproven_pairs(asked_at), 0U);
  const RecordCounts counts = count_records();
  EXPECT_LE(counts.record_count, 2 * kPumpCount);
  EXPECT_LE(counts.max_size, SummaryFragment::kMaxContentBytes);
}

TEST_P(SummaryFreshnessTest, RestartedPumpAndAllOthersGetNewBounds) {
  constexpr std::uint32_t kPumpCount = 24;
  create_pumps(kPumpCount, 1);
  run_for(150s);
  const Instant restarted_at = environment.now;
  get_pump(12).restart_exchange();
  run_for(30s);
  for (auto& [id, pump] : pumps) {
    EXPECT_GE(pump.get_report(NodeId{12}).heard_at, restarted_at - 10s);
    EXPECT_GE(get_pump(12).get_report(id).heard_at, restarted_at);
  }
}

TEST_P(SummaryFreshnessTest, GroupEchoIsDatedNoLaterThanItsSignature) {
  create_pumps(40, 1);
  environment.path.settings.latency = 300ms;
  std::optional<Instant> bound;
  for (const Instant end = environment.now + 100s; !bound && environment.now < end; run_for(100ms))
    bound = get_pump(1).get_report(NodeId{40}).heard_at;
  ASSERT_TRUE(bound);
  Instant sent_at{};
  for (const Datagram& datagram : environment.path.history) {
    if (datagram.origin != NodeId{40} || !datagram.has_type(SegmentType::kSummaryFragment))
      continue;
    const ByteView bytes = datagram.bytes;
    const auto message = parse_link_message(bytes.first(bytes.size() - kTagBytes));
    for (const SummaryFragment& fragment : std::get<FragmentList>(message.value().body)) {
      const auto age = environment.get_wall_time().time_since_epoch() - fragment.version * 1ms;
      if (fragment.id.pump_id == NodeId{40})
        sent_at = std::max(sent_at, environment.now - static_cast<std::int64_t>(age.count()) * 1ms);
    }
  }
  // The sample of pump 1's clock took at least one link.
  EXPECT_LE(*bound, sent_at - 300ms);
  EXPECT_GE(*bound, sent_at - 30s);
}

/// The wall clock returns to the same time, so only the clock id tells the boots apart.
TEST_P(SummaryFreshnessTest, GroupEchoOfAnEarlierBootProvesNothing) {
  const Instant started_at = environment.now;
  create_pumps(20, 1);
  run_for(40s);
  ASSERT_EQ(count_unproven_pairs(started_at), 0U);
  const std::vector<Datagram> history = environment.path.history;
  environment.wall_origin -= 40s;
  for (auto& [id, pump] : pumps) pump.is_running = id == kPumpId;
  get_pump(1).restart_exchange();
  for (const Datagram& datagram : history) {
    if (datagram.destination != kPumpId) continue;
    deliver_datagram(datagram);
    run_for(100ms);
  }
  for (std::uint32_t id = 2; id <= 20; ++id) {
    const PumpReport report = get_pump(1).get_report(NodeId{id});
    EXPECT_TRUE(report.digest && !report.heard_at) << id;
  }
}

TEST_P(SummaryFreshnessTest, PumpsThatRestartInTurnAllGetBounds) {
  constexpr std::uint32_t kPumpCount = 32;
  create_pumps(kPumpCount, 1);
  run_for(150s);
  const Instant restarted_at = environment.now;
  for (std::uint32_t id = 1; id <= kPumpCount; id += 2) {
    get_pump(id).restart_exchange();
    run_for(500ms);
  }
  run_for(25s);
  EXPECT_EQ(count_unproven_pairs(restarted_at - 10s), 0U);
}

TEST_P(SummaryFreshnessTest, OldRollCallAtAHealMakesNoRunningPumpUnreachable) {
  constexpr std::uint32_t kPumpCount = 20;
  create_pumps(kPumpCount, 1);
  run_for(150s);
  // Each side loses its links to the other, and answers its own roll call.
  environment.path.settings.drop_filter = [](const Datagram& datagram) {
    return (datagram.origin > NodeId{10}) != (datagram.destination > NodeId{10});
  };
  run_for(140s);
  environment.path.settings.drop_filter = {};
  for (int step = 0; step < 20; ++step) {
    run_for(10s);
    for (std::uint32_t id = 2; id <= 10; ++id)
      ASSERT_FALSE(get_pump(1).get_report(NodeId{id}).unreachable_since) << id;
  }
  for (std::uint32_t id = 2; id <= kPumpCount; ++id)
    EXPECT_FALSE(get_pump(1).get_report(NodeId{id}).unreachable_since) << id;
}

TEST_P(SummaryFreshnessTest, WithheldRecordDoesNotLookFreshAfterASuspendedHostResumes) {
  create_pumps(2, 1);
  run_for(100s);
  get_pump(1).is_running = false;
  run_for(30s);
  get_pump(1).clock.lost_time += 30s;
  environment.path.history.clear();
  get_pump(2).exchange->get_publisher().set_host_status({.alarms = {{"disk_low"}}});
  run_for(1s);
  const std::vector<Datagram> withheld = environment.path.history;
  run_for(29s);
  const Instant asked_at = get_pump(1).clock.get_time();
  run_for(1s);
  get_pump(1).is_running = true;
  for (const Datagram& datagram : withheld) deliver_datagram(datagram);
  EXPECT_LT(get_pump(1).get_report(NodeId{2}).heard_at, asked_at - 1s);
}

/// A paused virtual machine loses the time on its wall clock too.
TEST_P(SummaryFreshnessTest, ChallengesAreAnsweredAfterBothClocksHaveLostTime) {
  create_pumps(3, 1);
  run_for(70s);
  SummaryPump& pump = get_pump(1);
  pump.is_running = false;
  run_for(30s);
  pump.clock.lost_time = pump.clock.lost_wall_time = 30s;
  pump.is_running = true;
  for (int question = 0; question < 3; ++question) {
    const Instant asked_at = pump.clock.get_time();
    pump.exchange->challenge_pumps(asked_at);
    run_for(5s);
    EXPECT_GE(pump.get_report(NodeId{3}).heard_at, asked_at) << question;
  }
}

TEST_P(SummaryFreshnessTest, EchoThatIsLostAfterAClockStepIsRequestedAgain) {
  create_pumps(2, 1);
  run_for(100s);
  environment.path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.origin == NodeId{2} && datagram.has_type(SegmentType::kSummaryFragment);
  };
  get_pump(1).clock.lost_wall_time = -60s;
  run_for(200s);
  environment.path.settings.drop_filter = {};
  const Instant healed_at = environment.now;
  run_for(150s);
  EXPECT_GE(get_pump(1).get_report(NodeId{2}).heard_at, healed_at);
}

TEST_P(SummaryFreshnessTest, ChangingTablesOfManyPumpsYieldToEachOther) {
  constexpr std::uint32_t kPumpCount = 48;
  environment.path.settings.frame_time = 2ms;
  create_pumps(kPumpCount, 1);
  run_for(150s);
  environment.path.history.clear();
  for (std::uint32_t step = 0; step < 40; ++step) {
    for (auto& [id, pump] : pumps)
      pump.table.begin()->second =
          TableEntry::make_unconfirmed(id, environment.get_wall_time()).value;
    run_for(5s);
  }
  EXPECT_LE(count_records().record_count, 7 * kPumpCount);
  run_for(100s);
  EXPECT_EQ(count_outdated_copies(), 0U);
}

TEST_P(SummaryFreshnessTest, ResultConfirmsControllersWithoutItsNewAttachment) {
  create_pumps(2, 500);
  set_site_lists();
  SummaryPump& standby = get_pump(2);
  const std::map<NodeId, std::uint32_t> own_table = standby.table;
  for (const auto& [id, value] : get_pump(1).table)
    standby.table[id] = TableEntry::kConfirmedAsGuest;
  run_for(100s);
  drop_attachments();
  revoke_device(NodeId{900'000});
  for (const auto& [id, value] : own_table) standby.table[id] = value;
  // The guests are silent here.
  for (auto& [id, value] : standby.table) {
    if (!own_table.contains(id)) standby.contact_times[id] = environment.now - 90s;
  }
  run_for(5s);
  PumpReport report = get_pump(1).get_report(NodeId{2});
  EXPECT_EQ(report.table_digest, standby.revocations.get_state().digest);
  EXPECT_EQ(report.controllers.size(), standby.table.size());
  for (const TableEntry& entry : report.controllers)
    ASSERT_EQ(entry.is_confirmed(), own_table.contains(entry.id));
  EXPECT_FALSE(report.evidence) << "a subset proves no silence";

  environment.path.settings.drop_filter = {};
  run_for(100s);
  EXPECT_TRUE(get_pump(1).get_report(NodeId{2}).evidence);
}

TEST_P(SummaryFreshnessTest, CensusOfAPumpThatLacksAListedTableMatches) {
  create_pumps(3, 100);
  set_site_lists();
  const auto table = std::exchange(get_pump(3).table, {});
  run_for(100s);
  get_pump(3).table = table;
  run_for(5s);
  // Pump 2 has signed nothing since it got that table.
  EXPECT_TRUE(get_pump(1).get_report(NodeId{2}).has_same_devices);
  get_pump(2).table[NodeId{800'000}];
  get_pump(2).table.begin()->second = 1'700'000'000;
  for (std::uint32_t id = 0; id < 400; ++id) get_pump(2).table[NodeId{810'000 + 100 * id}];
  drop_attachments();
  run_for(5s);
  EXPECT_FALSE(get_pump(1).get_report(NodeId{2}).has_same_devices);
}

}  // namespace
}  // namespace fieldmesh::test
