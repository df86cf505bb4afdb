#pragma once

#include "client/protocol_json.h"
#include "host/signed_update.h"

namespace fieldmesh::client {

/// Returns the `firmware_stage` requests that hand over all of `update`, in order.
std::vector<Json> build_stage_requests(const SignedUpdate& update);

}  // namespace fieldmesh::client
