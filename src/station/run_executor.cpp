#include "station/run_executor.h"

#include "client/protocol_json.h"

namespace fieldmesh::station {
namespace {

/// After a batch, the reports of its valves may take this long.
constexpr std::chrono::seconds kResultTimeout{45};
/// Later opens wait for the next call, whose reading of the clock is fresh.
constexpr std::chrono::seconds kOpenTimeSlice{1};

Json read_version_token(PumpClient& pump) {
  Json token = pump.call_method({{"method", "version_token"}}).at("version_token");
  // This commits the commands that the node accepted before the token.
  pump.call_method({{"method", "open_valves"}});
  return token;
}

}  // namespace

RunExecutor::RunExecutor(const PumpDirectory& directory, ProgramRun& run)
    : run_(run),
      elapsed_(run.update_clocks(read_host_clocks())),
      pump_(directory),
      version_token_(read_version_token(pump_)),
      store_(directory.open_store()) {}

bool RunExecutor::advance_run() {
  for (std::size_t index = 0; index < run_.batches.size(); ++index) {
    if (elapsed_ < run_.batches[index].begin && !run_.is_stopped) break;
    for (RunValve& valve : run_.batches[index].valves) {
      if (!is_final_result(valve.result)) advance_valve(index, valve);
    }
  }
  return run_.has_final_results() && (run_.is_stopped || elapsed_ >= run_.batches.back().end);
}

void RunExecutor::advance_valve(std::size_t batch_index, RunValve& valve) {
  const std::vector<Command> history = load_history(valve.controller);
  const ValveAssessment assessment = assess_valve(run_, batch_index, history);
  const std::chrono::milliseconds remaining = run_.batches[batch_index].end - elapsed_;
  const std::string request_id = fmt::format("{}{}/{}", make_batch_prefix(run_, batch_index),
                                             valve.controller, assessment.attempt_count);
  if ((!assessment.is_retryable && !assessment.is_in_progress) || remaining < -kResultTimeout ||
      (assessment.is_retryable && remaining <= 0ms)) {
    valve.result = assessment.result;
  } else if (run_.is_stopped && remaining > 0ms) {
    if (assessment.attempt_count == 0 || send_command({{"method", "valve_close"},
                                                       {"controller", valve.controller},
                                                       {"request_id", request_id + "/close"}})) {
      valve.result = WateringResult::kStopped;
    }
  } else if (assessment.is_in_progress) {
    valve.result = history.back().state == MessageState::kQueued ? WateringResult::kWaiting
                                                                 : WateringResult::kOpen;
  } else {
    valve.result = WateringResult::kWaiting;
    const std::optional<ValveCommand> open = plan_open(remaining, assessment.attempt_count);
    if (!open || std::chrono::steady_clock::now() - started_at_ > kOpenTimeSlice) return;
    Json request{{"method", "valve_open"},
                 {"controller", valve.controller},
                 {"duration_s", open->duration.count()},
                 {"expiry_s", open->expiry.count()},
                 {"if_version", version_token_},
                 {"no_other_pump_since_us", client::to_microseconds(run_.history_begin)},
                 {"request_id", request_id}};
    if (run_.max_open_count) request["max_open"] = *run_.max_open_count;
    send_command(std::move(request));
  }
}

std::vector<Command> RunExecutor::load_history(NodeId controller) const {
  const std::string prefix = run_.get_request_prefix();
  const auto is_relevant = [&](const Command& command) {
    return command.created_at >= run_.history_begin || command.request_id.starts_with(prefix);
  };
  for (std::size_t count = 8;; count *= 8) {
    std::vector<Command> commands = store_.list_valve_commands(controller, count);
    if (commands.size() == count && is_relevant(commands.back())) continue;
    std::ranges::reverse(commands);
    commands.erase(commands.begin(), std::ranges::find_if(commands, is_relevant));
    return commands;
  }
}

bool RunExecutor::send_command(Json request) {
  client::add_wait_time({started_at_, started_at_}, pump_.get_accept_time(), request);
  try {
    pump_.call_method(request);
    return true;
  } catch (const ServiceError& error) {
    const std::string& code = error.get_code();
    if (code == client::kNotConnected || code == "timed_out" || code == "connection_lost") throw;
    // Any other refusal concerns one valve, whose result reports it.
    if (code == client::kStorageFailure) error_ = error.what();
    return false;
  }
}

}  // namespace fieldmesh::station
