#include "daemon/farm_records.h"

#include <spdlog/spdlog.h>

#include "host/site_list.h"

namespace fieldmesh::daemon {
namespace {

FarmRecords convert_farm_records(nlohmann::ordered_json& document) {
  FarmRecords records{document.value("revoked_ids", std::set<NodeId>{})};
  for (const Site& site : document.at("sites").get<std::vector<Site>>()) {
    records.revoked_ids.insert(site.replaced_ids.begin(), site.replaced_ids.end());
    if (site.role == Role::kController && !site.is_spare)
      records.provisioned_pumps[site.id] = site.pump_id;
  }
  return records;
}

}  // namespace

FarmRecords load_farm_records(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::exists(path, error)) return {};
  Result<FarmRecords> records = load_document(path, kSiteListFormat, convert_farm_records);
  if (records) return *std::move(records);
  spdlog::warn("{}", records.error().message);
  return {};
}

}  // namespace fieldmesh::daemon
