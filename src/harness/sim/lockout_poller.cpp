#include "harness/sim/lockout_poller.h"

#include "daemon/duty_checks.h"
#include "daemon/summary_methods.h"
#include "host/assignment_map.h"

namespace fieldmesh::harness {
namespace {

/// The result of the method `revocations`, on one page.
client::Json list_pump_revocations(const PumpNode& pump) {
  const RevocationLog& log = pump.get_revocation_log();
  std::vector<NodeId> ids;
  for (auto id = log.find_next_revoked(kNoNode); id; id = log.find_next_revoked(*id))
    ids.push_back(*id);
  const auto order = log.find_assignment_order();
  return {{"epoch", log.get_state().epoch},
          {"revoked", ids},
          {"unproven", daemon::list_unproven_ids(log)},
          {"closed_duty_serial", daemon::find_closed_serial(log)},
          {"assignments", encode_assignments(order ? read_assignments(*order) : AssignmentMap{})}};
}

/// The cost of a poll grows with the square of the pump count. On a field of few controllers for
/// each pump, it would exceed that of the nodes, so such a field is polled less often.
Duration compute_poll_interval(const Field& field, Duration query_age) {
  const std::size_t pump_count = field.get_pumps().size();
  const int factor =
      std::clamp(static_cast<int>(pump_count * pump_count / field.get_node_count()), 1, 8);
  const Duration interval = get_lockout_poll_interval(query_age);
  // A longer interval would add to the time of each challenge.
  return std::max(interval, std::min<Duration>(factor * interval, 1s));
}

}  // namespace

void LockoutPoller::handle_step(const Step& step) {
  if (step.action == Action::kSteal) {
    std::erase_if(queries_, [&step](const Query& query) {
      return std::ranges::binary_search(step.nodes, query.pump);
    });
  }
  if (!starts_lockout_query(step)) return;
  if (sites_.empty()) sites_ = list_field_sites(run_.get_field());
  const client::LockoutQuery query = make_lockout_query(run_);
  for (const NodeIndex pump : run_.get_field().get_pumps())
    queries_.push_back({&step, pump, {sites_, query}});
  next_time_ = step.time;
}

void LockoutPoller::poll_query(Query& query, PumpNode& pump) {
  const auto send_request = [&](client::Json fields) -> Result<client::Json> {
    const std::string method = fields.at("method");
    if (method == "revocations") return list_pump_revocations(pump);
    query.needs_handler |= fields.contains("challenge_before_ms");
    fields.erase("method");
    client::Request request(fields.dump());
    return daemon::execute_summary_method(daemon::SummarizedPump::from_node(pump), method, request)
        .value();
  };
  query.is_answered = query.watcher.poll_final_answer(send_request).value().has_value();
}

void LockoutPoller::poll_pumps(ScenarioTime now) {
  visit_regions_([this](Region& region) {
    for (Query& query : queries_) {
      SimulatedNode& node = *nodes_[query.pump];
      if (&node.get_region() == &region && node.is_running() && !node.is_paused())
        poll_query(query, node.get_pump());
    }
  });
  for (Query& query : queries_) {
    if (query.is_answered) answers_.push_back({query.step, query.pump, now});
    if (std::exchange(query.needs_handler, false)) nodes_[query.pump]->post_call([](Node&) {});
  }
  std::erase_if(queries_, [](const Query& query) { return query.is_answered; });
  next_time_ = queries_.empty() ? kMaxTime
                                : now + compute_poll_interval(run_.get_field(),
                                                              now - queries_.back().step->time);
}

}  // namespace fieldmesh::harness
