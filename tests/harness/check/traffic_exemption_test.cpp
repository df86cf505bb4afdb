// The causes that exempt a late or refused message from `traffic_flows`.
#include <gmock/gmock.h>

#include "harness/scripted_run.h"

namespace fieldmesh::harness {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(TrafficExemption, RefusalIsAViolationAfterAColdStartOrAnotherNodesFault) {
  ScriptedRun run(make_line_scenario(format_event(0, "kill", "nodes = [5]")));
  run.refuse_message(1, 2);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("traffic_flows"));
}

TEST(TrafficExemption, DiskMayFillBetweenARequestAndItsRefusal) {
  ScriptedRun run(make_line_scenario(format_event(50, "fill_disk", "nodes = [5]")));
  run.refuse_message(49.98, 5);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
  run.refuse_message(48, 5);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("traffic_flows"));
}

TEST(TrafficExemption, RefusalAfterAHealNeedsABacklog) {
  const auto list_failed_checks = [](double backlog_latency_s) {
    ScriptedRun run(
        make_line_scenario(format_event(0, "partition", "nodes = [4]") + format_event(50, "heal")));
    run.exchange_message(1, 4, backlog_latency_s);
    run.refuse_message(60, 4);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(70), IsEmpty());
  EXPECT_THAT(list_failed_checks(52), ElementsAre("traffic_flows"));
}

TEST(TrafficExemption, NoAttackSuspendsDeadlines) {
  for (const std::string_view attack : kAttackNames) {
    ScriptedRun run(make_line_scenario(
        format_event(0, "steal", fmt::format("nodes = [5]\nattacks = ['{}']", attack))));
    run.exchange_message(100, 2, 40);
    EXPECT_THAT(run.list_failed_checks(), ElementsAre("traffic_flows")) << attack;
  }
}

TEST(TrafficExemption, ThreeTimesTheDesignLoadIsNoOverloadOnTheReferenceProfile) {
  // The four controllers offer 333 readings per second.
  ScriptedRun run(make_line_scenario("[traffic]\nreading_interval_s = 0.012\n"));
  run.exchange_message(100, 2, 40);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("traffic_flows"));
}

/// Pump 1 is in the middle of a line. Controllers 2 to 11 are on one side, and 12 to 21 on the
/// other.
std::string make_two_sided_line(std::string_view tables) {
  std::string nodes = "[1, 'pump', 0, 0]";
  for (int index = 1; index <= 10; ++index) {
    nodes += fmt::format(", [{}, 'controller', {}, 0], [{}, 'controller', {}, 0]", 1 + index,
                         150 * index, 11 + index, -150 * index);
  }
  return fmt::format("duration_s = 200\ndrain_s = 200\nfield.nodes = [{}]\n{}", nodes, tables);
}

TEST(TrafficExemption, OnlyAFaultNearThePathExtendsADeadline) {
  const auto list_failed_checks = [](std::uint32_t source) {
    ScriptedRun run(make_two_sided_line(format_event(50, "kill", "nodes = [11]")));
    run.exchange_message(50, source, 50);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(9), IsEmpty());
  EXPECT_THAT(list_failed_checks(13), ElementsAre("traffic_flows"));
}

TEST(TrafficExemption, InterferenceCutsOnlyTheLinksThatItDestroys) {
  const auto list_failed_checks = [](std::string_view keys) {
    ScriptedRun run(make_line_scenario(format_event(
        0, "interfere",
        fmt::format("rect = [-9, -9, 999, 9]\nchannels = [0, 1, 2, 3, 4]\n{}", keys))));
    run.refuse_message(100, 2);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks("duty = 1"), IsEmpty());
  EXPECT_THAT(list_failed_checks("duty = 0.4\nburst_ms = 0.2"), IsEmpty());
  for (const std::string_view keys : {"duty = 0", "duty = 0.4", "snr_db = -6"})
    EXPECT_THAT(list_failed_checks(keys), ElementsAre("traffic_flows")) << keys;
}

TEST(TrafficExemption, RestartedPumpIsConfirmedByAnyEightNeighbors) {
  const auto list_failed_checks = [](int neighbor_count) {
    // Pump 1 has controller 3, and two that are off. The other controllers are those of pump 2.
    std::string nodes = "[1, 'pump', 0, 0], [2, 'pump', 0, 50]";
    for (int id = 3; id < 5 + neighbor_count; ++id)
      nodes += fmt::format(", [{}, 'controller', {}, 0, {}]", id, id, id <= 5 ? 1 : 2);
    ScriptedRun run(fmt::format("duration_s = 200\nfield.nodes = [{}]\n{}{}", nodes,
                                format_event(0, "kill", "nodes = [2, 4, 5]"),
                                format_event(1, "restart", "nodes = [1]")));
    run.refuse_message(150, 3);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(7), IsEmpty());
  EXPECT_THAT(list_failed_checks(8), ElementsAre("traffic_flows"));
}

TEST(TrafficExemption, RestartedPumpMustHearItsWitnessesWithin20Seconds) {
  const auto list_failed_checks = [](double kill_time_s) {
    ScriptedRun run(make_line_scenario(format_event(0, "restart", "nodes = [1]") +
                                       format_event(kill_time_s, "kill", "nodes = [3]")));
    run.refuse_message(150, 2);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(19), IsEmpty());
  EXPECT_THAT(list_failed_checks(21), ElementsAre("traffic_flows"));
}

TEST(TrafficExemption, FailoverIsDueDespiteALaterTheftOfAStandby) {
  const auto list_failed_checks = [](double theft_time_s) {
    ScriptedRun run(
        "duration_s = 400\ndrain_s = 0\n"
        "field.nodes = [[1, 'pump', 0, 0], [2, 'pump', 90, 0], [3, 'controller', 10, 0]]\n" +
        format_event(0, "kill", "nodes = [1]") +
        format_event(theft_time_s, "steal", "nodes = [2]"));
    run.send_message(1, 3);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(100), IsEmpty());
  EXPECT_THAT(list_failed_checks(300), ElementsAre("eventual_delivery"));
}

TEST(TrafficExemption, OverloadedPumpHasADeadlineAndAMinimumRate) {
  // The controller offers 1.2 times the capacity for 200 s.
  const std::string scenario =
      "duration_s = 200\ndrain_s = 900\ntraffic.reading_interval_s = 0.0025\n"
      "field.nodes = [[1, 'pump', 0, 0], [2, 'controller', 10, 0]]\n";
  ScriptedRun late_run(scenario);
  late_run.exchange_message(1, 2, 650);
  EXPECT_THAT(late_run.list_failed_checks(), IsEmpty());
  late_run.exchange_message(2, 2, 800);
  EXPECT_THAT(late_run.list_failed_checks(), ElementsAre("traffic_flows"));

  ScriptedRun slow_run(make_line_scenario("[traffic]\nreading_interval_s = 0.001\n"));
  slow_run.exchange_message(1, 3, 390);
  for (int index = 0; index < 10; ++index) slow_run.send_message(2, 2);
  EXPECT_THAT(slow_run.list_failed_checks(), ElementsAre("eventual_delivery"));
}

TEST(RefillExemption, OneReadingInThreeMinutesIsNoRefill) {
  ScriptedRun run(
      "duration_s = 200\ndrain_s = 900\nfield.nodes = [[1, 'pump', 0, 0], [2, 'controller', 10, "
      "0]]\n" +
      format_event(50, "restart", "nodes = [1]\ndisk = 'empty'"));
  std::vector<Offer> offers;
  offers.reserve(10);
  for (int index = 0; index < 10; ++index) offers.push_back(run.exchange_message(index, 2));
  for (int index = 0; index < 6; ++index) run.deliver_message(220 + 170 * index, offers[index]);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("pump_refill"));
}

}  // namespace
}  // namespace fieldmesh::harness
