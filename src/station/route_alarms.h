// The alarms about devices and areas that traffic does not pass. Each function returns nullopt
// unless its alarm is active.
#pragma once

#include "client/protocol.h"
#include "station/controller_table.h"

namespace fieldmesh::station {

/// Three contacts in a row are missing.
inline constexpr auto kAreaSilence = 3 * kMaxReadingIntervalWithoutKeepalive;

std::vector<NodeId> list_suspect_ids(const std::vector<client::RouteSuspect>& suspects);
std::optional<std::string> check_route_suspects(const std::vector<client::RouteSuspect>& suspects,
                                                const SiteIndex& sites);
/// The result proves nothing unless the node has stored every contact for kAreaSilence.
std::optional<std::string> check_silent_areas(const ControllerTable& table, WallTime now,
                                              const SiteIndex& sites);

}  // namespace fieldmesh::station
