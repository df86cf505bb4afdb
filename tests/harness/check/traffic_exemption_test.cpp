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

}  // namespace
}  // namespace fieldmesh::harness
