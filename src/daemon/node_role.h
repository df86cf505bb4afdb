#pragma once

#include <functional>
#include <memory>

#include "client/request.h"
#include "core/node.h"
#include "core/update/updater.h"
#include "daemon/data_directory.h"
#include "pump/quarantine.h"

namespace fieldmesh::daemon {

using client::Json;
using client::kBadRequest;
using client::kLimitExceeded;
using client::kStorageFailure;
using client::Request;
using client::RequestFailure;

/// What differs between a controller's daemon and a pump's.
class NodeRole {
 public:
  virtual ~NodeRole() = default;

  virtual Node& get_node() = 0;
  /// Executes a local socket method of this role, or returns nullopt if there is no such method.
  virtual std::optional<Json> execute_method(const std::string& method, Request& request) = 0;
  /// As the node's methods, for the clients of the local socket.
  virtual std::optional<InboxMessage> read_inbox(InboxCursor after) {
    return get_node().read_inbox(after);
  }
  virtual void release_inbox(InboxCursor cursor) { get_node().release_inbox(cursor); }
  /// Follows every non-const call of the node.
  virtual void archive_inbox() {}
  virtual bool is_installation_due() { return get_node().find_updater()->is_activation_due(); }
  /// A controller's current pump.
  virtual std::optional<NodeId> get_pump_id() const { return std::nullopt; }
  /// True if the effect of `method` may wait for a commit that it shares with later requests.
  virtual bool is_batched_method(const std::string& /*method*/) const { return false; }
  virtual void commit_batch() {}
  /// Calls `handler` once the executed methods are durable, or with the error if that has failed.
  using CommitHandler = std::function<void(std::optional<SendError>)>;
  virtual void await_commit(const CommitHandler& handler) { handler(std::nullopt); }
  /// True if the failed message `id` has certainly not reached `destination`.
  virtual bool is_undelivered(NodeId /*destination*/, MessageId /*id*/) const { return false; }
  /// Returns the reply to `method` after its commit, given what execute_method() returned.
  virtual Json complete_result(const std::string& /*method*/, const Json& result) const {
    return result;
  }
  /// The current failure of any store that the role has besides the flash.
  virtual std::optional<std::string> get_storage_error() const { return std::nullopt; }
  /// True if a pump has started from a restored directory or a replaced database.
  virtual bool has_detected_restore() const { return false; }
  virtual QuarantineStatus get_quarantine_status() { return {}; }
};

/// Everything referenced here outlives the role.
struct RoleContext {
  Platform platform;
  const Identity& identity;
  const MeshSettings& settings;
  Observer& observer;
  DataDirectory& directory;
};

using RoleFactory = std::function<Result<std::unique_ptr<NodeRole>>(const RoleContext&)>;

}  // namespace fieldmesh::daemon
