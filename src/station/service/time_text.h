// Times in the notation of RFC 3339.
#pragma once

#include <string>

#include "pump/wall_clock.h"

namespace fieldmesh::station {

/// Returns, for example, 2027-01-08T06:00:00.000Z.
std::string format_time(WallTime time);

/// Also accepts a bare date, which means midnight UTC. Throws a ServiceError that names
/// `parameter`.
WallTime parse_time(std::string_view parameter, const std::string& text);

}  // namespace fieldmesh::station
