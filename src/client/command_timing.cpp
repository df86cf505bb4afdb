#include "client/command_timing.h"

#include <algorithm>

namespace fieldmesh::client {

void add_wait_time(const TimeBounds& issued, const TimeBounds& accepted, Json& request,
                   bool is_delayed) {
  const std::string method = request.at("method");  // An insertion invalidates a reference.
  if (method != "valve_open" && method != "valve_close" && method != "valve_cancel") return;
  const auto count_milliseconds = [](std::chrono::steady_clock::duration wait) {
    return std::max<std::int64_t>(std::chrono::floor<std::chrono::milliseconds>(wait).count(), 0);
  };
  const auto min_wait = accepted.earliest - issued.latest;
  const auto max_wait = accepted.latest - issued.earliest;
  // An error must date a close too late, and another command too early. Without a delay, that would
  // refuse an open that was sent directly after the reply to a close.
  const bool uses_max_wait =
      method != "valve_close" && (is_delayed || max_wait >= kMinCommandDelay);
  request["waited_ms"] = count_milliseconds(uses_max_wait ? max_wait : min_wait);
  if (method == "valve_cancel") request["min_waited_ms"] = count_milliseconds(min_wait);
}

}  // namespace fieldmesh::client
