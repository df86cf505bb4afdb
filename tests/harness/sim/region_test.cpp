#include <gmock/gmock.h>

#include "support/simulated_mesh.h"

namespace fieldmesh::harness {
namespace {

/// Three regions, with a thief in two of them and faults across the borders.
constexpr std::string_view kScenario = R"(
  warmup_s = 12
  duration_s = 10
  drain_s = 60
  field = { node_count = 60, pump_count = 3, width_m = 1800, height_m = 450 }
  radio = { power = "always_on" }
  traffic = { reading_interval_s = 5 }
  event = [
    { at_s = 1, action = "steal", nodes = { near = [0, 0], count = 1 }, attacks = ["replay"] },
    { at_s = 1, action = "steal", nodes = { near = [1800, 0], count = 1 }, attacks = [
      "replay", "grind_key", "impersonate"] },
    { at_s = 2, action = "restart", nodes = { fraction = 0.2, seed = 1 } },
    { at_s = 3, action = "partition", nodes = { rect = [0, 0, 700, 450] } },
    { at_s = 4, action = "revoke", nodes = { near = [0, 0], count = 1 }, via = [1] },
    { at_s = 6, action = "steal", nodes = { near = [0, 0], count = 1 }, move_to = [1700, 200] },
    { at_s = 6, action = "heal" }])";

/// Passive thieves in every region, which therefore all run concurrently.
constexpr std::string_view kPassiveScenario = R"(
  warmup_s = 12
  duration_s = 6
  drain_s = 60
  field = { node_count = 60, pump_count = 3, width_m = 1800, height_m = 450 }
  traffic = { reading_interval_s = 5 }
  event = [
    { at_s = 1, action = "revoke", nodes = { near = [0, 0], count = 1 }, via = [1] },
    { at_s = 1, action = "steal", nodes = { near = [1200, 200], count = 4 } },
    { at_s = 2, action = "restart", nodes = { fraction = 0.2, seed = 1 } }])";

constexpr SimulationOptions kDivided{
    .max_thread_count = 1, .min_divided_node_count = 0, .region_node_count = 20};

// NOLINTNEXTLINE(bugprone-exception-escape): raised inside the constructor of a null JSON value.
struct Trace {
  nlohmann::ordered_json report;
  std::vector<std::tuple<radio::MediumTime, NodeIndex, ByteVector>> frames;
};

Trace record_trace(std::string_view scenario, std::size_t thread_count) {
  SimulatedMesh mesh(
      scenario,
      {.max_thread_count = thread_count, .min_divided_node_count = 0, .region_node_count = 20});
  Trace trace;
  mesh.simulation.add_tap([&](const radio::Transmission& frame) {
    trace.frames.emplace_back(frame.start_time, frame.sender,
                              ByteVector(frame.bytes.begin(), frame.bytes.end()));
  });
  trace.report = mesh.run_and_check().report;
  trace.report.erase("wall_time_s");
  trace.report.erase("peak_rss_mib");
  return trace;
}

TEST(RegionTest, ResultDoesNotDependOnTheThreadCount) {
  for (const std::string_view scenario : {kScenario, kPassiveScenario}) {
    const Trace expected = record_trace(scenario, 1);
    EXPECT_TRUE(expected.report["violations"].empty()) << expected.report["violations"];
    EXPECT_EQ(expected.report["radio"]["frame_count"], expected.frames.size());
    EXPECT_TRUE(std::ranges::is_sorted(expected.frames, {},
                                       [](const auto& frame) { return std::get<0>(frame); }));

    const Trace actual = record_trace(scenario, 3);
    EXPECT_EQ(actual.report, expected.report);
    EXPECT_TRUE(actual.frames == expected.frames);
  }
}

TEST(RegionTest, ReportHasTheAttacksAndKeysOfEveryRegion) {
  // The first order is lost with its node. The mesh then has no final key, and adopts the thief's.
  std::string scenario(kScenario);
  scenario.insert(scenario.find("{ at_s = 2,"), R"(
    { at_s = 1.5, action = "revoke", nodes = [59], via = [60] },
    { at_s = 1.501, action = "kill", nodes = [60] },)");
  const nlohmann::ordered_json report = record_trace(scenario, 1).report;
  EXPECT_GT(report["attack_attempts"]["grind_key"], 0);
  // Those of the two epochs, and the ones that the second region's thief has generated.
  EXPECT_GT(report["secrecy"]["obtained_epoch_key_count"], 2);
}

TEST(RegionTest, OrderCrossesBordersButNotAPartition) {
  SimulatedMesh mesh(kScenario, kDivided);
  EXPECT_THROW(mesh.simulation.get_medium(), std::logic_error);
  mesh.simulation.run_until(6s - 1us);
  EXPECT_EQ(mesh.get_status(NodeId{1}).state.epoch, Epoch{1});
  EXPECT_EQ(mesh.get_status(NodeId{2}).state.epoch, Epoch{0});
  EXPECT_TRUE(mesh.simulation.wait_until(
      [&] { return mesh.get_status(NodeId{3}).state.epoch == Epoch{1}; }, 30s));
}

TEST(RegionTest, EachRegionHasEverySignalThatReachesItsNodes) {
  const auto run = take_value_or_throw(ScenarioRun::create(take_value_or_throw(parse_scenario(
      R"(field = { node_count = 400, pump_count = 4, width_m = 8000, height_m = 800 }
         event = [{ at_s = 1, action = "steal", nodes = [10, 20, 30], move_to = [100, 400] },
                  { at_s = 2, action = "steal", nodes = [40], move_to = [7900, 400] }])"))));
  radio::LinkTable links = run->get_field().get_links();
  for (const Move& move : run->get_moves()) {
    for (const NodeIndex node : move.nodes) links.move_node(node, move.destination);
  }
  std::vector<int> owner_counts(links.get_node_count());
  for (const RegionLayout& layout : divide_field(run->get_field(), run->get_moves(), 4)) {
    EXPECT_LT(layout.nodes.size(), links.get_node_count());
    const radio::LinkTable local_links = links.select_nodes(layout.nodes);
    for (LocalIndex receiver = 0; receiver < layout.own_count; ++receiver) {
      ++owner_counts[layout.nodes[receiver]];
      for (NodeIndex sender = 0; sender < links.get_node_count(); ++sender) {
        const float snr_db = links.get_snr_db(sender, layout.nodes[receiver]);
        if (snr_db < radio::kInterferenceSnrDb) continue;
        const auto entry = std::ranges::find(layout.nodes, sender);
        ASSERT_NE(entry, layout.nodes.end());
        const auto local_sender = static_cast<LocalIndex>(entry - layout.nodes.begin());
        ASSERT_EQ(local_links.get_snr_db(local_sender, receiver), snr_db);
      }
    }
  }
  EXPECT_THAT(owner_counts, testing::Each(1));
}

}  // namespace
}  // namespace fieldmesh::harness
