#include "host/site_history.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>

#include "host/field_center.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

/// Above the error of a handheld GPS receiver, and well below the spacing of controllers.
constexpr double kMaxSameSiteMetres = 25;

struct Candidate {
  SiteKey key = 0;
  /// For a site with a device, only the positions are set.
  FormerSite site;
};

/// Degrees come first, because the origin of projected metres changes with the roster.
double measure_distance(const FormerSite& left, const FormerSite& right) {
  if (left.geo_position && right.geo_position) {
    FieldCenter center({});
    center.geo_position = *left.geo_position;
    const SitePosition offset = center.project_position(*right.geo_position);
    return std::hypot(offset.x_m, offset.y_m);
  }
  if (!left.position || !right.position) return std::numeric_limits<double>::infinity();
  return std::hypot(left.position->x_m - right.position->x_m,
                    left.position->y_m - right.position->y_m);
}

std::optional<SiteKey> match_site(const FormerSite& former,
                                  const std::vector<Candidate>& candidates) {
  if (candidates.empty()) return std::nullopt;
  const auto get_distance = [&](const Candidate& other) {
    return measure_distance(former, other.site);
  };
  const Candidate& nearest = *std::ranges::min_element(candidates, {}, get_distance);
  const bool is_name_unique =
      candidates.size() == 1 && !former.is_name_shared && !nearest.site.is_name_shared;
  if (is_name_unique || get_distance(nearest) <= kMaxSameSiteMetres) return nearest.key;
  return std::nullopt;
}

}  // namespace

FormerSiteKeys find_former_site_keys(const std::vector<Site>& sites) {
  FormerSiteKeys keys(sites.size());
  if (std::ranges::all_of(sites, std::ranges::empty, &Site::former_sites)) return keys;

  std::map<std::wstring, std::vector<Candidate>> occupied_sites;
  for (SiteKey key = 0; key < sites.size(); ++key) {
    const Site& site = sites[key];
    occupied_sites[fold_name(site.name)].push_back(
        {key, {.position = site.position, .geo_position = site.geo_position}});
  }
  std::map<std::wstring, std::vector<Candidate>> vacant_sites;
  SiteKey next_key = sites.size();
  for (std::size_t index = 0; index < sites.size(); ++index) {
    const FormerSite* previous = nullptr;
    for (const FormerSite& former : sites[index].former_sites) {
      const std::wstring name = fold_name(former.name);
      std::optional<SiteKey> key = match_site(former, occupied_sites[name]);
      if (!key) key = match_site(former, vacant_sites[name]);
      if (!key && previous != nullptr && is_same_departure(*previous, former)) {
        key = keys[index].back();
      }
      if (!key) key = vacant_sites[name].emplace_back(Candidate{next_key++, former}).key;
      keys[index].push_back(*key);
      previous = &former;
    }
  }
  return keys;
}

bool is_distant(const FormerSite& former, const Site& site) {
  const double distance =
      measure_distance(former, {.position = site.position, .geo_position = site.geo_position});
  return std::isfinite(distance) && distance > kMaxSameSiteMetres;
}

bool is_same_departure(const FormerSite& left, const FormerSite& right) {
  return left.moved_at == right.moved_at && left.name == right.name;
}

}  // namespace fieldmesh
