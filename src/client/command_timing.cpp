#include "client/command_timing.h"

#include <algorithm>

namespace fieldmesh::client {

void add_wait_time(const TimeBounds& issued, const TimeBounds& accepted, Json& request) {
  const Json& method = request.at("method");
  if (method != "valve_open" && method != "valve_close" && method != "valve_cancel") return;
  // An error must date a close too late, and another command too early. Without a delay, that would
  // refuse an open that was sent directly after the reply to a close.
  const auto max_wait = accepted.latest - issued.earliest;
  const bool is_delayed = method != "valve_close" && max_wait >= kMinCommandDelay;
  const auto wait = std::chrono::floor<std::chrono::milliseconds>(
      is_delayed ? max_wait : accepted.earliest - issued.latest);
  request["waited_ms"] = std::max<std::int64_t>(wait.count(), 0);
}

}  // namespace fieldmesh::client
