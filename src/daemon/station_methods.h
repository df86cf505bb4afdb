// The local socket methods that fieldmesh-station needs besides read access to the database.
#pragma once

#include "core/epoch/revocation_log.h"
#include "daemon/request.h"
#include "station/sqlite_pump_store.h"

namespace fieldmesh::daemon {

Json list_revocations(const RevocationLog& log, const Request& request);
Json prune_inbox(station::SqlitePumpStore& store, Request& request);

}  // namespace fieldmesh::daemon
