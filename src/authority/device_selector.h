// Resolves the ids and site names by which an operator selects devices.
#pragma once

#include "authority/site_registry.h"

namespace fieldmesh {

struct DeviceSelector {
  enum class Kind { kIdOrSiteName, kId, kSiteName };

  std::string text;
  Kind kind = Kind::kIdOrSiteName;
};

/// Parses a table with an id or site column, or else a list with one id or site name per line.
[[nodiscard]] Result<std::vector<DeviceSelector>> parse_selectors(std::string_view text,
                                                                  const SiteRegistry& registry);

/// Refuses a selector that matches several devices. An id that was never provisioned is probably
/// mistyped, and is refused unless `allow_unknown_id` is set.
[[nodiscard]] Result<NodeId> resolve_selector(const SiteRegistry& registry,
                                              const DeviceSelector& selector,
                                              bool allow_unknown_id = false);

}  // namespace fieldmesh
