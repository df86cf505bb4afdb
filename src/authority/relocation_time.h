// Dates the relocation of a controller, which decides the site of each of its readings.
#pragma once

#include "host/site.h"
#include "host/time_text.h"

namespace fieldmesh {

/// The authority's computer is offline, so nothing corrects its clock.
struct RelocationTime {
  /// The operator's --moved-at.
  std::optional<CalendarTime> stated;
  CalendarTime clock = std::chrono::floor<CalendarTime::duration>(std::chrono::system_clock::now());

  CalendarTime get_time() const { return stated.value_or(clock); }
  /// Fails if no time is stated, and `clock` was never set or is before a relocation in `sites`.
  [[nodiscard]] Result<> check_clock(const std::vector<Site>& sites) const;
  /// Gives the stated time to the relocations that a wrong clock dated in the future, unless
  /// `clock` is before that time, and so wrong itself. Returns them with their earlier times.
  std::vector<FormerSite> correct_future_times(std::vector<Site>& sites) const;
};

}  // namespace fieldmesh
