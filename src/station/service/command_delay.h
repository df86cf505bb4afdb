// A command can wait in a socket or a queue for any time, such as while the station is paused.
#pragma once

#include <deque>
#include <set>

#include "station/service/pump_directory.h"
#include "station/service/service_error.h"

namespace fieldmesh::station {

using SteadyTime = std::chrono::steady_clock::time_point;

/// Makes up for the delay of the valve commands of one interface, which executes them in order of
/// arrival on one thread.
class CommandChannel {
 public:
  /// The next command was sent at or after `time`.
  void start_command(SteadyTime time);

  /// True for an open or a cancel that may have waited for a second. A close is never too late.
  bool is_delayed(const Json& request) const;
  /// Deducts the delay from the expiry of `request`. Throws ServiceError if it has expired, or if
  /// one of `controllers` has meanwhile had a valve command from another interface.
  void apply_delay(const SqlitePumpStore& store, const std::vector<NodeId>& controllers,
                   Json& request) const;
  /// `command` is the node's result. It precedes every later command of this channel.
  void record_command(const Json& command);

 private:
  using CommandKey = std::pair<NodeId, std::string>;

  SteadyTime sent_at_;
  /// The commands that were stored since `sent_at_`, and when, oldest first.
  std::set<CommandKey> own_commands_;
  std::deque<std::pair<SteadyTime, CommandKey>> own_command_times_;
};

}  // namespace fieldmesh::station
