#pragma once

#include <filesystem>
#include <string_view>

namespace fieldmesh {

inline constexpr std::string_view kSiteListFileName = "sites.json";

/// Returns the site list in the node's data directory. If that has none and is one of the
/// package's, returns the list that the package's units use. The result need not exist.
std::filesystem::path find_site_list_path(const std::filesystem::path& data_directory);

}  // namespace fieldmesh
