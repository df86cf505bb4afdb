// The rules for changing an authority's sites: ids are never reused, and an id keeps its role and
// its key.
#pragma once

#include <unordered_map>

#include "authority/order_ledger.h"
#include "authority/relocation_time.h"
#include "host/roster.h"
#include "host/site_history.h"

namespace fieldmesh {

struct RosterChanges {
  /// The roster's devices, without the revoked ones.
  std::vector<NodeId> active_ids;
  std::size_t added_count = 0;
  std::size_t updated_count = 0;
  /// Updated controllers whose pump changed, and which therefore need their new identity file.
  std::vector<NodeId> reassigned_ids;
  /// Listed in the roster, but revoked.
  std::vector<NodeId> skipped_ids;
  /// Revoked controllers whose rows this roster is the first to lack.
  std::vector<NodeId> retired_ids;
  /// Controllers that continue the site of a revoked one.
  std::vector<NodeId> continued_ids;
  /// The result of RelocationTime::correct_future_times().
  std::vector<FormerSite> redated_moves;
};

struct Replacement {
  NodeId old_id{};
  NodeId new_id{};
  std::optional<PublicKey> public_key;
  /// Allows `new_id` to be a provisioned spare, whose own site is then removed.
  bool is_spare = false;
};

/// What a provisioned device was before it replaced another, so that a withdrawal can restore it.
struct SpareRecord {
  Site site;
  /// Of a pump: its own controllers.
  NodeIdSet controller_ids;
};

/// A working copy of the sites. Discard it after an error, which may leave a partial change.
class SiteRegistry {
 public:
  SiteRegistry(std::vector<Site> sites, NodeIdSet revoked_ids,
               const RelocationTime& relocation_time = {});

  const std::vector<Site>& get_sites() const { return sites_; }
  /// Returns the site where `id` is or was installed, or nullptr.
  const Site* find_site(NodeId id) const;
  /// Returns the current ids of the sites with `name`, as fold_name() compares them.
  std::vector<NodeId> find_ids_by_name(std::string_view name) const;

  /// The controllers that have left a site since the construction.
  const std::vector<NodeId>& get_relocated_ids() const { return relocated_ids_; }

  /// Adds new devices and updates known ones. An empty cell keeps the known value, and a site
  /// that the roster omits stays unchanged.
  [[nodiscard]] Result<RosterChanges> apply_roster(const Roster& roster);

  /// Returns the ids whose identity changes: `new_id`, and the controllers of a replaced pump.
  /// Repeating a replacement changes nothing. The caller revokes `old_id`.
  [[nodiscard]] Result<std::vector<NodeId>> replace_device(const Replacement& replacement);

  /// Returns nullopt unless `id` is provisioned.
  std::optional<SpareRecord> find_spare_record(NodeId id) const;

  /// Gives its site back to `old_id`, whose own key was `public_key`. The device that has replaced
  /// it gets `spare_record` back, or else becomes a spare. The caller withdraws the revocation.
  [[nodiscard]] Result<Replacement> withdraw_replacement(
      NodeId old_id, const std::optional<PublicKey>& public_key,
      const std::optional<SpareRecord>& spare_record);

  /// Sets Site::is_retired of every site, and returns the ids that were not retired before.
  std::vector<NodeId> update_retired_sites(const Roster& roster);
  [[nodiscard]] Result<> check_device_counts() const;

 private:
  /// What a controller was before it came to its site.
  enum class Origin : std::uint8_t { kNew, kSpare, kOtherSite };
  using Origins = std::map<NodeId, Origin>;

  /// Returns nullopt unless `entry` installs a controller at a site.
  std::optional<Origin> find_origin(const RosterEntry& entry) const;
  /// Gives each controller that `roster` installs the site of its name, if that site's controller
  /// is revoked and its row is gone. Returns those controllers.
  Result<Origins> continue_revoked_sites(const Roster& roster);
  Result<> continue_site(NodeId revoked_id, const RosterEntry& entry);
  /// `origins` is the result of continue_revoked_sites().
  Result<> merge_entry(const RosterEntry& entry, const Origins& origins);
  Result<> check_replacements(const Roster& roster) const;
  Result<std::optional<PublicKey>> release_spare(const Replacement& replacement);
  Result<> install_replacement(const Replacement& replacement);
  /// Puts the last replaced device back, and returns a site with the one that had replaced it.
  static Site remove_last_device(Site& site);
  Result<> record_relocation(Site& site);
  bool is_name_shared(const Site& site) const;
  /// Keeps each entry of `former_sites` with the site that it meant in `previous_sites`.
  void update_former_sites(const std::vector<Site>& previous_sites);
  void rebuild_indices();

  std::vector<Site> sites_;
  NodeIdSet revoked_ids_;
  RelocationTime relocation_time_;
  std::vector<NodeId> relocated_ids_;
  std::unordered_map<NodeId, std::size_t> site_indices_;
  std::unordered_map<std::wstring, std::vector<NodeId>> ids_by_name_;
};

}  // namespace fieldmesh
