#include "harness/cluster/distributed/distributed_run.h"

#include "harness/cluster/node_group.h"

namespace fieldmesh::cluster {
namespace {

bool is_busiest_relay(const std::optional<harness::Selector>& selector) {
  return selector && std::holds_alternative<harness::BusiestRelaySelector>(*selector);
}

}  // namespace

Result<> check_distributed_run(const harness::Scenario& scenario, const RunIdentity& identity) {
  FIELDMESH_TRY(check_events_supported(scenario));
  for (const harness::ScenarioEvent& event : scenario.events) {
    if (event.action == harness::Action::kUpdate) {
      return make_input_error(
          "{}: line {}: an update needs `fieldmesh sim` or `fieldmesh cluster run`", scenario.name,
          event.line_number);
    }
    if (!event.attacks.empty() || is_busiest_relay(event.nodes) || is_busiest_relay(event.via) ||
        is_busiest_relay(event.to)) {
      return make_input_error(
          "{}: line {}: attacks and busiest_relay need the medium and the nodes on one host; use "
          "`fieldmesh cluster run`",
          scenario.name, event.line_number);
    }
  }
  if (ScenarioClock(scenario, identity.get_start_time()).get_time() >= scenario.get_end_time()) {
    return make_input_error("the run with --start-time {} has already ended",
                            identity.start_time_s);
  }
  return {};
}

}  // namespace fieldmesh::cluster
