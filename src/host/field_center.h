// The middle of a field, which a few misplaced sites do not move.
#pragma once

#include "host/site.h"

namespace fieldmesh {

/// The medians of each coordinate, over the sites that have it.
struct FieldCenter {
  explicit FieldCenter(const std::vector<Site*>& sites);

  /// Returns the metres east and north of the centre, by an equirectangular projection.
  SitePosition project_position(GeoPosition site_position) const;
  /// Fails, naming the likely cause, if `site` is too distant to be part of the same mesh.
  [[nodiscard]] Result<> check_distance(const Site& site) const;

  SitePosition position;
  GeoPosition geo_position;
};

}  // namespace fieldmesh
