// A reading of the monotonic clock that a later process of the host can interpret.
#pragma once

#include <chrono>

#include "station/service_error.h"

namespace fieldmesh::station {

using SteadyTime = std::chrono::steady_clock::time_point;

Json encode_saved_instant(SteadyTime instant);
/// After a restart of the host, only the wall clock gives the age, which is at least the host's
/// uptime. Throws Json::exception if `json` is malformed.
SteadyTime decode_saved_instant(const Json& json);

}  // namespace fieldmesh::station
