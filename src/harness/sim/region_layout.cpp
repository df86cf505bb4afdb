#include "harness/sim/region_layout.h"

#include <numeric>
#include <set>

#include "host/parallel.h"

namespace fieldmesh::harness {
namespace {

constexpr double kRowHeightInRanges = 2;

/// Bisects `nodes` recursively across their longer extent, among `region_count` regions.
void assign_owners(const Field& field, std::span<NodeIndex> nodes, std::size_t first_region,
                   std::size_t region_count, std::span<std::size_t> owners) {
  if (region_count == 1 || nodes.empty()) {
    for (const NodeIndex node : nodes) owners[node] = first_region;
    return;
  }
  const auto get_x = [&](NodeIndex node) { return field.get_node(node).position.x_m; };
  const auto get_y = [&](NodeIndex node) { return field.get_node(node).position.y_m; };
  const auto [left, right] = std::ranges::minmax(nodes, {}, get_x);
  const auto [bottom, top] = std::ranges::minmax(nodes, {}, get_y);
  const bool is_wide = get_x(right) - get_x(left) > get_y(top) - get_y(bottom);
  std::ranges::stable_sort(nodes, {},
                           [&](NodeIndex node) { return is_wide ? get_x(node) : get_y(node); });
  const std::size_t lower_region_count = region_count / 2;
  const std::size_t lower_node_count = nodes.size() * lower_region_count / region_count;
  assign_owners(field, nodes.first(lower_node_count), first_region, lower_region_count, owners);
  assign_owners(field, nodes.subspan(lower_node_count), first_region + lower_region_count,
                region_count - lower_region_count, owners);
}

/// Returns the regions, other than its own, in which a signal of `sender` has any effect.
std::set<std::size_t> find_reached_regions(const radio::LinkTable& links,
                                           std::span<const std::size_t> owners, NodeIndex sender) {
  std::set<std::size_t> regions;
  for (const NodeIndex receiver : links.find_candidates(sender, radio::kInterferenceSnrDb)) {
    if (owners[receiver] != owners[sender] &&
        links.get_snr_db(sender, receiver) >= radio::kInterferenceSnrDb) {
      regions.insert(owners[receiver]);
    }
  }
  return regions;
}

/// A node that moves may reach any region, and its own region hears the nodes at its destination.
void add_move(const Field& field, std::span<const std::size_t> owners, const Move& move,
              std::span<std::set<std::size_t>> reached_regions) {
  const std::set<std::size_t> all_regions(owners.begin(), owners.end());
  std::set<std::size_t> own_regions;
  for (const NodeIndex node : move.nodes) {
    reached_regions[node] = all_regions;
    own_regions.insert(owners[node]);
  }
  const double radius_m = field.get_links().get_max_distance_m(radio::kInterferenceSnrDb);
  for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
    if (get_distance_m(field.get_node(node).position, move.destination) > radius_m) continue;
    reached_regions[node].insert(own_regions.begin(), own_regions.end());
  }
}

std::vector<NodeIndex> list_nodes_by_position(const Field& field) {
  const double row_height_m = kRowHeightInRanges * field.get_links().get_range_m();
  std::vector<NodeIndex> nodes = select_whole_field(field).nodes;
  std::ranges::stable_sort(nodes, {}, [&](NodeIndex node) {
    const Position position = field.get_node(node).position;
    return std::pair(std::floor(position.y_m / row_height_m), position.x_m);
  });
  return nodes;
}

}  // namespace

RegionLayout select_whole_field(const Field& field) {
  RegionLayout layout{std::vector<NodeIndex>(field.get_node_count()), field.get_node_count()};
  std::iota(layout.nodes.begin(), layout.nodes.end(), 0);
  return layout;
}

std::vector<RegionLayout> divide_field(const Field& field, std::span<const Move> moves,
                                       std::size_t region_count) {
  const std::vector<NodeIndex> nodes = list_nodes_by_position(field);
  std::vector<RegionLayout> layouts(region_count);
  std::vector<std::size_t> owners(nodes.size());
  std::vector<NodeIndex> bisected_nodes = nodes;
  assign_owners(field, bisected_nodes, 0, region_count, owners);
  for (const NodeIndex node : nodes) {
    layouts[owners[node]].nodes.push_back(node);
    ++layouts[owners[node]].own_count;
  }
  std::vector<std::set<std::size_t>> reached_regions(nodes.size());
  run_in_parallel(nodes.size(), [&](NodeIndex node) {
    reached_regions[node] = find_reached_regions(field.get_links(), owners, node);
  });
  for (const Move& move : moves) add_move(field, owners, move, reached_regions);
  for (const NodeIndex node : nodes) {
    reached_regions[node].erase(owners[node]);
    for (const std::size_t region : reached_regions[node]) layouts[region].nodes.push_back(node);
  }
  std::erase_if(layouts, [](const RegionLayout& layout) { return layout.nodes.empty(); });
  return layouts;
}

}  // namespace fieldmesh::harness
