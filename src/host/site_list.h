// The site list: the public JSON file that tells a pump station which device is where.
#pragma once

#include <filesystem>

#include "host/json_document.h"
#include "host/site.h"
#include "host/time_text.h"

namespace fieldmesh {

inline constexpr DocumentFormat kSiteListFormat{"fieldmesh-sites", 3};

struct SiteList {
  std::vector<Site> sites;
  std::vector<NodeId> revoked_ids;
  /// Empty in a list of version 1.
  std::optional<RootPublicKey> root_key;
};

/// The conversions that nlohmann::json finds by name. from_json() throws on invalid input.
void to_json(nlohmann::ordered_json& json, const Site& site);
void from_json(const nlohmann::ordered_json& json, Site& site);

/// `authority_fields` is an object with the fields that only the authority knows.
[[nodiscard]] Result<> save_site_list(
    const std::filesystem::path& path, const std::vector<Site>& sites,
    const nlohmann::ordered_json& authority_fields = nlohmann::ordered_json::object());
/// With `root_key`, refuses a list that names another one.
[[nodiscard]] Result<SiteList> load_site_document(const std::filesystem::path& path,
                                                  const std::optional<RootPublicKey>& root_key);
/// Returns only the sites of load_site_document().
[[nodiscard]] Result<std::vector<Site>> load_site_list(
    const std::filesystem::path& path, const std::optional<RootPublicKey>& root_key = {});

}  // namespace fieldmesh
