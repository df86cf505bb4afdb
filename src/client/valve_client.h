// Commands the valves of a block, or of a whole pump, in one step.
#pragma once

#include <set>

#include "client/blocking_client.h"
#include "client/protocol_json.h"
#include "host/assignment_map.h"
#include "host/site.h"

namespace fieldmesh::client {

/// The name of a block, or nullopt for every controller of the pump.
using ValveGroup = std::optional<std::string>;

/// Each valve gets an ordinary command of its own, so a group has no state on the pump. A group's
/// result is {"block", "counts", "valves"}, as docs/valves.md specifies.
class ValveClient {
 public:
  /// `client` is connected to the pump `pump_id`. It and `sites` must outlive this object.
  ValveClient(BlockingClient& client, BlockingClient::Timeout timeout, NodeId pump_id,
              const std::vector<Site>& sites)
      : client_(client), timeout_(timeout), pump_id_(pump_id), sites_(sites) {}

  /// Fails unless the site list or a move gives `controller` to this pump, or the pump has heard
  /// from it. The node itself would queue a command for any id forever.
  [[nodiscard]] Reply<void> check_controller(NodeId controller);
  /// Sends `request`, which names no controller, for each valve. A `request_id` covers them all.
  [[nodiscard]] Reply<Json> send_to_group(const ValveGroup& group, const Json& request);
  /// Reloads the commands in `result` that have no outcome yet, and returns how many remain.
  [[nodiscard]] Reply<std::size_t> update_outcomes(Json& result);

 private:
  /// Returns the pump that the site list and `assignments_` give `site`; kNoNode for a pump's site.
  NodeId find_pump(const Site& site) const;
  /// Also loads `assignments_`.
  Reply<std::set<NodeId>> list_own_controllers();
  /// Returns one entry of "valves" for each member. Another pump's controller has an error.
  Reply<Json> select_valves(const ValveGroup& group);
  RequestError describe_foreign_controller(NodeId controller, const Site* site) const;

  BlockingClient& client_;
  BlockingClient::Timeout timeout_;
  NodeId pump_id_;
  const std::vector<Site>& sites_;
  AssignmentMap assignments_;
};

/// True until a valve command has an outcome.
bool is_pending(const Json& command);

}  // namespace fieldmesh::client
