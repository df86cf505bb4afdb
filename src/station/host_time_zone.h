#pragma once

#include <optional>
#include <string>

namespace fieldmesh::station {

/// Returns the IANA name of the time zone that the C library uses: that of the variable TZ, or else
/// of /etc/localtime. Returns nullopt if `tzdata` has no name for it.
std::optional<std::string> find_host_time_zone();

}  // namespace fieldmesh::station
