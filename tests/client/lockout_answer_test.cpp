// The lockout answer, from the summaries of pumps that are cut off, restarted or rolled back.
#include "client/lockout.h"
#include "daemon/summary_methods.h"
#include "host/assignment_map.h"
#include "support/transport/summary_fixture.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kThief{900'000};

class LockoutAnswerTest : public SummaryExchangeTest {
 protected:
  /// Controller 10 x N belongs to pump N.
  void create_farm(std::uint32_t pump_count) {
    create_pumps(pump_count, 0);
    for (auto& [id, pump] : pumps) {
      const NodeId controller{10 * to_underlying(id)};
      pump.table[controller] = TableEntry::kConfirmed;
      sites.push_back({.id = id, .role = Role::kPump});
      sites.push_back({.id = controller, .pump_id = id});
    }
    run_for(100s);
  }
  void set_last_contact(std::uint32_t pump_id, std::chrono::seconds age) {
    const NodeId controller{10 * pump_id};
    get_pump(pump_id).table[controller] =
        TableEntry::make_unconfirmed(controller, environment.get_wall_time() - age).value;
    get_pump(pump_id).contact_times[controller] = environment.now - age;
  }
  void confirm_state(std::uint32_t pump_id) {
    get_pump(pump_id).table[NodeId{10 * pump_id}] = TableEntry::kConfirmed;
  }
  /// Gives the order to the running pumps. The controller of `silent_pump_id` was last heard `age`
  /// ago, and the others confirm.
  void submit_order(std::uint32_t silent_pump_id = 0, std::chrono::seconds age = 0s) {
    for (std::uint32_t id = 1; id <= pumps.size(); ++id) {
      if (!get_pump(id).is_running) continue;
      set_last_contact(id, id == silent_pump_id ? age : 0s);
      ASSERT_TRUE(get_pump(id).revocations.add_order(order->bytes));
      get_pump(id).exchange->handle_state_change();
      if (id != silent_pump_id) confirm_state(id);
    }
  }
  void restart_pump(std::uint32_t pump_id, bool keeps_snapshot) {
    SummaryPump& pump = get_pump(pump_id);
    const auto snapshot = pump.exchange->get_contacts().get_snapshot();
    pump.restart_exchange();
    if (keeps_snapshot) pump.exchange->get_contacts().restore_snapshot(snapshot.value());
  }
  /// Returns the sender of requests to pump 1.
  client::RequestSender make_sender() {
    return [this](client::Json fields) -> Result<client::Json> {
      SummaryPump& pump = get_pump(1);
      const std::string method = fields.at("method");
      if (method == "revocations") {
        return client::Json{{"epoch", pump.revocations.get_state().epoch},
                            {"revoked", {kThief}},
                            {"assignments", encode_assignments({})}};
      }
      fields.erase("method");
      client::Request request(fields.dump());
      return daemon::execute_summary_method({*pump.exchange, pump.revocations}, method, request)
          .value();
    };
  }
  std::string_view wait_for_answer(client::LockoutWatcher& watcher) {
    for (;; run_for(100ms)) {
      const client::Lockout lockout = watcher.poll_answer(make_sender()).value();
      if (!lockout.is_pending) return client::make_verdict(lockout).answer;
    }
  }
  std::string_view query_answer() {
    client::LockoutWatcher watcher(sites, {});
    return wait_for_answer(watcher);
  }

  std::vector<Site> sites;
  const decltype(environment.authority.sign_revocation({})) order =
      environment.authority.sign_revocation(std::array{kThief});
};

INSTANTIATE_TEST_SUITE_P(Seeds, LockoutAnswerTest, testing::Values(1));

TEST_P(LockoutAnswerTest, TableInFlightDoesNotHideALaterOrder) {
  create_farm(2);
  environment.path.settings.latency = 3s;
  submit_order();
  run_for(1s);
  const auto later_order = environment.authority.sign_revocation(std::array{NodeId{900'001}});
  ASSERT_TRUE(get_pump(2).revocations.add_order(later_order->bytes));
  environment.path.silent_ids = {NodeId{2}};
  run_for(1s);
  client::LockoutWatcher latest_order_watcher(sites, {});
  client::LockoutWatcher named_order_watcher(sites, {{kThief}});
  ASSERT_FALSE(latest_order_watcher.poll_final_answer(make_sender()).value());
  ASSERT_FALSE(named_order_watcher.poll_final_answer(make_sender()).value());
  run_for(2s);

  EXPECT_EQ(wait_for_answer(named_order_watcher), "Yes");
  EXPECT_EQ(wait_for_answer(latest_order_watcher), "Not yet");
}

TEST_P(LockoutAnswerTest, RolledBackDatabaseDoesNotMakeAControllerSilent) {
  create_farm(2);
  submit_order(2, 5s);
  run_for(10s);
  for (const bool keeps_snapshot : {true, false}) {
    set_last_contact(2, 24h);
    restart_pump(2, keeps_snapshot);
    run_for(100s);
    EXPECT_EQ(query_answer(), "Not yet") << "keeps_snapshot " << keeps_snapshot;
  }
}

TEST_P(LockoutAnswerTest, DatabaseFromBeforeTheBootDoesNotMakeAControllerSilent) {
  create_farm(2);
  restart_pump(2, /*keeps_snapshot=*/false);
  run_for(10s);
  submit_order(2, 24h);
  run_for(100s);
  EXPECT_EQ(query_answer(), "Not yet");
}

TEST_P(LockoutAnswerTest, EmptyDatabaseDoesNotMakeAControllerSilent) {
  create_farm(1);
  submit_order(1, 5s);
  get_pump(1).table.clear();
  restart_pump(1, /*keeps_snapshot=*/true);
  run_for(100s);
  EXPECT_EQ(query_answer(), "Not yet");
}

TEST_P(LockoutAnswerTest, EmptiedStandbyDoesNotMakeAControllerSilent) {
  create_farm(2);
  const NodeId controller{20};
  get_pump(1).table[controller] =
      TableEntry::make_unconfirmed(controller, environment.get_wall_time() - 5s).value;
  get_pump(1).contact_times[controller] = environment.now - 5s;
  submit_order(2, 24h);
  run_for(10s);
  EXPECT_EQ(query_answer(), "Not yet");
  get_pump(1).table.erase(controller);
  restart_pump(1, /*keeps_snapshot=*/false);
  run_for(100s);
  EXPECT_EQ(query_answer(), "Not yet");
}

TEST_P(LockoutAnswerTest, StepOfTheWallClockDoesNotMakeAControllerSilent) {
  create_farm(1);
  set_last_contact(1, 5s);
  environment.wall_origin += 1h;
  ASSERT_TRUE(get_pump(1).revocations.add_order(order->bytes));
  get_pump(1).exchange->handle_state_change();
  run_for(100s);
  EXPECT_EQ(query_answer(), "Not yet");
}

TEST_P(LockoutAnswerTest, TimeOfTheOrderOutlastsTheDiskOfThePumpThatGotItFirst) {
  create_farm(2);
  get_pump(2).is_running = false;
  submit_order();
  run_for(100s);
  get_pump(2).is_running = true;
  set_last_contact(2, 100s);
  ASSERT_TRUE(get_pump(2).revocations.add_order(order->bytes));
  get_pump(2).exchange->handle_state_change();
  run_for(100s);
  EXPECT_EQ(query_answer(), "Not yet");
  restart_pump(1, /*keeps_snapshot=*/false);
  run_for(100s);
  EXPECT_EQ(query_answer(), "Not yet");
}

TEST_P(LockoutAnswerTest, SilentControllerStaysSilentThroughRestarts) {
  create_farm(2);
  submit_order(2, 80s);
  run_for(5s);
  EXPECT_EQ(query_answer(), "Not yet") << "a partition may have healed at the order";
  run_for(10s);
  EXPECT_EQ(query_answer(), "All reachable");
  for (const std::uint32_t id : {1, 2}) restart_pump(id, /*keeps_snapshot=*/true);
  run_for(10s);
  EXPECT_EQ(query_answer(), "All reachable");
}

TEST_P(LockoutAnswerTest, SilentPumpStaysSilentThroughARestartUntilItReturns) {
  create_farm(2);
  get_pump(2).is_running = false;
  run_for(300s);
  submit_order();
  run_for(5s);
  EXPECT_EQ(query_answer(), "Not yet") << "a partition may have healed at the order";
  run_for(10s);
  EXPECT_EQ(query_answer(), "All reachable");
  restart_pump(1, /*keeps_snapshot=*/true);
  run_for(100s);
  EXPECT_EQ(query_answer(), "All reachable");

  get_pump(2).is_running = true;
  run_for(100s);
  EXPECT_EQ(query_answer(), "Not yet");
  get_pump(2).is_running = false;
  run_for(300s);
  EXPECT_EQ(query_answer(), "Not yet");
}

TEST_P(LockoutAnswerTest, OverlappingQuestionsDoNotExtendTheChallenge) {
  create_farm(2);
  get_pump(2).is_running = false;
  client::LockoutWatcher first_watcher(sites, {});
  for (int second = 0; second < 9; ++second) {
    ASSERT_TRUE(first_watcher.poll_answer(make_sender()));
    ASSERT_TRUE(client::LockoutWatcher(sites, {}).poll_answer(make_sender()));
    run_for(1s);
  }
  const client::Lockout lockout = first_watcher.poll_answer(make_sender()).value();
  EXPECT_FALSE(lockout.is_pending);
  EXPECT_EQ(lockout.unconfirmed_pumps.at(0).reason,
            client::UnconfirmedDevice::Reason::kUnreachable);
}

TEST_P(LockoutAnswerTest, LongQuestionEndsAlthoughTheContactsOfTwoPumpsExpireInTurn) {
  // A contact lasts two challenge timeouts of 7 s, and each round takes more than one.
  constexpr Duration kRoundTime = 9s;
  create_farm(3);
  client::LockoutWatcher watcher(sites, {});
  ASSERT_TRUE(watcher.poll_answer(make_sender()));
  run_for(40s);  // The heartbeats at 120 s have expired too.
  get_pump(1).exchange->challenge_pumps(environment.now, std::array{NodeId{3}});
  run_for(kRoundTime);
  ASSERT_TRUE(watcher.poll_answer(make_sender()).value().is_pending);
  run_for(kRoundTime);
  const client::Lockout lockout = watcher.poll_answer(make_sender()).value();
  EXPECT_TRUE(lockout.is_final()) << client::encode_lockout(lockout);
}

TEST_P(LockoutAnswerTest, PumpOutOfServiceIsWaitedForWhileItIsInContact) {
  create_farm(2);
  for (Site& site : sites) site.is_out_of_service = site.id == NodeId{2} || site.id == NodeId{20};
  ASSERT_TRUE(get_pump(1).revocations.add_order(order->bytes));
  get_pump(1).exchange->handle_state_change();
  run_for(5s);
  EXPECT_EQ(query_answer(), "Not yet");
  get_pump(2).is_running = false;
  run_for(30s);
  EXPECT_EQ(query_answer(), "All reachable");
}

TEST_P(LockoutAnswerTest, TimesOfARelayedSummaryAreUnknown) {
  create_farm(3);
  submit_order(3, 5s);
  run_for(10s);
  get_pump(3).is_running = false;
  run_for(60s);
  restart_pump(1, /*keeps_snapshot=*/true);
  run_for(20s);
  const auto page = make_sender()({{"method", "summary"}, {"pump", 3}});
  EXPECT_EQ(page->at("unconfirmed").dump(), "[[30,null]]");
}

}  // namespace
}  // namespace fieldmesh::test
