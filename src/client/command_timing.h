// Dates a valve command for the pump, whose monotonic clock a client cannot read.
#pragma once

#include <chrono>

#include "client/protocol_json.h"

namespace fieldmesh::client {

/// A shorter wait neither counts towards an expiry nor lets one open supersede another.
inline constexpr std::chrono::seconds kMinCommandDelay{1};

/// The bounds of a time on this host's monotonic clock.
struct TimeBounds {
  std::chrono::steady_clock::time_point earliest;
  std::chrono::steady_clock::time_point latest;
};

/// Sets `waited_ms` if `request` is an open, a close or a cancel, and `min_waited_ms` for a cancel.
/// `issued` bounds when the user sent it, and `accepted` when the node accepted the connection that
/// will carry it. `is_delayed` reports a stall, even one shorter than `kMinCommandDelay`.
void add_wait_time(const TimeBounds& issued, const TimeBounds& accepted, Json& request,
                   bool is_delayed = false);

}  // namespace fieldmesh::client
