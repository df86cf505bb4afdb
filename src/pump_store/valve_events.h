// The table `valve_events`, which has the latest ValveEvent of each controller and kind.
#pragma once

#include "pump/valve_event.h"
#include "pump_store/database.h"

namespace fieldmesh {

/// `now` is the current wall time.
HostClocks read_host_clocks(WallTime now);

/// Has no effect if a later one of the same boot is stored.
void write_valve_event(Database& database, const ValveEvent& event);
std::vector<ValveEvent> load_valve_events(const Database& database);

}  // namespace fieldmesh
