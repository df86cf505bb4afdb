#pragma once

#include "daemon/node_role.h"

namespace fieldmesh::daemon {

[[nodiscard]] Result<std::unique_ptr<NodeRole>> create_pump_role(
    const RoleContext& context, const std::filesystem::path& site_list_path,
    std::optional<std::size_t> max_open_count);

}  // namespace fieldmesh::daemon
