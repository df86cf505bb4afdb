// Commands the valves of a block, or of the whole farm, in one step.
#pragma once

#include <set>

#include "client/blocking_client.h"
#include "client/protocol_json.h"
#include "host/assignment_map.h"
#include "host/site.h"

namespace fieldmesh::client {

/// The name of a block, or nullopt for every controller.
using ValveGroup = std::optional<std::string>;

/// Each valve gets an ordinary command of its own, so a group has no state on the pump. A group's
/// result is {"block", "counts", "valves", "remaining_pumps"}, as docs/valves.md specifies.
class ValveClient {
 public:
  /// `client` is connected to the pump `pump_id`. It and `sites` must outlive this object.
  ValveClient(BlockingClient& client, BlockingClient::Timeout timeout, NodeId pump_id,
              const std::vector<Site>& sites)
      : client_(client), timeout_(timeout), pump_id_(pump_id), sites_(sites) {}

  /// Fails unless the site list or a move gives `controller` to this pump, or the pump has heard
  /// from it. The node itself would queue a command for any id forever, and report another pump's
  /// open valve as closed. A status `request` may also name an id that the site list lacks.
  [[nodiscard]] Reply<void> check_controller(NodeId controller, const Json& request);
  /// Sends `request`, which names no controller, for each valve. A `request_id` covers them all.
  [[nodiscard]] Reply<Json> send_to_group(const ValveGroup& group, const Json& request);
  /// Reloads the commands in `result` that have no outcome yet, and returns how many remain.
  [[nodiscard]] Reply<std::size_t> update_outcomes(Json& result);

 private:
  /// Returns the pump that the site list and `assignments_` give `site`; kNoNode for a pump's site.
  NodeId find_pump(const Site& site) const;
  /// Also loads `assignments_` and `revoked_ids_`.
  Reply<std::set<NodeId>> list_own_controllers();
  /// Returns a result without outcomes: this pump's members in "valves", and the other unrevoked
  /// ones in "remaining_pumps".
  Reply<Json> select_valves(const ValveGroup& group);
  RequestError describe_foreign_controller(NodeId controller, const Site* site) const;

  BlockingClient& client_;
  BlockingClient::Timeout timeout_;
  NodeId pump_id_;
  const std::vector<Site>& sites_;
  AssignmentMap assignments_;
  std::set<NodeId> revoked_ids_;
};

/// Combines the results of one request on several pumps. A valve remains unless some pump has
/// listed it, even if the pumps disagree on its owner. Requires a non-empty `results`.
Json merge_group_results(const std::vector<Json>& results);

/// True until a valve command has an outcome.
bool is_pending(const Json& command);

}  // namespace fieldmesh::client
