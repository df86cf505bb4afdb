// Two pumps that exchange summaries over a faulty path.
#include "pump/summary_exchange.h"

#include "transport/testbed.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kOtherPumpId{2};
constexpr std::uint32_t kControllerCount = 3333;

struct TestPump {
  TestPump(TestEnvironment& environment, NodeId id, NodeId peer_id, Role role = Role::kPump)
      : identity(environment.authority.issue_identity(environment, id, role,
                                                      role == Role::kPump ? kNoNode : peer_id)),
        revocations(flash, environment.crypto, identity.root_key, observer),
        network(environment.path, id),
        demand(environment, network),
        context({environment, environment, environment.crypto, identity, revocations, network,
                 observer},
                environment, demand) {
    network.other_pump_ids.push_back(peer_id);
    restart_exchange();
  }

  void restart_exchange() {
    exchange.emplace(
        context, [this] { return table; },
        HeardDevices(stored_devices,
                     [this](NodeId id, NodeId reporter) { stored_devices[id] = reporter; }));
  }

  struct : Observer {
  } observer;
  Identity identity;
  MemoryFlash flash;
  RevocationLog revocations;
  FakeNetwork network;
  DemandMeter demand;
  PumpContext context;
  ConfirmationTable table;
  HeardDeviceMap stored_devices;
  std::optional<SummaryExchange> exchange;
};

std::set<NodeId> list_confirmed_ids(const ConfirmationTable& table) {
  std::set<NodeId> ids;
  for (const auto& [id, last_seen_at] : table) {
    if (!last_seen_at) ids.insert(id);
  }
  return ids;
}

/// The parameter is the seed.
class SummaryExchangeTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  /// The ids are scattered among those of 11 other pumps.
  SummaryExchangeTest() {
    while (sender.table.size() < kControllerCount)
      sender.table[static_cast<NodeId>(100 + environment.random() % 40'000)];
  }

  void run_for(Duration duration) {
    auto& in_flight = environment.path.in_flight;
    for (const Instant end = environment.now + duration; environment.now < end;
         environment.now += 250ms) {
      while (!in_flight.empty() && in_flight.begin()->first <= environment.now) {
        deliver_datagram(in_flight.extract(in_flight.begin()).mapped());
      }
      sender.exchange->run_timers();
      receiver.exchange->run_timers();
    }
  }
  void deliver_datagram(const Datagram& datagram) {
    TestPump& pump = datagram.destination == kPumpId ? sender : receiver;
    pump.exchange->handle_segment(datagram.origin, datagram.bytes);
  }
  /// Gives the sender a new state, which all but `silent_count` controllers confirm within 30 s.
  /// Expects that the receiver never counts a controller too early.
  void run_rotation(std::size_t silent_count) {
    const std::array ids{NodeId{50'000 + sender.revocations.get_state().revoked_count}};
    ASSERT_TRUE(sender.revocations.add_order(environment.authority.sign_revocation(ids)->bytes));
    std::vector<NodeId> pending_ids;
    for (auto& [id, last_seen_at] : sender.table) {
      last_seen_at = environment.get_wall_time();
      pending_ids.push_back(id);
    }
    std::ranges::shuffle(pending_ids, environment.random);
    for (std::size_t second = 0; second < 30; ++second) {
      run_for(1s);
      expect_no_false_confirmation();
      for (std::size_t index = silent_count + second; index < pending_ids.size(); index += 30)
        sender.table[pending_ids[index]].reset();
    }
  }
  const Summary& get_copy() const { return receiver.exchange->list_reports().back()->summary; }
  bool has_current_digest() const {
    return get_copy().digest == sender.revocations.get_state().digest;
  }
  bool is_copy_current() const {
    return has_current_digest() && get_copy().controllers.size() == sender.table.size() &&
           list_confirmed_ids(get_copy().controllers) == list_confirmed_ids(sender.table);
  }
  void expect_no_false_confirmation() const {
    EXPECT_TRUE(!has_current_digest() ||
                std::ranges::includes(list_confirmed_ids(sender.table),
                                      list_confirmed_ids(get_copy().controllers)));
  }

  TestEnvironment environment{GetParam()};
  TestPump sender{environment, kPumpId, kOtherPumpId};
  TestPump receiver{environment, kOtherPumpId, kPumpId};
};

INSTANTIATE_TEST_SUITE_P(Seeds, SummaryExchangeTest, testing::Values(1, 2, 3));

TEST_P(SummaryExchangeTest, RotationTakesTwoUpdatesAndASteadyStateNone) {
  run_for(100s);
  ASSERT_TRUE(is_copy_current());
  environment.path.history.clear();
  run_for(200s);
  EXPECT_THAT(environment.path.history, testing::IsEmpty());

  run_rotation(0);
  run_for(2s);
  EXPECT_TRUE(is_copy_current());
  EXPECT_EQ(environment.path.count_segments(SegmentType::kSummaryUpdate), 2U);
}

TEST_P(SummaryExchangeTest, OnlyAFreshAcknowledgementProvesContact) {
  run_for(100s);
  const PumpReport& report = *receiver.exchange->list_reports().back();
  receiver.exchange->refresh_reports();
  run_for(2s);
  const std::optional<Instant> heard_at = report.heard_at;
  EXPECT_GE(heard_at, environment.now - 2s);

  const std::vector<Datagram> history = environment.path.history;
  environment.path.settings.loss_probability = 1;  // The route remains.
  run_for(100s);
  receiver.exchange->refresh_reports();
  run_for(2s);
  for (const Datagram& datagram : history) deliver_datagram(datagram);
  EXPECT_EQ(report.heard_at, heard_at);
}

TEST_P(SummaryExchangeTest, EverySilentControllerIsNamedWithItsLastContact) {
  run_for(100s);
  run_rotation(200);
  run_for(15s);
  ASSERT_TRUE(is_copy_current());
  for (const auto& [id, last_seen_at] : sender.table) {
    if (!last_seen_at) continue;
    EXPECT_LE(std::chrono::abs(*get_copy().controllers.at(id) - *last_seen_at), 2s);
  }
}

TEST_P(SummaryExchangeTest, CopyConvergesDespiteLossReorderingAndRestarts) {
  environment.path.settings = {.jitter = 3s, .loss_probability = 0.2, .duplicate_probability = 0.2};
  for (int round = 0; round < 6; ++round) {
    sender.table.erase(sender.table.begin(),
                       std::next(sender.table.begin(), round == 0 ? 3000 : 7));
    run_rotation(environment.random() % 60);
    if (round % 3 != 0) (round % 3 == 1 ? sender : receiver).restart_exchange();
    run_for(300s);
    EXPECT_TRUE(is_copy_current()) << "round " << round;
  }
}

TEST_P(SummaryExchangeTest, AlteredAndReplayedSegmentsConfirmNothing) {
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
    ASSERT_TRUE(is_copy_current());
  }
  receiver.restart_exchange();
  for (const Datagram& datagram : history) {
    deliver_datagram(datagram);
    expect_no_false_confirmation();
  }
}

TEST_P(SummaryExchangeTest, PumpThatHasLostItsDiskLearnsOfItsFormerControllers) {
  sender.table = {{NodeId{7}, {}}, {NodeId{8}, {}}};
  run_for(20s);
  sender.table.erase(NodeId{8});
  sender.stored_devices.clear();
  sender.restart_exchange();
  run_for(20s);
  EXPECT_EQ(sender.stored_devices,
            (HeardDeviceMap{{kOtherPumpId, kOtherPumpId}, {NodeId{8}, kNoNode}}));
}

TEST_P(SummaryExchangeTest, TableCountsAsCheckedOnlyWithItsMissingControllers) {
  environment.path.settings.jitter = 1s;
  for (const bool restarts_receiver : {false, true}) {
    const NodeId id{restarts_receiver ? 7U : 8U};
    sender.table[id];
    run_for(200s);
    sender.table.erase(id);
    sender.stored_devices.clear();
    sender.restart_exchange();
    if (restarts_receiver) receiver.restart_exchange();
    const auto is_checked = [&] {
      const auto reports = sender.exchange->list_reports();
      return reports.size() == 2 && reports.back()->has_checked_table;
    };
    for (int step = 0; step < 800 && !is_checked(); ++step) run_for(250ms);
    EXPECT_TRUE(is_checked());
    EXPECT_TRUE(sender.stored_devices.contains(id));
  }
}

TEST_P(SummaryExchangeTest, UnreachablePumpIsPassedOn) {
  run_for(100s);
  const TestPump spare(environment, NodeId{3}, kPumpId);
  sender.exchange->handle_segment(NodeId{3},
                                  encode_introduction({false, spare.identity.certificate}));
  const auto codec =
      SummaryCodec::create_codec(environment.crypto, spare.identity, sender.identity.certificate);
  const SummaryUpdate update{{1, 1}, true, true, spare.revocations.get_state().digest};
  sender.exchange->handle_segment(NodeId{3},
                                  codec->seal_update(update, environment.get_wall_time()));
  run_for(10s);
  EXPECT_TRUE(receiver.stored_devices.contains(NodeId{3}));
}

TEST_P(SummaryExchangeTest, ControllerAndRevokedPumpAreNotBelieved) {
  const TestPump impostor(environment, NodeId{3}, kOtherPumpId, Role::kController);
  receiver.exchange->handle_segment(NodeId{3},
                                    encode_introduction({true, impostor.identity.certificate}));
  receiver.exchange->handle_segment(NodeId{3},
                                    encode_introduction({true, sender.identity.certificate}));
  run_for(10s);
  ASSERT_EQ(receiver.exchange->list_reports().size(), 2U);
  ASSERT_TRUE(receiver.revocations.add_order(
      environment.authority.sign_revocation(std::array{kPumpId})->bytes));
  EXPECT_EQ(receiver.exchange->list_reports().size(), 1U);
}

}  // namespace
}  // namespace fieldmesh::test
