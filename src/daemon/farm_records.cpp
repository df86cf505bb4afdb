#include "daemon/farm_records.h"

#include <spdlog/spdlog.h>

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
    if (site.role == Role::kPump) records.pump_ids.insert(site.id);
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
  if (!pending_contents_.valid()) {
    const FileVersion version = read_file_version(path_);
    if (std::exchange(version_, version) == version) return {};
    // With both policies, the call is deferred only if no thread can be created.
    const auto policy =
        version.is_large() ? std::launch::async | std::launch::deferred : std::launch::deferred;
    pending_contents_ = std::async(policy, [path = path_, root_key = root_key_] {
      return Contents{compute_revision(path), load_farm_records(path, root_key)};
    });
  }
  if (pending_contents_.wait_for(0s) == std::future_status::timeout) return {};
  Contents contents = pending_contents_.get();
  revision_ = contents.revision;
  return std::move(contents.records);
}

std::optional<Bytes<4>> SiteListWatcher::compute_revision(const std::filesystem::path& path) {
  const Result<std::string> text = read_file(path);
  if (!text) return std::nullopt;
  return take_prefix<Bytes<4>>(HostCrypto().compute_hash({to_bytes(*text)}));
}

}  // namespace fieldmesh::daemon
