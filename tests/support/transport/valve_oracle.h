// Compares what the pumps say about valve commands with what the valve has done. The invariants V1
// to V4 are those of docs/valves.md.
#pragma once

#include <sstream>

#include "support/transport/testbed.h"

namespace fieldmesh::test {

using PumpTestNode = TestNode<PumpTransport>;

/// What a client wants done. Each retry that a pump does not recognize becomes a command.
struct ClientRequest {
  ValveCommand command;
  std::string request_id;
  std::optional<ValveToken> token;
  /// The number of its first command.
  std::optional<std::size_t> first_number;
  unsigned run_count = 0;
  unsigned run_count_on_this_disk = 0;

  bool is_open() const { return command.action == ValveAction::kOpen; }
  bool is_conditional() const { return command.if_version || token; }
};

class ValveOracle {
 public:
  explicit ValveOracle(Testbed& testbed) : testbed_(testbed) {
    testbed.controller.segment_observer = [this] { observe_valve(); };
  }
  ValveOracle(const ValveOracle&) = delete;
  ValveOracle& operator=(const ValveOracle&) = delete;

  /// `pump` has staged `request` as the command `id`. `request` must outlive the oracle.
  /// `is_owner` means that the latest assignments give the controller to `pump`.
  void record_command(PumpTestNode& pump, MessageId id, ClientRequest& request, bool is_stored,
                      bool is_owner);
  /// The recorded command `id` is a close that the controller's present standby has accepted.
  void record_standby_close(MessageId id) { commands_.at(id).is_from_standby = true; }
  /// The disk of `pump` is replaced, so its commands may return to an earlier state.
  void forget_states(const PumpTestNode& pump);
  /// True if the present disk of `pump` has a command of `request`.
  bool has_command(const PumpTestNode& pump, const ClientRequest& request) const;

  /// V3, and that each other final state is true and stays.
  void check_commands();
  /// `is_informed` means that `pump` has the latest assignments, and that no lost disk has
  /// returned the controller to earlier ones.
  void check_position(PumpTestNode& pump, bool is_informed);
  /// V4, for the commands of `current_pump` and those that another has accepted as the owner.
  void check_completion(const PumpTestNode& current_pump) const;
  /// V4, for the closes of record_standby_close().
  void check_standby_completion() const;

  std::ostream& start_trace_line();
  std::ostream& get_trace_line() { return trace_; }
  /// The actions and the changes of state, one on each line.
  std::string get_trace() const { return trace_.str(); }
  const std::map<ValveOutcome, unsigned>& get_outcome_counts() const { return outcome_counts_; }

 private:
  struct AcceptedCommand {
    PumpTestNode* pump = nullptr;
    ClientRequest* request = nullptr;
    /// Its position in the order of acceptance.
    std::size_t number = 0;
    Instant expires_at{};
    /// The last one on the pump's present disk.
    std::optional<ValveCommandStatus> status;
    /// A pump has said that it has no effect.
    bool is_ruled_out = false;
    bool is_from_owner = false;
    bool is_from_standby = false;
    unsigned run_count = 0;
  };

  /// Detects each command that has moved the valve, and checks V1 to V3.
  void observe_valve();
  void record_run(MessageId id, bool is_open);
  void check_command(MessageId id, AcceptedCommand& command);

  Testbed& testbed_;
  std::map<MessageId, AcceptedCommand> commands_;
  /// The greatest number of a close that has run.
  std::optional<std::size_t> last_close_number_;
  /// The last open that has run.
  const AcceptedCommand* opening_ = nullptr;
  ValveVersion version_;
  std::optional<Instant> close_time_;
  std::map<ValveOutcome, unsigned> outcome_counts_;
  std::ostringstream trace_;
};

}  // namespace fieldmesh::test
