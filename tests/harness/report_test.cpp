#include <gmock/gmock.h>

#include <fstream>

#include "harness/charge_sampler.h"
#include "harness/radio_sampler.h"
#include "harness/scripted_run.h"
#include "host/file.h"
#include "support/temporary_directory.h"

namespace fieldmesh::harness {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::Not;

/// Omits the events of the warm-up.
json read_history(ScriptedRun& run) {
  const TemporaryDirectory directory;
  run.finish_run(directory.get_path());
  std::ifstream file(directory.get_path() / "history.jsonl");
  json events = json::array();
  for (std::string line; std::getline(file, line);) {
    if (const json event = json::parse(line); event["t"] >= 0) events.push_back(event);
  }
  return events;
}

TEST(HistoryFile, HasEachEventTypeInTimeOrder) {
  ScriptedRun run(make_line_scenario(format_event(10, "revoke", "nodes = [4, 5]\nvia = [2]")));
  run.adopt_key(10.5, {2}, 1, {5, 4});
  run.submit_order(10, 2, {4, 5});
  run.complete_message(2, run.exchange_message(1, 2));
  run.refuse_message(3, 3);
  run.get_history().record_retirement(11s, 1, Epoch{0});
  run.get_history().record_route(12s, 2, false);

  const json events = read_history(run);
  json expected = json::parse(R"([
    {"t":1,"event":"send","node":2,"destination":1,"message":1,"kind":"reading"},
    {"t":1.1,"event":"deliver","node":1,"source":2,"message":1},
    {"t":1.1,"event":"ack","node":2,"destination":1,"message":1},
    {"t":3,"event":"refuse","node":3,"destination":1,"message":2,"kind":"reading",
     "reason":"the \"outbox\" is full"},
    {"t":10,"event":"fault","action":"revoke","nodes":[4,5],"at_s":10,"via":[2]},
    {"t":10,"event":"submit","node":2,"revoked":[4,5]},
    {"t":10.5,"event":"revocation","node":2,"revoked":[4,5]},
    {"t":10.5,"event":"epoch","node":2,"epoch":1,"key_id":"ab01000000000000"},
    {"t":11,"event":"retire","node":2,"epoch":0},
    {"t":12,"event":"route","node":3,"reachable":false}])");
  expected[0]["digest"] = expected[1]["digest"] = "0df1a70fd613cf32";
  EXPECT_EQ(events, expected);
}

TEST(HistoryFile, UnconfirmedSendIsASendOnlyIfDelivered) {
  ScriptedRun run(make_line_scenario());
  const Offer stored = run.make_offer(2, 1);
  run.get_history().record_unconfirmed_send(1s, stored);
  run.get_history().record_unconfirmed_send(2s, run.make_offer(2, 1));
  run.complete_message(4, stored);
  run.deliver_message(3, stored);

  std::vector<std::string> types;
  for (const json& event : read_history(run)) types.push_back(event["event"]);
  EXPECT_THAT(types, testing::ElementsAre("send", "refuse", "deliver", "ack"));
  EXPECT_THAT(run.list_failed_checks(), testing::IsEmpty());
}

TEST(Report, RotationRunsUntilTheAgreedKey) {
  ScriptedRun run(make_line_scenario(format_event(10, "revoke", "nodes = [5]\nvia = [1]")));
  run.submit_order(10, 1, {5});
  run.adopt_key(11, {1, 2, 3}, 1, {5});
  run.adopt_key(12, {4}, 1, {5}, /*variant=*/1);
  run.adopt_key(14, {4}, 1);
  for (NodeIndex node = 0; node < 4; ++node) {
    run.get_history().record_retirement(17s, node, Epoch{0});
  }
  const json rotation = run.finish_run().report["rotations"][0];
  EXPECT_EQ(rotation["eligible_count"], 4);
  EXPECT_EQ(rotation["adopted_count"], 4);
  EXPECT_EQ(rotation["adoption_s"], json({{"p50", 1}, {"p99", 4}, {"max", 4}}));
  EXPECT_EQ(rotation["first_adoption_s"]["max"], 2);
  EXPECT_EQ(rotation["retirement_s"]["max"], 7);
  EXPECT_EQ(rotation["max_hop_count"], 3);
  EXPECT_DOUBLE_EQ(rotation["floor_s"], 4 * 0.032 + 3 * 0.001032);
}

TEST(Report, AdoptionIncludesAReplacementOfTheAgreedKey) {
  ScriptedRun run(make_line_scenario(format_event(10, "revoke", "nodes = [5]\nvia = [1]")));
  run.submit_order(10, 1, {5});
  run.adopt_key(11, {1, 2, 3, 4}, 1, {5});
  run.adopt_key(80, {1, 2, 3, 4}, 1, {}, /*variant=*/1);
  const json rotation = run.finish_run().report["rotations"][0];
  EXPECT_EQ(rotation["first_agreement_s"]["max"], 1);
  EXPECT_EQ(rotation["adoption_s"]["max"], 70);
}

TEST(Report, NodeWithoutAUsablePathIsNotEligibleEvenIfItAdopts) {
  ScriptedRun run(make_line_scenario(format_event(5, "partition", "nodes = [5]") +
                                     format_event(10, "rotate", "via = [1]")));
  run.submit_order(10, 1, {});
  run.adopt_key(11, {1, 2, 3, 4}, 1);
  run.adopt_key(35, {5}, 1);
  const json rotation = run.finish_run().report["rotations"][0];
  EXPECT_EQ(rotation["eligible_count"], 4);
  EXPECT_EQ(rotation["adoption_s"]["max"], 1);
}

TEST(Report, EligibilityFollowsGroundTruth) {
  ScriptedRun run(make_line_scenario(format_event(10, "rotate", "via = [1]") +
                                     format_event(20, "kill", "nodes = [4]")));
  run.submit_order(10, 1, {});
  run.adopt_key(11, {1, 2}, 1);
  const json rotation = run.finish_run().report["rotations"][0];
  EXPECT_EQ(rotation["eligible_count"], 3);
  EXPECT_EQ(rotation["adopted_count"], 2);
  EXPECT_EQ(rotation["adoption_s"]["max"], 390);
}

TEST(Report, HealRunsUntilTheMergedState) {
  ScriptedRun run(make_line_scenario(format_event(5, "partition", "nodes = [1, 2]") +
                                     format_event(10, "revoke", "nodes = [5]\nvia = [1]") +
                                     format_event(12, "rotate", "via = [4]") +
                                     format_event(100, "heal")));
  run.adopt_key(11, {1, 2}, 1, {5});
  run.adopt_key(13, {3, 4}, 1, {}, /*variant=*/1);
  run.adopt_key(103, {1, 2, 3, 4}, 2, {5});
  const Outcome outcome = run.finish_run();
  const json rotations = outcome.report["rotations"];
  EXPECT_TRUE(outcome.violations.empty());
  EXPECT_EQ(rotations[0]["eligible_count"], 2);
  EXPECT_EQ(rotations[1]["adoption_s"]["max"], 1);
  EXPECT_EQ(rotations[2]["trigger"], "heal");
  EXPECT_EQ(rotations[2]["adopted_count"], 4);
  EXPECT_EQ(rotations[2]["adoption_s"]["max"], 3);
  EXPECT_EQ(rotations[2]["max_hop_count"], 2);
}

TEST(Report, RotationCostIsWhatExceedsTheBaselineBeforeAnyRotation) {
  ScriptedRun run(make_line_scenario(format_event(50, "rotate", "via = [1]") +
                                     format_event(75, "rotate", "via = [1]")));
  run.adopt_key(51, {1, 2, 3, 4, 5}, 1);
  run.adopt_key(76, {1, 2, 3, 4, 5}, 2);
  RadioSample sample;
  const auto add_frames = [&](FrameType type, int count) {
    sample.counters.frame_count_by_type[to_underlying(type)] += count;
    sample.honest_consumption.transmit_time += count * 1ms;
    sample.honest_consumption.charge_millicoulombs += count * 0.5;
  };
  for (; sample.time < 100s; sample.time += 1s) {
    run.get_measurements().radio_samples.push_back(sample);
    add_frames(FrameType::kBeacon, 2);
    if (sample.time != 50s && sample.time != 75s) continue;
    add_frames(FrameType::kBeacon, 4);
    add_frames(FrameType::kKeyOffer, 6);
    add_frames(FrameType::kLinkAck, 100);
    add_frames(FrameType::kPacket, 100);
  }
  const json rotations = run.finish_run().report["rotations"];
  ASSERT_EQ(rotations.size(), 2);
  for (const json& rotation : rotations) {
    EXPECT_EQ(rotation["frames_per_node"], 2);
    EXPECT_EQ(rotation["frames_by_type"]["link_ack"], 100);
    EXPECT_EQ(rotation["airtime_ms_per_node"], 42);
    EXPECT_EQ(rotation["charge_mc_per_node"], 21);
  }
}

TEST(Report, RotationChargeIsUnknownIfTheBaselineIncludesTheColdStart) {
  std::string scenario = make_line_scenario(format_event(20, "rotate", "via = [1]") +
                                            format_event(90, "rotate", "via = [1]"));
  const std::string_view warmup = "warmup_s = 120";
  ScriptedRun run(scenario.replace(scenario.find(warmup), warmup.size(), "warmup_s = 5"));
  run.adopt_key(21, {1, 2, 3, 4, 5}, 1);
  run.adopt_key(91, {1, 2, 3, 4, 5}, 2);
  const json rotations = run.finish_run().report["rotations"];
  ASSERT_EQ(rotations.size(), 2);
  EXPECT_TRUE(rotations[0]["charge_mc_per_node"].is_null());
  EXPECT_TRUE(rotations[1]["charge_mc_per_node"].is_number());
}

TEST(RadioSampler, SampleCountDoesNotGrowWithTheDuration) {
  const auto run = create_run(R"(duration_s = 30e6
    field = { node_count = 3, width_m = 10, height_m = 10 }
    event = [{ at_s = 20e6, action = "rotate", via = [1] }])");
  RadioSampler sampler(*run);
  std::vector<ScenarioTime> times;
  while (sampler.get_next_time() < run->get_scenario().get_end_time()) {
    times.push_back(sampler.get_next_time());
    sampler.take_sample(times.back(), {}, [](NodeIndex) { return Consumption{}; });
  }
  EXPECT_LT(times.size(), 5000);
  const ScenarioTime event_time = 20'000'000s;
  EXPECT_THAT(times, testing::IsSupersetOf({event_time - 30s, event_time, event_time + 250ms}));
}

TEST(Verdict, IsUnqualifiedOnlyWithoutExemptionsAndUnreachableNodes) {
  EXPECT_EQ(ScriptedRun(make_line_scenario()).finish_run().report["verdict"], "every promise held");
  ScriptedRun run(R"(field.nodes = [[1, "pump", 0, 0], [2, "controller", 9000, 0]])");
  EXPECT_THAT(run.finish_run().summary, HasSubstr("where it applies; unreachable nodes: 1 of 2"));
}

TEST(Verdict, StatesEachExemption) {
  ScriptedRun run(make_line_scenario("[traffic]\nreading_interval_s = 0.01\n" +
                                     format_event(0, "kill", "nodes = [4]") +
                                     format_event(390, "rotate", "via = [1]")));
  run.exchange_message(1, 2, 390);
  run.send_message(1, 3);
  run.send_message(1, 5);
  run.send_message(2, 5);
  run.adopt_key(391, {1, 2}, 1);
  const std::string summary = run.finish_run().summary;
  for (const char* expected :
       {"traffic_flows (1 in all): messages late or refused while pump 1 is offered 401 ",
        "eventual_delivery (1 in all): messages unacknowledged while pump 1 is offered 401 ",
        "eventual_delivery (2 in all): messages unacknowledged because their ends are not",
        "key_agreement (1 in all): nodes with another key because the run ended within 60 s",
        "every promise held where it applies; exempt cases: 5"}) {
    EXPECT_THAT(summary, HasSubstr(expected));
  }
}

TEST(Report, TrafficExcludesStolenNodesAndAgesUndeliveredMessages) {
  ScriptedRun run(make_line_scenario(format_event(150, "steal", "nodes = [5]")));
  run.exchange_message(1, 5);
  run.exchange_message(1, 2, 0.5);
  run.exchange_message(2, 3, 2);
  run.send_message(100, 4);
  run.refuse_message(101, 4);
  const json report = run.finish_run().report;
  EXPECT_EQ(report["readings"]["sent"], 3);
  EXPECT_EQ(report["readings"]["refused"], 1);
  EXPECT_EQ(report["readings"]["acked"], 2);
  EXPECT_EQ(report["readings"]["latency_s"], json({{"p50", 2}, {"p99", 300}, {"max", 300}}));
  EXPECT_EQ(report["timeline"]["delivered_per_s"][4], 1);
}

TEST(Report, MeasuresInterruptionAndBacklog) {
  ScriptedRun run(make_line_scenario(format_event(10, "kill", "nodes = [4]") +
                                     format_event(50, "restart", "nodes = [4]")));
  run.exchange_message(9, 3, 2.5);
  run.exchange_message(12, 5, 48);
  run.exchange_message(53, 5, 9);
  run.exchange_message(61, 5, 2);
  const json recoveries = run.finish_run().report["recoveries"];
  EXPECT_EQ(recoveries[0]["flow_restored_s"], 1.5);
  EXPECT_EQ(recoveries[1]["backlog_cleared_s"], 12);
}

TEST(Report, ListsFormationUnreachableSitesAndShortLivedControllers) {
  ScriptedRun run(R"(duration_s = 100
    field.nodes = [[1, "pump", 0, 0], [2, "controller", 0, 0], [3, "controller", 9000, 0]])");
  run.get_history().record_route(-113s, 1, true);
  run.get_measurements().usage = {
      {500, {}, {150, 150, 150}}, {50, 0.01, {15, 15, 15}}, {20, 0.001, {6, 6, 6}}};
  const json report = run.finish_run().report;
  EXPECT_EQ(report["formation_s"], 7);
  EXPECT_EQ(report["connected_node_count"], 2);
  EXPECT_EQ(report["unreachable_sites"][0]["id"], 3);
  EXPECT_EQ(report["energy"]["mean_current_ma"]["max"], 0.5);
  ASSERT_EQ(report["energy"]["under_five_years"].size(), 1);
  EXPECT_EQ(report["energy"]["under_five_years"][0]["battery_life_years"], 4.33);
  EXPECT_EQ(report["flash"]["min_life_years"], 3.2);
}

/// Every node draws 3 mA in the second of six segments. Node 2 draws over 0.43 mA in three others.
json describe_line_energy(const std::string& events) {
  ScriptedRun run(make_line_scenario(format_event(31, "rotate", "via = [1]") + events));
  run.adopt_key(32, {1, 2, 3, 4, 5}, 1);
  run.get_measurements().usage.assign(5, {105, {}, {3, 90, 3, 3, 3, 3}});
  run.get_measurements().usage[1].segment_charges = {9, 90, 12, 18, 18, 18};
  return run.finish_run().report["energy"];
}

TEST(Report, BatteryLifeExcludesRotationsAndHasBounds) {
  const json energy = describe_line_energy("");
  EXPECT_EQ(energy["steady_duration_s"], 150);
  EXPECT_EQ(energy["under_five_years"], json::parse(R"([{
    "id": 2, "x_m": 180, "y_m": 0, "pump_id": 1, "mean_current_ma": 0.5, "battery_life_years": 4.33,
    "min_battery_life_years": 3.61, "max_battery_life_years": 7.22, "under_five_years_share": 0.6}])"));
}

TEST(Report, BatteryLifeIsUnknownWithoutASteadyState) {
  const json energy = describe_line_energy(format_event(70, "kill", "nodes = [5]"));
  EXPECT_TRUE(energy["under_five_years_count"].is_null());
  EXPECT_TRUE(energy["under_five_years"].empty());
}

TEST(Report, NamesAPumpWhoseNeighborsCannotShareItsLoad) {
  // Three controllers send 30 readings per second through node 2, which takes 0.72 mA.
  // The idle current is 0.1 mA, and the rotation raises the mean to 0.42 mA.
  ScriptedRun run(make_line_scenario("[traffic]\nreading_interval_s = 0.1\n" +
                                     format_event(31, "rotate", "via = [1]")));
  run.adopt_key(32, {1, 2, 3, 4, 5}, 1);
  const double segment_s = to_seconds(get_segment_duration(run.get_run().get_scenario()));
  NodeUsage usage{84, {}, std::vector(static_cast<std::size_t>(200 / segment_s), 0.1 * segment_s)};
  usage.segment_charges.at(static_cast<std::size_t>(32 / segment_s)) += 64;
  run.get_measurements().usage.assign(5, usage);
  EXPECT_THAT(run.finish_run().summary,
              HasSubstr("pump 1 has 1 neighbours; to last five years it needs 3,"));
}

TEST(Report, GroupsCurrentsByHopCountFromThief) {
  ScriptedRun run(make_line_scenario(format_event(1, "steal", "nodes = [3]")));
  const double duration_s = to_seconds(run.get_run().get_scenario().duration);
  for (const double current_ma : {9.0, 0.5, 8.0, 2.0, 0.25}) {
    run.get_measurements().usage.push_back({current_ma * duration_s});
  }
  const json currents = run.finish_run().report["energy"]["near_thief_current_ma"];
  EXPECT_EQ(currents["one_hop"]["p50"], 0.5);
  EXPECT_EQ(currents["one_hop"]["max"], 2);
  EXPECT_EQ(currents["two_hops"]["max"], 0.25);
}

TEST(Report, CountsEveryBackEndViolationAndKeepsTheFirstTenThousand) {
  ScriptedRun run(make_line_scenario());
  run.get_measurements().violations.assign(10'050, {"nonce_unique", 1s, NodeId{2}, "reused {0}"});
  const Outcome outcome = run.finish_run();
  EXPECT_EQ(outcome.report["violations"].size(), 10'000);
  EXPECT_EQ(outcome.report["violation_counts"]["nonce_unique"], 10'050);
  EXPECT_THAT(outcome.summary, HasSubstr("node 2: reused {0}"));
}

Outcome finish_lagging_run(double max_lag_s, std::initializer_list<const char*> failed_checks) {
  ScriptedRun run(make_line_scenario());
  run.get_measurements().extra["medium"]["max_lag_s"] = max_lag_s;
  for (const char* check : failed_checks) run.get_measurements().violations.push_back({check});
  return run.finish_run();
}

TEST(Report, MissedDeadlineOnAnOverloadedHostIsInconclusive) {
  const Outcome outcome = finish_lagging_run(2.5, {"traffic_flows"});
  EXPECT_THAT(outcome.summary, HasSubstr("INCONCLUSIVE traffic_flows"));
  const Result<> result = check_conclusive(outcome);
  ASSERT_FALSE(result);
  EXPECT_EQ(get_exit_code(result.error()), 1);
  EXPECT_THAT(result.error().message, HasSubstr("2.50 s behind real time"));
}

TEST(Report, LagAffectsNoOtherVerdict) {
  EXPECT_TRUE(check_conclusive(finish_lagging_run(2.5, {})));
  EXPECT_TRUE(check_conclusive(finish_lagging_run(0.1, {"traffic_flows"})));
  EXPECT_TRUE(check_conclusive(finish_lagging_run(2.5, {"traffic_flows", "no_loss"})));
}

TEST(HtmlReport, EscapesMarkupInItsData) {
  ScriptedRun run(make_line_scenario());
  run.get_measurements().violations.push_back({"check", 1s, kNoNode, "</script><img src=x>"});
  const TemporaryDirectory directory;
  run.finish_run(directory.get_path());
  const std::string page = read_file(directory.get_path() / "report.html").value();
  EXPECT_THAT(page, HasSubstr(R"(\u003c/script>\u003cimg src=x>)"));
  EXPECT_THAT(page, Not(HasSubstr("<img")));
}

}  // namespace
}  // namespace fieldmesh::harness
