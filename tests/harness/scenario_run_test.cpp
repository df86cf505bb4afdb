#include <gmock/gmock.h>

#include "harness/scripted_run.h"

namespace fieldmesh::harness {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

constexpr std::string_view kField =
    "[field]\nnode_count = 212\npump_count = 12\nwidth_m = 1200\nheight_m = 1200\n";

std::deque<Step> resolve_steps(const std::string& toml_text) {
  return ScriptedRun(toml_text).get_run().get_steps();
}

std::vector<Offer> take_offers(ScenarioRun& run) {
  std::vector<Offer> offers;
  Workload& workload = run.get_workload();
  while (workload.get_next_time() != kMaxTime) offers.push_back(workload.take_offer());
  return offers;
}

TEST(Layout, PutsTwelvePumpsOnAFourByThreeGrid) {
  const auto run = create_run(std::string(kField));
  const Field& field = run->get_field();
  EXPECT_EQ(field.get_pumps().size(), 12);
  EXPECT_EQ(field.get_node(0).position, (Position{150, 200}));
  EXPECT_EQ(field.get_node(11).position, (Position{1050, 1000}));
  EXPECT_EQ(field.get_id(211), NodeId{212});
}

TEST(Layout, KeepsControllersInsideTheFieldAndOutsideHoles) {
  for (const std::string_view layout : kLayoutNames) {
    const auto run =
        create_run(fmt::format("{}layout = '{}'\nholes = [[600, 900, 300]]", kField, layout));
    for (const FieldNode& node : run->get_field().get_nodes()) {
      EXPECT_TRUE(node.is_pump() || get_distance_m(node.position, {600, 900}) >= 300);
      EXPECT_NEAR(node.position.x_m, 600, 600);
      EXPECT_NEAR(node.position.y_m, 600, 600);
    }
  }
}

TEST(Field, LineScenarioLinksOnlyAdjacentNodes) {
  const auto run = create_run(make_line_scenario());
  const Field& field = run->get_field();
  for (NodeIndex node = 1; node < 4; ++node) {
    const auto neighbors = field.get_neighbors(node);
    EXPECT_THAT(std::vector(neighbors.begin(), neighbors.end()), ElementsAre(node - 1, node + 1));
  }
}

TEST(Selector, NearSkipsPumpsAndUnreachableControllers) {
  const auto steps = resolve_steps(
      "field.nodes = [[1, 'pump', 10, 0], [2, 'controller', 0, 0], [3, 'controller', 9000, 0]]\n" +
      format_event(1, "kill", "nodes = {near = [9000, 0], count = 1}"));
  EXPECT_THAT(steps[0].nodes, ElementsAre(1));
}

TEST(Selector, RevocationStealsFirstAndViaSkipsStolenAndStoppedNodes) {
  const std::string revocation =
      format_event(2, "revoke", "nodes = {near = [0, 0]}\nvia = {near = [0, 0]}");
  const auto steps = resolve_steps(
      make_line_scenario(format_event(1, "kill", "nodes = [3]") + revocation + revocation));
  ASSERT_EQ(steps.size(), 4);
  EXPECT_TRUE(steps[1].is_implicit);
  EXPECT_THAT(steps[1].nodes, ElementsAre(1));
  EXPECT_THAT(steps[2].order.ids, ElementsAre(NodeId{2}));
  EXPECT_THAT(steps[2].via, ElementsAre(3));
  EXPECT_EQ(steps[3].nodes, steps[2].nodes);
}

TEST(Selector, RectIncludesPumpsAndItsBoundary) {
  const auto steps =
      resolve_steps(make_line_scenario(format_event(1, "kill", "nodes.rect = [0, 0, 180, 0]")));
  EXPECT_THAT(steps[0].nodes, ElementsAre(0, 1));
}

TEST(Selector, FractionDependsOnItsSeed) {
  const auto select_with_seed = [](int seed) {
    return format_event(1, "kill", fmt::format("nodes = {{fraction = 0.1, seed = {}}}", seed));
  };
  const auto steps = resolve_steps(std::string(kField) + select_with_seed(7) + select_with_seed(7) +
                                   select_with_seed(8));
  ASSERT_EQ(steps[0].nodes.size(), 20);
  EXPECT_GE(steps[0].nodes.front(), 12);
  EXPECT_EQ(steps[0].nodes, steps[1].nodes);
  EXPECT_NE(steps[0].nodes, steps[2].nodes);
}

TEST(Selector, BusiestRelayIsResolvedAtItsFirstUse) {
  const auto run =
      create_run(std::string(kField) + format_event(1, "kill", "nodes.busiest_relay = 1") +
                 format_event(2, "restart", "nodes.busiest_relay = 1"));
  const NodeIndex relay = run->get_field().get_neighbors(0).back();
  const auto probe = [&](NodeIndex node) { return Duration{node == relay ? 9 : 1}; };
  EXPECT_THAT(run->take_step(1s, probe).nodes, ElementsAre(relay));
  EXPECT_THAT(run->take_step(2s, [&](NodeIndex node) { return -probe(node); }).nodes,
              ElementsAre(relay));
}

TEST(Step, HealUnblocksOneWayLinks) {
  const auto steps = resolve_steps(
      make_line_scenario(format_event(1, "block_links", "nodes = [3]") + format_event(2, "heal")));
  EXPECT_THAT(steps[0].links, Contains(DirectedLink{2, 1}));
  EXPECT_THAT(steps[0].links, Not(Contains(DirectedLink{1, 2})));
  EXPECT_EQ(steps[1].links, steps[0].links);
}

TEST(Workload, OffersNumberedMessagesInTimeOrderAtTheConfiguredRates) {
  const auto run = create_run(std::string(kField));
  const Field& field = run->get_field();
  const std::vector<Offer> offers = take_offers(*run);
  EXPECT_TRUE(std::ranges::is_sorted(offers, {}, &Offer::time));
  EXPECT_LT(offers.back().time, 180s);
  MessageNumber expected_number = 0;
  for (const Offer& offer : offers) {
    ASSERT_EQ(offer.number, ++expected_number);
    ASSERT_EQ(parse_message_number(offer.payload), offer.number);
    ASSERT_EQ(field.get_pump(offer.node), field.get_pump(offer.destination));
    ASSERT_EQ(offer.payload.size(), offer.kind == TrafficKind::kReading ? 200 : 16);
  }
  const auto reading_count = std::ranges::count(offers, TrafficKind::kReading, &Offer::kind);
  EXPECT_EQ(reading_count, 200 * 6);
  EXPECT_NEAR(double(offers.size() - reading_count), 12 * 180, 200);
}

TEST(Workload, SynchronizesReadingsAndSkewsCommands) {
  const auto run = create_run(make_line_scenario(
      "[traffic]\nsynchronized = true\ncommands_per_s = 10\ncommand_zipf_exponent = 2"));
  std::vector<double> command_counts(5);
  for (const Offer& offer : take_offers(*run)) {
    command_counts[offer.destination] += offer.kind == TrafficKind::kCommand;
    ASSERT_TRUE(offer.kind == TrafficKind::kCommand || offer.time % 30s == 0s);
  }
  std::ranges::sort(command_counts, std::greater());
  EXPECT_NEAR(command_counts[0] / command_counts[1], 4, 0.7);
}

}  // namespace
}  // namespace fieldmesh::harness
