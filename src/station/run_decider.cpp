#include "station/run_decider.h"

#include "pump/controller_record.h"
#include "pump/valve_position.h"

namespace fieldmesh::station {
namespace {

/// After a batch, the reports of its valves may take this long.
constexpr std::chrono::seconds kResultTimeout{45};

}  // namespace

RunDecider::RunDecider(ProgramRun& run, const PumpSnapshot& snapshot)
    : run_(run),
      snapshot_(snapshot),
      elapsed_(run.update_clocks(snapshot.clocks)),
      node_start_(snapshot.node_start_uptime - run.start_uptime),
      events_(select_run_events(run, snapshot.events, snapshot.clocks)) {}

std::vector<RunCommand> RunDecider::decide_commands() {
  std::vector<RunCommand> commands;
  for (std::size_t index = 0; index < run_.batches.size(); ++index) {
    RunBatch& batch = run_.batches[index];
    if (elapsed_ < batch.begin && !is_ending()) break;
    for (RunValve& valve : batch.valves) {
      // A valve can be open whatever its result.
      if (is_final_result(valve.result) && !(is_ending() && may_still_water(batch))) continue;
      try {
        if (auto command = advance_valve(index, valve)) commands.push_back(*std::move(command));
      } catch (const std::runtime_error& error) {
        error_ = error.what();
      }
    }
  }
  // If the limit or the queue cannot take all, the retries of silent valves are refused first.
  std::ranges::stable_sort(commands, {}, &RunCommand::attempt_count);
  return commands;
}

bool RunDecider::is_finished() const {
  return !error_ && run_.has_final_results() && (is_ending() || elapsed_ >= run_.get_duration());
}

std::chrono::milliseconds RunDecider::get_guarded_time() const {
  return run_.spans_host_boot() ? std::chrono::weeks(1) : elapsed_;
}

std::optional<RunCommand> RunDecider::advance_valve(std::size_t batch_index, RunValve& valve) {
  const RunBatch& batch = run_.batches[batch_index];
  const NodeId controller = valve.controller;
  const std::string prefix = fmt::format("{}{}/", make_batch_prefix(run_, batch_index), controller);
  const ValveAssessment assessment =
      assess_valve(run_, batch_index, load_history(controller, prefix + "0"), events_[controller]);
  if (!is_final_result(valve.result)) valve.result = decide_result(batch, controller, assessment);
  const std::string request_id = fmt::format("{}{}", prefix, assessment.attempt_count);
  // After a boot of the host, a wrong clock can end a batch while its valves are open.
  if (is_ending() || (elapsed_ >= batch.end && is_final_result(valve.result))) {
    if (!assessment.needs_close || !may_still_water(batch)) return std::nullopt;
    return RunCommand{controller, kCloseCommand, request_id + "/close"};
  }
  const std::chrono::milliseconds remaining = batch.end - elapsed_;
  const auto open = plan_open(remaining, assessment.has_expired_attempt);
  if (!assessment.is_retryable || remaining <= assessment.min_retry_time || !open)
    return std::nullopt;
  return RunCommand{controller, *open, request_id, assessment.attempt_count};
}

WateringResult RunDecider::decide_result(const RunBatch& batch, NodeId controller,
                                         const ValveAssessment& assessment) const {
  if (run_.has_lost_history && assessment.result != WateringResult::kWatered)
    return WateringResult::kUnknown;
  const bool is_over = elapsed_ >= batch.end;
  const bool is_stopped = run_.is_stopped && run_.stopped_after.value_or(elapsed_) < batch.end;
  if (is_stopped && assessment.result != WateringResult::kWatered) return WateringResult::kStopped;
  const bool is_decided = !assessment.is_in_progress && (!assessment.is_retryable || is_over);
  const bool is_unproven =
      assessment.result == WateringResult::kMissed && !has_complete_history(batch, controller);
  if (is_decided && !is_unproven) return assessment.result;
  std::chrono::milliseconds wait_start = batch.end;
  // After its start, the node asks the controllers in turn.
  if (node_start_ > batch.begin) {
    const auto query_time = std::chrono::ceil<std::chrono::milliseconds>(kValveQueryRate.interval) *
                            static_cast<std::int64_t>(snapshot_.controller_count);
    wait_start = std::max(wait_start, node_start_ + query_time);
  }
  if (elapsed_ > wait_start + kResultTimeout)
    return is_unproven ? WateringResult::kUnknown : assessment.result;
  return assessment.is_open ? WateringResult::kOpen : WateringResult::kWaiting;
}

bool RunDecider::has_complete_history(const RunBatch& batch, NodeId controller) const {
  if (node_start_ <= batch.begin) return true;
  const auto row = snapshot_.store.find_controller(controller);
  return row && parse_controller_row(*row).verified_boot_stream == snapshot_.boot_stream &&
         !events_.at(controller).foreign_movement;
}

std::vector<Command> RunDecider::load_history(NodeId controller,
                                              const std::string& first_request_id) const {
  if (!snapshot_.has_request(first_request_id)) return {};
  std::vector<Command> commands = list_commands_back_to(
      snapshot_.store, controller,
      [&](const Command& command) { return command.request_id == first_request_id; });
  std::ranges::reverse(commands);
  return commands;
}

}  // namespace fieldmesh::station
