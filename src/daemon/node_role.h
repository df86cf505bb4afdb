#pragma once

#include <functional>
#include <memory>

#include "core/node.h"
#include "daemon/data_directory.h"
#include "daemon/request.h"

namespace fieldmesh::daemon {

/// What differs between a controller's daemon and a pump's.
class NodeRole {
 public:
  virtual ~NodeRole() = default;

  virtual Node& get_node() = 0;
  /// Executes a local socket method of this role, or returns nullopt if there is no such method.
  virtual std::optional<Json> execute_method(const std::string& method, Request& request) = 0;
  /// The current failure of any store that the role has besides the flash.
  virtual std::optional<std::string> get_storage_error() const { return std::nullopt; }
};

/// Everything referenced here outlives the role.
struct RoleContext {
  Platform platform;
  const Identity& identity;
  const MeshSettings& settings;
  Observer& observer;
  const DataDirectory& directory;
};

using RoleFactory = std::function<Result<std::unique_ptr<NodeRole>>(const RoleContext&)>;

}  // namespace fieldmesh::daemon
