// Works out which site each entry of `former_sites` means. Names alone do not say so: they may be
// shared, and their spelling may differ.
#pragma once

#include "host/site.h"

namespace fieldmesh {

/// Identifies a site within one list: an index of that list, or a higher number for a site that has
/// no device at present.
using SiteKey = std::size_t;

/// Element [i][j] is the key of `sites[i].former_sites[j]`.
using FormerSiteKeys = std::vector<std::vector<SiteKey>>;

/// A former site is the nearest one of its name within a GPS receiver's error. If its name was
/// unique, it is otherwise the only site of that name.
FormerSiteKeys find_former_site_keys(const std::vector<Site>& sites);

/// Returns true if both have a position, and a GPS receiver's error does not explain the distance.
bool is_distant(const FormerSite& former, const Site& site);

/// Compares two entries of one site. A move adds one for its device, and one for each that this
/// device has replaced.
bool is_same_departure(const FormerSite& left, const FormerSite& right);

}  // namespace fieldmesh
