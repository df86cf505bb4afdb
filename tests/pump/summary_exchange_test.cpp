// Pumps that exchange summaries over faulty paths.
#include "support/transport/summary_fixture.h"

namespace fieldmesh::test {
namespace {

INSTANTIATE_TEST_SUITE_P(Seeds, SummaryExchangeTest, testing::Values(1, 2, 3));

using LargeOverlayTest = SummaryExchangeTest;
INSTANTIATE_TEST_SUITE_P(Seeds, LargeOverlayTest, testing::Values(1));

TEST_P(LargeOverlayTest, AllPumpsExchangeSummariesOverFewLinks) {
  environment.path.settings.latency = 10ms;
  create_pumps(kMaxPumpCount, 2);
  run_for(150s);
  environment.path.history.clear();
  run_rotation(0);
  run_for(15s);
  EXPECT_EQ(count_outdated_copies(), 0U);
  std::set<std::pair<NodeId, NodeId>> links;
  for (const Datagram& datagram : environment.path.history)
    links.insert(std::minmax(datagram.origin, datagram.destination));
  EXPECT_LE(links.size(), 3 * kMaxPumpCount);
}

/// Controllers join for a minute. The paths are those of a district.
TEST_P(LargeOverlayTest, ColdStartLoadsEachLinkLightlyAndSendsNoListedTable) {
  constexpr std::uint32_t kPumpCount = 40;
  environment.path.settings = {.latency = 200ms, .frame_time = 2ms, .loss_probability = 0.02};
  create_pumps(kPumpCount, 1000);
  std::map<NodeId, NodeId> listed_pumps;
  for (auto& [id, pump] : pumps) {
    for (const auto& [controller, value] : std::exchange(pump.table, {}))
      listed_pumps[controller] = id;
  }
  for (auto& [id, pump] : pumps) pump.exchange->set_listed_pumps(listed_pumps);
  std::size_t max_count = 0;
  for (std::uint32_t period = 0; period < 15; ++period) {
    for (const auto& [controller, pump_id] : listed_pumps) {
      if (to_underlying(controller) / 128 % 12 / 2 == period) pumps.at(pump_id).table[controller];
    }
    environment.path.history.clear();
    run_for(10s);
    std::map<std::pair<NodeId, NodeId>, std::size_t> counts;
    for (const Datagram& datagram : environment.path.history)
      max_count = std::max(max_count, ++counts[{datagram.origin, datagram.destination}]);
    EXPECT_EQ(count_segments(SegmentType::kAttachmentChunk), 0U) << "period " << period;
  }
  EXPECT_LE(max_count, 160U);
  EXPECT_EQ(count_outdated_copies(), 0U);
  for (const PumpReport* report : get_pump(kPumpCount).exchange->list_reports())
    EXPECT_TRUE(report->has_checked_table) << "pump " << to_underlying(report->pump_id);
}

TEST_P(LargeOverlayTest, ResultReachesEachPumpOnceAndAvoidsLongLinks) {
  constexpr std::uint32_t kPumpCount = 24;
  create_pumps(kPumpCount, 1);
  // Pump 12 has no route to a lower id but the landmarks, which are far away.
  FakeNetwork& network = get_pump(12).network;
  network.route_costs[NodeId{1}] = network.route_costs[NodeId{2}] = 100;
  network.other_pump_ids = {};
  for (const std::uint32_t id : {1, 2, 13, 14}) network.other_pump_ids.push_back(NodeId{id});
  for (const std::uint32_t id : {1, 2}) get_pump(id).network.route_costs[NodeId{12}] = 100;
  run_for(150s);
  environment.path.history.clear();
  run_rotation(0);
  run_for(10s);
  EXPECT_EQ(count_outdated_copies(), 0U);
  EXPECT_LE(count_segments(SegmentType::kSummaryFragment), kPumpCount * kPumpCount * 21 / 20);
  for (const Datagram& datagram : environment.path.history) {
    ASSERT_FALSE(datagram.has_type(SegmentType::kSummaryFragment) &&
                 datagram.origin == NodeId{12} && datagram.destination <= NodeId{2});
  }
}

TEST_P(LargeOverlayTest, FirstSummariesNeedNoSubscription) {
  constexpr std::uint32_t kPumpCount = 40;
  environment.path.settings.latency = 1s;
  create_pumps(kPumpCount, 1);
  const Instant started_at = environment.now;
  // The path has 20 links.
  while (!get_pump(kPumpCount).get_report(kPumpId).digest && environment.now < started_at + 120s)
    run_for(1s);
  EXPECT_LE(environment.now - started_at, 40s);
}

TEST_P(LargeOverlayTest, OtherLinksRepairWhatASourceWithholds) {
  create_pumps(24, 1);
  run_for(150s);
  for (const NodeId stolen_id : {NodeId{11}, NodeId{12}}) {
    environment.path.settings.drop_filter = [stolen_id](const Datagram& datagram) {
      return datagram.origin == stolen_id && datagram.has_type(SegmentType::kSummaryFragment);
    };
    run_rotation(0);
    run_for(12s);
    // Only the stolen pump's own summary is missing.
    EXPECT_EQ(count_outdated_copies(), 23U) << "stolen pump " << to_underlying(stolen_id);
    environment.path.settings.drop_filter = {};
    run_for(150s);
  }
}

/// Each summary then takes longer than the challenge timeout to cross the overlay.
TEST_P(LargeOverlayTest, DelayedSummariesCauseNoChallenges) {
  create_pumps(24, 1);
  run_for(150s);
  environment.path.settings.latency = 3s;
  get_pump(1).exchange->get_publisher().set_host_status({.alarms = {{"disk_low"}}});
  environment.path.history.clear();
  run_for(120s);
  EXPECT_TRUE(get_pump(24).get_report(kPumpId).status->host.alarms);
  EXPECT_LE(count_segments(SegmentType::kSummaryFragment), 4 * 24U);
}

TEST_P(LargeOverlayTest, OneShortEchoAnswersTheRollCallsOfAColdStart) {
  constexpr std::uint32_t kPumpCount = 64;
  create_pumps(kPumpCount, 1);
  std::size_t max_fragment_count = 0;
  environment.path.settings.drop_filter = [&](const Datagram& datagram) {
    if (!datagram.has_type(SegmentType::kSummaryFragment)) return false;
    const ByteView bytes = datagram.bytes;
    const auto message = parse_link_message(bytes.first(bytes.size() - kTagBytes));
    for (const SummaryFragment& fragment : std::get<FragmentList>(message.value().body))
      max_fragment_count = std::max<std::size_t>(max_fragment_count, fragment.index + 1);
    return false;
  };
  run_for(60s);
  EXPECT_LE(max_fragment_count, 2U);
  for (std::uint32_t id = 2; id <= kPumpCount; ++id)
    EXPECT_TRUE(get_pump(1).get_report(NodeId{id}).heard_at) << id;
}

TEST_P(LargeOverlayTest, ChallengeOfOnePumpIsAnsweredByNoOther) {
  create_pumps(24, 1);
  run_for(150s);
  const Instant asked_at = environment.now;
  get_pump(1).exchange->challenge_pumps(asked_at, std::array{NodeId{20}});
  run_for(10s);
  for (std::uint32_t id = 2; id <= 24; ++id)
    EXPECT_EQ(get_pump(1).get_report(NodeId{id}).heard_at >= asked_at, id == 20) << id;
}

TEST_P(LargeOverlayTest, UnacknowledgedSummariesStopAtTheWindow) {
  constexpr std::uint32_t kPumpCount = 48;
  create_pumps(kPumpCount, 1);
  run_for(200s);
  environment.path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.origin == NodeId{kPumpCount};
  };
  for (auto& [id, pump] : pumps)
    pump.exchange->get_publisher().set_host_status({.alarms = {{"disk_low"}}});
  environment.path.history.clear();
  run_for(40s);
  std::map<NodeId, std::set<NodeId>> sent_ids;
  for (const Datagram& datagram : environment.path.history) {
    if (datagram.destination != NodeId{kPumpCount}) continue;
    const ByteView bytes = datagram.bytes;
    const auto message = parse_link_message(bytes.first(bytes.size() - kTagBytes));
    if (const auto* fragments = std::get_if<FragmentList>(&message.value().body)) {
      for (const SummaryFragment& fragment : *fragments)
        sent_ids[datagram.origin].insert(fragment.id.pump_id);
    }
  }
  ASSERT_FALSE(sent_ids.empty());
  for (const auto& [sender, ids] : sent_ids) EXPECT_LE(ids.size(), kLinkWindowSize);
}

TEST_P(SummaryExchangeTest, RotationTakesOneSegmentFromEachPump) {
  create_pumps(2, 2000);
  run_for(85s);
  ASSERT_EQ(count_outdated_copies(), 0U);
  environment.path.history.clear();
  run_rotation(0);
  run_for(200ms);
  EXPECT_EQ(count_outdated_copies(), 0U);
  run_for(10s);
  EXPECT_EQ(count_segments(SegmentType::kSummaryFragment), 2U);
  EXPECT_EQ(count_segments(SegmentType::kAttachmentChunk), 0U);
  // No round trip was needed to show that the summary is new.
  EXPECT_GE(get_pump(2).get_report(kPumpId).heard_at, environment.now - 12s);
}

TEST_P(SummaryExchangeTest, SteadyStateTakesOnlyKeepalivesAndHeartbeats) {
  constexpr std::size_t kPumpCount = 12;
  create_pumps(kPumpCount, 100);
  run_for(300s);
  environment.path.history.clear();
  run_for(1h);
  // 15 heartbeats of each pump cross each link of the tree once. At most 3 links a pump carry a
  // list each way for each keepalive, and for each heartbeat.
  constexpr std::size_t kHeartbeatCount = 15 * kPumpCount;
  const std::size_t fragment_count = count_segments(SegmentType::kSummaryFragment);
  EXPECT_LE(fragment_count, kHeartbeatCount * (kPumpCount - 1));
  EXPECT_LE(environment.path.history.size() - fragment_count, 6 * kPumpCount * 180);
  EXPECT_EQ(count_segments(SegmentType::kAttachmentChunk), 0U);
  EXPECT_EQ(count_segments(SegmentType::kPumpIntroduction), 0U);
}

TEST_P(SummaryExchangeTest, WithheldSummaryDoesNotLookFresh) {
  create_pumps(2, 1);
  run_for(100s);
  environment.path.history.clear();
  environment.path.settings.loss_probability = 1;  // The route remains.
  run_rotation(0);
  run_for(1s);
  const Instant signed_before = environment.now;
  const std::vector<Datagram> withheld = environment.path.history;
  run_for(30s);
  get_pump(2).exchange->challenge_pumps(environment.now);
  run_for(1s);

  for (const Datagram& datagram : withheld) deliver_datagram(datagram);
  const PumpReport report = get_pump(2).get_report(kPumpId);
  EXPECT_EQ(report.digest, get_pump(1).revocations.get_state().digest);
  EXPECT_LE(report.heard_at, signed_before);
  EXPECT_TRUE(report.challenged_at);

  get_pump(2).restart_exchange();
  for (const Datagram& datagram : environment.path.history) deliver_datagram(datagram);
  EXPECT_FALSE(get_pump(2).get_report(kPumpId).heard_at);
}

TEST_P(SummaryExchangeTest, ChallengeIsAnsweredAcrossTheOverlay) {
  create_pumps(8, 1);
  run_for(100s);
  const Instant asked_at = environment.now;
  get_pump(8).exchange->challenge_pumps(asked_at);
  run_for(2s);
  for (std::uint32_t id = 1; id < 8; ++id)
    EXPECT_GE(get_pump(8).get_report(NodeId{id}).heard_at, asked_at) << "pump " << id;
}

TEST_P(SummaryExchangeTest, StolenPumpCannotForgeAnothersSummary) {
  create_pumps(3, 1);
  run_for(20s);
  const Summary forgery{.pump_id = kPumpId, .version = kMaxSummaryVersion, .digest = {7}};
  send_summary(get_pump(3), get_pump(2),
               sign_summary(DeviceSigner(get_pump(3).identity.private_key), forgery));
  EXPECT_NE(get_pump(2).get_report(kPumpId).digest, forgery.digest);
  send_summary(get_pump(3), get_pump(2),
               sign_summary(DeviceSigner(get_pump(1).identity.private_key), forgery));
  EXPECT_EQ(get_pump(2).get_report(kPumpId).digest, forgery.digest);
}

TEST_P(SummaryExchangeTest, IntroductionNeedsAPumpsCertificateAndItsOwnKey) {
  create_pumps(2, 1);
  const SummaryPump controller(environment, NodeId{3}, Role::kController);
  const SummaryPump spare(environment, NodeId{4});
  const auto introduce = [&](const Identity& certified, const Identity& signing) {
    const VerificationKey key = DeviceSigner(signing.private_key).get_verification_key();
    get_pump(2).exchange->handle_segment(kPumpId,
                                         encode_introduction({false, certified.certificate, key}));
    return get_pump(2).exchange->list_reports().size();
  };
  EXPECT_EQ(introduce(controller.identity, controller.identity), 1U);
  EXPECT_EQ(introduce(spare.identity, controller.identity), 1U);
  EXPECT_EQ(introduce(spare.identity, spare.identity), 2U);
  revoke_device(NodeId{4});
  EXPECT_EQ(introduce(spare.identity, spare.identity), 1U);
}

TEST_P(SummaryExchangeTest, CertificateDoesNotVouchForAnotherOrigin) {
  create_pumps(2, 1);
  run_for(20s);
  SummaryPump impostor(environment, NodeId{3}, Role::kController);
  const Identity& victim = get_pump(1).identity;
  const DeviceSigner signer(victim.private_key);
  environment.path.history.clear();
  get_pump(2).exchange->handle_segment(
      NodeId{3}, encode_introduction({true, victim.certificate, signer.get_verification_key()}));
  run_for(10s);
  EXPECT_EQ(std::ranges::count(environment.path.history, NodeId{3}, &Datagram::destination), 0);
  EXPECT_EQ(get_pump(2).exchange->list_reports().size(), 2U);

  // Not even a genuine summary is taken from that origin.
  const Summary summary{.pump_id = kPumpId, .version = kMaxSummaryVersion, .digest = {7}};
  send_summary(impostor, get_pump(2), sign_summary(signer, summary));
  EXPECT_NE(get_pump(2).get_report(kPumpId).digest, summary.digest);
}

/// The stolen pumps answer their links but pass nothing on.
TEST_P(SummaryExchangeTest, StolenPumpsCannotSuppressASummary) {
  create_pumps(9, 1);
  run_for(100s);
  std::set<NodeId> stolen_ids;
  environment.path.settings.drop_filter = [&](const Datagram& datagram) {
    // With two, the results that go straight to the landmarks are lost as well.
    const bool is_lost =
        stolen_ids.size() > 1 && datagram.origin > NodeId{4} && datagram.destination <= NodeId{2};
    return (is_lost || stolen_ids.contains(datagram.origin)) &&
           datagram.has_type(SegmentType::kSummaryFragment);
  };
  stolen_ids = {NodeId{5}};
  run_rotation(0);
  run_for(1s);
  EXPECT_TRUE(is_copy_current(get_pump(1), get_pump(9)));

  // These two are every link between the ends of the row.
  stolen_ids = {NodeId{5}, NodeId{6}};
  run_rotation(0);
  run_for(1s);
  ASSERT_FALSE(is_copy_current(get_pump(3), get_pump(9)));
  run_for(60s);
  EXPECT_TRUE(is_copy_current(get_pump(3), get_pump(9)));
  EXPECT_FALSE(get_pump(3).get_report(NodeId{9}).unreachable_since);
}

TEST_P(SummaryExchangeTest, PumpWithoutARouteIsSearchedForOnlyAfterTenMinutes) {
  create_pumps(9, 1);
  FakeNetwork& network = get_pump(1).network;
  network.route_costs[NodeId{8}] = 0;
  run_for(100s);
  get_pump(8).is_running = false;
  run_for(9min);
  ASSERT_TRUE(get_pump(1).get_report(NodeId{8}).unreachable_since);
  EXPECT_FALSE(network.required_pump_ids.contains(NodeId{8}));
  run_for(3min);
  EXPECT_TRUE(network.required_pump_ids.contains(NodeId{8}));
}

TEST_P(SummaryExchangeTest, EveryPumpFindsADeadOneAndItsReturn) {
  create_pumps(9, 1);
  run_for(100s);
  get_pump(8).is_running = false;
  run_for(135s);
  for (auto& [holder_id, holder] : pumps) {
    for (std::uint32_t id = 1; id <= 9 && holder.is_running; ++id)
      EXPECT_EQ(holder.get_report(NodeId{id}).unreachable_since.has_value(), id == 8);
  }
  get_pump(8).is_running = true;
  get_pump(8).restart_exchange();
  run_for(20s);
  for (auto& [id, holder] : pumps) EXPECT_FALSE(holder.get_report(NodeId{8}).unreachable_since);
}

TEST_P(SummaryExchangeTest, SummaryOutranksThoseOfABootWhoseClockWasAhead) {
  create_pumps(3, 1);
  run_for(20s);
  const Summary earlier{.pump_id = kPumpId, .version = kMaxSummaryVersion / 2};
  send_summary(get_pump(3), get_pump(2),
               sign_summary(DeviceSigner(get_pump(1).identity.private_key), earlier));
  get_pump(1).restart_exchange();
  run_for(20s);
  EXPECT_EQ(count_outdated_copies(), 0U);
  EXPECT_TRUE(get_pump(2).get_report(kPumpId).heard_at);
}

TEST_P(SummaryExchangeTest, SilentControllersAndTheStatusReachEveryPump) {
  create_pumps(5, 1000);
  get_pump(5).status = {.controller_count = 1000, .low_batteries = {{NodeId{77}, 9}}};
  get_pump(5).exchange->get_publisher().set_host_status({.alarms = {{"disk_low"}}});
  run_for(100s);
  run_rotation(200);
  run_for(15s);
  EXPECT_EQ(count_outdated_copies(), 0U);
  EXPECT_EQ(get_pump(1).get_report(NodeId{5}).status,
            get_pump(5).exchange->get_publisher().build_status());
}

TEST_P(SummaryExchangeTest, FrequentChallengesNeitherFreezeNorRedateTheStatus) {
  create_pumps(2, 1);
  get_pump(2).status.controller_count = 2;
  run_for(101s);
  const Instant changed_at = environment.now;
  get_pump(2).status.controller_count = 4;
  for (int step = 0; step < 50; ++step) {
    get_pump(1).exchange->challenge_pumps(environment.now);
    run_for(300ms);
    const PumpReport report = get_pump(1).get_report(NodeId{2});
    ASSERT_TRUE(report.status.value().controller_count == 4 || report.status_at <= changed_at);
  }
  EXPECT_EQ(get_pump(1).get_report(NodeId{2}).status.value().controller_count, 4U);
}

TEST_P(SummaryExchangeTest, CopiesConvergeDespiteLossReorderingAndRestarts) {
  create_pumps(4, 600);
  environment.path.settings = {.jitter = 3s, .loss_probability = 0.2, .duplicate_probability = 0.2};
  for (std::uint32_t round = 0; round < 6; ++round) {
    auto& table = get_pump(1).table;
    table.erase(table.begin(), std::next(table.begin(), round == 1 ? 400 : 7));
    run_rotation(environment.random() % 60);
    if (round % 3 != 0) get_pump(round % 3).restart_exchange();
    run_for(300s);
    EXPECT_EQ(count_outdated_copies(), 0U) << "round " << round;
  }
}

TEST_P(SummaryExchangeTest, AlteredAndReplayedSegmentsConfirmNothing) {
  create_pumps(2, 500);
  run_for(100s);
  run_rotation(0);
  run_for(5s);
  run_rotation(5);
  run_for(5s);
  const std::vector<Datagram> history = environment.path.history;
  for (Datagram datagram : history) {
    deliver_datagram(datagram);
    datagram.bytes[environment.random() % datagram.bytes.size()] ^= 0x40U;
    deliver_datagram(datagram);
    ASSERT_EQ(count_outdated_copies(), 0U);
  }
  get_pump(2).restart_exchange();
  for (const Datagram& datagram : history) {
    deliver_datagram(datagram);
    expect_no_false_confirmation();
  }
}

TEST_P(SummaryExchangeTest, TableCountsAsCheckedOnlyWithItsMissingControllers) {
  create_pumps(2, 1000);
  environment.path.settings.jitter = 1s;
  SummaryPump& pump = get_pump(1);
  for (const bool restarts_other : {false, true}) {
    const NodeId id{restarts_other ? 7U : 800'000U};
    pump.table[id];
    run_for(200s);
    pump.table.erase(id);
    pump.stored_devices.clear();
    pump.restart_exchange();
    if (restarts_other) get_pump(2).restart_exchange();
    for (int step = 0; step < 4000 && !pump.get_report(NodeId{2}).has_same_devices; ++step) {
      pump.exchange->challenge_pumps({});
      run_for(25ms);
    }
    EXPECT_TRUE(pump.get_report(NodeId{2}).has_same_devices);
    EXPECT_TRUE(pump.stored_devices.contains(id));
  }
}

TEST_P(SummaryExchangeTest, UnreachablePumpIsPassedOn) {
  create_pumps(2, 1);
  get_pump(1).stored_devices[NodeId{3}] = NodeId{3};
  get_pump(1).restart_exchange();
  run_for(10s);
  EXPECT_TRUE(get_pump(2).stored_devices.contains(NodeId{3}));
}

}  // namespace
}  // namespace fieldmesh::test
