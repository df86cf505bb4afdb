// Times in the notation of RFC 3339.
#pragma once

#include <chrono>
#include <string>

#include "host/result.h"

namespace fieldmesh {

using CalendarTime = std::chrono::sys_time<std::chrono::milliseconds>;

/// Returns, for example, 2027-01-08T06:00:00.000Z.
std::string format_time(CalendarTime time);

/// Also accepts a bare date, which means midnight UTC. An error names `parameter`.
[[nodiscard]] Result<CalendarTime> parse_calendar_time(std::string_view parameter,
                                                       const std::string& text);

}  // namespace fieldmesh
