#include <gmock/gmock.h>

#include "harness/scripted_run.h"

namespace fieldmesh::harness {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// At 10 s, `action` moves controller 3 from pump 1 to pump 2.
std::string make_move_scenario(std::string_view action, const std::string& later_events = "") {
  return R"(field.nodes = [[1, "pump", 0, 0], [2, "pump", 50, 0], [3, "controller", 10, 0]]
  )" + format_event(10, action, "nodes = [1]\npump_id = 2\nvia = [2]") +
         later_events;
}

void deliver_at_new_pump(ScriptedRun& run, double time_s, Offer offer) {
  offer.destination = run.get_index(2);
  run.deliver_message(time_s, offer);
  run.complete_message(time_s, offer);
}

TEST(Assignment, NewPumpMayStoreAReadingOnlyAfterTheOrder) {
  ScriptedRun run(make_move_scenario("assign"));
  const Offer offer = run.send_message(9, 3);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("eventual_delivery"));
  run.deliver_message(9.5, offer);
  deliver_at_new_pump(run, 12, offer);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
  EXPECT_EQ(run.finish_run().report["recoveries"][0]["first_reading_s"]["max"], 2);

  ScriptedRun early(make_move_scenario("assign"));
  deliver_at_new_pump(early, 9.5, early.send_message(9, 3));
  EXPECT_THAT(early.list_failed_checks(), ElementsAre("message_integrity"));
}

TEST(Assignment, OnlyASuccessorMustGetTheOldPumpsReadings) {
  const auto list_failed_checks = [](std::string_view action, bool is_refilled) {
    ScriptedRun run(make_move_scenario(action));
    const Offer old_reading = run.exchange_message(1, 3);
    if (is_refilled) deliver_at_new_pump(run, 11, old_reading);
    deliver_at_new_pump(run, 21, run.send_message(20, 3));
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks("assign", false), IsEmpty());
  EXPECT_THAT(list_failed_checks("assign", true), ElementsAre("exactly_once"));
  EXPECT_THAT(list_failed_checks("revoke", false), ElementsAre("pump_refill"));
  EXPECT_THAT(list_failed_checks("revoke", true), IsEmpty());
}

TEST(Assignment, ReadingFromBeforeTheRevocationDoesNotEndTheRefillOfADisconnectedController) {
  const auto list_failed_checks = [](const std::string& later_events) {
    ScriptedRun run(make_move_scenario(
        "assign", format_event(25, "partition", "nodes = [3]") +
                      format_event(30, "revoke", "nodes = [1]\npump_id = 2\nvia = [2]") +
                      later_events));
    run.exchange_message(1, 3);
    deliver_at_new_pump(run, 21, run.send_message(20, 3));
    return run.list_failed_checks();
  };
  const auto fails_refill_check = testing::Contains("pump_refill");
  EXPECT_THAT(list_failed_checks(""), testing::Not(fails_refill_check));
  const std::string heal = format_event(35, "heal", "");
  EXPECT_THAT(list_failed_checks(heal), fails_refill_check);
  EXPECT_THAT(list_failed_checks(heal + format_event(90, "partition", "nodes = [3]")),
              fails_refill_check);
}

TEST(Assignment, FormerPumpMustGetItsLostReadingsBack) {
  ScriptedRun run(
      make_move_scenario("assign", format_event(15, "restart", "nodes = [1]\ndisk = 'empty'")));
  run.adopt_key(16, {1, 2, 3}, run.get_run().get_steps().front().table_increment);
  const Offer lost = run.exchange_message(1, 3);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("pump_refill"));
  run.deliver_message(30, lost, MessageKind::kUnordered);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
}

TEST(Assignment, OnlyARevokedPumpsReadingMayArriveUnordered) {
  const auto list_failed_checks = [](std::string_view action) {
    ScriptedRun run(make_move_scenario(action));
    Offer old_reading = run.exchange_message(1, 3);
    deliver_at_new_pump(run, 21, run.send_message(20, 3));
    old_reading.destination = run.get_index(2);
    run.deliver_message(22, old_reading, MessageKind::kUnordered);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks("assign"), ElementsAre("send_order"));
  EXPECT_THAT(list_failed_checks("revoke"), IsEmpty());
}

TEST(Assignment, PumpThatWasRevokedLongBeforeExcusesNoUnorderedReading) {
  ScriptedRun run(make_move_scenario("revoke"));
  Offer reading = run.send_message(100, 3);
  reading.destination = run.get_index(2);
  run.complete_message(101, reading);
  run.deliver_message(102, reading, MessageKind::kUnordered);
  EXPECT_THAT(run.list_failed_checks(), testing::Contains("send_order"));
}

TEST(Assignment, QueuedReadingMustReachASuccessorInOrder) {
  ScriptedRun run(make_move_scenario("revoke"));
  Offer queued_reading = run.send_message(19, 3);
  deliver_at_new_pump(run, 21, run.send_message(20, 3));
  queued_reading.destination = run.get_index(2);
  run.deliver_message(22, queued_reading, MessageKind::kUnordered);
  run.complete_message(23, queued_reading);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("send_order"));
}

TEST(Assignment, RefillMayFollowAStolenPumpsAcknowledgement) {
  ScriptedRun run(make_move_scenario("revoke", format_event(0, "steal", "nodes = [1]")));
  deliver_at_new_pump(run, 11, run.exchange_message(1, 3));
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
}

TEST(Assignment, AcknowledgementIsDueOnlyIfTheNewPumpIsConnected) {
  const auto list_failed_checks = [](const std::string& later_events) {
    ScriptedRun run(make_move_scenario("assign", later_events));
    run.deliver_message(10, run.send_message(9, 3));
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(""), ElementsAre("eventual_delivery"));
  EXPECT_THAT(list_failed_checks(format_event(11, "kill", "nodes = [2]")), IsEmpty());
}

TEST(Assignment, ReadingIsDueBeforeItOnlyIfTheOldPumpIsConnected) {
  const auto list_failed_checks = [](std::string_view killed_nodes) {
    ScriptedRun run(R"(duration_s = 300
      field.nodes = [[1, "pump", 0, 0], [2, "pump", 50, 0], [3, "controller", 10, 0],
                     [4, "controller", 20, 0]]
      )" + format_event(5, "kill", killed_nodes) +
                    format_event(200, "assign", "nodes = [1]\npump_id = 2\nvia = [2]"));
    run.adopt_key(201, {2, 3, 4}, 1);
    deliver_at_new_pump(run, 202, run.send_message(9, 3));
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks("nodes = [1]"), IsEmpty());
  EXPECT_THAT(list_failed_checks("nodes = [4]"), testing::Contains("traffic_flows"));
}

TEST(Assignment, ReadingForAnOverloadedPumpIsDueAfterItsMove) {
  const auto list_failed_checks = [](double reading_interval_s, double delivery_s) {
    ScriptedRun run(fmt::format(R"(duration_s = 400
      traffic.reading_interval_s = {}
      field.nodes = [[1, "pump", 0, 0], [2, "pump", 50, 0], [3, "controller", 10, 0],
                     [4, "controller", 20, 0]]
      )",
                                reading_interval_s) +
                    format_event(200, "assign", "nodes = [3]\npump_id = 2\nvia = [2]"));
    run.adopt_key(201, {1, 2, 3, 4}, 1);
    deliver_at_new_pump(run, delivery_s, run.send_message(9, 3));
    return run.list_failed_checks();
  };
  // At 4 ms, two controllers overload a pump and one does not.
  EXPECT_THAT(list_failed_checks(0.004, 319), IsEmpty());
  EXPECT_THAT(list_failed_checks(0.004, 321), ElementsAre("traffic_flows"));
  EXPECT_THAT(list_failed_checks(0.008, 202), ElementsAre("traffic_flows"));
}

TEST(Assignment, ReadingIsDueOnlyOnceTheOrderCanReachItsController) {
  const auto list_failed_checks = [](std::string_view via) {
    ScriptedRun run(R"(field.nodes = [[1, "pump", 0, 0], [2, "pump", 50, 0],
      [3, "controller", 10, 0]]
      )" + format_event(5, "partition", "nodes = [1]") +
                    format_event(10, "assign", fmt::format("nodes = [1]\npump_id = 2\n{}", via)));
    run.send_message(11, 3);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks("via = [1]"), IsEmpty());
  EXPECT_THAT(list_failed_checks("via = [2]"), ElementsAre("eventual_delivery"));
}

TEST(Assignment, ExcusesNoCommandThatFailedBeforeIt) {
  const auto list_failed_checks = [](double failure_s) {
    ScriptedRun run(make_move_scenario("assign"));
    run.complete_message(failure_s, run.send_message(5, 1, 3), MessageState::kFailed);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(9), ElementsAre("no_loss"));
  EXPECT_THAT(list_failed_checks(11), IsEmpty());
}

TEST(Assignment, ExcusesNoSkippedCommand) {
  ScriptedRun run(make_move_scenario("assign"));
  run.send_message(1, 1, 3);
  const Offer later_command = run.send_message(2, 1, 3);
  run.deliver_message(3, later_command);
  run.complete_message(3, later_command);
  EXPECT_THAT(run.list_failed_checks(), testing::Contains("no_loss"));
}

TEST(Assignment, ExcusesNoFailedCommandOfTheNewPump) {
  ScriptedRun run(make_move_scenario("assign"));
  run.complete_message(11, run.send_message(10.5, 2, 3), MessageState::kFailed);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("no_loss"));
}

TEST(Assignment, ReadingsWaitEvenIfARevokedPumpHasNoSuccessorYet) {
  ScriptedRun run(
      make_move_scenario("assign", format_event(11, "revoke", "nodes = [2]\nvia = [3]")));
  const Offer offer = run.send_message(12, 3);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
  run.complete_message(13, offer, MessageState::kFailed);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("no_loss"));
}

TEST(Assignment, ExtendsNoDeadlineAtAnUninvolvedPump) {
  const auto list_failed_checks = [](std::uint32_t controller_id, std::uint32_t pump_id) {
    ScriptedRun run(R"(field.nodes = [[1, "pump", 0, 0], [2, "pump", 50, 0], [3, "pump", 100, 0],
      [4, "controller", 0, 9], [5, "controller", 50, 9], [6, "controller", 100, 9]]
      )" + format_event(10, "assign", "nodes = [1]\npump_id = 2\nvia = [2]"));
    const Offer offer = run.send_message(11, controller_id, pump_id);
    run.deliver_message(45, offer);
    run.complete_message(45, offer);
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks(5, 2), IsEmpty());
  EXPECT_THAT(list_failed_checks(6, 3), ElementsAre("traffic_flows"));
}

TEST(Assignment, ItsKeyDoesNotCountAsThatOfALaterRotation) {
  ScriptedRun run(make_move_scenario("assign", format_event(20, "rotate", "via = [2]")));
  const std::uint32_t epoch = run.get_run().get_steps().front().table_increment;
  run.submit_order(10, 2, {});
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("adoption_deadline"));
  run.adopt_key(11, {1, 2, 3}, epoch);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
  run.submit_order(20, 2, {});
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("adoption_deadline"));
  run.adopt_key(21, {1, 2, 3}, epoch + 1);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
}

}  // namespace
}  // namespace fieldmesh::harness
