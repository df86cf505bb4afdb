#include "station/assignment_query.h"

#include "client/revocations.h"
#include "host/assignment_map.h"

namespace fieldmesh::station {

Json query_assignment(NodeId controller, PumpClient& pump, const SiteIndex& sites) {
  const Site* site = sites.find_site(controller);
  if (!site || site->role != Role::kController)
    throw ServiceError("unknown_controller", "the site list has no controller {}", controller);
  const Json state = *client::fetch_revocations(
      [&pump](const Json& request) -> Result<Json> { return pump.call_method(request); });
  const NodeId pump_id =
      resolve_pump(parse_assignments(state.at("assignments")), site->id, site->pump_id);
  return {{"id", controller},
          {"site", site->name},
          {"pump", {{"id", pump_id}, {"site", sites.get_site_name(pump_id)}}},
          {"replaced_by", site->id == controller ? Json() : Json(site->id)}};
}

}  // namespace fieldmesh::station
