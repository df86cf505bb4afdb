#pragma once

#include <functional>

#include "station/valve_attempt.h"

namespace fieldmesh::station {

/// The state of the pump from which a run decides. The store has every command and event that the
/// node had accepted at `clocks`.
struct PumpSnapshot {
  /// Read before the node's state, so that no open is dated after them.
  HostClocks clocks;
  /// When the node started, at the latest, on the boot clock of `clocks`.
  std::chrono::milliseconds node_start_uptime{};
  /// PumpContext::boot_stream.
  StreamId boot_stream{};
  std::size_t controller_count = 0;
  std::vector<ValveEvent> events;
  const PumpStore& store;
  /// True if `store` has a command with this request id.
  std::function<bool(const std::string&)> has_request;
};

struct RunCommand {
  NodeId controller{};
  ValveCommand command;
  std::string request_id;
  /// The earlier opens of this valve in the batch.
  std::size_t attempt_count = 0;
};

/// Updates the results of one run, and chooses the commands that it needs now. Use it once.
class RunDecider {
 public:
  RunDecider(ProgramRun& run, const PumpSnapshot& snapshot);

  /// Returns first attempts before retries.
  std::vector<RunCommand> decide_commands();
  /// True if the run has finished once those commands are stored.
  bool is_finished() const;
  /// Returns how long before the snapshot a movement of a valve must stop an open.
  std::chrono::milliseconds get_guarded_time() const;
  /// Why a valve's commands could not be read, if they could not.
  const std::optional<std::string>& get_error() const { return error_; }

 private:
  bool is_ending() const { return run_.is_stopped || run_.has_lost_history; }
  /// False if the clock proves that each open of `batch` has ended.
  bool may_still_water(const RunBatch& batch) const {
    return elapsed_ < batch.end || run_.spans_host_boot();
  }
  std::optional<RunCommand> advance_valve(std::size_t batch_index, RunValve& valve);
  /// Returns kWaiting or kOpen unless the result is proven, or its proof is overdue.
  WateringResult decide_result(const RunBatch& batch, NodeId controller,
                               const ValveAssessment& assessment) const;
  /// True if no open of `batch` can have been lost in a rollback of the pump's disk.
  bool has_complete_history(const RunBatch& batch, NodeId controller) const;
  std::vector<Command> load_history(NodeId controller, const std::string& first_request_id) const;

  ProgramRun& run_;
  const PumpSnapshot& snapshot_;
  const std::chrono::milliseconds elapsed_;
  /// The run's elapsed time when the node started.
  const std::chrono::milliseconds node_start_;
  std::map<NodeId, RunEvents> events_;
  std::optional<std::string> error_;
};

}  // namespace fieldmesh::station
