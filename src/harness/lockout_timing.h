// What both back ends need to ask every pump for the lockout answer, and to report when it came.
#pragma once

#include "client/lockout.h"
#include "harness/measurements.h"
#include "harness/scenario_run.h"

namespace fieldmesh::harness {

bool starts_lockout_query(const Step& step);
/// The site list of the field.
std::vector<Site> list_field_sites(const Field& field);
/// The pump of each controller in that list.
std::map<NodeId, NodeId> list_field_pumps(const Field& field);
/// Returns the query for the state with every order up to the last step that `run` has taken.
client::LockoutQuery make_lockout_query(const ScenarioRun& run);
/// Polls get rarer as a query ages, so a time is late by at most 20 ms or 1%.
Duration get_lockout_poll_interval(Duration query_age);

/// Returns when the last running, honest pump gave its final answer after `step`, or kMaxTime.
ScenarioTime find_lockout_time(const ScenarioRun& run, const Step& step,
                               std::span<const LockoutAnswer> answers);

}  // namespace fieldmesh::harness
