// The route table.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include "core/routing/route_table.h"
#include "radio/random.h"

namespace fieldmesh {
namespace {

constexpr NodeId kPumpId{1};

/// One node's route to kPumpId, updated as the Router does.
struct RoutingNode {
  RoutingNode() {
    for (NeighborIndex index = 0; index < kNeighborCapacity; ++index) {
      table.set_link_cost(index, kUnitCost);
    }
  }
  void receive_advert(NeighborIndex sender, Distance distance, Cost cost) {
    if (table.record_advert(route, sender, {kPumpId, distance, cost})) table.select_next_hop(route);
  }
  void remove_link(NeighborIndex neighbor) {
    table.clear_adverts(neighbor);
    table.select_next_hop(route);
  }

  RouteTable table;
  Route& route = *table.add_route(kPumpId);
};

TEST(Distance, OrdersByEpochThenCounterThenRank) {
  const RouteSequence last_of_epoch_0{0xFFFFFF};
  EXPECT_TRUE(Distance(get_first_sequence(Epoch{1}), 9000).is_better_than({last_of_epoch_0, 0}));
  EXPECT_TRUE(Distance(RouteSequence{2}, 9000).is_better_than({RouteSequence{1}, 0}));
  EXPECT_TRUE(Distance(RouteSequence{1}, 15).is_better_than({RouteSequence{1}, 16}));
  EXPECT_FALSE(Distance(RouteSequence{1}, 16).is_better_than({RouteSequence{1}, 16}));
}

TEST(RouteTable, NeighborOfEqualRankNeedsANewSequenceNumber) {
  RoutingNode node;
  node.receive_advert(0, {RouteSequence{1}, 16}, 16);
  node.receive_advert(1, {RouteSequence{1}, 32}, 32);
  node.remove_link(0);
  EXPECT_FALSE(node.route.is_reachable());
  node.receive_advert(1, {RouteSequence{2}, 32}, 32);
  EXPECT_EQ(node.route.next_hop, 1);
  EXPECT_EQ(node.route.cost, 48);
}

TEST(RouteTable, IgnoresASmallGainAndFailsOverToAFeasibleAlternate) {
  RoutingNode node;
  node.receive_advert(0, {RouteSequence{1}, 32}, 32);
  node.receive_advert(1, {RouteSequence{1}, 31}, 31);
  EXPECT_EQ(node.route.next_hop, 0);
  node.receive_advert(0, {RouteSequence{1}, 32}, kInfiniteCost);
  EXPECT_EQ(node.route.next_hop, 1);
  EXPECT_EQ(node.route.cost, 47);
}

TEST(RouteTable, TakesANewSequenceNumberOnceItsAlternatesHaveIt) {
  RoutingNode node;
  node.receive_advert(0, {RouteSequence{1}, 32}, 32);
  node.receive_advert(1, {RouteSequence{1}, 40}, 40);
  node.receive_advert(0, {RouteSequence{2}, 32}, 32);
  EXPECT_EQ(node.table.find_feasible(node.route, node.route.distance).size(), 2U);
  node.receive_advert(1, {RouteSequence{2}, 40}, 40);
  EXPECT_EQ(node.route.distance.get_sequence(), RouteSequence{2});
  node.receive_advert(0, {get_first_sequence(Epoch{1}), 32}, 32);
  EXPECT_EQ(node.route.distance.get_epoch(), Epoch{1});
}

TEST(RouteTable, RequestMovesTheRouteOnlyToASlightlyLongerPath) {
  const auto select_next_hop = [](Cost extra_cost) {
    RoutingNode node;
    node.receive_advert(0, {RouteSequence{1}, 32}, 32);
    node.route.requesters.insert(2);
    const auto cost = static_cast<Cost>(32 + extra_cost);
    node.receive_advert(1, {RouteSequence{2}, cost}, cost);
    return node.route.next_hop;
  };
  EXPECT_EQ(select_next_hop(kSwitchThreshold), 1);
  EXPECT_EQ(select_next_hop(kSwitchThreshold + 1), 0);
}

TEST(AdvertSet, FullSequenceTableDropsTheLowestNumberOtherThanThatOfTheNextHop) {
  constexpr NeighborIndex kNextHop = 0;
  constexpr NeighborIndex kExtra = AdvertSet::kSequenceCapacity;
  const auto make_advert = [](std::uint64_t offset) {
    return RouteAdvert{kPumpId, {RouteSequence{0xABCDEF'123400 + offset}, 40}, 50};
  };
  AdvertSet adverts;
  for (NeighborIndex index = 0; index < kExtra; ++index)
    ASSERT_TRUE(adverts.store_advert(index, make_advert(10 + index), kNextHop));

  adverts.store_advert(kExtra, make_advert(1), kNextHop);
  EXPECT_EQ(adverts.get_cost(kExtra), kInfiniteCost);

  EXPECT_TRUE(adverts.store_advert(kExtra, make_advert(10 + kExtra), kNextHop));
  for (NeighborIndex index = 0; index <= kExtra; ++index) {
    if (index == 1) {
      EXPECT_EQ(adverts.get_cost(index), kInfiniteCost);
    } else {
      EXPECT_EQ(adverts.get_distance(index), make_advert(10 + index).distance);
    }
  }
}

TEST(AdvertSet, RaisesARankThatIsFarBelowItsCost) {
  AdvertSet adverts;
  adverts.store_advert(0, {kPumpId, {RouteSequence{1}, 16}, 20'000}, 0);
  EXPECT_EQ(adverts.get_cost(0), 20'000);
  EXPECT_EQ(adverts.get_distance(0).get_rank(), 20'000 - AdvertSet::kMaxRankMargin);
}

TEST(RouteTable, CostSaturates) {
  RoutingNode node;
  node.receive_advert(0, {RouteSequence{1}, 0}, kInfiniteCost - 1);
  EXPECT_FALSE(node.route.is_reachable());
}

TEST(RouteTable, FullTableReplacesOnlyAnUnreachableRouteOtherThanTheFirst) {
  RoutingNode node;
  for (std::uint32_t id = 2; id <= kRouteCapacity; ++id)
    node.table.add_route(NodeId{id})->cost = 16;
  EXPECT_EQ(node.table.add_route(NodeId{100}), nullptr);
  node.table.find_route(NodeId{7})->cost = kInfiniteCost;
  EXPECT_NE(node.table.add_route(NodeId{100}), nullptr);
  EXPECT_EQ(node.table.find_route(NodeId{7}), nullptr);
  EXPECT_NE(node.table.find_route(kPumpId), nullptr);
}

// Node 0 is the pump, and a node has the same neighbour index in every table.
RC_GTEST_PROP(RouteTable, HasNoLoopUnderLostReorderedAndDuplicatedAdverts, (std::uint64_t seed)) {
  constexpr NeighborIndex kNodeCount = 8;
  radio::Random random(seed);
  std::vector<RoutingNode> nodes(kNodeCount);
  Route& pump_route = nodes[0].route;
  pump_route.cost = 0;
  pump_route.distance = {RouteSequence{1}, 0};
  std::array<std::vector<Route>, kNodeCount> sent_adverts;
  int longest_hop_count = 0;

  for (int step = 0; step < 1000; ++step) {
    const auto sender = static_cast<NeighborIndex>(random.draw_below(kNodeCount));
    const int receiver_index = sender - 2 + static_cast<int>(random.draw_below(5));
    if (receiver_index <= 0 || receiver_index >= kNodeCount || receiver_index == sender) continue;
    RoutingNode& receiver = nodes[receiver_index];
    std::vector<Route>& history = sent_adverts[sender];
    history.push_back(nodes[sender].route);

    const std::uint32_t percentile = random.draw_below(100);
    if (percentile < 3) {
      pump_route.distance = {get_next(pump_route.distance.get_sequence()), 0};
    } else if (percentile < 15) {
      receiver.remove_link(sender);
    } else if (percentile < 30) {
      receiver.table.set_link_cost(sender, static_cast<Cost>(kUnitCost + random.draw_below(200)));
      receiver.table.select_next_hop(receiver.route);
    } else {
      const Route& advert =
          percentile < 50 ? history[random.draw_bits() % history.size()] : history.back();
      receiver.receive_advert(sender, advert.distance, advert.cost);
    }

    int hop_count = 0;
    for (const Route* route = &receiver.route; route != &pump_route && route->is_reachable();
         route = &nodes[route->next_hop].route) {
      longest_hop_count = std::max(longest_hop_count, ++hop_count);
      RC_ASSERT(hop_count < kNodeCount);
    }
  }
  RC_ASSERT(longest_hop_count >= 3);
}

}  // namespace
}  // namespace fieldmesh
