#include <gmock/gmock.h>

#include "harness/scripted_run.h"

namespace fieldmesh::harness {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

/// Node 5 is revoked at 10 s, and nodes 1 to 3 adopt at 11 s.
ScriptedRun start_revocation(const std::string& other_events = "") {
  ScriptedRun run(
      make_line_scenario(format_event(10, "revoke", "nodes = [5]\nvia = [1]") + other_events));
  run.submit_order(10, 1, {5});
  run.adopt_key(11, {1, 2, 3}, 1, {5});
  return run;
}

ScriptedRun complete_revocation(const std::string& other_events = "") {
  ScriptedRun run = start_revocation(other_events);
  run.adopt_key(12, {4}, 1, {5});
  return run;
}

TEST(RevokedExcluded, FailsOnDeliveryAfterTheDestinationKnows) {
  ScriptedRun run = complete_revocation();
  run.exchange_message(10.2, 5);
  const Offer queued = run.send_message(10.5, 5);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
  run.deliver_message(11.5, queued);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("revoked_excluded"));
}

TEST(RevokedExcluded, FailsOnCommandAcceptedAfterARestart) {
  ScriptedRun run = complete_revocation(format_event(20, "restart", "nodes = [1]"));
  run.send_message(21, 1, 5);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("revoked_excluded"));
}

TEST(RevokedExcluded, CommandAtTheInstantOfARestartIsJudgedByTheRestoredDisk) {
  for (const auto& [disk, is_excluded] : {std::pair{"keep", true}, {"empty", false}}) {
    ScriptedRun run = complete_revocation(
        format_event(20, "restart", fmt::format("nodes = [1]\ndisk = '{}'", disk)));
    run.send_message(20, 1, 5);
    EXPECT_EQ(run.list_failed_checks().contains("revoked_excluded"), is_excluded);
  }
}

TEST(EpochMonotonic, EpochMayFallOnlyToThatOfTheRestoredDisk) {
  for (const auto& [disk, may_fall] :
       {std::pair{"keep", false}, {"snapshot", false}, {"empty", true}}) {
    ScriptedRun run = complete_revocation(
        format_event(15, "snapshot", "nodes = [2]") +
        format_event(20, "restart", fmt::format("nodes = [2]\ndisk = '{}'", disk)));
    run.adopt_key(20, {2}, 0);
    run.adopt_key(21, {2}, 1, {5});
    EXPECT_EQ(run.list_failed_checks(),
              may_fall ? std::set<std::string>{} : std::set<std::string>{"epoch_monotonic"});
  }
}

TEST(OrdersAuthentic, FailsOnUnsignedEpoch) {
  ScriptedRun run = complete_revocation();
  run.adopt_key(20, {1, 2, 3, 4}, 2);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("orders_authentic"));
}

TEST(OrdersAuthentic, FailsOnUnsignedRevocation) {
  ScriptedRun run = complete_revocation();
  run.learn_revocations(20, 2, {3});
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("orders_authentic"));
}

TEST(KeyWithheld, FailsIfTheThiefAdoptsWithoutReportingTheRevocation) {
  ScriptedRun run = complete_revocation();
  run.adopt_key(10.5, {5}, 1);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("key_withheld"));
}

TEST(KeyWithheld, FailsOnAKeyThatOnlyTheRevokedNodeAdopts) {
  ScriptedRun run = complete_revocation();
  run.adopt_key(13, {5}, 1, {5}, /*variant=*/1);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("key_withheld"));
}

TEST(KeyWithheld, AllowsAKeyOfAPartitionThatLacksTheRevocation) {
  ScriptedRun run = start_revocation(format_event(5, "partition", "nodes = [4, 5]") +
                                     format_event(20, "rotate", "via = [4]"));
  run.adopt_key(21, {4, 5}, 1, {}, /*variant=*/1);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
}

TEST(AdoptionDeadline, IsSixtySecondsAfterTheHandOver) {
  ScriptedRun run = start_revocation();
  run.adopt_key(70.001, {4}, 1, {5});
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("adoption_deadline"));
  run.adopt_key(70, {4}, 1, {5});
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
}

TEST(AdoptionDeadline, FailsIfNoNodeAdoptsARotation) {
  ScriptedRun run(make_line_scenario(format_event(10, "rotate", "via = [2]")));
  run.submit_order(10, 2, {});
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("adoption_deadline"));
}

TEST(AdoptionDeadline, RestartsAtAHealResumeOrRestart) {
  for (const std::string& events :
       {format_event(5, "partition", "nodes = [4]") + format_event(50, "heal"),
        format_event(5, "pause", "nodes = [4]") + format_event(50, "resume", "nodes = [4]"),
        format_event(50, "restart", "nodes = [4]")}) {
    ScriptedRun run = start_revocation(events);
    run.adopt_key(111, {4}, 1, {5});
    EXPECT_THAT(run.list_failed_checks(), ElementsAre("adoption_deadline")) << events;
    run.adopt_key(109, {4}, 1, {5});
    EXPECT_THAT(run.list_failed_checks(), IsEmpty()) << events;
  }
}

TEST(AdoptionDeadline, CoversTheHistoryThatAnEmptyDiskLacks) {
  const auto list_failed_checks = [](double adoption_s) {
    ScriptedRun run(make_line_scenario(format_event(10, "restart", "nodes = [4]\ndisk = 'empty'") +
                                       "[history]\nrevoked_count = 7\n"));
    run.adopt_key(0, {1, 2, 3, 4, 5}, 7);
    run.adopt_key(adoption_s, {4}, 7);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(69), IsEmpty());
  EXPECT_THAT(list_failed_checks(71), ElementsAre("adoption_deadline"));
}

TEST(AdoptionDeadline, IsNotExtendedByAFaultElsewhere) {
  ScriptedRun run = start_revocation(format_event(50, "kill", "nodes = [1]"));
  run.adopt_key(71, {4}, 1, {5});
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("adoption_deadline"));
}

TEST(AdoptionDeadline, LapsesIfTheOnlyHolderLosesItsDisk) {
  const auto list_failed_checks = [](std::string_view disk) {
    ScriptedRun run(make_line_scenario(
        format_event(10, "rotate", "via = [2]") +
        format_event(10.1, "restart", fmt::format("nodes = [2]\ndisk = '{}'", disk))));
    run.submit_order(10, 2, {});
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks("empty"), IsEmpty());
  EXPECT_THAT(list_failed_checks("keep"), Contains("adoption_deadline"));
}

TEST(AdoptionDeadline, SnapshotHoldsAnOrderOnlyAfterItsWrite) {
  const auto list_failed_checks = [](double snapshot_s) {
    ScriptedRun run(
        make_line_scenario(format_event(10, "rotate", "via = [2]") +
                           format_event(snapshot_s, "snapshot", "nodes = [2]") +
                           format_event(11, "restart", "nodes = [2]\ndisk = 'snapshot'")));
    run.submit_order(10, 2, {});
    run.adopt_key(10.02, {2}, 1);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(10.01), IsEmpty());
  EXPECT_THAT(list_failed_checks(10.03), Contains("adoption_deadline"));
}

TEST(AdoptionDeadline, CountsAKeyThatALoneNodeGeneratesAfterACorruptDisk) {
  const auto list_failed_checks = [](double adoption_s) {
    ScriptedRun run =
        complete_revocation(format_event(20, "partition", "nodes = [4]") +
                            format_event(30, "restart", "nodes = [4]\ndisk = 'corrupt'"));
    run.learn_revocations(30, 4, {5});
    run.adopt_key(adoption_s, {4}, 1, {5}, /*variant=*/1);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(32), IsEmpty());
  EXPECT_THAT(list_failed_checks(91), ElementsAre("adoption_deadline"));
}

TEST(AdoptionDeadline, StartsWhenACorruptDiskCanFetchItsLostOrder) {
  const auto list_failed_checks = [](double adoption_s) {
    ScriptedRun run = complete_revocation(
        format_event(15, "revoke", "nodes = [1]\nvia = [2]") +
        format_event(20, "partition", "nodes = [4]") +
        format_event(21, "restart", "nodes = [4]\ndisk = 'corrupt'") + format_event(50, "heal"));
    run.submit_order(15, 2, {1});
    run.adopt_key(16, {2, 3, 4}, 2, {1});
    run.learn_revocations(21, 4, {1});
    run.adopt_key(adoption_s, {4}, 2, {5});
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(109), IsEmpty());
  EXPECT_THAT(list_failed_checks(111), ElementsAre("adoption_deadline"));
}

TEST(AdoptionDeadline, ExemptsAKeylessNodeOnlyIfItsLostOrderIsUnreachable) {
  const auto list_failed_checks = [](bool is_cut_off, bool has_lost_order) {
    ScriptedRun run =
        complete_revocation(format_event(15, "revoke", "nodes = [1]\nvia = [2]") +
                            (is_cut_off ? format_event(20, "partition", "nodes = [4]") : "") +
                            format_event(21, "restart", "nodes = [4]\ndisk = 'corrupt'"));
    run.submit_order(15, 2, {1});
    run.adopt_key(16, {2, 3, 4}, 2, {1});
    run.learn_revocations(21, 4, {1});
    if (!has_lost_order) run.learn_revocations(21, 4, {5});
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(true, true), IsEmpty());
  EXPECT_THAT(list_failed_checks(true, false), testing::Contains("adoption_deadline"));
  EXPECT_THAT(list_failed_checks(false, true), ElementsAre("adoption_deadline", "key_agreement"));
}

TEST(KeyAgreement, FailsOnTwoKeysForOneStateInAComponent) {
  ScriptedRun run = start_revocation();
  run.adopt_key(12, {4}, 1, {5}, /*variant=*/1);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("key_agreement"));
  run.adopt_key(13, {4}, 1);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
}

TEST(FinalKey, FailsIfTheWholeMeshReplacesIt) {
  ScriptedRun run = complete_revocation();
  KeyCommitment commitment{};
  const ByteVector& order = run.get_run().get_steps().back().order.bytes;
  std::ranges::copy(parse_order(order).value().final_key.value().commitment_prefix,
                    commitment.begin());
  for (NodeIndex node = 0; node < 4; ++node)
    run.get_history().record_epoch(13s, node, Epoch{1}, commitment);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
  run.adopt_key(200, {1, 2, 3, 4}, 1, {}, /*variant=*/1);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("final_key"));
}

TEST(KeyAgreement, IsRequiredBesideAnInsider) {
  ScriptedRun run(
      make_line_scenario(format_event(1, "steal", "nodes = [5]\nattacks = ['grind_key']")));
  run.adopt_key(399, {4}, 0, {}, /*variant=*/1);
  EXPECT_THAT(run.list_failed_checks(), testing::ElementsAre("key_agreement"));
}

}  // namespace
}  // namespace fieldmesh::harness
