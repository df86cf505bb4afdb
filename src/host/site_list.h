// The site list: the public JSON file that tells a pump station which device is where.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "host/result.h"
#include "host/site.h"

namespace fieldmesh {

/// The conversions that nlohmann::json finds by name. from_json() throws on invalid input.
void to_json(nlohmann::ordered_json& json, const Site& site);
void from_json(const nlohmann::ordered_json& json, Site& site);

[[nodiscard]] Result<> save_site_list(const std::filesystem::path& path,
                                      const std::vector<Site>& sites);
[[nodiscard]] Result<std::vector<Site>> load_site_list(const std::filesystem::path& path);

}  // namespace fieldmesh
