#include "host/site_list.h"

namespace fieldmesh {
namespace {

using Json = nlohmann::ordered_json;

NodeId convert_node_id(const Json& json) {
  if (const std::optional<NodeId> id = parse_node_id(json.dump())) return *id;
  throw std::invalid_argument(fmt::format("{} is not a valid id", json.dump()));
}

Role convert_role(const std::string& name) {
  for (const Role role : {Role::kController, Role::kPump}) {
    if (name == get_role_name(role)) return role;
  }
  throw std::invalid_argument(fmt::format("{:?} is not a valid role", name));
}

/// `site` is a Site or a FormerSite.
void write_positions(const auto& site, Json& json) {
  if (site.position) {
    json["x_m"] = site.position->x_m;
    json["y_m"] = site.position->y_m;
  }
  if (site.geo_position) {
    json["latitude"] = site.geo_position->latitude;
    json["longitude"] = site.geo_position->longitude;
  }
}

void read_positions(const Json& json, auto& site) {
  if (json.contains("x_m")) site.position = {json.at("x_m"), json.at("y_m")};
  if (json.contains("latitude")) site.geo_position = {json.at("latitude"), json.at("longitude")};
}

struct SiteList {
  std::vector<Site> sites;
  std::optional<RootPublicKey> root_key;
};

SiteList convert_sites(Json& document) {
  SiteList list{document.at("sites")};
  if (document.contains("root_key"))
    list.root_key = parse_hex_field<RootPublicKey>(document, "root_key");
  return list;
}

}  // namespace

void to_json(Json& json, const Site& site) {
  json = {{"id", site.id}, {"role", get_role_name(site.role)}, {"site", site.name}};
  write_positions(site, json);
  if (site.pump_id != kNoNode) json["pump_id"] = site.pump_id;
  if (!site.former_pump_ids.empty()) json["former_pump_ids"] = site.former_pump_ids;
  if (!site.replaced_ids.empty()) json["replaced_ids"] = site.replaced_ids;
  if (site.public_key) json["public_key"] = encode_hex(*site.public_key);
  if (!site.block.empty()) json["block"] = site.block;
  if (site.is_solar) json["solar"] = true;
  if (site.is_spare) json["spare"] = true;
  if (site.is_retired) json["retired"] = true;
  if (site.revoked_count_at_issue != 0) json["revoked_count"] = site.revoked_count_at_issue;
  for (const FormerSite& former : site.former_sites) {
    Json entry{{"id", former.device},
               {"site", former.name},
               {"moved_ms", former.moved_at.time_since_epoch().count()}};
    write_positions(former, entry);
    if (former.is_name_shared) entry["name_shared"] = true;
    json["former_sites"].push_back(std::move(entry));
  }
}

void from_json(const Json& json, Site& site) {
  site = {.id = convert_node_id(json.at("id")),
          .role = convert_role(json.at("role")),
          .name = json.at("site"),
          .block = json.value("block", ""),
          .is_solar = json.value("solar", false),
          .is_spare = json.value("spare", false),
          .revoked_count_at_issue = json.value("revoked_count", std::uint16_t{0}),
          .is_retired = json.value("retired", false)};
  read_positions(json, site);
  if (json.contains("pump_id")) site.pump_id = convert_node_id(json.at("pump_id"));
  for (const Json& id : json.value("replaced_ids", Json::array())) {
    site.replaced_ids.push_back(convert_node_id(id));
  }
  for (const Json& id : json.value("former_pump_ids", Json::array())) {
    site.former_pump_ids.push_back(convert_node_id(id));
  }
  for (const Json& former : json.value("former_sites", Json::array())) {
    const std::chrono::milliseconds moved_at{former.at("moved_ms").get<std::int64_t>()};
    site.former_sites.push_back(
        {convert_node_id(former.at("id")), former.at("site"), std::chrono::sys_days{} + moved_at});
    read_positions(former, site.former_sites.back());
    site.former_sites.back().is_name_shared = former.value("name_shared", false);
  }
  if (json.contains("public_key")) site.public_key = parse_hex_field<PublicKey>(json, "public_key");
}

Result<> save_site_list(const std::filesystem::path& path, const std::vector<Site>& sites,
                        const Json& authority_fields) {
  Json document = create_document(kSiteListFormat);
  document.update(authority_fields);
  document["sites"] = sites;
  return write_file_atomically(path, document.dump(1) + '\n');
}

Result<std::vector<Site>> load_site_list(const std::filesystem::path& path,
                                         const std::optional<RootPublicKey>& root_key) {
  FIELDMESH_TRY_ASSIGN(SiteList list, load_document(path, kSiteListFormat, convert_sites));
  if (root_key && list.root_key && list.root_key != root_key) {
    return make_input_error("{} belongs to another network", path.native());
  }
  return std::move(list.sites);
}

}  // namespace fieldmesh
