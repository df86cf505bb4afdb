#pragma once

#include <functional>
#include <string_view>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "pump/group_commit.h"

namespace fieldmesh {

struct StagedCancel {
  CancelRequest request;
  /// Empty if it covers all valve commands of its destination.
  std::optional<MessageId> command_id;
};

/// The new commands and cancels that share the next commit. None takes effect before it.
class CommandBatch {
 public:
  /// Its argument is false if the commit has failed. It must not call the node.
  using CommitHandler = std::function<void(bool is_stored)>;

  CommandBatch(Clock& clock, GroupCommit& writes) : clock_(clock), writes_(writes) {}

  void add_command(const Command& command);
  /// `cancelled_commands` replace their stored rows.
  void add_cancel(const StagedCancel& cancel, const std::vector<Command>& cancelled_commands);
  bool has_cancel(NodeId destination) const;
  /// Requires size() > 0.
  const Command& get_last_command() const { return commands_.back(); }
  std::size_t size() const { return commands_.size(); }
  std::size_t count_commands(NodeId destination, MessageKind kind) const;
  bool contains_request(std::string_view request_id) const;
  /// Calls `handler` after the next commit, or at once if none is required.
  void await_commit(CommitHandler handler);

  /// When commit_commands() is due. A command after a pause waits for no other.
  Instant get_deadline() const { return is_commit_required_ ? earliest_commit_at_ : kNever; }
  struct Outcome {
    std::vector<Command> commands;
    std::vector<StagedCancel> cancels;
    bool is_stored = true;
  };
  [[nodiscard]] Outcome commit_commands();

 private:
  struct Counts {
    std::size_t message_count = 0;
    std::size_t valve_command_count = 0;
    bool has_cancel = false;
  };

  Counts get_counts(NodeId destination) const;

  Clock& clock_;
  GroupCommit& writes_;
  std::vector<Command> commands_;
  std::vector<StagedCancel> cancels_;
  std::vector<Command> cancelled_commands_;
  std::unordered_map<NodeId, Counts> counts_;
  std::unordered_set<std::string> request_ids_;
  std::vector<CommitHandler> handlers_;
  Instant earliest_commit_at_{};
  bool is_commit_required_ = false;
};

}  // namespace fieldmesh
