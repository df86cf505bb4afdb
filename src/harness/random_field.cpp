#include "harness/random_field.h"

#include <numbers>

#include "harness/graph.h"
#include "host/text.h"

namespace fieldmesh::harness {
namespace {

using Positions = std::vector<Position>;

/// One node per square of this side gives about 15 neighbours.
constexpr double kUsualSpacingM = 122;

/// Appends `count` uniform positions in a square.
void add_square(Sampler& sampler, Positions& positions, int count, Position center, double side_m) {
  for (int index = 0; index < count; ++index) {
    positions.push_back({center.x_m + sampler.draw_real(-side_m, side_m) / 2,
                         center.y_m + sampler.draw_real(-side_m, side_m) / 2});
  }
}

Positions draw_square(Sampler& sampler, int count, double spacing_m) {
  Positions positions;
  add_square(sampler, positions, count, {}, spacing_m * std::sqrt(count));
  return positions;
}

Positions draw_uniform_layout(Sampler& sampler) {
  return draw_square(sampler, sampler.draw_integer(30, 200), kUsualSpacingM);
}

/// About 6 neighbours each, so many links are marginal and many nodes are cut vertices.
Positions draw_sparse_layout(Sampler& sampler) {
  return draw_square(sampler, sampler.draw_integer(30, 150), 185);
}

Positions draw_tiny_layout(Sampler& sampler) {
  return draw_square(sampler, sampler.draw_integer(8, 16), 140);
}

/// Two nodes wide. The longest has over 100 hops.
Positions draw_strip_layout(Sampler& sampler) {
  Positions positions;
  const int column_count = sampler.draw_choice({20, 40, 80, 220});
  for (int column = 0; column < column_count; ++column) {
    add_square(sampler, positions, 2, {column * 160.0, 0}, 50);
  }
  return positions;
}

/// A cut ring leaves one long detour, which tempts a distance vector to count to infinity.
Positions draw_ring_layout(Sampler& sampler) {
  Positions positions;
  const int count = sampler.draw_integer(30, 150);
  const double radius_m = count * 90 / (2 * std::numbers::pi);
  for (int index = 0; index < count; ++index) {
    const double angle = 2 * std::numbers::pi * index / count;
    add_square(sampler, positions, 1, {radius_m * std::cos(angle), radius_m * std::sin(angle)}, 60);
  }
  return positions;
}

/// A chain of dense groups that only a few links join.
Positions draw_cluster_layout(Sampler& sampler) {
  Positions positions;
  Position center;
  for (int remaining = sampler.draw_integer(3, 7); remaining > 0; --remaining) {
    add_square(sampler, positions, sampler.draw_integer(8, 35), center, 250);
    const double angle = sampler.draw_real(-1.5, 1.5);
    center = {center.x_m + 430 * std::cos(angle), center.y_m + 430 * std::sin(angle)};
  }
  return positions;
}

/// Two areas that a single line of relays joins.
Positions draw_crossing_layout(Sampler& sampler) {
  Positions positions;
  const int count = sampler.draw_integer(20, 70);
  const int relay_count = sampler.draw_integer(4, 7);
  const double side_m = kUsualSpacingM * std::sqrt(count);
  add_square(sampler, positions, count, {-side_m / 2, 0}, side_m);
  for (int index = 0; index < relay_count; ++index) positions.push_back({index * 170.0, 0});
  add_square(sampler, positions, count, {positions.back().x_m + side_m / 2, 0}, side_m);
  return positions;
}

/// More spares in one yard than a neighbour table holds.
Positions draw_yard_layout(Sampler& sampler) {
  Positions positions = draw_square(sampler, sampler.draw_integer(20, 60), kUsualSpacingM);
  const Position center = sampler.draw_element(positions);
  const double side_m = sampler.draw_choice({0.0, 30.0, 100.0});
  add_square(sampler, positions, sampler.draw_integer(101, 130), center, side_m);
  return positions;
}

struct LayoutGenerator {
  std::string_view name;
  Positions (*draw_positions)(Sampler&);
};

constexpr std::array<LayoutGenerator, 8> kGenerators{{{"uniform", draw_uniform_layout},
                                                      {"sparse", draw_sparse_layout},
                                                      {"tiny", draw_tiny_layout},
                                                      {"strip", draw_strip_layout},
                                                      {"ring", draw_ring_layout},
                                                      {"clusters", draw_cluster_layout},
                                                      {"crossing", draw_crossing_layout},
                                                      {"yard", draw_yard_layout}}};

/// Assigns ids, which are sometimes sparse and large, and pumps, which are sometimes not nearest.
std::vector<FieldNode> assign_roles(Sampler& sampler, Positions positions, int pump_count,
                                    int max_id) {
  const int count = static_cast<int>(positions.size());
  const int id_stride = sampler.draw_choice({1, 1, std::min(256, max_id / count), max_id / count});
  // A relay has routes to at most kRouteCapacity pumps.
  const double far_pump_share =
      std::cmp_greater(pump_count, kRouteCapacity) ? 0 : sampler.draw_choice({0.0, 0.0, 0.2});
  std::vector<FieldNode> nodes;
  for (int index = 0; index < count; ++index) {
    FieldNode node{.id = NodeId{static_cast<std::uint32_t>((index + 1) * id_stride)}};
    if (index < pump_count) {
      node.role = Role::kPump;
      // The first pump often stays at the start of the layout, which gives the longest routes.
      if (index > 0 || sampler.draw_boolean(0.5)) {
        std::swap(positions[index], positions[sampler.draw_integer(index, count - 1)]);
      }
    } else if (sampler.draw_boolean(far_pump_share)) {
      node.pump_id = nodes[sampler.draw_integer(0, pump_count - 1)].id;
    }
    node.position = {std::round(positions[index].x_m), std::round(positions[index].y_m)};
    nodes.push_back(node);
  }
  return nodes;
}

/// Returns nullopt if fewer than half of the nodes are connected controllers.
std::optional<double> measure_mean_hop_count(const Field& field) {
  double hop_sum = 0;
  std::uint32_t connected_count = 0;
  for (const NodeIndex pump : field.get_pumps()) {
    const auto hop_counts = count_hops(field, [](NodeIndex, NodeIndex) { return true; }, {pump});
    for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
      if (node == pump || field.get_pump(node) != pump || !field.is_connected(node)) continue;
      hop_sum += hop_counts[node];
      ++connected_count;
    }
  }
  if (connected_count * 2 < field.get_node_count()) return std::nullopt;
  return hop_sum / connected_count;
}

}  // namespace

RandomField draw_field(Sampler& sampler, std::uint64_t seed, int max_id) {
  const LayoutGenerator& generator = sampler.draw_element(kGenerators);
  while (true) {
    const int pump_count = sampler.draw_choice({1, 1, 2, 3});
    std::vector<FieldNode> nodes =
        assign_roles(sampler, generator.draw_positions(sampler), pump_count, max_id);
    if (const auto hop_count = measure_mean_hop_count(Field(nodes, kRandomRangeM, seed))) {
      return {generator.name, std::move(nodes), pump_count, *hop_count};
    }
  }
}

RandomField draw_many_pump_field(Sampler& sampler, std::uint64_t seed, int max_id) {
  // The cost of a run grows with the square of the count, so the large counts are rare.
  const int max_pump_count = sampler.draw_boolean(0.02)
                                 ? int{kMaxPumpCount}
                                 : sampler.draw_choice({16, 16, 16, 24, 24, 32, 32, 40, 40, 56});
  const int pump_count = std::min(sampler.draw_integer(max_pump_count / 2, max_pump_count * 5 / 4),
                                  int{kMaxPumpCount});
  const double stretch = sampler.draw_choice({1.0, 1.0, 2.5});
  while (true) {
    Positions positions =
        draw_square(sampler, 2 * pump_count + sampler.draw_integer(4, 40), kUsualSpacingM);
    for (Position& position : positions)
      position = {position.x_m * stretch, position.y_m / stretch};
    std::vector<FieldNode> nodes = assign_roles(sampler, std::move(positions), pump_count, max_id);
    if (const auto hop_count = measure_mean_hop_count(Field(nodes, kRandomRangeM, seed)))
      return {"many-pump", std::move(nodes), pump_count, *hop_count};
  }
}

std::string format_field(const RandomField& field) {
  std::string text = "[field]\nnodes = [\n";
  for (const FieldNode& node : field.nodes) {
    text += fmt::format("  [{}, \"{}\", {}, {}{}],\n", node.id, get_role_name(node.role),
                        std::lround(node.position.x_m), std::lround(node.position.y_m),
                        node.pump_id == kNoNode ? "" : fmt::format(", {}", node.pump_id));
  }
  return text + "]\n";
}

}  // namespace fieldmesh::harness
