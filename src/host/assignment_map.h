// An assignment table (core/epoch/assignment.h) in a host's memory.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "core/epoch/stored_order.h"

namespace fieldmesh {

/// Maps a controller, or a pump for all of its controllers, to a pump.
using AssignmentMap = std::map<NodeId, NodeId>;

NodeId resolve_pump(const AssignmentMap& table, NodeId controller, NodeId provisioned_pump);

/// Returns OrderContents::table_words.
std::vector<std::uint32_t> encode_table_words(const AssignmentMap& table);
AssignmentMap read_assignments(const StoredOrder& order);

/// The JSON form is an array of {"id", "pump"}.
nlohmann::ordered_json encode_assignments(const AssignmentMap& table);
/// Throws on invalid input.
AssignmentMap parse_assignments(const nlohmann::ordered_json& json);

}  // namespace fieldmesh
