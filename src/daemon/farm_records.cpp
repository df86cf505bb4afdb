#include "daemon/farm_records.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "host/site_list.h"

namespace fieldmesh::daemon {
namespace {

struct ListedRecords {
  FarmRecords records;
  /// In hex. Empty in a list of version 1.
  std::string root_key;
};

ListedRecords convert_farm_records(nlohmann::ordered_json& document) {
  FarmRecords records{document.value("revoked_ids", std::set<NodeId>{})};
  for (const Site& site : document.at("sites").get<std::vector<Site>>()) {
    records.revoked_ids.insert(site.replaced_ids.begin(), site.replaced_ids.end());
    if (site.is_spare) records.spare_ids.insert(site.id);
    if (site.role != Role::kController || site.is_spare) continue;
    records.provisioned_pumps[site.id] = site.pump_id;
    for (const NodeId id : site.replaced_ids) records.provisioned_pumps[id] = site.pump_id;
  }
  return {std::move(records), document.value("root_key", "")};
}

}  // namespace

FarmRecords load_farm_records(const std::filesystem::path& path, const RootPublicKey& root_key) {
  if (std::error_code error; !std::filesystem::exists(path, error)) return {};
  Result<ListedRecords> list = load_document(path, kSiteListFormat, convert_farm_records);
  if (list && !list->root_key.empty() && list->root_key != encode_hex(root_key))
    list = make_input_error("{} belongs to another network", path.native());
  if (list) return std::move(list->records);
  spdlog::warn("{}", list.error().message);
  return {};
}

FarmRecords SiteListWatcher::load_changed_records() {
  const FileVersion version = read_version();
  if (std::exchange(version_, version) == version) return {};
  return load_farm_records(path_, root_key_);
}

SiteListWatcher::FileVersion SiteListWatcher::read_version() const {
  struct stat file {};
  if (::stat(path_.c_str(), &file) != 0) return {};
  return {static_cast<std::int64_t>(file.st_ino), file.st_size, file.st_ctim.tv_sec,
          file.st_ctim.tv_nsec};
}

}  // namespace fieldmesh::daemon
