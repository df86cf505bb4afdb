#pragma once

#include "daemon/node_role.h"
#include "pump/pump_node.h"
#include "pump_store/sqlite_pump_store.h"

namespace fieldmesh::daemon {

/// A pump's methods `config_show` and `config_set`.
Json show_settings(PumpNode& node, Request& request);
Json change_settings(NodeId pump_id, PumpNode& node, const SqlitePumpStore& store,
                     Request& request);

}  // namespace fieldmesh::daemon
