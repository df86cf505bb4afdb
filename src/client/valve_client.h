// Commands the valves of a block, or of the whole farm, in one step.
#pragma once

#include <set>

#include "client/blocking_client.h"
#include "client/protocol_json.h"
#include "host/assignment_map.h"
#include "host/site.h"

namespace fieldmesh::client {

/// A spare that was heard this recently may have been installed in any block.
inline constexpr std::chrono::seconds kRunningSpareWindow{300};

/// The name of a block, or nullopt for every controller.
using ValveGroup = std::optional<std::string>;

/// Each valve gets an ordinary command of its own, so a group has no state on the pump.
/// docs/valves.md describes a group's result.
class ValveClient {
 public:
  /// `client` is connected to the pump `pump_id`. It and `sites` must outlive this object.
  ValveClient(BlockingClient& client, BlockingClient::Timeout timeout, NodeId pump_id,
              const std::vector<Site>& sites)
      : client_(client), timeout_(timeout), pump_id_(pump_id), sites_(sites) {}

  /// Fails unless the site list or a move gives `controller` to this pump, or the pump has heard
  /// from it. The node itself would queue a command for any id forever. A status `request` may also
  /// name an id that is revoked or has commands, or any id if there is no site list. A retry of a
  /// stored request may name any.
  [[nodiscard]] Reply<void> check_controller(NodeId controller, const Json& request);
  /// Makes an open without `if_version` conditional on the present state of its controller, or of
  /// its group if it names none. A close stays unconditional, so that no conflict can stop it.
  [[nodiscard]] Reply<void> add_default_version(Json& request);
  /// Sends `request`, which names no controller, for each valve. A `request_id` covers them all, as
  /// does an open's `if_version`, which is the `version_token` of a group's status.
  [[nodiscard]] Reply<Json> send_to_group(const ValveGroup& group, const Json& request);
  /// Reloads the commands in `result` that have no outcome yet.
  [[nodiscard]] Reply<void> update_outcomes(Json& result);
  /// Returns a result without outcomes: this pump's members in "valves", and the others in
  /// "remaining_pumps". A valve that this pump has heard and the site list gives to another
  /// may be at either, so it is in both, with "assigned_pump". Unless `is_open` is set, a site's
  /// replaced devices are members until they are revoked, because they may still drive its valve.
  /// With `is_open` and no block, no revoked device is a member.
  Reply<Json> select_valves(const ValveGroup& group, bool is_open);

  /// Returns the ids that select_valves() gives an open, if their site is in its group.
  Reply<std::set<NodeId>> list_openable_ids();
  /// True if the last selection has found that an order assigns `site` to another pump than the
  /// site list does, which is this one.
  bool is_moved_away(const Site& site) const {
    return site.pump_id == pump_id_ && find_pump(site) != pump_id_;
  }

 private:
  bool is_retired(const Site& site) const {
    return site.is_retired && revoked_ids_.contains(site.id);
  }
  /// Returns the group's `version_token`, or null if the node has none.
  Reply<Json> read_group_token();
  /// Returns the part of a group's `request` that is the same for each of this pump's valves.
  Reply<Json> make_member_request(Json request) const;
  /// Returns the pump that the site list and `assignments_` give `site`; kNoNode for a pump's site.
  NodeId find_pump(const Site& site) const;
  /// Also loads `assignments_` and `revoked_ids_`. `has_standby_ids` adds the controllers that
  /// report to this pump as their standby.
  Reply<std::set<NodeId>> list_own_controllers(bool has_standby_ids);
  /// Maps each controller that another pump has heard to that pump.
  Reply<std::map<NodeId, NodeId>> list_foreign_controllers();
  /// True if the pump has stored a command with the id of `request`.
  bool is_retry(const Json& request);
  bool has_history(NodeId controller);
  /// Returns the unrevoked ids of both arguments that the site list lacks. Any block may have them.
  std::set<NodeId> find_unlisted_ids(std::set<NodeId> ids,
                                     const std::map<NodeId, NodeId>& foreign_ids) const;
  /// Returns the unrevoked spares that this pump has heard within kRunningSpareWindow.
  std::set<NodeId> find_running_spares(const std::set<NodeId>& own_ids);
  /// `request` is a call of `controllers`.
  Reply<std::set<NodeId>> read_controller_pages(Json request);
  RequestError describe_foreign_controller(NodeId controller, const Site* site) const;

  BlockingClient& client_;
  BlockingClient::Timeout timeout_;
  NodeId pump_id_;
  const std::vector<Site>& sites_;
  AssignmentMap assignments_;
  std::set<NodeId> revoked_ids_;
};

/// True if `sites` is a list of the farm of `pump_id`.
bool contains_pump(const std::vector<Site>& sites, NodeId pump_id);

/// Returns the controllers' sites in `group`. A name may omit accents and apostrophes, unless that
/// makes it match several blocks.
Reply<std::vector<const Site*>> select_group_sites(const ValveGroup& group,
                                                   const std::vector<Site>& sites);

/// Returns the request id of one valve's command in a group.
std::string make_member_request_id(std::string_view group_id, NodeId controller);

/// Combines the results of one request on several pumps, with one entry for each valve. A valve
/// remains unless its own pump has listed it or it has applied the command. Requires a non-empty
/// `results`.
Json merge_group_results(const std::vector<Json>& results);

/// True if `valve`, an entry of a group's result, has applied its command.
bool is_applied(const Json& valve);

/// True until a valve command has an outcome.
bool is_pending(const Json& command);

}  // namespace fieldmesh::client
