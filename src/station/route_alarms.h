// The alarms about devices and areas that traffic does not pass. Each function returns nullopt
// unless its alarm is active.
#pragma once

#include "client/protocol.h"
#include "station/controller_table.h"

namespace fieldmesh::station {

std::optional<std::string> check_route_suspects(const std::vector<client::RouteSuspect>& suspects,
                                                const SiteIndex& sites);
/// `uptime` is that of the pump's node, which hears nobody while it is down.
std::optional<std::string> check_silent_areas(const ControllerTable& table, WallTime now,
                                              std::chrono::duration<double> uptime,
                                              const SiteIndex& sites);

}  // namespace fieldmesh::station
