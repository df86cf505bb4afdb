// The standbys of each pump (core/epoch/standbys.h) in a host's memory.
#pragma once

#include <set>

#include "core/identity/identity.h"
#include "host/assignment_map.h"
#include "host/site.h"

namespace fieldmesh {

/// Each value has at most kMaxStandbyCount ids. An empty one turns failover off for that pump.
using StandbyMap = std::map<NodeId, std::vector<NodeId>>;

/// Gives each pump of `positions` its nearest others. Ties, and pumps without a position, go by the
/// distance between the ids.
StandbyMap choose_standbys(const std::map<NodeId, std::optional<SitePosition>>& positions);

/// Chooses among the pumps of `sites` that are installed and not in `revoked_ids`.
StandbyMap choose_standbys(const std::vector<Site>& sites, const std::set<NodeId>& revoked_ids);
/// Takes at most kMaxStandbyCount of `ids`.
Standbys to_standbys(std::span<const NodeId> ids);

/// Returns OrderContents::table_words.
std::vector<std::uint32_t> encode_table_words(const AssignmentMap& table,
                                              const StandbyMap& standbys);
StandbyMap read_standbys(const StoredOrder& order);

/// The JSON form is an array of {"pump", "standbys"}.
nlohmann::ordered_json encode_standbys(const StandbyMap& standbys);
/// Throws on invalid input.
StandbyMap parse_standbys(const nlohmann::ordered_json& json);

}  // namespace fieldmesh
