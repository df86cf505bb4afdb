#include "authority/site_records.h"

#include "authority/site_registry.h"
#include "host/site_list.h"

namespace fieldmesh {
namespace {

constexpr std::string_view kSiteListLabel = "fieldmesh site list:";

struct SiteRecords {
  /// 0 in a list of version 1, which has neither retired keys nor a MAC.
  std::uint64_t revision = 0;
  std::map<NodeId, PublicKey> retired_keys;
  std::vector<Site> sites;
  Digest mac{};
};

Secret<32> compute_records_mac(const SiteRecords& records, const AuthorityState& state) {
  const auto fields = nlohmann::ordered_json::array(
      {records.revision, encode_retired_keys(records.retired_keys), records.sites});
  return HostCrypto().compute_prf(state.file_key.value(),
                                  {to_bytes(kSiteListLabel), to_bytes(fields.dump())});
}

SiteRecords convert_site_records(nlohmann::ordered_json& document) {
  if (!document.contains("revision")) return {.sites = document.at("sites")};
  return {document.at("revision"), parse_retired_keys(document.at("retired_keys")),
          document.at("sites"), parse_hex_field<Digest>(document, "mac")};
}

/// An id never leaves the records, and keeps its role and its key.
Result<> check_devices_kept(const std::vector<Site>& known_sites, const std::vector<Site>& sites) {
  const SiteRegistry registry(sites, {});
  for (const Site& known : known_sites) {
    const Site* const site = registry.find_site(known.id);
    if (site == nullptr || site->role != known.role ||
        (site->id == known.id && site->public_key != known.public_key) ||
        !std::ranges::all_of(known.replaced_ids, [&](NodeId id) {
          return known.is_spare || registry.find_site(id) == site;
        })) {
      return make_input_error(
          "it lacks the backup's record of id {}, so it is older or belongs to another network",
          known.id);
    }
  }
  return {};
}

Result<> check_site_records(const SiteRecords& records, const AuthorityState& state) {
  if (records.revision != 0 &&
      !is_equal_constant_time(records.mac, compute_records_mac(records, state))) {
    return make_input_error("it was edited, or belongs to another network");
  }
  if (records.revision < state.site_revision) {
    return make_input_error(
        "it has revision {}, and the backup has the later revision {}; use the newest copy",
        records.revision, state.site_revision);
  }
  // A later revision may have withdrawn a replacement.
  if (state.site_revision != 0 && records.revision > state.site_revision) return {};
  return check_devices_kept(state.sites, records.sites);
}

}  // namespace

void replace_sites(AuthorityState& state, const std::vector<Site>& sites) {
  NodeIdSet installed_ids;
  for (const Site& site : sites) installed_ids.insert(site.id);
  for (const Site& site : state.sites) {
    if (site.public_key && !installed_ids.contains(site.id)) {
      state.retired_keys[site.id] = *site.public_key;
    }
  }
  if (sites != state.sites || state.site_revision == 0) ++state.site_revision;
  state.sites = sites;
}

Result<> save_site_records(const std::filesystem::path& path, const AuthorityState& state) {
  const SiteRecords records{state.site_revision, state.retired_keys, state.sites};
  return save_site_list(path, records.sites,
                        {{"root_key", encode_hex(state.root_key)},
                         {"revision", records.revision},
                         {"retired_keys", encode_retired_keys(records.retired_keys)},
                         {"revoked_ids", state.ledger.get_revoked_ids()},
                         {"mac", encode_hex(compute_records_mac(records, state))}});
}

Result<> adopt_site_records(const std::filesystem::path& path, AuthorityState& state) {
  FIELDMESH_TRY_ASSIGN(SiteRecords records,
                       load_document(path, kSiteListFormat, convert_site_records));
  FIELDMESH_TRY(add_context(path.native(), check_site_records(records, state)));
  replace_sites(state, records.sites);
  state.site_revision = records.revision;
  state.retired_keys.merge(records.retired_keys);
  for (const Site& site : state.sites) {
    for (const NodeId id : site.replaced_ids) state.ledger.merge_revocation({id});
  }
  return {};
}

}  // namespace fieldmesh
