#pragma once

#include <functional>
#include <map>
#include <span>
#include <utility>

#include "core/transport/transport_context.h"
#include "pump/controller_record.h"
#include "pump/pump_store.h"
#include "pump/store_error.h"
#include "pump/valve_status.h"

namespace fieldmesh {

/// Collects a pump's writes and commits them in one transaction. A failed commit keeps them for the
/// next attempt. Damaged data holds back only the writes that need it. The Observer hears of a
/// write only after it is durable.
class GroupCommit {
 public:
  GroupCommit(const TransportContext& context, PumpStore& store, WallClock& wall_clock);

  bool has_message_capacity(NodeId source) const;
  /// The commit assigns the cursor.
  void stage_message(const InboxMessage& message);
  /// See PumpBatch::ranges.
  void stage_range(const ReadingRange& range);
  /// See PumpBatch::refilling_ids.
  void stage_message_loss(NodeId source);
  /// True once this boot has called stage_message_loss().
  bool has_found_loss() const { return has_found_loss_; }
  /// See PumpBatch::foreign_movement_ages.
  void stage_foreign_movement(NodeId controller, Instant time);
  void stage_assigned_ids(const std::set<NodeId>& ids);
  void stage_table_version(std::uint16_t version);
  void stage_heard_device(NodeId id, NodeId reporter);
  /// `record` is read at the commit, so it must outlive it.
  void stage_controller(NodeId id, const ControllerRecord& record);
  void stage_command_state(NodeId destination, MessageId id, MessageState state);
  /// Of a message, it stores only the first of kRefused (never transmitted) and kUncertain. See
  /// advance_outcome().
  void stage_valve_outcome(NodeId destination, MessageId id, ValveOutcome outcome);
  /// Returns the reports of applied commands that stage_message() has had since the last call.
  [[nodiscard]] std::vector<ValveReport> take_valve_reports(NodeId controller);
  /// Discards the staged messages of revoked controllers, and returns their ids by controller. None
  /// of them has been acknowledged.
  std::map<NodeId, std::vector<MessageId>> discard_revoked_messages();

  /// As in PumpStore, without the staged ones.
  std::vector<ReadingRange> load_ranges(NodeId source) const { return store_.load_ranges(source); }
  // These two include the staged updates.
  std::optional<ValveCommandStatus> find_valve_status(NodeId controller, MessageId id) const;
  /// Returns the newest valve command that is final and may have had an effect.
  std::optional<ValveCommandStatus> find_last_effective_command(NodeId controller) const;
  /// Returns the first applied valve command that follows the stored command `id`.
  std::optional<ValveCommandStatus> find_next_applied_command(NodeId controller,
                                                              MessageId id) const;

  /// When commit_writes() is due; kNever if nothing is staged.
  Instant get_deadline() const { return deadline_; }
  /// If the store refuses the writes, commits those that it can. Returns true if nothing remains
  /// staged.
  [[nodiscard]] bool commit_writes();
  /// Writes the arguments, with the staged writes if possible. They are discarded on failure.
  [[nodiscard]] bool commit_new_commands(const std::vector<Command>& commands,
                                         const std::vector<CancelRequest>& cancels);
  /// True if the store has refused some of the staged writes.
  bool has_failed() const { return has_failed_; }
  /// True if the record and every message of `controller` are durable.
  bool is_committed(NodeId controller) const { return !controllers_.contains(controller); }

 private:
  using CommandKey = std::pair<NodeId, MessageId>;
  struct CommandUpdate {
    Command command;
    bool is_completed = false;
    bool is_reported = false;
  };

  /// Staged writes that must be committed together.
  struct WriteGroup {
    enum class Kind : std::uint8_t {
      /// The record, messages and ranges of `controller`.
      kControllerRows,
      kCommandUpdates,
      kAssignedIds,
      kHeardDevices,
      kTableVersion,
    };

    Kind kind;
    NodeId controller = kNoNode;

    auto operator<=>(const WriteGroup&) const = default;
  };
  /// Ascending.
  using WriteGroups = std::span<const WriteGroup>;

  /// Returns nullptr if this disk does not have the command.
  CommandUpdate* stage_command(NodeId destination, MessageId id);
  void stage_valve_report(const InboxMessage& message);
  ValveCommandStatus get_staged_status(const Command& stored) const;
  void schedule_commit();
  /// Returns true if `commands` and `cancels` are stored.
  [[nodiscard]] bool commit_with_commands(const std::vector<Command>& commands,
                                          const std::vector<CancelRequest>& cancels);
  static bool contains_group(WriteGroups groups, WriteGroup::Kind kind,
                             NodeId controller = kNoNode);
  std::vector<WriteGroup> list_staged_groups() const;
  /// Tries one of `held_groups_` in each kCommitRetryInterval.
  void retry_held_group();
  /// `groups` have failed on damaged data. Commits those that do not need it, and holds the others.
  void isolate_damage(WriteGroups groups);
  [[nodiscard]] bool commit_without_readings(WriteGroups groups,
                                             const std::vector<Command>& commands,
                                             const std::vector<CancelRequest>& cancels);
  PumpBatch make_batch(WriteGroups groups) const;
  [[nodiscard]] bool commit_groups(WriteGroups groups, const std::vector<Command>& commands = {},
                                   const std::vector<CancelRequest>& cancels = {});
  void remove_committed_writes(WriteGroups groups, const PumpBatch& batch);
  /// Keeps `update` for a later commit if the store cannot read the command that it changes.
  void run_or_defer(const CommandKey& key, const std::function<void()>& update);
  void retry_deferred_updates();
  void notify_observer(WriteGroups groups, const PumpBatch& batch) const;

  const TransportContext& context_;
  PumpStore& store_;
  WallClock& wall_clock_;
  PumpBatch batch_;
  std::map<NodeId, const ControllerRecord*> controllers_;
  std::map<CommandKey, CommandUpdate> command_updates_;
  std::multimap<CommandKey, std::function<void()>> deferred_updates_;
  Instant deferred_retry_at_{};
  std::map<NodeId, std::vector<ValveReport>> valve_reports_;
  std::map<NodeId, Instant> foreign_movement_times_;
  bool has_found_loss_ = false;
  /// They have failed on damaged data, and are left out of the other commits.
  std::set<WriteGroup> held_groups_;
  WriteGroup last_retried_group_{};
  Instant held_retry_at_{};
  std::size_t held_message_count_ = 0;
  Instant deadline_ = kNever;
  bool has_failed_ = false;
  /// `deadline_` is that of a retry, for which new writes wait too.
  bool is_backing_off_ = false;
};

}  // namespace fieldmesh
