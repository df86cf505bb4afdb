#include "authority/relocation_time.h"

#include "pump/wall_clock.h"

namespace fieldmesh {

Result<> RelocationTime::check_clock(const std::vector<Site>& sites) const {
  if (stated) return {};
  CalendarTime earliest = kEarliestValidWallTime;
  for (const Site& site : sites) {
    for (const FormerSite& former : site.former_sites) {
      earliest = std::max(earliest, former.moved_at);
    }
  }
  if (clock >= earliest) return {};
  return make_input_error(
      "a controller changes its site, but this computer's clock reads {}, which is before {}; "
      "set the clock, or give the time of the change with --moved-at",
      format_time(clock), format_time(earliest));
}

std::vector<FormerSite> RelocationTime::correct_future_times(std::vector<Site>& sites) const {
  std::vector<FormerSite> corrected;
  if (!stated || clock < std::max<CalendarTime>(*stated, kEarliestValidWallTime)) return corrected;
  for (Site& site : sites) {
    for (FormerSite& former : site.former_sites) {
      if (former.moved_at <= clock) continue;
      corrected.push_back(former);
      former.moved_at = *stated;
    }
  }
  return corrected;
}

}  // namespace fieldmesh
