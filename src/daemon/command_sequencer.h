// A valve command can wait for any time on its way to the pump, such as in a paused station. Only
// the daemon can compare it with the commands of other clients and store it in one step.
#pragma once

#include <map>
#include <vector>

#include "client/command_timing.h"
#include "client/request.h"
#include "core/epoch/assignment.h"
#include "core/valve/valve_message.h"

namespace fieldmesh::daemon {

using SteadyTime = std::chrono::steady_clock::time_point;

struct CommandOrigin {
  /// The time within `bounds` from which the wait counts. Nullopt for a command that is issued now.
  std::optional<SteadyTime> issued_at;
  client::TimeBounds bounds;
  /// The commands of one channel were issued in the order of their `channel_sequence`, and then of
  /// their connections, unless their `bounds` contradict that.
  std::optional<std::uint64_t> channel;
  std::uint64_t channel_sequence = 0;
  SteadyTime connected_at;
};

/// Takes `waited_ms`, `min_waited_ms`, `undelayed`, `channel` and `channel_sequence`.
CommandOrigin take_command_origin(client::Request& request);

/// Deducts the wait from `command.expiry`. Throws RequestFailure if none is left.
void deduct_wait(const CommandOrigin& origin, ValveCommand& command);

/// Returns when this process was created, but at most a second ago. Call it once the data directory
/// is locked. A script's command that directly follows the daemon's start is not older.
SteadyTime find_daemon_start_time();

/// The latest valve commands of each controller since the daemon's start.
class CommandSequencer {
 public:
  enum class Kind : std::uint8_t { kOpen, kClose, kCancel };

  explicit CommandSequencer(SteadyTime started_at) : started_at_(started_at) {}

  /// Throws RequestFailure if a later command may have overtaken this one.
  void check_command(NodeId controller, const CommandOrigin& origin) const;
  /// As check_command(), but a cancel never leaves an open in force that may have preceded it.
  void check_cancel(NodeId controller, const CommandOrigin& origin) const;
  /// True if a recorded command of this `kind` may have been issued after that of `origin`.
  bool has_later_command(NodeId controller, Kind kind, const CommandOrigin& origin) const;
  void record_command(NodeId controller, Kind kind, const CommandOrigin& origin);
  /// Takes the assignment table in force, at the start and whenever it may have changed.
  void record_table(AssignmentTableId table);

 private:
  SteadyTime started_at_;
  std::optional<AssignmentTableId> table_;
  SteadyTime table_changed_at_ = SteadyTime::min();
  /// The latest command of each of the two latest channels, newest first. One of them is the latest
  /// from outside any given channel.
  std::map<std::pair<NodeId, Kind>, std::vector<CommandOrigin>> entries_;
  /// The open of each controller that has had no close or cancel since.
  std::map<NodeId, CommandOrigin> last_opens_;
};

}  // namespace fieldmesh::daemon
