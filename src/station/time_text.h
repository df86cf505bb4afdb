#pragma once

#include "host/time_text.h"
#include "pump/wall_clock.h"
#include "station/service_error.h"

namespace fieldmesh::station {

/// As parse_calendar_time(), but throws a ServiceError.
inline WallTime parse_time(std::string_view parameter, const std::string& text) {
  const Result<CalendarTime> time = parse_calendar_time(parameter, text);
  if (!time) throw ServiceError(kBadRequest, "{}", time.error().message);
  return *time;
}

}  // namespace fieldmesh::station
