#pragma once

#include "daemon/node_role.h"

namespace fieldmesh::daemon {

[[nodiscard]] Result<std::unique_ptr<NodeRole>> create_pump_role(
    const RoleContext& context, const std::filesystem::path& site_list_path);

}  // namespace fieldmesh::daemon
