#include "host/site.h"

#include <algorithm>

#include "host/field_center.h"
#include "host/text.h"

namespace fieldmesh {

void project_geo_positions(std::vector<Site*> sites) {
  std::erase_if(sites, [](const Site* site) { return !site->geo_position; });
  const FieldCenter center(sites);
  SitePosition corner;
  for (Site* site : sites) {
    site->position = center.project_position(*site->geo_position);
    corner = {std::min(corner.x_m, site->position->x_m), std::min(corner.y_m, site->position->y_m)};
  }
  for (Site* site : sites) {
    site->position = {site->position->x_m - corner.x_m, site->position->y_m - corner.y_m};
  }
}

void record_move(Site& site, CalendarTime time, bool is_name_shared) {
  const auto add_device = [&](NodeId id) {
    site.former_sites.push_back(
        {id, site.name, time, site.position, site.geo_position, is_name_shared});
  };
  std::ranges::for_each(site.replaced_ids, add_device);
  add_device(site.id);
}

bool is_site_name(std::string_view text) {
  return text.find_first_not_of("0123456789") != std::string_view::npos;
}

Result<NodeId> resolve_device(std::string_view text, const std::vector<Site>& sites) {
  if (!is_site_name(text)) {
    if (const std::optional<NodeId> id = parse_node_id(text)) return *id;
    return make_input_error("{:?} is not an id from 1 to {}", text, kMaxNodeId);
  }
  const std::wstring key = fold_lookup_name(text);
  std::vector<NodeId> matches;
  std::vector<NodeId> retired_matches;
  for (const Site& site : sites) {
    if (!site.name.empty() && fold_lookup_name(site.name) == key)
      (site.is_retired ? retired_matches : matches).push_back(site.id);
  }
  if (matches.empty()) matches = std::move(retired_matches);
  if (matches.size() == 1) return matches.front();
  if (matches.empty()) return make_input_error("{:?} is not a node id or a site name", text);
  return make_input_error("site name {:?} is ambiguous; give one of the ids {}", text,
                          fmt::join(matches, ", "));
}

}  // namespace fieldmesh
