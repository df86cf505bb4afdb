// The authority's device records in the site list. Every station has a copy of that list, so it
// outlives the authority's computer. It is authenticated, because a stolen pump has one too.
#pragma once

#include "authority/authority_store.h"

namespace fieldmesh {

/// Replaces the sites of `state`, and keeps the keys of the devices that `sites` has replaced.
void replace_sites(AuthorityState& state, const std::vector<Site>& sites);

/// Returns the controllers of `sites` that are new since `previous_sites`, or have another site or
/// pump. The replacement of a pump does not count, because its controllers keep their identities.
std::vector<const Site*> list_assigned_controllers(const std::vector<Site>& previous_sites,
                                                   const std::vector<Site>& sites);

/// Call it before saving `state`, if save_site_records() follows.
void prepare_site_list(AuthorityState& state);

/// Writes the site list of the unlocked `state`.
[[nodiscard]] Result<> save_site_records(const std::filesystem::path& path,
                                         const AuthorityState& state);

/// Returns true if `path` is a site list of this network with a later revision than `state`.
bool is_newer_site_list(const std::filesystem::path& path, const AuthorityState& state);

/// Returns true if `path` is a site list of this network with no later revision than `state`.
bool can_replace_site_list(const std::filesystem::path& path, const AuthorityState& state);

/// Takes over the records of the site list at `path`. Fails if it was edited, belongs to another
/// network or is older than the unlocked `state`. Discard `state` after an error.
[[nodiscard]] Result<> adopt_site_records(const std::filesystem::path& path, AuthorityState& state);

/// True if the list at `path` revokes one of AuthorityState::withdrawn_ids.
bool has_withdrawn_id(const std::filesystem::path& path, const AuthorityState& state);

}  // namespace fieldmesh
