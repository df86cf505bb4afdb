// Traffic beside an unreported thief, and the reports that name it. See docs/route-checks.md.
#include <gmock/gmock.h>

#include "harness/check/evidence.h"
#include "support/simulated_mesh.h"

namespace fieldmesh::harness {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kPump{1};
constexpr NodeId kThief{2};

struct TestField {
  std::string_view nodes;
  /// Every other link is blocked.
  std::vector<std::vector<int>> paths;
};

/// Nodes 3 to 6 reach the pump through the thief, and otherwise over a path that is four hops
/// longer, so that no salt selects it.
const TestField kLongDetourField{
    R"([[1, "pump", 0, 0], [2, "controller", 150, 0], [3, "controller", 300, 0],
        [4, "controller", 450, 0], [5, "controller", 600, 0], [6, "controller", 750, 0],
        [7, "controller", 0, 100], [8, "controller", 50, 200], [9, "controller", 150, 200],
        [10, "controller", 250, 200], [11, "controller", 300, 100]])",
    {{1, 2, 3, 4, 5, 6}, {1, 7, 8, 9, 10, 11, 3}}};

/// Nodes 4 to 11 have two paths of the same length.
const TestField kTwoPathField{
    R"([[1, "pump", 0, 0], [2, "controller", 150, 0], [3, "controller", 150, 40],
        [4, "controller", 300, 0], [5, "controller", 450, 0], [6, "controller", 600, 0],
        [7, "controller", 750, 0], [8, "controller", 900, 0], [9, "controller", 750, 60],
        [10, "controller", 750, -60], [11, "controller", 900, 60]])",
    {{1, 2, 4, 5, 6, 7, 8, 11}, {1, 3, 4}, {9, 6, 10}}};

/// Returns the events that block the links outside `field.paths`.
std::string format_blocks(const TestField& field) {
  constexpr int kNodeCount = 11;
  std::set<std::pair<int, int>> links;
  for (const std::vector<int>& path : field.paths) {
    for (std::size_t index = 1; index < path.size(); ++index)
      links.insert({{path[index - 1], path[index]}, {path[index], path[index - 1]}});
  }
  std::string events;
  for (int sender = 1; sender <= kNodeCount; ++sender) {
    std::vector<int> receivers;
    for (int receiver = 1; receiver <= kNodeCount; ++receiver) {
      if (receiver != sender && !links.contains({sender, receiver})) receivers.push_back(receiver);
    }
    events += fmt::format("{{ at_s = -60, action = 'block_links', nodes = [{}], to = [{}] }},\n",
                          sender, fmt::join(receivers, ", "));
  }
  return events;
}

std::string build_scenario(const TestField& field, std::string_view events, int duration_s = 120) {
  return fmt::format(R"(
    warmup_s = 60
    duration_s = {}
    drain_s = 120
    traffic = {{ reading_interval_s = 10, commands_per_s = 0.5 }}
    field.nodes = {}
    event = [{} {}])",
                     duration_s, field.nodes, format_blocks(field), events);
}

std::string format_theft(std::string_view attacks, int time_s = 0) {
  return fmt::format("{{ at_s = {}, action = 'steal', nodes = [2], attacks = [{}] }}", time_s,
                     attacks);
}

/// Of the delivered messages between honest nodes that were sent from `start` on.
Duration get_max_latency(SimulatedMesh& mesh, ScenarioTime start) {
  Duration latency{};
  const Evidence evidence(*mesh.run, mesh.simulation.get_time(), /*read_lag=*/{});
  for (const MessageRecord& message : evidence.messages) {
    if (message.is_accepted() && message.send_time >= start &&
        mesh.run->get_field().get_id(message.get_controller()) != kThief) {
      latency = std::max(latency, message.delivery_time - message.send_time);
    }
  }
  return latency;
}

/// Omits the thief's own reports.
std::set<NodeId> list_suspects(SimulatedMesh& mesh) {
  std::set<NodeId> ids;
  for (const SuspectReport& report : mesh.get_status(kPump).suspect_reports) {
    if (report.reporter_id != kThief) ids.insert(report.suspect_id);
  }
  return ids;
}

/// Counts the frames with the size of a route check's request.
void count_check_frames(SimulatedMesh& mesh, std::size_t& count) {
  const std::size_t size = sizeof(std::uint32_t) + encode_packet({}).size() + 1 +
                           sizeof(RouteCheckNonce) + sizeof(PacketDigest) + 3 + kCertificateBytes +
                           2 * kTagBytes;
  mesh.simulation.set_drop_predicate([&count, size](NodeId /*receiver*/, const Frame& frame) {
    if (frame.header.type == FrameType::kPacket && frame.body.size() == size) ++count;
    return false;
  });
}

class SilentThiefTest : public testing::TestWithParam<std::string_view> {};

TEST_P(SilentThiefTest, IsAvoidedOverALongerPathAndReported) {
  SimulatedMesh mesh(build_scenario(kLongDetourField, format_theft(GetParam())));
  std::size_t check_count = 0;
  count_check_frames(mesh, check_count);
  EXPECT_THAT(mesh.run_and_check().violations, IsEmpty());
  EXPECT_LT(get_max_latency(mesh, 0s), 45s);
  EXPECT_LT(get_max_latency(mesh, 60s), 5s);
  EXPECT_THAT(list_suspects(mesh), ElementsAre(kThief));
  EXPECT_GT(check_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(Attacks, SilentThiefTest,
                         testing::Values("'sinkhole'", "'blackhole'",
                                         "'blackhole', 'forge_receipts'",
                                         "'sinkhole', 'forge_ack', 'forge_receipts'"));

TEST(RouteCheckTest, ThiefThatDropsOnlyReadingsIsAvoidedAndReported) {
  SimulatedMesh mesh(build_scenario(kLongDetourField, format_theft("'drop_readings'"), 400));
  mesh.simulation.run_to_end();
  EXPECT_LT(get_max_latency(mesh, 0s), 60s);
  EXPECT_THAT(list_suspects(mesh), testing::Contains(kThief));
}

TEST(RouteCheckTest, ThiefFromTheColdStartDoesNotStopHandshakes) {
  SimulatedMesh mesh(build_scenario(kLongDetourField, format_theft("'blackhole'", -60)));
  EXPECT_THAT(mesh.run_and_check().violations, IsEmpty());
  EXPECT_LT(get_max_latency(mesh, 30s), 5s);
}

class SelectiveThiefTest : public testing::TestWithParam<std::string_view> {};

TEST_P(SelectiveThiefTest, IsAvoidedOverAPathOfTheSameLength) {
  SimulatedMesh mesh(build_scenario(kTwoPathField, format_theft(GetParam())));
  EXPECT_THAT(mesh.run_and_check().violations, IsEmpty());
  EXPECT_LT(get_max_latency(mesh, 0s), 45s);
  const auto attempts = mesh.simulation.collect_measurements().attack_attempts;
  EXPECT_GT(std::ranges::max(attempts), 0U) << "no path led through the thief";
}

INSTANTIATE_TEST_SUITE_P(Attacks, SelectiveThiefTest,
                         testing::Values("'drop_readings'", "'drop_commands'", "'drop_receipts'",
                                         "'drop_randomly'"));

TEST(RouteCheckTest, FalseAdvertIsNeverAdopted) {
  // The thief is the last node of a line, and claims to be one hop from the pump.
  const TestField field{kLongDetourField.nodes, {{1, 7, 8, 9, 10, 11, 3, 2}, {3, 4, 5, 6}}};
  SimulatedMesh mesh(build_scenario(field, format_theft("'sinkhole'")));
  const auto is_thief_selected = [&] {
    const MeshStatus status = mesh.get_status(NodeId{3});
    return status.routes.empty() || status.routes[0].next_hop == kThief;
  };
  mesh.simulation.run_until(0s);
  EXPECT_FALSE(mesh.simulation.wait_until(is_thief_selected, 100s, 50ms));
  EXPECT_THAT(list_suspects(mesh), ElementsAre(kThief));
}

TEST(RouteCheckTest, ThiefCannotMakeHonestNodesReportEachOther) {
  // The thief is beside nodes 3 and 4, and every other node has only the path through them.
  const TestField field{kTwoPathField.nodes, {{1, 3, 4, 5, 6, 7, 8, 11}, {9, 6, 10}, {3, 2, 4}}};
  SimulatedMesh mesh(build_scenario(field, format_theft("'frame_neighbors'"), 300));
  EXPECT_THAT(mesh.run_and_check().violations, IsEmpty());
  EXPECT_THAT(list_suspects(mesh), testing::IsSubsetOf({kThief}));
  EXPECT_THAT(mesh.get_status(kPump).suspect_reports, testing::Not(IsEmpty()));
}

TEST(RouteCheckTest, ReportsEndWithTheRevocation) {
  SimulatedMesh mesh(build_scenario(
      kLongDetourField,
      format_theft("'blackhole'") + ", { at_s = 90, action = 'revoke', nodes = [2], via = [1] }"));
  mesh.simulation.run_until(89s);
  EXPECT_THAT(list_suspects(mesh), ElementsAre(kThief));
  mesh.simulation.run_until(95s);
  EXPECT_THAT(list_suspects(mesh), IsEmpty());
}

TEST(RouteCheckTest, QuietFieldAndDeadPumpCauseNoChecksOrReports) {
  SimulatedMesh mesh(build_scenario(kLongDetourField,
                                    "{ at_s = 100, action = 'kill', nodes = [1] },"
                                    "{ at_s = 400, action = 'restart', nodes = [1] }",
                                    420));
  mesh.simulation.run_until(0s);
  std::size_t check_count = 0;
  count_check_frames(mesh, check_count);
  mesh.simulation.run_until(100s);
  EXPECT_EQ(check_count, 0U);
  mesh.simulation.run_until(400s);
  EXPECT_LT(check_count, 100U);
  EXPECT_THAT(mesh.run_and_check().violations, IsEmpty());
  EXPECT_THAT(list_suspects(mesh), IsEmpty());
}

}  // namespace
}  // namespace fieldmesh::harness
