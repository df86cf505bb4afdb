#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "pump/group_commit.h"

namespace fieldmesh {

/// The new commands and cancels that share the next commit. None takes effect before it.
class CommandBatch {
 public:
  /// Its argument is false if the commit has failed. It must not call the node.
  using CommitHandler = std::function<void(bool is_stored)>;

  CommandBatch(Clock& clock, GroupCommit& writes) : clock_(clock), writes_(writes) {}

  void add_command(const Command& command) {
    commands_.push_back(command);
    is_commit_required_ = true;
  }
  /// `cancelled_commands` replace their stored rows.
  void add_cancel(const CancelRequest& request, const std::vector<Command>& cancelled_commands);
  bool has_valve_command(NodeId destination) const;
  bool has_cancel(NodeId destination) const;
  /// Requires size() > 0.
  const Command& get_last_command() const { return commands_.back(); }
  /// Sets Command::wait_time of get_last_command().
  void set_last_wait_time(Duration wait_time) { commands_.back().wait_time = wait_time; }
  std::size_t size() const { return commands_.size(); }
  std::size_t count_commands(NodeId destination) const;
  bool contains_request(std::string_view request_id) const;
  /// Calls `handler` after the next commit, or at once if none is required.
  void await_commit(CommitHandler handler);

  /// When commit_commands() is due. A command after a pause waits for no other.
  Instant get_deadline() const { return is_commit_required_ ? earliest_commit_at_ : kNever; }
  struct Outcome {
    std::vector<Command> commands;
    std::vector<CancelRequest> cancels;
    bool is_stored = true;
  };
  [[nodiscard]] Outcome commit_commands();

 private:
  Clock& clock_;
  GroupCommit& writes_;
  std::vector<Command> commands_;
  std::vector<CancelRequest> cancels_;
  std::vector<Command> cancelled_commands_;
  std::vector<CommitHandler> handlers_;
  Instant earliest_commit_at_{};
  bool is_commit_required_ = false;
};

}  // namespace fieldmesh
