#include "harness/layout.h"

#include <algorithm>
#include <map>
#include <numbers>

#include "harness/field.h"
#include "harness/random_streams.h"

namespace fieldmesh::harness {
namespace {

constexpr int kMaxDrawCount = 1000;
/// Pairs of nodes that share a square of side range_m. 100,000 nodes at the usual density have
/// 240,000, and 7,000 nodes at one position reach the limit.
constexpr std::size_t kMaxClosePairCount = 25'000'000;
constexpr double kValleyHeightShare = 0.3;
constexpr double kValleyWavelengthPerHeight = 4;
constexpr std::size_t kNodesPerCluster = 60;
constexpr double kClusteredShare = 0.5;

/// Returns the centre of cell `index` of a grid of `count` nearly square cells.
Position get_grid_position(const FieldSettings& field, std::size_t index, std::size_t count) {
  const double aspect = std::max(field.height_m, 1.0) / std::max(field.width_m, 1.0);
  const auto row_count =
      std::clamp<std::size_t>(std::llround(std::sqrt(double(count) * aspect)), 1, count);
  const auto get_row_start = [&](std::size_t row) {
    return (row * count + row_count - 1) / row_count;
  };
  const std::size_t row = index * row_count / count;
  const std::size_t column = index - get_row_start(row);
  const std::size_t column_count = get_row_start(row + 1) - get_row_start(row);
  return {field.width_m * (double(column) + 0.5) / double(column_count),
          field.height_m * (double(row) + 0.5) / double(row_count)};
}

/// Maps the rectangle onto a sinusoidal band along its width.
Position map_to_valley(const FieldSettings& field, Position position) {
  const double wavelength_m = kValleyWavelengthPerHeight * std::max(field.height_m, 1.0);
  const double offset = (1 + std::sin(2 * std::numbers::pi * position.x_m / wavelength_m)) / 2;
  return {position.x_m, std::lerp(offset * field.height_m, position.y_m, kValleyHeightShare)};
}

Position draw_cluster_position(const FieldSettings& field, radio::Random& random) {
  const auto count = static_cast<std::uint32_t>(field.node_count / kNodesPerCluster + 1);
  const Position center = get_grid_position(field, random.draw_below(count), count);
  const double spread_m = std::sqrt(field.width_m * field.height_m / count) / 6;
  return {std::clamp(center.x_m + draw_uniform(random, -spread_m, spread_m), 0.0, field.width_m),
          std::clamp(center.y_m + draw_uniform(random, -spread_m, spread_m), 0.0, field.height_m)};
}

Position draw_position(const FieldSettings& field, radio::Random& random) {
  if (field.layout == Layout::kClusters && random.draw_fraction() < kClusteredShare) {
    return draw_cluster_position(field, random);
  }
  const Position position{draw_uniform(random, 0, field.width_m),
                          draw_uniform(random, 0, field.height_m)};
  return field.layout == Layout::kValley ? map_to_valley(field, position) : position;
}

Result<Position> draw_position_outside_holes(const FieldSettings& field, radio::Random& random) {
  for (int draw = 0; draw < kMaxDrawCount; ++draw) {
    const Position position = draw_position(field, random);
    const auto contains_position = [&](const Circle& hole) {
      return get_distance_m(hole.center, position) < hole.radius_m;
    };
    if (std::ranges::none_of(field.holes, contains_position)) return position;
  }
  return make_input_error("field.holes cover nearly all of the field");
}

Position get_pump_position(const FieldSettings& field, std::size_t index) {
  if (!field.pump_positions.empty()) return field.pump_positions[index];
  const Position position = get_grid_position(field, index, field.pump_count);
  return field.layout == Layout::kValley ? map_to_valley(field, position) : position;
}

Result<> check_density(const std::vector<FieldNode>& nodes, double range_m) {
  std::map<std::pair<double, double>, std::size_t> cell_counts;
  std::size_t pair_count = 0;
  for (const FieldNode& node : nodes) {
    const auto [x_m, y_m] = node.position;
    pair_count += cell_counts[{std::floor(x_m / range_m), std::floor(y_m / range_m)}]++;
  }
  if (pair_count <= kMaxClosePairCount) return {};
  return make_input_error(
      "the field is too dense: {} pairs of nodes are within range_m ({}); the limit is {}",
      pair_count, range_m, kMaxClosePairCount);
}

}  // namespace

Result<std::vector<FieldNode>> generate_layout(const Scenario& scenario) {
  const FieldSettings& field = scenario.field;
  radio::Random random = create_random(scenario.seed, RandomStream::kLayout);
  std::vector<FieldNode> nodes = field.nodes;
  for (std::uint32_t index = 0; field.nodes.empty() && index < field.node_count; ++index) {
    const NodeId id{index + 1};
    if (index < field.pump_count) {
      nodes.push_back({id, Role::kPump, get_pump_position(field, index)});
    } else {
      FIELDMESH_TRY_ASSIGN(const Position position, draw_position_outside_holes(field, random));
      nodes.push_back({id, Role::kController, position});
    }
  }
  FIELDMESH_TRY(check_density(nodes, scenario.range_m));
  return nodes;
}

}  // namespace fieldmesh::harness
