#include "station/route_alarms.h"

#include <cmath>

#include "station/device_list.h"

namespace fieldmesh::station {
namespace {

constexpr std::size_t kMaxListedEntryCount = 5;
/// Fewer silent controllers are a fault of those devices.
constexpr std::size_t kMinAreaSize = 5;
/// A little more than the radio's range, so that the neighbours of a site are in adjacent cells.
constexpr double kAreaCellSizeM = 300;

using AreaCell = std::pair<std::int64_t, std::int64_t>;
using SilentArea = std::vector<const Site*>;

/// Returns the silent sites of each cell in which they are the majority.
std::map<AreaCell, SilentArea> find_silent_cells(const ControllerTable& table, WallTime now,
                                                 const SiteIndex& sites) {
  std::map<AreaCell, SilentArea> cells;
  std::map<AreaCell, std::size_t> heard_counts;
  for (const auto& [id, entry] : table.entries) {
    const Site* site = sites.find_site(id);
    if (entry.state == ControllerState::kRevoked || !entry.last_seen_at || site == nullptr ||
        site->id != id || site->is_spare || !site->position) {
      continue;
    }
    const AreaCell cell{std::llround(site->position->x_m / kAreaCellSizeM),
                        std::llround(site->position->y_m / kAreaCellSizeM)};
    if (now - *entry.last_seen_at > kAreaSilence) {
      cells[cell].push_back(site);
    } else {
      ++heard_counts[cell];
    }
  }
  std::erase_if(cells,
                [&](const auto& cell) { return cell.second.size() <= heard_counts[cell.first]; });
  return cells;
}

/// Removes the first cell and those that are connected to it, and returns their sites.
SilentArea take_silent_area(std::map<AreaCell, SilentArea>& cells) {
  SilentArea area;
  std::vector<AreaCell> pending{cells.begin()->first};
  while (!pending.empty()) {
    const auto cell = cells.extract(pending.back());
    pending.pop_back();
    if (cell.empty()) continue;
    area.insert(area.end(), cell.mapped().begin(), cell.mapped().end());
    for (const int x_offset : {-1, 0, 1}) {
      for (const int y_offset : {-1, 0, 1})
        pending.emplace_back(cell.key().first + x_offset, cell.key().second + y_offset);
    }
  }
  return area;
}

std::string describe_silent_area(const SilentArea& area, const SiteIndex& sites) {
  SitePosition center;
  for (const Site* site : area) {
    center.x_m += site->position.value_or(center).x_m / static_cast<double>(area.size());
    center.y_m += site->position.value_or(center).y_m / static_cast<double>(area.size());
  }
  const auto get_distance_m = [&center](const Site* site) {
    const SitePosition position = site->position.value_or(center);
    return std::hypot(position.x_m - center.x_m, position.y_m - center.y_m);
  };
  const auto [nearest, farthest] = std::ranges::minmax(area, {}, get_distance_m);
  return fmt::format("{} within {:.0f} m of x = {:.0f} m, y = {:.0f} m, around {}", area.size(),
                     get_distance_m(farthest), center.x_m, center.y_m,
                     format_device(nearest->id, sites));
}

}  // namespace

std::vector<NodeId> list_suspect_ids(const std::vector<client::RouteSuspect>& suspects) {
  std::vector<NodeId> ids(suspects.size());
  std::ranges::transform(suspects, ids.begin(), &client::RouteSuspect::node);
  return ids;
}

std::optional<std::string> check_route_suspects(const std::vector<client::RouteSuspect>& suspects,
                                                const SiteIndex& sites) {
  if (suspects.empty()) return std::nullopt;
  std::vector<std::string> entries;
  for (const client::RouteSuspect& suspect : suspects) {
    if (entries.size() == kMaxListedEntryCount) break;
    entries.push_back(fmt::format("{} according to {}", format_device(suspect.node, sites),
                                  suspect.reporters.size() == 1
                                      ? "only " + format_device(suspect.reporters[0], sites)
                                      : fmt::format("{} nodes", suspect.reporters.size())));
  }
  return fmt::format(
      "{} device(s) take packets that do not arrive ({}); revoke one that several nodes name, and "
      "inspect both devices of a single report, which may be false",
      suspects.size(), fmt::join(entries, "; "));
}

std::optional<std::string> check_silent_areas(const ControllerTable& table, WallTime now,
                                              const SiteIndex& sites) {
  std::vector<SilentArea> areas;
  for (auto cells = find_silent_cells(table, now, sites); !cells.empty();) {
    if (SilentArea area = take_silent_area(cells); area.size() >= kMinAreaSize)
      areas.push_back(std::move(area));
  }
  if (areas.empty()) return std::nullopt;
  std::ranges::stable_sort(areas, std::greater<>(), &SilentArea::size);
  std::vector<std::string> entries;
  for (const SilentArea& area : areas) {
    if (entries.size() < kMaxListedEntryCount) entries.push_back(describe_silent_area(area, sites));
  }
  return fmt::format(
      "the controllers of {} area(s) have been silent for over 3 minutes ({}); look for a jammer "
      "there, or for a dead or stolen relay on the way",
      areas.size(), fmt::join(entries, "; "));
}

}  // namespace fieldmesh::station
