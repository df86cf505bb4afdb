#include <gmock/gmock.h>

#include "harness/scripted_run.h"

namespace fieldmesh::harness {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::string_view kOverload = "[traffic]\nreading_interval_s = 0.01\n";

std::string format_restart(double at_s, int id, std::string_view disk) {
  return format_event(at_s, "restart", fmt::format("nodes = [{}]\ndisk = '{}'", id, disk));
}

TEST(MessageIntegrity, FailsOnModifiedMisroutedOrInventedMessage) {
  const std::vector<std::function<void(Offer&)>> mutations{
      [](Offer& offer) { offer.payload[4] ^= 1U; }, [](Offer& offer) { offer.payload[0] = 9; },
      [](Offer& offer) { offer.node = 3; }, [](Offer& offer) { offer.destination = 3; }};
  for (const auto& mutate_offer : mutations) {
    ScriptedRun run(make_line_scenario());
    Offer offer = run.send_message(1, 2);
    mutate_offer(offer);
    run.deliver_message(2, offer);
    EXPECT_THAT(run.list_failed_checks(), Contains("message_integrity"));
  }
}

TEST(MessageIntegrity, FailsOnDeliveryOfRefusedMessage) {
  ScriptedRun run(make_line_scenario(kOverload));
  run.deliver_message(2, run.refuse_message(1, 2));
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("message_integrity"));
}

TEST(AcknowledgedStored, FailsOnAcknowledgementBeforeDelivery) {
  ScriptedRun run(make_line_scenario());
  const Offer offer = run.send_message(1, 2);
  run.complete_message(2, offer);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("acknowledged_stored"));
  run.deliver_message(3, offer);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("acknowledged_stored"));
  run.get_measurements().max_read_lag = 2s;
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
}

TEST(AcknowledgedStored, UnreadMessageMustSurviveACrash) {
  ScriptedRun run(make_line_scenario(format_event(2.01, "kill", "nodes = [1]") +
                                     format_restart(20, 1, "keep")));
  const Offer offer = run.send_message(1, 2);
  run.complete_message(2, offer);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("acknowledged_stored"));
  run.deliver_message(21, offer);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
}

TEST(ExactlyOnce, FailsOnDuplicateAfterRestartWithTheSameDisk) {
  ScriptedRun run(make_line_scenario(format_restart(5, 1, "keep")));
  run.deliver_message(6, run.exchange_message(1, 2));
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("exactly_once"));
}

TEST(ExactlyOnce, SnapshotAllowsRedeliveryOnlyOfLaterMessages) {
  ScriptedRun run(make_line_scenario(format_event(5, "snapshot", "nodes = [1]") +
                                     format_restart(10, 1, "snapshot")));
  const Offer in_snapshot = run.exchange_message(1, 2);
  run.deliver_message(12, run.exchange_message(7, 2));
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
  run.deliver_message(11, in_snapshot);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("exactly_once"));
}

TEST(SendOrder, FailsOnReorderingOnlyWithinOneSender) {
  ScriptedRun run(make_line_scenario());
  run.exchange_message(1, 2, 5);
  run.exchange_message(2, 3);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
  run.exchange_message(3, 2);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("send_order"));
}

TEST(SendOrder, RefillAfterALaterReadingMustBeUnorderedAndUnique) {
  const auto list_failed_checks = [](const std::vector<MessageKind>& refill_kinds) {
    ScriptedRun run(make_line_scenario(
        format_event(2, "snapshot", "nodes = [2]") + format_restart(3, 2, "empty") +
        format_restart(3, 1, "empty") + format_restart(6, 2, "snapshot")));
    const Offer restored = run.exchange_message(1, 2);
    run.exchange_message(4, 2);
    for (const MessageKind kind : refill_kinds) run.deliver_message(7, restored, kind);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks({MessageKind::kUnordered}), IsEmpty());
  EXPECT_THAT(list_failed_checks({MessageKind::kApplication}), ElementsAre("send_order"));
  EXPECT_THAT(list_failed_checks({MessageKind::kUnordered, MessageKind::kUnordered}),
              ElementsAre("exactly_once"));
}

TEST(SendOrder, NeitherASingleRollbackNorAPauseExplainsAnUnorderedReading) {
  for (const std::string& events :
       {format_event(7, "snapshot", "nodes = [2]") + format_restart(8, 2, "snapshot"),
        format_restart(5, 2, "empty") + format_event(7, "pause", "nodes = [2]") +
            format_event(8, "resume", "nodes = [2]")}) {
    ScriptedRun run(make_line_scenario(events));
    const Offer offer = run.send_message(6, 2);
    run.deliver_message(12, offer, MessageKind::kUnordered);
    run.complete_message(13, offer, MessageState::kUnordered);
    EXPECT_THAT(run.list_failed_checks(), ElementsAre("send_order")) << events;
  }
}

TEST(SendOrder, AllowsAnUnorderedReadingOnlyUntilTheNewDiskHasAnAcknowledgement) {
  const auto list_failed_checks = [](std::string_view disk, double exchange_s, double send_s) {
    ScriptedRun run(make_line_scenario(format_restart(5, 2, disk) + format_restart(10, 2, "keep")));
    run.exchange_message(exchange_s, 2);
    const Offer offer = run.send_message(send_s, 2);
    run.deliver_message(12, offer, MessageKind::kUnordered);
    run.complete_message(13, offer, MessageState::kUnordered);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks("empty", 1, 9), IsEmpty());
  EXPECT_THAT(list_failed_checks("keep", 1, 9), ElementsAre("send_order"));
  EXPECT_THAT(list_failed_checks("empty", 6, 9), ElementsAre("send_order"));
  EXPECT_THAT(list_failed_checks("empty", 1, 11), ElementsAre("send_order"));
}

TEST(SendOrder, OnlyTheSamePumpsAcknowledgementProvesTheOrderOfANewDisk) {
  const auto list_failed_checks = [](bool is_acknowledged_by_new_pump) {
    ScriptedRun run(
        "field.nodes = [[1, 'pump', 0, 0], [2, 'pump', 50, 0], [3, 'controller', 10, 0]]\n" +
        format_restart(5, 3, "empty") +
        format_event(10, "assign", "nodes = [1]\npump_id = 2\nvia = [2]") +
        format_restart(30, 3, "keep"));
    run.exchange_message(6, 3);
    if (is_acknowledged_by_new_pump) {
      const Offer ordered = run.send_message(20, 3, 2);
      run.deliver_message(21, ordered);
      run.complete_message(21, ordered);
    }
    const Offer offer = run.send_message(29, 3, 2);
    run.deliver_message(32, offer, MessageKind::kUnordered);
    run.complete_message(33, offer, MessageState::kUnordered);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(false), IsEmpty());
  EXPECT_THAT(list_failed_checks(true), ElementsAre("send_order"));
}

TEST(NoLoss, FailsOnSkippedMessageEvenUnderOverload) {
  ScriptedRun run(make_line_scenario(kOverload));
  run.send_message(1, 2);
  run.exchange_message(2, 2, 390);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("no_loss"));
}

TEST(NoLoss, ExemptsOnlyMessagesSentBeforeADiskLoss) {
  ScriptedRun run(make_line_scenario(format_restart(5, 2, "empty")));
  run.send_message(1, 2);
  run.exchange_message(6, 2);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
  run.complete_message(8, run.send_message(7, 2), MessageState::kFailed);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("no_loss"));
}

TEST(NoLoss, DiskLossExcusesNoEarlierSkip) {
  for (const int node_id : {1, 2}) {
    ScriptedRun run(make_line_scenario(format_restart(5, node_id, "empty")));
    run.send_message(1, 2);
    run.exchange_message(2, 2);
    EXPECT_THAT(run.list_failed_checks(), testing::Contains("no_loss")) << node_id;
  }
}

TEST(NoLoss, FailsOnAFailedReadingOfAReplacementDisk) {
  ScriptedRun run(
      make_line_scenario(format_restart(5, 2, "empty") + format_restart(10, 2, "keep")));
  run.exchange_message(1, 2);
  run.complete_message(11, run.send_message(9, 2), MessageState::kFailed);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("no_loss"));
}

TEST(PumpRefill, FailsUnlessEarlierReadingsAreDeliveredAgain) {
  ScriptedRun run(make_line_scenario(format_restart(5, 1, "empty")));
  const Offer lost = run.exchange_message(1, 2);
  run.exchange_message(30, 2);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("pump_refill"));
  run.deliver_message(20, lost);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
}

TEST(PumpRefill, RequiresTheReadingsThatARestoredControllerHolds) {
  const auto list_failed_checks = [](double send_s) {
    ScriptedRun run(make_line_scenario(format_event(3, "snapshot", "nodes = [2]") +
                                       format_restart(6, 2, "snapshot") +
                                       format_restart(7, 1, "empty")));
    run.exchange_message(send_s, 2);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(1), ElementsAre("pump_refill"));
  EXPECT_THAT(list_failed_checks(4), IsEmpty());
}

TEST(PumpRefill, ExemptsOnlyAReadingThatWasBeingWrittenDuringTheSnapshot) {
  const auto create_summary = [](double send_s, double latency_s) {
    ScriptedRun run(make_line_scenario(format_event(3, "snapshot", "nodes = [2]") +
                                       format_restart(6, 2, "snapshot") +
                                       format_restart(7, 1, "empty")));
    run.exchange_message(send_s, 2, latency_s);
    return run.finish_run().summary;
  };
  const auto is_exempt = testing::HasSubstr("being written during a snapshot");
  const auto is_violation = testing::HasSubstr("did not send it again");
  EXPECT_THAT(create_summary(2.9, 1), testing::AllOf(is_exempt, testing::Not(is_violation)));
  EXPECT_THAT(create_summary(2.9, 0.05), is_violation);
  EXPECT_THAT(create_summary(2.7, 1), is_violation);
}

TEST(PumpRefill, CoversAWholeLog) {
  ScriptedRun run(make_line_scenario(format_restart(5, 1, "empty")));
  run.exchange_message(1, 2);
  for (int index = 0; index < 1000; ++index) run.exchange_message(10 + index * 0.01, 2);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("pump_refill"));
}

TEST(TrafficFlows, FailsIfTrafficWaitsForARotation) {
  ScriptedRun run(make_line_scenario(format_event(10, "rotate", "via = [2]")));
  run.exchange_message(10, 2, 29);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
  run.exchange_message(10, 3, 31);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("traffic_flows"));
}

TEST(TrafficFlows, OnlyCutOffNodesMayRefuse) {
  ScriptedRun run(make_line_scenario(format_event(0, "partition", "nodes = [4]")));
  run.refuse_message(100, 5);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
  run.refuse_message(100, 3);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("traffic_flows"));
}

TEST(TrafficFlows, TheftCountsAsOneFault) {
  const auto list_failed_checks = [](double latency_s) {
    ScriptedRun run(
        make_line_scenario(format_event(100, "steal", "nodes = [5]\nattacks = ['sinkhole']")));
    run.exchange_message(101, 2, latency_s);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(58), IsEmpty());
  EXPECT_THAT(list_failed_checks(60), ElementsAre("traffic_flows"));
}

TEST(EventualDelivery, RequiresDeliveryAndAcknowledgement) {
  ScriptedRun run(make_line_scenario());
  const Offer command = run.send_message(1, 1, 4);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("eventual_delivery"));
  run.deliver_message(2, command);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("eventual_delivery"));
  run.complete_message(3, command);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
}

TEST(EventualDelivery, ExemptsANodeOnlyWhileAFaultCutsItOff) {
  const std::vector<std::pair<std::string, std::string>> faults{
      {format_event(0, "kill", "nodes = [3]"), format_restart(50, 3, "keep")},
      {format_event(0, "pause", "nodes = [3]"), format_event(50, "resume", "nodes = [3]")},
      {format_event(0, "fill_disk", "nodes = [1]"), format_event(50, "free_disk", "nodes = [1]")},
      {format_event(0, "partition", "nodes = [3]"), format_event(50, "heal")},
      {format_event(0, "block_links", "nodes = [3]"), format_event(50, "heal")},
      {format_event(0, "set_loss", "nodes = [3]\nloss = 1"),
       format_event(50, "set_loss", "loss = 0.5")}};
  for (const auto& [fault, repair] : faults) {
    ScriptedRun cut_off(make_line_scenario(fault));
    ScriptedRun repaired(make_line_scenario(fault + repair));
    cut_off.send_message(1, 5);
    repaired.send_message(1, 5);
    EXPECT_THAT(cut_off.list_failed_checks(), IsEmpty()) << fault;
    EXPECT_THAT(repaired.list_failed_checks(), ElementsAre("eventual_delivery")) << fault;
  }
}

TEST(TrafficFlows, AnotherPumpsOverloadExemptsNoMessage) {
  // Pump 1 has three controllers, and pump 2 has two, which are within its capacity.
  const auto list_failed_checks = [](std::uint32_t source, bool is_delivered) {
    ScriptedRun run(R"(warmup_s = 120
      duration_s = 200
      drain_s = 200
      radio = { power = "always_on" }
      traffic = { reading_interval_s = 0.01, commands_per_s = 0 }
      [field]
      nodes = [[1, "pump", 0, 0], [3, "controller", -50, 0], [4, "controller", -60, 0],
               [5, "controller", -70, 0], [6, "controller", 180, 0, 2],
               [2, "pump", 540, 0], [7, "controller", 700, 0], [8, "pump", 360, 0]])");
    const Offer offer = run.send_message(1, source, 2);
    if (is_delivered) {
      run.deliver_message(100, offer);
      run.complete_message(101, offer);
    }
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(6, true), ElementsAre("traffic_flows"));
  EXPECT_THAT(list_failed_checks(7, true), ElementsAre("traffic_flows"));
  EXPECT_THAT(list_failed_checks(6, false), ElementsAre("eventual_delivery"));
}

TEST(TrafficFlows, OneAndAHalfTimesTheDesignLoadIsNoOverloadOnGfsk) {
  for (const char* profile : {"gfsk-2m", "gfsk-1m"}) {
    // The four controllers offer 1.5 times the readings of 3,550.
    ScriptedRun run(make_line_scenario(
        fmt::format("[radio]\nprofile = '{}'\nloss = 0.2\n[traffic]\nreading_interval_s = 0.02253\n"
                    "commands_per_s = 1.5",
                    profile)));
    run.exchange_message(1, 3, 390);
    run.send_message(1, 2);
    EXPECT_THAT(run.list_failed_checks(), ElementsAre("eventual_delivery", "traffic_flows"));
  }
}

TEST(EventualDelivery, OverloadedPumpMustMakeProgress) {
  ScriptedRun run(make_line_scenario(kOverload));
  run.send_message(1, 2);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("eventual_delivery"));
  run.exchange_message(1, 3, 390);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
}

TEST(Drain, EndsWhenConnectedNodesHaveCompletedMessagesAndStableKeys) {
  ScriptedRun run(make_line_scenario("[traffic]\nreading_interval_s = 0\ncommands_per_s = 0\n" +
                                     format_event(190, "revoke", "nodes = [3]\nvia = [2]")));
  run.send_message(195, 5);
  const Offer offer = run.send_message(195, 2);
  EXPECT_FALSE(run.get_run().is_quiescent(200s));
  run.deliver_message(196, offer);
  run.complete_message(197, offer);
  EXPECT_TRUE(run.get_run().is_quiescent(200s));

  run.submit_order(190, 2, {3});
  EXPECT_FALSE(run.get_run().is_quiescent(200s));
  run.adopt_key(191, {1, 2}, 1, {3});
  EXPECT_FALSE(run.get_run().is_quiescent(200s));
  for (const NodeIndex node : {0, 1}) run.get_history().record_retirement(195s, node, Epoch{0});
  EXPECT_TRUE(run.get_run().is_quiescent(200s));
}

}  // namespace
}  // namespace fieldmesh::harness
