// Histories in which the lockout answer must count or wait for a device, and their counterparts in
// which it must be final.
#include "client/farm_status.h"
#include "support/transport/lockout_farm.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kStolenController{900};

class LockoutHistoryTest : public testing::Test {
 protected:
  /// Controller 100 + N belongs to pump N.
  LockoutHistoryTest() {
    for (std::uint32_t id = 1; id <= 3; ++id) farm.add_controller(id);
    farm.run_for(100s);
  }
  ModelController& get_controller(std::uint32_t id) { return farm.controllers.at(NodeId{id}); }
  /// Waits up to 60 s for a final answer of pump 1.
  std::string_view wait_for_answer(const std::vector<Site>& sites, std::vector<NodeId> ids = {}) {
    client::LockoutWatcher watcher(sites, {std::move(ids)});
    const client::RequestSender sender = [this](const client::Json& request) {
      return farm.get_pump(1).execute_request(request);
    };
    for (int step = 0; step < 300; ++step, farm.run_for(200ms)) {
      if (auto lockout = watcher.poll_final_answer(sender).value())
        return client::make_verdict(answer = *std::move(lockout)).answer;
    }
    return client::make_verdict(answer = watcher.poll_answer(sender).value()).answer;
  }
  std::string_view wait_for_answer(std::vector<NodeId> ids = {}) {
    return wait_for_answer(farm.list_sites(), std::move(ids));
  }
  void replace_disk(std::uint32_t pump_id) {
    farm.get_pump(pump_id).erase_disk();
    farm.get_pump(pump_id).start_daemon();
  }
  /// Pump 3 and its controllers leave the mesh, and it is revoked.
  void steal_pump() {
    farm.get_pump(3).partition = 1;
    for (auto& [id, controller] : farm.controllers)
      controller.partition = controller.owner_id == NodeId{3} ? 1 : controller.partition;
    farm.submit_revocation(NodeId{3}, farm.get_pump(1));
    farm.run_for(5s);
  }

  LockoutFarm farm{1, 3};
  client::Lockout answer;
};

TEST_F(LockoutHistoryTest, EmptyPumpNamesEveryDeviceThatAnotherKnows) {
  for (int count = 0; count < 70; ++count) farm.add_controller(3);
  farm.add_controller(3).is_added_later = true;
  farm.run_for(40s);
  steal_pump();
  replace_disk(1);
  std::vector<Site> sites = farm.list_sites(/*is_outdated=*/true);
  for (Site& site : sites) site.is_out_of_service = site.pump_id == NodeId{3};
  EXPECT_EQ(wait_for_answer(sites), "Not yet");
  EXPECT_EQ(answer.unconfirmed_controllers.at(0).id, farm.controllers.rbegin()->first);

  sites = farm.list_sites();
  for (Site& site : sites) site.is_out_of_service = site.pump_id == NodeId{3};
  EXPECT_EQ(wait_for_answer(sites), "All reachable");
  EXPECT_EQ(answer.unconfirmed_controllers.size(), 72U);
}

TEST_F(LockoutHistoryTest, EmptyPumpExcusesADeadOneThatNobodyCanIntroduce) {
  farm.get_pump(3).stop_daemon();
  farm.get_pump(1).stop_daemon();
  farm.get_pump(1).start_daemon();
  replace_disk(2);
  farm.get_pump(2).exchange->set_site_list({}, {}, {NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}});
  farm.run_for(10min);
  farm.submit_revocation(kStolenController, farm.get_pump(1));
  farm.run_for(2s);
  EXPECT_EQ(wait_for_answer(), "All reachable");
  EXPECT_FALSE(farm.get_pump(2).exchange->get_heard_devices().contains_pump(NodeId{4}))
      << "a listed pump that nobody has heard is not installed yet";
}

TEST(LockoutLimitTest, AnyNumberOfDeadPumpsIsExcused) {
  LockoutFarm farm{1, 40};
  farm.add_controller(1);
  farm.run_for(100s);
  for (std::uint32_t id = 3; id <= 40; ++id) farm.get_pump(id).stop_daemon();
  farm.run_for(10min);
  farm.submit_revocation(kStolenController, farm.get_pump(1));
  farm.run_for(2min);
  const std::vector<Site> sites = farm.list_sites();
  client::LockoutWatcher watcher(sites, {});
  const auto ask_pump = [&](const client::Json& request) {
    return farm.get_pump(1).execute_request(request);
  };
  for (int step = 0; step < 300 && !watcher.poll_final_answer(ask_pump).value(); ++step)
    farm.run_for(200ms);
  EXPECT_EQ(client::make_verdict(watcher.poll_answer(ask_pump).value()).answer, "All reachable");
}

TEST_F(LockoutHistoryTest, InventedDevicesCountOnlyUntilTheirPumpIsReplaced) {
  // Pump 1 learns of them only as missing devices, which have no reporter.
  farm.get_pump(1).stop_daemon();
  for (std::uint32_t id = 5000; id < 5040; ++id) farm.get_pump(3).storage.records[NodeId{id}];
  farm.run_for(10s);
  replace_disk(3);
  farm.run_for(10s);
  farm.get_pump(1).start_daemon();
  EXPECT_EQ(wait_for_answer(), "In progress");
  EXPECT_GE(answer.unconfirmed_controllers.size(), kMaxMissingIdCount);

  steal_pump();
  get_controller(103).partition = 0;
  get_controller(103).owner_id = NodeId{2};
  std::vector<Site> sites = farm.list_sites();
  EXPECT_EQ(wait_for_answer(sites), "Not yet");
  std::erase_if(sites, [](const Site& site) { return site.id == NodeId{3}; });
  sites.at(1).replaced_ids = {NodeId{3}};
  std::set<NodeId> listed_ids;
  for (const Site& site : sites) listed_ids.insert(site.id);
  for (const std::uint32_t id : {1, 2})
    farm.get_pump(id).exchange->set_site_list(listed_ids, {NodeId{3}}, {NodeId{1}, NodeId{2}});
  EXPECT_EQ(wait_for_answer(sites), "Yes");
}

TEST_F(LockoutHistoryTest, NamedQuestionIsAboutTheOrderThatRevokedItsDevice) {
  get_controller(101).is_running = false;
  farm.run_for(80s);
  get_controller(102).partition = 1;
  farm.submit_revocation(kStolenController, farm.get_pump(1));
  farm.run_for(80s);
  farm.submit_revocation(NodeId{901}, farm.get_pump(2));
  farm.run_for(2s);
  EXPECT_EQ(wait_for_answer(), "All reachable");
  EXPECT_EQ(wait_for_answer({NodeId{901}}), "All reachable");
  EXPECT_EQ(wait_for_answer({kStolenController}), "Not yet");

  get_controller(102).partition = 0;
  EXPECT_EQ(wait_for_answer({kStolenController}), "All reachable");
}

TEST_F(LockoutHistoryTest, NamedQuestionKeepsItsAnswerAfterARestartAndALaterOrder) {
  get_controller(101).is_running = false;
  farm.run_for(80s);
  get_controller(102).partition = 1;
  farm.submit_revocation(kStolenController, farm.get_pump(1));
  farm.run_for(100s);
  for (const std::uint32_t id : {1, 3}) {
    farm.get_pump(id).stop_daemon();
    farm.get_pump(id).start_daemon();
  }
  farm.run_for(100s);
  farm.submit_revocation(NodeId{901}, farm.get_pump(2));
  farm.run_for(2s);
  EXPECT_EQ(wait_for_answer(), "All reachable");
  EXPECT_EQ(wait_for_answer({kStolenController}), "Not yet");

  get_controller(102).partition = 0;
  EXPECT_EQ(wait_for_answer({kStolenController}), "All reachable");
}

TEST_F(LockoutHistoryTest, OrderThatCrossesAHealExcusesNoControllerOfThePump) {
  ModelController& receiver = farm.add_controller(1);
  farm.run_for(10s);
  receiver.partition = 1;
  get_controller(101).partition = 2;
  farm.submit_revocation(kStolenController, receiver);
  farm.run_for(100s);
  receiver.partition = 0;
  EXPECT_EQ(wait_for_answer({kStolenController}), "Not yet");
}

TEST_F(LockoutHistoryTest, FlatBatteryIsExcusedAfterThePumpOfOthersIsStolen) {
  get_controller(101).is_running = false;
  farm.run_for(6min);
  steal_pump();
  EXPECT_EQ(wait_for_answer({NodeId{3}}), "Not yet");
  get_controller(103).partition = 0;
  EXPECT_EQ(wait_for_answer({NodeId{3}}), "All reachable");
}

TEST_F(LockoutHistoryTest, GuestOfAStolenStandbyIsNotSilent) {
  farm.get_pump(2).stop_daemon();
  farm.run_for(10min);
  get_controller(102).partition = 1;
  steal_pump();
  get_controller(103).partition = 0;
  EXPECT_EQ(wait_for_answer({NodeId{3}}), "Not yet");
  get_controller(102).partition = 0;
  get_controller(102).standby_id = NodeId{1};
  EXPECT_EQ(wait_for_answer({NodeId{3}}), "All reachable");
}

TEST_F(LockoutHistoryTest, FewFlatBatteriesDoNotDelayTheAnswer) {
  for (int count = 0; count < 100; ++count) farm.add_controller(1 + count % 3);
  farm.run_for(5s);
  get_controller(102).is_running = false;
  farm.run_for(80s);
  const Instant submitted_at = farm.environment.now;
  farm.submit_revocation(kStolenController, farm.get_pump(2));
  EXPECT_EQ(wait_for_answer({kStolenController}), "All reachable");
  EXPECT_LE(farm.environment.now - submitted_at, 4s);
}

TEST_F(LockoutHistoryTest, ShortWaitForWitnessesHidesNoContact) {
  ModelPump& pump = farm.get_pump(1);
  farm.add_controller(1);
  farm.run_for(5s);
  get_controller(101).is_running = false;
  pump.stop_daemon();
  pump.start_daemon();
  pump.waiting_until = farm.environment.now + 20s;
  farm.run_for(15s);
  get_controller(104).contact_due_at = {};
  farm.run_for(1s);
  get_controller(104).partition = 1;
  farm.run_for(55s);
  farm.submit_revocation(kStolenController, pump);
  EXPECT_EQ(wait_for_answer({kStolenController}), "Not yet");
  get_controller(104).partition = 0;
  EXPECT_EQ(wait_for_answer({kStolenController}), "All reachable");
}

TEST_F(LockoutHistoryTest, EmptyPumpReportsAListedPumpThatItNeverHearsAsUnreachable) {
  steal_pump();
  farm.get_pump(2).stop_daemon();
  replace_disk(1);
  const auto list_unreachable_ids = [this] {
    const auto sender = std::bind_front(&ModelPump::execute_request, &farm.get_pump(1));
    return client::query_pump_reachability(sender, farm.list_sites()).value().unreachable_ids;
  };
  farm.run_for(1min);
  EXPECT_THAT(list_unreachable_ids(), testing::IsEmpty());
  farm.run_for(3min);
  EXPECT_EQ(list_unreachable_ids(), std::vector{NodeId{2}});
}

}  // namespace
}  // namespace fieldmesh::test
