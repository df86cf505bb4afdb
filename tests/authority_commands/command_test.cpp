// Sequences of commands whose result depends on what the nodes already have.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <fstream>

#include "authority/authority_store.h"
#include "authority_commands/operated_farm.h"
#include "core/epoch/standbys.h"
#include "host/site_list.h"

namespace fieldmesh::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

NodeIdSet make_ids(std::uint32_t first_id, std::size_t id_count, std::uint32_t step = 1) {
  NodeIdSet ids;
  while (ids.size() < id_count) ids.insert(static_cast<NodeId>(first_id + step * ids.size()));
  return ids;
}

/// Pumps 1 to 3, and controller 11 of pump 1.
class CommandTest : public testing::Test {
 protected:
  CommandTest() {
    farm.provision_rows("1,pump,100,,0\n2,pump,200,,0\n3,pump,300,,0\n11,controller,0,,0\n");
    for (const NodeId id : make_ids(1, 3)) farm.install_device(id, Role::kPump);
    farm.install_device(NodeId{11}, Role::kController);
  }

  void replace_pump(std::uint32_t old_id, std::uint32_t new_id, std::string_view options = "") {
    const Json result =
        farm.run_command(fmt::format("replace {} --with {} --yes {}", old_id, new_id, options));
    farm.devices.erase(NodeId{old_id});
    farm.install_device(NodeId{new_id}, Role::kPump);
    farm.submit_orders(result);
  }
  Standbys list_standbys(std::uint32_t id) const {
    return resolve_standbys(farm.get_log(), farm.devices.at(NodeId{id}).identity);
  }
  AssignmentTableId get_table_id() const {
    return farm.get_log().get_state().assignments.get_table_in_force();
  }

  OperatedFarm farm;
};

TEST_F(CommandTest, StandbysPassToTheSuccessorOfAPump) {
  farm.submit_command("standby 1 --none");
  replace_pump(1, 16);
  farm.provision_rows("20,controller,0,,0\n");
  farm.install_device(NodeId{20}, Role::kController);
  EXPECT_THAT(list_standbys(11), IsEmpty());
  EXPECT_THAT(list_standbys(20), IsEmpty());
}

TEST_F(CommandTest, SparePumpTakesOverTheStandbysOfItsSite) {
  farm.provision_rows("16,pump,0,yes,0\n");
  farm.submit_command("standby 1 --to 3");
  replace_pump(1, 16, "--spare");
  EXPECT_THAT(list_standbys(11), ElementsAre(NodeId{3}));
}

TEST_F(CommandTest, ControllersOfARevokedPumpKeepItsStandbys) {
  farm.submit_command("standby 1 --none");
  farm.submit_command("revoke 1");
  farm.submit_command("standby 2 --to 3");
  EXPECT_THAT(list_standbys(11), IsEmpty());
}

TEST_F(CommandTest, SuccessorOfTheLastPumpGetsTheFinalKey) {
  farm.submit_command("revoke 2 3");
  replace_pump(1, 16);
  EXPECT_TRUE(farm.get_log().get_final_key_index().has_final_key());
}

TEST_F(CommandTest, OrderAfterAWithdrawalCarriesWhatTheNodesLack) {
  farm.submit_command("standby 1 --to 3");
  for (const char* command : {"revoke --allow-unknown 50", "rotate"}) {
    farm.run_command("replace 1 --with 16 --yes --spare");
    farm.run_command("authority withdraw 1");
    // A mistake in the order that has repeated the table must not lose that.
    farm.run_command("revoke --allow-unknown 60 --yes");
    farm.run_command("authority withdraw 60");
    const std::string orders = farm.submit_command(command).at("order");
    EXPECT_EQ(std::ranges::count(orders, '\n'), 0);
    EXPECT_THAT(list_standbys(11), ElementsAre(NodeId{3}));
  }
  farm.run_command("revoke --allow-unknown 70 71 --yes");
  farm.run_command("authority withdraw 70");
  farm.submit_command("rotate");
  EXPECT_TRUE(farm.get_log().is_revoked(NodeId{71}));
}

TEST_F(CommandTest, RepeatedCommandCarriesWhatItsLostOutputHad) {
  farm.provision_rows("12,controller,0,,0\n");
  std::uint32_t id = 100;
  for (const std::string command :
       {"move 11 --to 2", "move 11 --back", "standby 1 --none", "revoke --allow-unknown 50",
        "replace 12 --with 13", "rotate"}) {
    id += 2;
    farm.run_command(fmt::format("revoke --allow-unknown {} {} --yes", id, id + 1));
    farm.run_command(fmt::format("replace 3 --with {} --yes", 1000 + id));
    farm.run_command(fmt::format("authority withdraw 3 {}", id));
    for (int count = 0; count < 2; ++count) farm.run_command(command + " --yes");
    farm.submit_command(command);
    EXPECT_TRUE(farm.get_log().is_revoked(NodeId{id + 1})) << command;
  }
}

TEST_F(CommandTest, CommandThatIsRepeatedAfterOthersCarriesWhatItsLostOutputHad) {
  farm.run_command("revoke --allow-unknown 50 51 --yes");
  farm.run_command("authority withdraw 50");
  farm.run_command("move 11 --to 2 --yes");
  farm.store_orders(farm.run_command("rotate"));
  farm.submit_command("move 11 --to 2");
  EXPECT_TRUE(farm.get_log().is_revoked(NodeId{51}));
  EXPECT_THAT(farm.submit_command("move 11 --to 3").at("listed_ids"), IsEmpty());
}

TEST_F(CommandTest, RepeatedCancellationTakesOverTheRecoveredIds) {
  farm.submit_command("authority delegate duty.key --limit 5");
  farm.submit_duty_order(farm.run_command("revoke --duty-key duty.key 11 --yes"));
  farm.run_command("authority recover --yes --assume-current " + farm.write_order_list());
  farm.has_unknown_duty_order = false;
  farm.run_command("authority cancel-duty-key --yes");
  EXPECT_EQ(farm.submit_command("authority cancel-duty-key").at("listed_ids"), Json{11});
}

TEST_F(CommandTest, CancellationWithTheLastSerialCanBeRepeated) {
  for (std::size_t serial = 1; serial < kMaxDutySerialCount; ++serial)
    farm.submit_command(fmt::format("authority delegate {}.key --limit 5", serial));
  farm.submit_duty_order(farm.run_command("revoke --duty-key 6.key 11 --yes"));
  const std::string command = "authority cancel-duty-key " + farm.write_order_list();
  farm.has_unknown_duty_order = false;
  farm.run_command(command + " --yes");
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(farm.submit_command(command).at("duty_key_serial"), kMaxDutySerialCount);
  EXPECT_FALSE(farm.get_log().get_duty_log().get_state().is_open());
  EXPECT_FALSE(farm.try_command("authority delegate next.key --limit 5 --yes"));
  farm.submit_command("authority delegate next.key --limit 5 --void 6");
}

// A strict expected failure; see docs/known-issues.md.
TEST_F(CommandTest, DutyKeyCanBeVoidedAtTheLimitOfRevokedIds) {
  farm.submit_command("authority delegate duty.key --limit 5");
  farm.submit_duty_order(farm.run_command("revoke --duty-key duty.key 11 --yes"));
  for (std::uint32_t count = 0; count < kMaxRevokedCount; count += kMaxOrderIdCount) {
    farm.store_orders(
        farm.run_command("revoke --allow-unknown --yes " +
                         OperatedFarm::write_id_file(make_ids(1000 + count, kMaxOrderIdCount))));
  }
  const auto result =
      farm.try_command("authority cancel-duty-key --void 1 --yes " + farm.write_order_list());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(result) << farm.get_transcript(), "the limit is 65536");
  farm.store_orders(farm.run_command("authority cancel-duty-key --yes"));
  EXPECT_FALSE(farm.get_log().get_duty_log().get_state().is_open());
  EXPECT_TRUE(farm.get_log().is_revoked(NodeId{11}));
}

TEST_F(CommandTest, DelegationOfTheFarmReplacesARefusedCancellation) {
  farm.submit_command("authority delegate first.key --limit 5");
  farm.run_command("authority backup backup.json");
  farm.submit_command("authority delegate second.key --limit 5");
  for (const std::string command :
       {"authority recover --assume-current", "authority cancel-duty-key"}) {
    std::filesystem::remove_all("authority");
    farm.run_command("authority restore backup.json");
    ASSERT_FALSE(
        farm.try_store_orders(farm.run_command("authority cancel-duty-key --void 1 --yes")));
    const Json result = farm.run_command(command + " --yes " + farm.write_order_list());
    if (result.contains("order")) farm.store_orders(result);
    farm.run_command("authority recover --yes --assume-current " + farm.write_order_list());
    farm.submit_command("rotate");
    EXPECT_EQ(farm.run_command("authority status").at("duty_key").at("closed"), false);
  }
}

TEST_F(CommandTest, TakeOverRepeatsARefusedCancellation) {
  farm.submit_command("authority delegate duty.key --limit 5");
  farm.submit_duty_order(farm.run_command("revoke --duty-key duty.key 11 --yes"));
  ASSERT_FALSE(farm.try_store_orders(farm.run_command("authority cancel-duty-key --void 1 --yes")));
  farm.has_unknown_duty_order = false;
  farm.submit_command("authority take-over " + farm.write_order_list());
  EXPECT_EQ(farm.get_log().get_duty_log().get_void_serial(), 1);
}

TEST_F(CommandTest, PreviewOfATakeOverTellsWhetherTheDutyKeyEnds) {
  using testing::AllOf;
  using testing::HasSubstr;
  using testing::Not;
  std::uint32_t id = 20;
  const auto preview_take_over = [&](const std::string& unsubmitted_command) {
    farm.provision_rows(fmt::format("{},controller,0,,0\n", ++id));
    farm.submit_command(fmt::format("authority delegate {}.key --limit 5", id));
    farm.submit_duty_order(
        farm.run_command(fmt::format("revoke --duty-key {0}.key {0} --yes", id)));
    if (!unsubmitted_command.empty()) farm.run_command(unsubmitted_command + " --yes");
    farm.has_unknown_duty_order = false;
    const CommandResult result =
        run_authority_command("authority take-over --yes " + farm.write_order_list());
    farm.submit_orders(result.json);
    return result.standard_error;
  };
  const auto keeps_key = HasSubstr("keeps what remains");
  EXPECT_THAT(preview_take_over(""), AllOf(keeps_key, Not(HasSubstr("WARNING"))));
  EXPECT_THAT(preview_take_over("authority delegate next.key --limit 5"),
              AllOf(Not(keeps_key), HasSubstr("ends every earlier duty key")));
  EXPECT_THAT(preview_take_over("authority cancel-duty-key --void 1"),
              AllOf(Not(keeps_key), HasSubstr("cancellation"), HasSubstr("up to serial 1")));
}

TEST_F(CommandTest, WithdrawalRemovesTheIdFromTheSiteList) {
  const auto read_list = [] { return Json::parse(std::ifstream("identities/sites.json")); };
  farm.run_command("revoke 11 --yes");
  farm.provision_rows("");
  const Json list = read_list();
  ASSERT_EQ(list.at("revoked_ids"), Json{11});
  farm.run_command("authority withdraw 11");
  EXPECT_THAT(read_list().at("revoked_ids"), IsEmpty());
  EXPECT_GT(read_list().at("revision"), list.at("revision"));
  EXPECT_FALSE(load_site_list("identities/sites.json").value().back().is_retired);
}

TEST_F(CommandTest, ManyWithdrawalsInARowSuggestNoMissedMove) {
  farm.submit_command("move 11 --to 2");
  const AssignmentTableId table_id = get_table_id();
  for (std::uint32_t new_id = 20; new_id < 40; ++new_id) {
    farm.run_command(fmt::format("replace 2 --with {} --yes", new_id));
    farm.run_command("authority withdraw 2");
  }
  farm.submit_command("standby 1 --none");
  EXPECT_FALSE(farm.get_log().may_have_missed_move(table_id, NodeId{11}, NodeId{1}));
}

TEST_F(CommandTest, WithdrawalWithoutAStoredHistorySuggestsOnlyRealMoves) {
  farm.submit_command("move 11 --to 2");
  const AssignmentTableId first_table_id = get_table_id();
  farm.submit_command("move 11 --to 3");
  farm.submit_command("move 11 --to 2");
  const AssignmentTableId last_table_id = get_table_id();
  farm.run_command("replace 2 --with 20 --yes");
  farm.run_command("replace 20 --with 21 --yes");
  {
    // As in a file of version 5.
    AuthorityStore store = AuthorityStore::open_directory("authority").value();
    AuthorityState& state = store.get_state();
    ASSERT_TRUE(unlock_authority(state, "test passphrase"));
    AssignmentRecord record = state.ledger.get_assignments();
    record.previous_histories.clear();
    state.ledger =
        OrderLedger(0, {{NodeId{2}}, {NodeId{20}}}, state.ledger.get_token_index(), record);
    ASSERT_TRUE(store.save_state());
  }
  // The second order repeats id 2, which therefore needs two withdrawals.
  farm.run_command("authority withdraw 20 2 2");
  farm.submit_command("rotate");
  EXPECT_FALSE(farm.get_log().may_have_missed_move(last_table_id, NodeId{11}, NodeId{1}));
  EXPECT_TRUE(farm.get_log().may_have_missed_move(first_table_id, NodeId{11}, NodeId{1}));
}

TEST_F(CommandTest, WithdrawnReplacementsSuggestNoMissedMove) {
  // More moves than a history holds.
  std::string rows;
  for (const NodeId id : make_ids(100, 70)) rows += fmt::format("{},controller,0,,0\n", id);
  farm.provision_rows(rows);
  farm.submit_command("move 11 --to 2");
  std::uint32_t new_id = 20;
  for (const std::string& command :
       {std::string("revoke --allow-unknown 50"), std::string("standby 1 --none"),
        "move --to 2 " + OperatedFarm::write_id_file(make_ids(100, 70)), std::string("rotate")}) {
    const AssignmentTableId table_id = get_table_id();
    for (int count = 0; count < 2; ++count) {
      farm.run_command(fmt::format("replace 2 --with {} --yes", new_id++));
      farm.run_command("authority withdraw 2");
    }
    farm.submit_command(command);
    EXPECT_FALSE(farm.get_log().may_have_missed_move(table_id, NodeId{11}, NodeId{1})) << command;
  }
}

TEST_F(CommandTest, WithdrawalKeepsTheHistoryOfEarlierMoves) {
  farm.submit_command("move 11 --to 2");
  const AssignmentTableId table_id = get_table_id();
  farm.submit_command("move 11 --to 3");
  farm.submit_command("move 11 --to 2");
  farm.run_command("replace 2 --with 20 --yes");
  farm.run_command("authority withdraw 2");
  farm.submit_command("standby 1 --none");
  EXPECT_TRUE(farm.get_log().may_have_missed_move(table_id, NodeId{11}, NodeId{1}));
}

TEST_F(CommandTest, OnlyARequestedTableSkipsVersionsAfterARecoveryWithoutOrders) {
  farm.submit_command("move 11 --to 2");
  // This leaves the table pending, so the revocation carries it.
  farm.run_command("replace 2 --with 20 --yes");
  farm.run_command("authority withdraw 2");
  farm.provision_rows("");
  farm.run_command("authority backup backup.json");
  std::filesystem::remove_all("authority");
  farm.run_command("authority restore backup.json");
  farm.run_command("authority recover --yes --assume-current --sites identities/sites.json");
  for (const char* command : {"revoke --allow-unknown 50", "rotate --cumulative"}) {
    farm.submit_command(command);
    EXPECT_EQ(get_table_id().version, 2) << command;
  }
  farm.submit_command("move 11 --to 2");
  EXPECT_EQ(get_table_id().version, 7);
}

TEST_F(CommandTest, RecoveryEndsTheStateOfTwoTablesWithOneVersion) {
  std::filesystem::copy("authority", "copy");
  const Json other_move = farm.run_command("move 11 --to 3 --yes --authority copy");
  farm.submit_command("move 11 --to 2");
  farm.store_orders(other_move);
  farm.run_command("authority recover --yes --sites identities/sites.json " +
                   farm.write_order_list());
  farm.submit_command("rotate");
  EXPECT_EQ(farm.get_log().get_state().assignments.get_table_in_force().version, 2);
}

TEST_F(CommandTest, TakeOverChangesTheStateAndTheSiteList) {
  farm.submit_command("authority delegate duty.key --limit 5");
  farm.submit_duty_order(farm.run_command("revoke --duty-key duty.key 11 --yes"));
  farm.submit_command("revoke 11");
  farm.has_unknown_duty_order = false;
  const Epoch epoch = farm.get_log().get_state().epoch;
  farm.submit_command("authority take-over " + farm.write_order_list());
  EXPECT_GT(farm.get_log().get_state().epoch, epoch);
  EXPECT_EQ(Json::parse(std::ifstream("identities/sites.json")).at("revoked_ids"), Json{11});
}

TEST(RecoveryCommandTest, SiteListWithoutItsRevisionIsRefused) {
  OperatedFarm farm;
  farm.run_command("authority backup backup.json");
  farm.provision_rows("1,pump,0,,0\n");
  farm.run_command("authority restore backup.json --authority restored");
  Json list = Json::parse(std::ifstream("identities/sites.json"));
  list.erase("revision");
  for (const int version : {3, 1}) {
    list["version"] = version;
    std::ofstream("edited.json") << list;
    const CommandResult result = run_authority_command(
        "authority recover --sites edited.json --assume-current --yes --authority restored");
    EXPECT_THAT(result.json.value("error", ""), HasSubstr("edited"));
  }
}

class FullLogHeavyTest : public CommandTest {
 protected:
  /// The ids of consecutive orders interleave, so they pack no better than random ones.
  Json revoke_ids(std::size_t id_count) {
    return farm.submit_command(
        "revoke --allow-unknown " +
        OperatedFarm::write_id_file(make_ids(20'000 + order_count++, id_count, 299'000 / 8192)));
  }
  /// Provisions `moved_ids`, and returns the command that moves them.
  std::string prepare_move() {
    std::string rows;
    for (const NodeId id : moved_ids) rows += fmt::format("{},controller,0,,0\n", id);
    farm.provision_rows(rows);
    return "move --to 2 " + OperatedFarm::write_id_file(moved_ids);
  }

  NodeIdSet moved_ids = make_ids(1000, 8000);
  std::uint32_t order_count = 0;
};

TEST_F(FullLogHeavyTest, MoveThatNoNodeCanStoreIsRefused) {
  for (int count = 0; count < 7; ++count) revoke_ids(8192);
  EXPECT_THAT(run_authority_command(prepare_move() + " --yes").json.value("error", ""),
              HasSubstr("no room"));
  farm.submit_command("move 1 --to 2");
  EXPECT_FALSE(revoke_ids(8192).contains("ended_move_ids"));
}

TEST_F(FullLogHeavyTest, MoveFirstCompactsALogOfSmallOrders) {
  for (std::uint32_t index = 0; index < 280; ++index) {
    farm.store_orders(
        farm.run_command("revoke --allow-unknown --yes " +
                         OperatedFarm::write_id_file(make_ids(20'000 + 16 * index, 16))));
  }
  farm.submit_command(prepare_move());
  EXPECT_EQ(farm.get_log().get_order_count(), 2U);
}

TEST_F(FullLogHeavyTest, RevocationsReachTheirLimitByEndingMoves) {
  farm.submit_command(prepare_move());
  for (int count = 0; count < 4; ++count) EXPECT_FALSE(revoke_ids(8192).contains("ended_move_ids"));
  for (int count = 0; count < 3; ++count) revoke_ids(8192);
  EXPECT_TRUE(revoke_ids(8192).contains("ended_move_ids"));
  EXPECT_EQ(farm.get_log().get_state().revoked_count, kMaxRevokedCount);
  EXPECT_THAT(farm.run_command("authority status").at("assignments"), testing::Not(IsEmpty()));
  farm.check_catch_up();
}

class RosterCommandTest : public testing::Test {
 protected:
  std::vector<Site> provision_roster(const std::string& rows) {
    std::ofstream("roster.csv") << "id,role,site,x_m,y_m,spare\n1,pump,West,0,0,\n"
                                << "2,pump,East,9000,0,\n"
                                << rows;
    farm.run_command("provision roster.csv");
    return load_site_list("identities/sites.json").value();
  }

  OperatedFarm farm;
};

TEST_F(RosterCommandTest, RenamingWithARoundedPositionIsNoMove) {
  provision_roster("11,controller,Lng,100.123456,7.4,\n");
  EXPECT_THAT(provision_roster("11,controller,Long,100,7,\n").back().former_sites, IsEmpty());
  EXPECT_EQ(provision_roster("11,controller,Ford,200,7,\n").back().former_sites.size(), 1U);
}

TEST_F(RosterCommandTest, SpareThatIsInstalledInTwoEditsGetsTheNearestPump) {
  provision_roster("11,controller,,,,yes\n");
  provision_roster("11,controller,Ford,9000,50,yes\n");
  EXPECT_EQ(provision_roster("11,controller,Ford,9000,50,\n").back().pump_id, NodeId{2});
}

TEST_F(RosterCommandTest, SuccessorIsInService) {
  std::ofstream("roster.csv") << "id,role,out_of_service\n1,pump,yes\n";
  farm.run_command("provision roster.csv");
  farm.run_command("replace 1 --with 9 --yes");
  EXPECT_FALSE(load_site_list("identities/sites.json").value().at(0).is_out_of_service);
}

TEST_F(RosterCommandTest, RevokedPumpIsNeverTheNearest) {
  provision_roster("");
  farm.run_command("revoke 1 --yes");
  EXPECT_EQ(provision_roster("11,controller,Ford,10,0,\n").back().pump_id, NodeId{2});
}

TEST_F(RosterCommandTest, SpareContinuesTheSiteOfARevokedController) {
  provision_roster(
      "11,controller,Ford,10,0,\n12,controller,Weir,9000,9,\n"
      "40,controller,,,,yes\n41,controller,Shed,500,0,yes\n");
  farm.run_command("revoke 11 12 --yes");
  const std::vector<Site> sites =
      provision_roster("40,controller,Ford,10,0,\n41,controller,Weir,9000,9,\n");
  ASSERT_EQ(sites.size(), 4U);
  for (const std::uint32_t index : {0, 1}) {
    const Site& site = sites[2 + index];
    EXPECT_EQ(site.id, NodeId{40 + index});
    EXPECT_THAT(site.replaced_ids, ElementsAre(NodeId{11 + index}));
    EXPECT_EQ(site.pump_id, NodeId{1 + index});
    EXPECT_FALSE(site.is_retired || site.is_spare);
  }
}

TEST_F(RosterCommandTest, InstalledControllerContinuesTheSiteOfARevokedController) {
  provision_roster("11,controller,Ford,10,0,\n12,controller,Weir,900,0,\n");
  farm.run_command("revoke 11 --yes");
  const std::vector<Site> sites = provision_roster("12,controller,Ford,10,0,\n");
  ASSERT_EQ(sites.size(), 3U);
  EXPECT_THAT(sites.back().replaced_ids, ElementsAre(NodeId{11}));
  ASSERT_EQ(sites.back().former_sites.size(), 1U);
  EXPECT_EQ(sites.back().former_sites[0].name, "Weir");
}

TEST_F(RosterCommandTest, NewRowContinuesTheSiteOfARevokedController) {
  provision_roster("11,controller,Ford,10,0,\n");
  farm.run_command("revoke 11 --yes");
  EXPECT_TRUE(provision_roster("").back().is_retired);
  provision_roster("12,controller,Ford,10,0,\n");
  farm.run_command("revoke Ford --yes");
  const std::vector<Site> sites = provision_roster("13,controller,ford,10,0,\n");
  ASSERT_EQ(sites.size(), 3U);
  EXPECT_THAT(sites.back().replaced_ids, ElementsAre(NodeId{11}, NodeId{12}));
  EXPECT_FALSE(sites.back().is_retired);
  EXPECT_TRUE(std::filesystem::exists("identities/13.identity"));
}

}  // namespace
}  // namespace fieldmesh::test
