#include <gmock/gmock.h>

#include "support/simulated_mesh.h"

namespace fieldmesh::harness {
namespace {

using Json = nlohmann::ordered_json;

/// A strip of about 10 hops, with the hand-over at one end.
constexpr std::string_view kScenario = R"(
  warmup_s = 70
  duration_s = 10
  drain_s = 20
  field = { node_count = 70, pump_count = 2, width_m = 2000, height_m = 450 }
  event = [{ at_s = 2, action = "revoke", nodes = { near = [1000, 0], count = 1 }, via = { near = [0, 0], count = 1 } }])";

Json run_scenario(const SimulationOptions& options) {
  Json report = SimulatedMesh(kScenario, options).run_and_check().report;
  report.erase("wall_time_s");
  report.erase("peak_rss_mib");
  return report;
}

double sum_values(const Json& values) {
  double sum = 0;
  for (const double value : values) sum += value;
  return sum;
}

ActivityTimes make_times(std::initializer_list<std::pair<Activity, Duration>> entries) {
  ActivityTimes times{};
  for (const auto& [activity, time] : entries) times.at(to_underlying(activity)) = time;
  return times;
}

TEST(NodeTraceTest, SplitsAnIntervalBetweenTheCpuAndTheRadio) {
  NodeTrace trace(1s, Epoch{1});
  trace.record_cpu_work(1010ms, 5ms, Activity::kComputing);
  trace.record_cpu_work(1015ms, 2ms, Activity::kFlash);
  trace.record_request(1012ms, {.destination = NodeId{2}, .start = PeriodicSchedule{}});
  trace.record_transmission(1020ms, 1ms);
  trace.record_request_end(1024ms);
  trace.record_request(1026ms, {});
  const auto get_times = [&](Precedence precedence) {
    ActivityTimes times{};
    trace.add_times(1004ms, 1030ms, precedence, Activity::kKey, times);
    return times;
  };
  using enum Activity;
  EXPECT_EQ(get_times(Precedence::kCpu), make_times({{kKey, 8ms},
                                                     {kComputing, 5ms},
                                                     {kFlash, 2ms},
                                                     {kNeighborSample, 3ms},
                                                     {kSending, 1ms},
                                                     {kNeighborReply, 3ms},
                                                     {kChannelAccess, 4ms}}));
  EXPECT_EQ(get_times(Precedence::kRadio), make_times({{kKey, 8ms},
                                                       {kComputing, 2ms},
                                                       {kNeighborSample, 8ms},
                                                       {kSending, 1ms},
                                                       {kNeighborReply, 3ms},
                                                       {kChannelAccess, 4ms}}));
}

TEST(TimingTest, PhasesAgreeWithTheHistoryAndTheirPathsAccountForAllTime) {
  const Json rotation = run_scenario({.records_timing = true}).at("rotations").at(0);
  const Json& timing = rotation.at("timing");
  ASSERT_EQ(timing.size(), 5);
  EXPECT_NEAR(timing["key_adopted"]["last_s"], rotation["adoption_s"]["max"], 1e-3);
  EXPECT_NEAR(timing["key_adopted"]["p50_s"], rotation["adoption_s"]["p50"], 1e-3);
  EXPECT_NEAR(timing["answered"]["last_s"], rotation["lockout_s"], 1e-3);
  EXPECT_EQ(timing["key_adopted"]["count"], rotation["eligible_count"]);

  double previous_limit_s = 0;
  double previous_last_s = 0;
  for (const auto& [name, phase] : timing.items()) {
    SCOPED_TRACE(name);
    EXPECT_EQ(phase["completed_count"], phase["count"]);
    EXPECT_GT(phase["limit_s"], std::exchange(previous_limit_s, phase["limit_s"]));
    EXPECT_GT(phase["last_s"], std::exchange(previous_last_s, phase["last_s"]));
    EXPECT_LT(phase["limit_s"], phase["last_s"]);
    EXPECT_NEAR(sum_values(phase["node_time_shares"]), 1, 1e-3);
    const Json& path = phase["last_path"];
    EXPECT_NEAR(path["start_s"].get<double>() + sum_values(path["time_s"]), phase["last_s"], 1e-3);
    EXPECT_GT(path["link_count"], 0);
    EXPECT_GT(path["time_s"].value("sending", 0.0), 0);
  }
  // Each path reaches the phase before it.
  EXPECT_LT(timing["woken"]["last_path"]["start_s"], 0.01);
  EXPECT_GE(timing["woken"]["last_path"]["link_count"], rotation["max_hop_count"].get<int>() / 2);
  EXPECT_LT(timing["order_stored"]["last_path"]["start_s"], 0.01);
  EXPECT_GE(timing["order_stored"]["last_path"]["time_s"]["computing"],
            to_seconds(std::chrono::floor<Duration>(kSignatureCheckCost)) / 2);
  EXPECT_GT(timing["key_adopted"]["last_path"]["time_s"]["flash"], 0);
  EXPECT_LE(timing["confirmed"]["last_path"]["start_s"], timing["key_adopted"]["last_s"]);
  EXPECT_GT(timing["confirmed"]["head_path"]["time_s"]["hold_timer"], 0);
  EXPECT_LE(timing["answered"]["last_path"]["start_s"], timing["confirmed"]["last_s"]);
}

TEST(TimingTest, ChangesNothingElseAndDoesNotDependOnTheThreadCount) {
  SimulationOptions options{
      .max_thread_count = 1, .min_divided_node_count = 0, .region_node_count = 20};
  const Json untraced_report = run_scenario(options);
  options.records_timing = true;
  Json report = run_scenario(options);
  options.max_thread_count = 3;
  EXPECT_EQ(run_scenario(options), report);
  EXPECT_EQ(report["rotations"][0].erase("timing"), 1);
  EXPECT_EQ(report, untraced_report);
}

}  // namespace
}  // namespace fieldmesh::harness
