#include "support/transport/valve_oracle.h"

namespace fieldmesh::test {
namespace {

/// A pump shows no position that rests on older evidence.
constexpr Duration kMaxObservationAge = 130s;

bool is_final_state(ValveCommandState state) { return state != ValveCommandState::kQueued; }

}  // namespace

void ValveOracle::record_command(PumpTestNode& pump, MessageId id, ClientRequest& request,
                                 bool is_stored, bool is_owner) {
  const std::size_t number = commands_.size();
  trace_ << " as command " << number << (is_stored ? "" : ", which is not stored");
  if (!request.first_number && is_stored) request.first_number = number;
  const AcceptedCommand command{.pump = &pump,
                                .request = &request,
                                .number = number,
                                .expires_at = testbed_.environment.now + request.command.expiry,
                                .is_ruled_out = !is_stored && request.is_open(),
                                .is_from_owner = is_owner};
  EXPECT_TRUE(commands_.emplace(id, command).second) << "a command id was reused";
}

void ValveOracle::forget_states(const PumpTestNode& pump) {
  for (auto& [id, command] : commands_) {
    if (command.pump == &pump) command.status.reset();
  }
}

bool ValveOracle::has_command(const PumpTestNode& pump, const ClientRequest& request) const {
  return std::ranges::any_of(commands_, [&](const auto& entry) {
    return entry.second.request == &request &&
           pump.disk.pump_store.find_command(kControllerId, entry.first);
  });
}

void ValveOracle::observe_valve() {
  const Valve& valve = testbed_.controller.transport->get_valve();
  const std::optional<Instant> close_time = valve.get_close_time();
  const bool is_new_opening = std::exchange(close_time_, close_time) != close_time && close_time;
  const bool is_new_version = std::exchange(version_, valve.get_version()) != valve.get_version();
  const ValveResults& results = valve.get_results();
  const bool has_run = is_new_version && !results.empty() &&
                       results[results.size() - 1].outcome == ValveOutcome::kApplied;
  EXPECT_TRUE(has_run || !is_new_opening) << "V1: the valve has opened without a new version";
  if (has_run) record_run(results[results.size() - 1].command_id, close_time.has_value());
}

void ValveOracle::record_run(MessageId id, bool is_open) {
  const auto entry = commands_.find(id);
  if (entry == commands_.end()) {
    EXPECT_FALSE(is_open) << "the valve has opened without a command";
    start_trace_line() << "the valve applies a close from the pump itself";
    return;
  }
  AcceptedCommand& command = entry->second;
  ClientRequest& request = *command.request;
  start_trace_line() << "the valve applies command " << command.number;
  ++command.run_count;
  ++request.run_count;
  EXPECT_EQ(is_open, request.is_open());
  if (request.is_conditional()) {
    EXPECT_EQ(request.run_count, 1U) << "V1: a request with if_version has run again";
  }
  if (!is_open) {
    last_close_number_ = std::max(last_close_number_, std::optional(command.number));
    return;
  }
  opening_ = &command;
  EXPECT_EQ(command.run_count, 1U) << "V1: an open has run again";
  if (!request.request_id.empty()) {
    EXPECT_EQ(++request.run_count_on_this_disk, 1U) << "the controller has forgotten a request id";
  }
  const auto number = request.is_conditional() ? request.first_number : command.number;
  EXPECT_GT(number, last_close_number_) << "V2: an open has run after a later close";
  EXPECT_FALSE(command.is_ruled_out) << "V3: an open without effect has run";
  // The valve has moved before any write that may have stalled since.
  const Instant boot_time{testbed_.environment.now - testbed_.controller.get_time()};
  const Duration opened_after = (*close_time_ - request.command.duration).time_since_epoch();
  EXPECT_LT(boot_time + opened_after, command.expires_at) << "an open has run after its expiry";
}

void ValveOracle::check_commands() {
  for (auto& [id, command] : commands_) check_command(id, command);
}

void ValveOracle::check_command(MessageId id, AcceptedCommand& command) {
  const auto row = command.pump->disk.pump_store.find_command(kControllerId, id);
  if (!row || (command.status && command.status->outcome == row->valve_outcome)) return;
  const ValveCommandStatus status = make_valve_status(*row);
  const auto previous = std::exchange(command.status, status);
  ++outcome_counts_[status.outcome];
  start_trace_line() << "command " << command.number << " is "
                     << get_valve_command_state_name(status.state) << " with outcome "
                     << +to_underlying(status.outcome);
  if (previous && is_final_state(previous->state)) {
    EXPECT_EQ(status.state, previous->state) << "a final state has changed";
  }
  if (status.state == ValveCommandState::kApplied ||
      get_late_outcome(status.outcome) != ValveOutcome::kNone) {
    EXPECT_GT(command.run_count, 0U) << "an applied command has not run";
  }
  if (is_end_of_opening(status.outcome) || is_end_of_opening(get_late_outcome(status.outcome))) {
    EXPECT_FALSE(testbed_.controller.is_valve_open && opening_ == &command)
        << "an opening has not ended";
  }
  if (status.state == ValveCommandState::kDuplicate && !command.request->is_open()) {
    EXPECT_GT(command.request->run_count, 0U) << "a close that has never run is a duplicate";
  }
  if (!is_without_effect(status.state) || !command.request->is_open()) return;
  EXPECT_EQ(command.run_count, 0U) << "V3: an open that has run is without effect";
  command.is_ruled_out = true;
}

// A pump learns late that an opening has ended, so only the other direction is an error.
void ValveOracle::check_position(PumpTestNode& pump, bool is_informed) {
  auto& controller = testbed_.controller;
  const auto close_time = controller.transport->get_valve().get_close_time();
  if (!opening_ || !close_time || *close_time <= controller.get_time()) return;
  const ValveState state = pump.transport->get_valve_state(kControllerId);
  const WallTime now = testbed_.environment.get_wall_time();
  if (&pump != opening_->pump && !is_informed) {
    // The pump cannot tell another pump's open from silence, and says how old its knowledge is.
    if (state.position != ValvePosition::kClosed) return;
    EXPECT_LT(now - state.observed_at.value(), kMaxObservationAge);
    return;
  }
  EXPECT_NE(state.position, ValvePosition::kClosed)
      << "pump " << to_underlying(pump.identity.get_id());
  if (state.closes_at) {
    EXPECT_LE(*close_time - controller.get_time(), *state.closes_at - now + 2ms);
  }
}

void ValveOracle::check_completion(const PumpTestNode& current_pump) const {
  for (const auto& [id, command] : commands_) {
    if (command.pump != &current_pump && !command.is_from_owner) continue;
    EXPECT_TRUE(!command.status || is_final_state(command.status->state))
        << "V4: command " << command.number << " has no outcome";
  }
}

void ValveOracle::check_standby_completion() const {
  for (const auto& [id, command] : commands_) {
    EXPECT_TRUE(!command.is_from_standby || !command.status ||
                is_final_state(command.status->state))
        << "V4: close " << command.number << " of a standby has no outcome";
  }
}

std::ostream& ValveOracle::start_trace_line() {
  return trace_ << '\n' << testbed_.environment.now.time_since_epoch() / 1ms << " ms: ";
}

}  // namespace fieldmesh::test
