#include "client/command_timing.h"

#include <algorithm>

#include "host/host_boot.h"

namespace fieldmesh::client {

TimeBounds bound_accept_time(std::chrono::steady_clock::time_point started_at,
                             const Greeting& greeting) {
  const auto now = std::chrono::steady_clock::now();
  const HostTime& accepted = greeting.accepted_at;
  // A time namespace shifts the clock within one boot of the host.
  if (accepted.host_boot == BootId{get_host_boot_id()} && started_at <= accepted.time &&
      accepted.time <= now) {
    return {accepted.time, accepted.time};
  }
  return {started_at, now};
}

void add_wait_time(const TimeBounds& issued, const TimeBounds& accepted, Json& request) {
  const std::string method = request.at("method");  // An insertion invalidates a reference.
  if (method != "valve_open" && method != "valve_close" && method != "valve_cancel") return;
  using std::chrono::milliseconds;
  const auto max_wait = std::chrono::ceil<milliseconds>(accepted.latest - issued.earliest);
  const auto min_wait = std::chrono::floor<milliseconds>(accepted.earliest - issued.latest);
  request["waited_ms"] = std::max(max_wait, {}).count();
  request["min_waited_ms"] = std::max(min_wait, {}).count();
}

}  // namespace fieldmesh::client
