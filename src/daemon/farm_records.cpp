#include "daemon/farm_records.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "crypto/host_crypto.h"
#include "host/file.h"
#include "host/site_list.h"

namespace fieldmesh::daemon {
namespace {

FarmRecords convert_farm_records(const SiteList& list) {
  FarmRecords records{.revoked_ids = {list.revoked_ids.begin(), list.revoked_ids.end()}};
  for (const Site& site : list.sites) {
    records.revoked_ids.insert(site.replaced_ids.begin(), site.replaced_ids.end());
    if (site.is_spare) records.spare_ids.insert(site.id);
    if (site.role != Role::kController || site.is_spare) continue;
    records.provisioned_pumps[site.id] = site.pump_id;
    for (const NodeId id : site.replaced_ids) records.provisioned_pumps[id] = site.pump_id;
  }
  return records;
}

}  // namespace

FarmRecords load_farm_records(const std::filesystem::path& path, const RootPublicKey& root_key) {
  if (std::error_code error; !std::filesystem::exists(path, error)) return {};
  const Result<SiteList> list = load_site_document(path, root_key);
  if (list) return convert_farm_records(*list);
  spdlog::warn("{}", list.error().message);
  return {};
}

FarmRecords SiteListWatcher::load_changed_records() {
  const FileVersion version = read_version();
  if (std::exchange(version_, version) == version) return {};
  revision_ = compute_revision();
  return load_farm_records(path_, root_key_);
}

std::optional<Bytes<4>> SiteListWatcher::compute_revision() const {
  const Result<std::string> text = read_file(path_);
  if (!text) return std::nullopt;
  return take_prefix<Bytes<4>>(HostCrypto().compute_hash({to_bytes(*text)}));
}

SiteListWatcher::FileVersion SiteListWatcher::read_version() const {
  struct stat file {};
  if (::stat(path_.c_str(), &file) != 0) return {};
  return {static_cast<std::int64_t>(file.st_ino), file.st_size, file.st_ctim.tv_sec,
          file.st_ctim.tv_nsec};
}

}  // namespace fieldmesh::daemon
