#include "host/field_center.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "host/text.h"

namespace fieldmesh {
namespace {

constexpr double kRadiansPerDegree = std::numbers::pi / 180;
constexpr double kMetresPerDegree = 6371008.8 * kRadiansPerDegree;
/// Over 700 hops, which no rotation crosses in time.
constexpr double kMaxFieldRadiusMetres = 200'000;

/// Of two middle values it takes the one nearer to the first value, so that the medians of two
/// coordinates fall in the same half of an evenly divided field.
double find_median(std::vector<double> values) {
  if (values.empty()) return 0;
  const double first = values.front();
  std::ranges::sort(values);
  return std::clamp(first, values[(values.size() - 1) / 2], values[values.size() / 2]);
}

double compute_length(SitePosition offset) { return std::hypot(offset.x_m, offset.y_m); }

}  // namespace

FieldCenter::FieldCenter(const std::vector<Site*>& sites) {
  const auto find_coordinate = [&](auto member, auto coordinate) {
    std::vector<double> values;
    for (const Site* site : sites) {
      if (const auto& point = site->*member) values.push_back((*point).*coordinate);
    }
    return find_median(std::move(values));
  };
  position = {find_coordinate(&Site::position, &SitePosition::x_m),
              find_coordinate(&Site::position, &SitePosition::y_m)};
  geo_position = {find_coordinate(&Site::geo_position, &GeoPosition::latitude),
                  find_coordinate(&Site::geo_position, &GeoPosition::longitude)};
}

SitePosition FieldCenter::project_position(GeoPosition site_position) const {
  // The remainder lets a field span the antimeridian.
  const double east_degrees = std::remainder(site_position.longitude - geo_position.longitude, 360);
  return {east_degrees * kMetresPerDegree * std::cos(geo_position.latitude * kRadiansPerDegree),
          (site_position.latitude - geo_position.latitude) * kMetresPerDegree};
}

Result<> FieldCenter::check_distance(const Site& site) const {
  double distance = 0;
  double swapped_distance = 0;
  if (site.geo_position) {
    const auto [latitude, longitude] = *site.geo_position;
    distance = compute_length(project_position({latitude, longitude}));
    swapped_distance = compute_length(project_position({longitude, latitude}));
  }
  if (site.position && distance <= kMaxFieldRadiusMetres) {
    const auto [x_m, y_m] = *site.position;
    distance = compute_length({x_m - position.x_m, y_m - position.y_m});
    swapped_distance = compute_length({y_m - position.x_m, x_m - position.y_m});
  }
  if (distance <= kMaxFieldRadiusMetres) return {};
  return make_input_error(
      "id {} is {:.0f} km from the middle of the field, and the limit is {:.0f} km; {}", site.id,
      distance / 1000, kMaxFieldRadiusMetres / 1000,
      swapped_distance <= kMaxFieldRadiusMetres
          ? "its two coordinates are probably swapped"
          : "check the signs and digits of its position, or leave it empty");
}

}  // namespace fieldmesh
