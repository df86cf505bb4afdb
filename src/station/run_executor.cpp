#include "station/run_executor.h"

#include "pump_store/system_wall_clock.h"
#include "station/pump_client.h"
#include "station/run_decider.h"

namespace fieldmesh::station {
namespace {

Json encode_run_command(const RunCommand& planned, const ProgramRun& run, const Json& token,
                        std::chrono::milliseconds elapsed) {
  Json request{{"method", "valve_close"},
               {"controller", planned.controller},
               {"request_id", planned.request_id},
               {"requester", "program " + run.program_name},
               {"run_elapsed_ms", elapsed.count()}};
  if (planned.command.action == ValveAction::kClose) return request;
  request.update({{"method", "valve_open"},
                  {"duration_s", planned.command.duration.count()},
                  {"expiry_s", planned.command.expiry.count()},
                  {"if_version", token}});
  if (run.max_open_count) request["max_open"] = *run.max_open_count;
  return request;
}

/// Any other refusal concerns one valve, whose result reports it.
bool is_node_failure(const std::string& code) {
  return code == client::kStorageFailure || code == client::kNotConnected ||
         code == client::kTimedOut || code == "connection_lost" || code == kBadRequest;
}

}  // namespace

RunProgress execute_run(const PumpDirectory& directory, ProgramRun& run) {
  const auto started_at = std::chrono::steady_clock::now();
  const HostClocks clocks = read_host_clocks(get_system_time());
  PumpClient pump(directory);
  const Json node = pump.call_method({{"method", "program_snapshot"}});
  const auto answer_uptime = read_host_clocks(get_system_time()).uptime + 1ms;
  const SqlitePumpStore store = directory.open_store();
  PumpSnapshot snapshot{
      .clocks = clocks,
      .node_start_uptime =
          answer_uptime - std::chrono::milliseconds(node.at("uptime_ms").get<std::int64_t>()),
      .boot_stream = node.at("boot_stream"),
      .controller_count =
          directory.open_database().query_integer<std::size_t>("SELECT count(*) FROM controllers"),
      .store = store,
      .has_request = [&store](const std::string& id) {
        return store.find_request(id).has_value();
      }};
  run.has_lost_history |= node.at("has_lost_events").get<bool>();
  try {
    snapshot.events = store.load_valve_events();
  } catch (const CorruptDatabaseError&) {
    run.has_lost_history = true;
  }

  RunDecider decider(run, snapshot);
  std::vector<Json> requests;
  for (const RunCommand& command : decider.decide_commands()) {
    requests.push_back(
        encode_run_command(command, run, node.at("version_token"),
                           decider.get_guarded_time() + (answer_uptime - clocks.uptime)));
    client::add_wait_time({started_at, started_at}, pump.get_accept_time(), requests.back());
  }
  RunProgress progress{decider.is_finished(), decider.get_error()};
  for (const client::Reply<Json>& reply : pump.send_requests(requests)) {
    if (reply) continue;
    progress.is_finished = false;
    if (is_node_failure(reply.error().code)) progress.error = reply.error().message;
  }
  return progress;
}

}  // namespace fieldmesh::station
