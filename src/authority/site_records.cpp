#include "authority/site_records.h"

#include <utility>

#include "authority/assignment_rules.h"
#include "host/site_list.h"

namespace fieldmesh {
namespace {

constexpr std::string_view kSiteListLabel = "fieldmesh site list:";
constexpr std::string_view kRevokedIdsLabel = "fieldmesh site list revoked ids:";

struct SiteRecords {
  /// 0 in a list of version 1, which has neither retired keys nor a MAC.
  std::uint64_t revision = 0;
  std::map<NodeId, PublicKey> retired_keys;
  std::vector<Site> sites;
  std::map<NodeId, SpareRecord> spare_records;
  Digest mac{};
  /// Only these are authenticated by `revoked_ids_mac`, which earlier programs did not write.
  NodeIdSet revoked_ids;
  std::optional<Digest> revoked_ids_mac;
  int version = kSiteListFormat.version;
};

Secret<32> compute_records_mac(const SiteRecords& records, const AuthorityState& state) {
  const auto fields =
      nlohmann::ordered_json::array({records.revision, encode_retired_keys(records.retired_keys),
                                     records.sites, encode_spare_records(records.spare_records)});
  return HostCrypto().compute_prf(state.file_key.value(),
                                  {to_bytes(kSiteListLabel), to_bytes(fields.dump())});
}

Secret<32> compute_revoked_ids_mac(const NodeIdSet& ids, const Digest& records_mac,
                                   const AuthorityState& state) {
  return HostCrypto().compute_prf(
      state.file_key.value(),
      {to_bytes(kRevokedIdsLabel), records_mac, to_bytes(nlohmann::ordered_json(ids).dump())});
}

SiteRecords convert_site_records(nlohmann::ordered_json& document) {
  if (!document.contains("revision"))
    return {.sites = document.at("sites"), .version = document.at("version")};
  SiteRecords records{document.at("revision"), parse_retired_keys(document.at("retired_keys")),
                      document.at("sites"), parse_spare_records(document.at("spare_records")),
                      parse_hex_field<Digest>(document, "mac")};
  if (document.contains("revoked_ids_mac")) {
    records.revoked_ids = document.at("revoked_ids").get<NodeIdSet>();
    records.revoked_ids_mac = parse_hex_field<Digest>(document, "revoked_ids_mac");
  }
  return records;
}

std::pair<std::string, std::uint64_t> convert_site_revision(nlohmann::ordered_json& document) {
  return {document.at("root_key"), document.at("revision")};
}

/// An id never leaves the records, and keeps its role and its key.
Result<> check_devices_kept(const std::vector<Site>& known_sites, const std::vector<Site>& sites) {
  const SiteRegistry registry(sites, {});
  for (const Site& known : known_sites) {
    const Site* const site = registry.find_site(known.id);
    if (site == nullptr || site->role != known.role ||
        (site->id == known.id && site->public_key != known.public_key) ||
        (!known.is_spare && site->former_sites.size() < known.former_sites.size()) ||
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

/// Counts the records that no later list lacks.
std::size_t count_permanent_records(const std::vector<Site>& sites) {
  std::size_t count = 0;
  for (const Site& site : sites)
    count += 1 + 2 * site.replaced_ids.size() + site.former_sites.size();
  return count;
}

/// Without revisions, only an added device, replacement or change of site shows which list is
/// newer.
Result<> check_order_known(const std::vector<Site>& known_sites, const std::vector<Site>& sites) {
  if (count_permanent_records(sites) > count_permanent_records(known_sites)) return {};
  const SiteRegistry registry(sites, {});
  for (const Site& known : known_sites) {
    if (*registry.find_site(known.id) == known) continue;
    return make_input_error(
        "its record of id {} differs from the backup's, and neither file says which is newer. It "
        "adds no device, so replace --sites with --assume-current, and then provision the current "
        "spreadsheet",
        known.id);
  }
  return {};
}

struct Withdrawal {
  Replacement replacement;
  Role role{};
};

/// Returns the replacements of `state` that `records` has withdrawn, each site's newest first.
std::vector<Withdrawal> find_withdrawals(const SiteRecords& records, const AuthorityState& state) {
  const SiteRegistry registry(records.sites, {});
  std::vector<Withdrawal> withdrawals;
  for (const Site& known : state.sites) {
    NodeId new_id = known.id;
    for (std::size_t count = known.replaced_ids.size(); count > 0; --count) {
      const NodeId old_id = known.replaced_ids[count - 1];
      const Site* const site = registry.find_site(new_id);
      if (site == nullptr || site == registry.find_site(old_id)) break;
      // An id that was replaced in storage also gets its site back when its successor is installed.
      const bool may_be_revoked = !records.revoked_ids_mac || records.revoked_ids.contains(old_id);
      if (known.is_spare && !site->replaced_ids.empty() && may_be_revoked) break;
      withdrawals.push_back({{old_id, new_id}, known.role});
      new_id = old_id;
    }
  }
  return withdrawals;
}

/// Repeats in the ledger each withdrawal of a replacement that `records` shows.
Result<> adopt_withdrawals(const SiteRecords& records, AuthorityState& state) {
  std::vector<Withdrawal> withdrawals = find_withdrawals(records, state);
  for (auto next = withdrawals.begin(); next != withdrawals.end();) {
    // Only the newest table can be withdrawn, and the sites are in another order.
    Result<> result = withdraw_succession(state.ledger, next->replacement, next->role);
    if (!result) {
      // The site's earlier replacements, which follow this one, must wait for it.
      next =
          std::adjacent_find(next, withdrawals.end(), [](const auto& later, const auto& earlier) {
            return later.replacement.old_id != earlier.replacement.new_id;
          });
      if (next == withdrawals.end()) return result;
      ++next;
      continue;
    }
    const NodeId old_id = next->replacement.old_id;
    if (state.revoked_by_replacement.erase(old_id) != 0)
      FIELDMESH_TRY(state.ledger.withdraw_revocation(old_id));
    state.retired_keys.erase(old_id);
    withdrawals.erase(next);
    next = withdrawals.begin();
  }
  return {};
}

Result<> check_site_records(const SiteRecords& records, const AuthorityState& state) {
  if ((records.revision != 0 &&
       !is_equal_constant_time(records.mac, compute_records_mac(records, state))) ||
      (records.revoked_ids_mac &&
       !is_equal_constant_time(*records.revoked_ids_mac,
                               compute_revoked_ids_mac(records.revoked_ids, records.mac, state)))) {
    return make_input_error("it was edited, or belongs to another network");
  }
  if (records.revision < state.site_revision) {
    return make_input_error(
        "it has revision {}, and the backup has the later revision {}; use the newest copy",
        records.revision, state.site_revision);
  }
  if (records.revision == 0 && (records.version != 1 || state.has_only_authenticated_lists)) {
    return make_input_error("it has no revision, so it was edited or belongs to another network");
  }
  // A later revision may have withdrawn a replacement.
  if (state.site_revision != 0 && records.revision > state.site_revision) return {};
  FIELDMESH_TRY(check_devices_kept(state.sites, records.sites));
  return records.revision == 0 ? check_order_known(state.sites, records.sites) : Result<>();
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

std::vector<const Site*> list_assigned_controllers(const std::vector<Site>& previous_sites,
                                                   const std::vector<Site>& sites) {
  const SiteRegistry previous(previous_sites, {});
  const SiteRegistry current(sites, {});
  std::vector<const Site*> controllers;
  for (const Site& site : sites) {
    const Site* const known = previous.find_site(site.id);
    if (site.role == Role::kController &&
        (known == nullptr || known->replaced_ids != site.replaced_ids ||
         current.find_site(known->pump_id) != current.find_site(site.pump_id)))
      controllers.push_back(&site);
  }
  return controllers;
}

void prepare_site_list(AuthorityState& state) {
  // The previous list may still name these ids as revoked.
  if (!std::exchange(state.withdrawn_ids, {}).empty()) ++state.site_revision;
}

Result<> save_site_records(const std::filesystem::path& path, const AuthorityState& state) {
  const SiteRecords records{state.site_revision, state.retired_keys, state.sites,
                            state.spare_records};
  const Digest mac = compute_records_mac(records, state);
  const NodeIdSet& revoked_ids = state.ledger.get_revoked_ids();
  return save_site_list(
      path, records.sites,
      {{"root_key", encode_hex(state.root_key)},
       {"revision", records.revision},
       {"retired_keys", encode_retired_keys(records.retired_keys)},
       {"spare_records", encode_spare_records(records.spare_records)},
       {"revoked_ids", revoked_ids},
       {"revoked_ids_mac", encode_hex(compute_revoked_ids_mac(revoked_ids, mac, state))},
       {"mac", encode_hex(mac)}});
}

bool is_newer_site_list(const std::filesystem::path& path, const AuthorityState& state) {
  const auto list = load_document(path, kSiteListFormat, convert_site_revision);
  return list && list->first == encode_hex(state.root_key) && list->second > state.site_revision;
}

bool can_replace_site_list(const std::filesystem::path& path, const AuthorityState& state) {
  const auto list = load_document(path, kSiteListFormat, convert_site_revision);
  return list && list->first == encode_hex(state.root_key) && list->second <= state.site_revision;
}

bool has_withdrawn_id(const std::filesystem::path& path, const AuthorityState& state) {
  const Result<SiteList> list = load_site_document(path, state.root_key);
  return list && std::ranges::any_of(list->revoked_ids,
                                     [&](NodeId id) { return state.withdrawn_ids.contains(id); });
}

Result<> adopt_site_records(const std::filesystem::path& path, AuthorityState& state) {
  FIELDMESH_TRY_ASSIGN(SiteRecords records,
                       load_document(path, kSiteListFormat, convert_site_records));
  FIELDMESH_TRY(add_context(path.native(), check_site_records(records, state)));
  if (records.revision > state.site_revision) {
    state.withdrawn_ids.clear();
    state.revoked_ids_at_issue.clear();  // The list may have newer counts.
  }
  FIELDMESH_TRY(adopt_withdrawals(records, state));
  // The list does not say whether such a controller was issued before or after its pump's
  // successor.
  const SiteRegistry registry(records.sites, {});
  for (const Site* const site : list_assigned_controllers(state.sites, records.sites)) {
    state.issued_pump_ids.erase(site->id);
    const Site* const pump = registry.find_site(site->pump_id);
    if (pump != nullptr && !pump->replaced_ids.empty())
      state.successor_controller_ids.insert(site->id);
  }
  replace_sites(state, records.sites);
  state.spare_records = std::move(records.spare_records);
  state.site_revision = records.revision;
  state.retired_keys.merge(records.retired_keys);
  for (const Site& site : state.sites) {
    for (const NodeId id : site.replaced_ids) state.ledger.merge_revocation({id});
  }
  for (const NodeId id : records.revoked_ids) {
    if (state.ledger.get_revoked_ids().contains(id) || state.withdrawn_ids.contains(id)) continue;
    state.ledger.merge_revocation({id});
  }
  return {};
}

}  // namespace fieldmesh
