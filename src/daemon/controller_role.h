#pragma once

#include "daemon/node_role.h"

namespace fieldmesh::daemon {

[[nodiscard]] Result<std::unique_ptr<NodeRole>> create_controller_role(const RoleContext& context,
                                                                       bool is_solar);

}  // namespace fieldmesh::daemon
