#include "host/site.h"

#include <algorithm>
#include <cmath>
#include <numbers>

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

}  // namespace fieldmesh
