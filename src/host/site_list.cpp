#include "host/site_list.h"

#include <fmt/chrono.h>

#include "host/json_view.h"

namespace fieldmesh {
namespace {

using Json = nlohmann::ordered_json;

NodeId convert_node_id(const auto& json) {
  const std::int64_t id = json.is_number_unsigned() ? json.template get<std::int64_t>() : 0;
  if (id > 0 && id <= kMaxNodeId) return static_cast<NodeId>(id);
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

// The readers take a Json, as in the authority's file, or a JsonView.

Json list_elements(const Json& json, const char* key) { return json.value(key, Json::array()); }
std::vector<JsonView> list_elements(JsonView json, const char* key) {
  return json.contains(key) ? json.at(key).list_elements() : std::vector<JsonView>{};
}

template <typename T>
T read_field(const auto& json, const char* key) {
  return json.at(key).template get<T>();
}

std::vector<NodeId> read_node_ids(const auto& json, const char* key) {
  std::vector<NodeId> ids;
  for (const auto& id : list_elements(json, key)) ids.push_back(convert_node_id(id));
  return ids;
}

void read_positions(const auto& json, auto& site) {
  if (json.contains("x_m"))
    site.position = {read_field<double>(json, "x_m"), read_field<double>(json, "y_m")};
  if (json.contains("latitude")) {
    site.geo_position = {read_field<double>(json, "latitude"),
                         read_field<double>(json, "longitude")};
  }
}

Site read_site(const auto& json) {
  Site site{.id = convert_node_id(json.at("id")),
            .role = convert_role(read_field<std::string>(json, "role")),
            .name = read_field<std::string>(json, "site"),
            .replaced_ids = read_node_ids(json, "replaced_ids"),
            .block = json.value("block", std::string()),
            .is_solar = json.value("solar", false),
            .is_spare = json.value("spare", false),
            .revoked_count_at_issue = json.value("revoked_count", std::uint16_t{0}),
            .former_pump_ids = read_node_ids(json, "former_pump_ids"),
            .is_retired = json.value("retired", false),
            .standby_ids = read_node_ids(json, "standby_ids"),
            .is_out_of_service = json.value("out_of_service", false)};
  read_positions(json, site);
  if (json.contains("pump_id")) site.pump_id = convert_node_id(json.at("pump_id"));
  for (const auto& former : list_elements(json, "former_sites")) {
    const std::chrono::milliseconds moved_at{read_field<std::int64_t>(former, "moved_ms")};
    site.former_sites.push_back({convert_node_id(former.at("id")),
                                 read_field<std::string>(former, "site"),
                                 std::chrono::sys_days{} + moved_at});
    read_positions(former, site.former_sites.back());
    site.former_sites.back().is_name_shared = former.value("name_shared", false);
  }
  if (json.contains("public_key")) site.public_key = parse_hex_field<PublicKey>(json, "public_key");
  return site;
}

SiteList convert_site_list(JsonView document) {
  const std::vector<JsonView> sites = document.at("sites").list_elements();
  SiteList list{.revoked_ids = read_node_ids(document, "revoked_ids")};
  list.sites.reserve(sites.size());
  for (const JsonView site : sites) list.sites.push_back(read_site(site));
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
  if (!site.standby_ids.empty()) json["standby_ids"] = site.standby_ids;
  if (!site.replaced_ids.empty()) json["replaced_ids"] = site.replaced_ids;
  if (site.public_key) json["public_key"] = encode_hex(*site.public_key);
  if (!site.block.empty()) json["block"] = site.block;
  if (site.is_solar) json["solar"] = true;
  if (site.is_spare) json["spare"] = true;
  if (site.is_out_of_service) json["out_of_service"] = true;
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

void from_json(const Json& json, Site& site) { site = read_site(json); }

Result<> save_site_list(const std::filesystem::path& path, const std::vector<Site>& sites,
                        const Json& authority_fields) {
  Json document = create_document(kSiteListFormat);
  // A date without a time, so that a repeated command writes the same file.
  document["written_on"] = fmt::format("{:%F}", fmt::gmtime(std::chrono::system_clock::now()));
  document.update(authority_fields);
  document["sites"] = sites;
  return write_file_atomically(path, document.dump(1) + '\n');
}

Result<SiteList> load_site_document(const std::filesystem::path& path,
                                    const std::optional<RootPublicKey>& root_key) {
  simdjson::dom::parser parser;
  const auto parse_text = [&parser](std::string_view text) {
    // An editor may have added a byte order mark.
    if (text.starts_with("\uFEFF")) text.remove_prefix(sizeof("\uFEFF") - 1);
    return JsonView(parser.parse(text.data(), text.size()));
  };
  Result<SiteList> list =
      load_document<SiteList>(path, kSiteListFormat, parse_text, convert_site_list);
  if (list && root_key && list->root_key && list->root_key != root_key)
    return make_input_error("{} belongs to another network", path.native());
  return list;
}

Result<std::vector<Site>> load_site_list(const std::filesystem::path& path,
                                         const std::optional<RootPublicKey>& root_key) {
  FIELDMESH_TRY_ASSIGN(SiteList list, load_site_document(path, root_key));
  return std::move(list.sites);
}

}  // namespace fieldmesh
