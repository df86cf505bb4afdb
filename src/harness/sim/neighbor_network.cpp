#include "harness/sim/neighbor_network.h"

#include <set>
#include <utility>

#include "harness/random_streams.h"

namespace fieldmesh::harness {
namespace {

std::unique_ptr<ScenarioRun> create_neighbor_run(const Scenario& first) {
  Scenario scenario = first;
  scenario.seed = get_neighbor_seed(first.seed);
  scenario.field = std::exchange(scenario.neighbor_network, std::nullopt).value().field;
  scenario.history = {};
  scenario.events.clear();
  auto run = ScenarioRun::create(std::move(scenario));
  // ScenarioRun::create() has checked the first scenario's neighbor_network.
  if (!run) throw std::logic_error(run.error().message);
  return std::move(*run);
}

radio::LinkTable join_link_tables(const ScenarioRun& first_run, const Field& second_field) {
  const Scenario& scenario = first_run.get_scenario();
  const Position origin = scenario.neighbor_network.value().origin;
  std::vector<Position> positions;
  for (const FieldNode& node : first_run.get_field().get_nodes())
    positions.push_back(node.position);
  for (const FieldNode& node : second_field.get_nodes())
    positions.push_back({origin.x_m + node.position.x_m, origin.y_m + node.position.y_m});
  // The same seed and indices give the links within the first network their usual levels.
  return {std::move(positions), scenario.range_m, scenario.signal_seed.value_or(scenario.seed)};
}

/// Returns the nodes in [begin, end) that are near the bounding box of `positions`.
std::vector<NodeIndex> find_nodes_in_range(const radio::LinkTable& links, NodeIndex begin,
                                           NodeIndex end, std::span<const Position> positions) {
  const auto [left, right] = std::ranges::minmax(positions, {}, &Position::x_m);
  const auto [bottom, top] = std::ranges::minmax(positions, {}, &Position::y_m);
  const double radius_m = links.get_max_distance_m(radio::kInterferenceSnrDb);
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = begin; node < end; ++node) {
    const Position position = links.get_position(node);
    const Position nearest{std::clamp(position.x_m, left.x_m, right.x_m),
                           std::clamp(position.y_m, bottom.y_m, top.y_m)};
    if (get_distance_m(position, nearest) <= radius_m) nodes.push_back(node);
  }
  return nodes;
}

std::vector<Position> list_own_positions(const radio::LinkTable& links,
                                         const RegionLayout& layout) {
  std::vector<Position> positions;
  for (const NodeIndex node : std::span(layout.nodes).first(layout.own_count))
    positions.push_back(links.get_position(node));
  return positions;
}

}  // namespace

NeighborNetwork::NeighborNetwork(const ScenarioRun& first_run)
    : first_run_(first_run),
      run_(create_neighbor_run(first_run.get_scenario())),
      world_(*run_),
      links_(join_link_tables(first_run, run_->get_field())),
      nodes_(run_->get_field().get_node_count()) {}

void NeighborNetwork::extend_halo(RegionLayout& layout) const {
  std::vector<Position> positions = list_own_positions(links_, layout);
  for (const Move& move : first_run_.get_moves()) positions.push_back(move.destination);
  std::ranges::copy(find_nodes_in_range(links_, first_run_.get_field().get_node_count(),
                                        static_cast<NodeIndex>(links_.get_node_count()), positions),
                    std::back_inserter(layout.nodes));
}

std::unique_ptr<Region> NeighborNetwork::create_region() {
  RegionLayout layout = select_whole_field(run_->get_field());
  layout.first_index = first_run_.get_field().get_node_count();
  for (NodeIndex& node : layout.nodes) node += layout.first_index;
  const std::vector<NodeIndex> near_nodes =
      find_nodes_in_range(links_, 0, layout.first_index, list_own_positions(links_, layout));
  std::set<NodeIndex> halo(near_nodes.begin(), near_nodes.end());
  for (const Move& move : first_run_.get_moves()) halo.insert(move.nodes.begin(), move.nodes.end());
  layout.nodes.insert(layout.nodes.end(), halo.begin(), halo.end());
  auto region = std::make_unique<Region>(
      world_, links_, get_medium_options(first_run_.get_scenario()), std::move(layout));
  region->create_nodes(nodes_);
  return region;
}

void NeighborNetwork::schedule_offers(ScenarioTime limit) {
  for (Workload& workload = run_->get_workload(); workload.get_next_time() < limit;) {
    const Offer offer = workload.take_offer();
    nodes_[offer.node]->get_region().schedule_offer(*nodes_[offer.node], offer);
  }
}

}  // namespace fieldmesh::harness
