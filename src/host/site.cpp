#include "host/site.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "host/text.h"

namespace fieldmesh {
namespace {

constexpr double kEarthRadiusMetres = 6371008.8;
constexpr double kRadiansPerDegree = std::numbers::pi / 180;

}  // namespace

void project_geo_positions(std::vector<Site*> sites) {
  std::erase_if(sites, [](const Site* site) { return !site->geo_position; });
  if (sites.empty()) return;
  const auto get_latitude = [](const Site* site) { return site->geo_position->latitude; };
  // Relative to the first site, so that a field may span the antimeridian.
  const auto get_longitude = [&](const Site* site) {
    return std::remainder(site->geo_position->longitude - sites[0]->geo_position->longitude, 360);
  };
  const double south = get_latitude(std::ranges::min(sites, {}, get_latitude));
  const double north = get_latitude(std::ranges::max(sites, {}, get_latitude));
  const double west = get_longitude(std::ranges::min(sites, {}, get_longitude));
  const double y_scale = kEarthRadiusMetres * kRadiansPerDegree;
  const double x_scale = y_scale * std::cos((south + north) / 2 * kRadiansPerDegree);
  for (Site* site : sites) {
    site->position = {(get_longitude(site) - west) * x_scale,
                      (get_latitude(site) - south) * y_scale};
  }
}

void record_move(Site& site) {
  if (site.name.empty() || site.role == Role::kPump) return;
  const auto now = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  for (const NodeId id : site.replaced_ids) site.former_sites.push_back({id, site.name, now});
  site.former_sites.push_back({site.id, site.name, now});
}

bool is_site_name(std::string_view text) {
  return text.find_first_not_of("0123456789") != std::string_view::npos;
}

Result<NodeId> resolve_device(std::string_view text, const std::vector<Site>& sites) {
  if (!is_site_name(text)) {
    if (const std::optional<NodeId> id = parse_node_id(text)) return *id;
    return make_input_error("{:?} is not an id from 1 to {}", text, kMaxNodeId);
  }
  const std::wstring key = fold_name(text);
  std::vector<NodeId> matches;
  for (const Site& site : sites) {
    if (!site.name.empty() && fold_name(site.name) == key) matches.push_back(site.id);
  }
  if (matches.size() == 1) return matches.front();
  if (matches.empty()) return make_input_error("{:?} is not a node id or a site name", text);
  return make_input_error("site name {:?} is ambiguous; give one of the ids {}", text,
                          fmt::join(matches, ", "));
}

}  // namespace fieldmesh
