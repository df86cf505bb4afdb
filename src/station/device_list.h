// Names devices in the messages of alarms.
#pragma once

#include "station/site_index.h"

namespace fieldmesh::station {

/// Returns text such as `17 "Long Acre"`, or only the id if the device's site has no name.
std::string format_device(NodeId id, const SiteIndex& sites);
/// Lists the first few.
std::string format_device_list(const std::vector<NodeId>& ids, const SiteIndex& sites);

}  // namespace fieldmesh::station
