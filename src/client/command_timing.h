// Dates a valve command for the pump, which may be on another host.
#pragma once

#include <chrono>

#include "client/protocol_json.h"

namespace fieldmesh::client {

/// The bounds of a time on this host's monotonic clock.
struct TimeBounds {
  std::chrono::steady_clock::time_point earliest;
  std::chrono::steady_clock::time_point latest;
};

/// Returns when the node accepted the connection that was started at `started_at` and has just
/// delivered `greeting`. The time is exact if the node shares this process's clock.
TimeBounds bound_accept_time(std::chrono::steady_clock::time_point started_at,
                             const Greeting& greeting);

/// Sets `waited_ms` and `min_waited_ms` if `request` is an open, a close or a cancel. `issued`
/// bounds when the user sent it, and `accepted` when the node accepted the connection that will
/// carry it.
void add_wait_time(const TimeBounds& issued, const TimeBounds& accepted, Json& request);

}  // namespace fieldmesh::client
