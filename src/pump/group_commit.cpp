#include "pump/group_commit.h"

#include "pump/pump_limits.h"
#include "pump/valve_position.h"

namespace fieldmesh {

GroupCommit::GroupCommit(const TransportContext& context, PumpStore& store, WallClock& wall_clock)
    : context_(context), store_(store), wall_clock_(wall_clock) {}

bool GroupCommit::has_message_capacity(NodeId source) const {
  return batch_.messages.size() < kMaxUncommittedMessageCount + held_message_count_ &&
         !held_groups_.contains({WriteGroup::Kind::kControllerRows, source});
}

void GroupCommit::stage_message(const InboxMessage& message) {
  batch_.messages.push_back(message);
  if (message.kind == MessageKind::kValve) stage_valve_report(message);
  schedule_commit();
}

void GroupCommit::stage_range(const ReadingRange& range) {
  batch_.ranges.push_back(range);
  schedule_commit();
}

void GroupCommit::stage_message_loss(NodeId source) {
  batch_.refilling_ids.insert(source);
  has_found_loss_ = true;
}

void GroupCommit::stage_foreign_movement(NodeId controller, Instant time) {
  Instant& staged = foreign_movement_times_.try_emplace(controller, time).first->second;
  staged = std::max(staged, time);
  schedule_commit();
}

void GroupCommit::stage_assigned_ids(const std::set<NodeId>& ids) {
  batch_.assigned_ids = ids;
  schedule_commit();
}

void GroupCommit::stage_table_version(std::uint16_t version) {
  batch_.table_version = version;
  schedule_commit();
}

void GroupCommit::stage_heard_device(NodeId id, NodeId reporter) {
  batch_.heard_devices[id] = reporter;
  schedule_commit();
}

void GroupCommit::stage_controller(NodeId id, const ControllerRecord& record) {
  controllers_[id] = &record;
  schedule_commit();
}

void GroupCommit::stage_command_state(NodeId destination, MessageId id, MessageState state) {
  run_or_defer({destination, id}, [this, destination, id, state] {
    CommandUpdate* update = stage_command(destination, id);
    if (!update) return;
    update->command.state = state;
    update->command.updated_at = wall_clock_.get_wall_time();
    update->is_completed = true;
  });
}

std::map<NodeId, std::vector<MessageId>> GroupCommit::discard_revoked_messages() {
  std::map<NodeId, std::vector<MessageId>> discarded_ids;
  std::erase_if(batch_.messages, [&](const InboxMessage& message) {
    if (!context_.revocations.is_revoked(message.source)) return false;
    discarded_ids[message.source].push_back(message.id);
    return true;
  });
  return discarded_ids;
}

GroupCommit::CommandUpdate* GroupCommit::stage_command(NodeId destination, MessageId id) {
  auto entry = command_updates_.find({destination, id});
  if (entry == command_updates_.end()) {
    const auto command = store_.find_command(destination, id);
    if (!command) return nullptr;
    entry = command_updates_.insert({{destination, id}, {*command}}).first;
  }
  schedule_commit();
  return &entry->second;
}

void GroupCommit::stage_valve_report(const InboxMessage& message) {
  const auto report = parse_valve_report(message.payload);
  // A disk proves only what has happened.
  if (!report || !report->is_applied()) return;
  valve_reports_[message.source].push_back(*report);
}

std::vector<ValveReport> GroupCommit::take_valve_reports(NodeId controller) {
  auto entry = valve_reports_.extract(controller);
  return entry ? std::move(entry.mapped()) : std::vector<ValveReport>{};
}

void GroupCommit::stage_valve_outcome(NodeId destination, MessageId id, ValveOutcome outcome) {
  run_or_defer({destination, id}, [this, destination, id, outcome] {
    CommandUpdate* update = stage_command(destination, id);
    if (!update) return;
    if (update->command.kind != MessageKind::kValve) {
      const bool is_delivery =
          outcome == ValveOutcome::kRefused || outcome == ValveOutcome::kUncertain;
      if (is_delivery && update->command.valve_outcome == ValveOutcome::kNone)
        update->command.valve_outcome = outcome;
      return;
    }
    const ValveOutcome next = advance_outcome(update->command.valve_outcome, outcome);
    if (std::exchange(update->command.valve_outcome, next) == next) return;
    update->command.updated_at = wall_clock_.get_wall_time();
    update->is_reported |= !is_outcome_pending(next);
  });
}

void GroupCommit::run_or_defer(const CommandKey& key, const std::function<void()>& update) {
  const bool is_applied = !deferred_updates_.contains(key) && try_store_access(update);
  if (!is_applied && deferred_updates_.size() < kMaxDeferredUpdateCount)
    deferred_updates_.emplace(key, update);
}

void GroupCommit::retry_deferred_updates() {
  if (deferred_updates_.empty() || context_.clock.get_time() < deferred_retry_at_) return;
  deferred_retry_at_ = context_.clock.get_time() + kCommitRetryInterval;
  for (const auto& [key, update] : std::exchange(deferred_updates_, {})) run_or_defer(key, update);
}

std::optional<ValveCommandStatus> GroupCommit::find_valve_status(NodeId controller,
                                                                 MessageId id) const {
  const auto command = store_.find_command(controller, id);
  if (!command || command->kind != MessageKind::kValve) return std::nullopt;
  return get_staged_status(*command);
}

std::optional<ValveCommandStatus> GroupCommit::find_last_effective_command(
    NodeId controller) const {
  for (const Command& command : list_relevant_commands(store_, controller)) {
    const ValveCommandStatus status = get_staged_status(command);
    if (!is_outcome_pending(status.outcome) && !is_without_effect(status.state)) return status;
  }
  return std::nullopt;
}

std::optional<ValveCommandStatus> GroupCommit::find_next_applied_command(NodeId controller,
                                                                         MessageId id) const {
  const auto is_start = [id](const Command& command) { return command.id == id; };
  std::optional<ValveCommandStatus> next;
  for (const Command& command : list_commands_back_to(store_, controller, is_start)) {
    if (is_start(command)) return next;
    const ValveCommandStatus status = get_staged_status(command);
    if (status.state == ValveCommandState::kApplied) next = status;
  }
  return std::nullopt;
}

ValveCommandStatus GroupCommit::get_staged_status(const Command& stored) const {
  const auto update = command_updates_.find({stored.destination, stored.id});
  return make_valve_status(update == command_updates_.end() ? stored : update->second.command);
}

void GroupCommit::schedule_commit() {
  if (!is_backing_off_)
    deadline_ = std::min(deadline_, context_.clock.get_time() + kGroupCommitDelay);
}

bool GroupCommit::commit_writes() { return commit_with_commands({}, {}) && deadline_ == kNever; }

bool GroupCommit::commit_new_commands(const std::vector<Command>& commands,
                                      const std::vector<CancelRequest>& cancels) {
  // A damaged page may stop only the staged writes.
  return commit_with_commands(commands, cancels) ||
         store_.commit_batch({.commands = commands, .cancels = cancels});
}

bool GroupCommit::commit_with_commands(const std::vector<Command>& commands,
                                       const std::vector<CancelRequest>& cancels) {
  retry_deferred_updates();
  deadline_ = context_.clock.get_time() + kCommitRetryInterval;
  is_backing_off_ = true;
  // An order that is verified but not stored may revoke the source of a staged message.
  if (context_.revocations.has_lost_orders() && !batch_.messages.empty()) return false;
  retry_held_group();
  std::vector<WriteGroup> groups = list_staged_groups();
  // The version waits for every record.
  const bool has_held_record =
      !held_groups_.empty() && held_groups_.begin()->kind == WriteGroup::Kind::kControllerRows;
  std::erase_if(groups, [&](const WriteGroup& group) {
    return held_groups_.contains(group) ||
           (has_held_record && group.kind == WriteGroup::Kind::kTableVersion);
  });
  const bool has_request = !commands.empty() || !cancels.empty();
  const bool is_everything_held = groups.empty() && !has_request && !held_groups_.empty();
  bool is_stored = is_everything_held || commit_groups(groups, commands, cancels);
  is_backing_off_ = !is_stored && !store_.has_failed_on_damage();
  if (is_backing_off_) {
    is_stored = commit_without_readings(groups, commands, cancels);
  } else if (!is_stored && (!has_request || !commit_groups(groups))) {
    isolate_damage(groups);
  }
  held_message_count_ = std::ranges::count_if(batch_.messages, [this](const InboxMessage& message) {
    return held_groups_.contains({WriteGroup::Kind::kControllerRows, message.source});
  });
  has_failed_ = is_backing_off_ || !list_staged_groups().empty();
  if (!has_failed_) deadline_ = kNever;
  return is_stored;
}

std::vector<GroupCommit::WriteGroup> GroupCommit::list_staged_groups() const {
  using enum WriteGroup::Kind;
  std::set<WriteGroup> groups;
  for (const auto& [id, record] : controllers_) groups.insert({kControllerRows, id});
  for (const InboxMessage& message : batch_.messages)
    groups.insert({kControllerRows, message.source});
  for (const ReadingRange& range : batch_.ranges) groups.insert({kControllerRows, range.source});
  for (const NodeId id : batch_.refilling_ids) groups.insert({kControllerRows, id});
  for (const auto& [key, update] : command_updates_) groups.insert({kCommandUpdates, key.first});
  for (const auto& [id, time] : foreign_movement_times_) groups.insert({kCommandUpdates, id});
  if (batch_.assigned_ids) groups.insert({kAssignedIds});
  if (!batch_.heard_devices.empty()) groups.insert({kHeardDevices});
  if (batch_.table_version) groups.insert({kTableVersion});
  return {groups.begin(), groups.end()};
}

void GroupCommit::retry_held_group() {
  if (held_groups_.empty() || context_.clock.get_time() < held_retry_at_) return;
  held_retry_at_ = context_.clock.get_time() + kCommitRetryInterval;
  const auto next = held_groups_.upper_bound(last_retried_group_);
  last_retried_group_ = next == held_groups_.end() ? *held_groups_.begin() : *next;
  // A read error can pass. The next commit then shows which of the others still fail.
  if (commit_groups({&last_retried_group_, 1})) held_groups_.clear();
}

void GroupCommit::isolate_damage(WriteGroups groups) {
  if (!store_.has_failed_on_damage() || groups.empty()) return;
  if (groups.size() == 1) {
    held_groups_.insert(groups.front());
    held_retry_at_ = context_.clock.get_time() + kCommitRetryInterval;
    return;
  }
  const std::size_t middle = groups.size() / 2;
  for (const WriteGroups half : {groups.first(middle), groups.subspan(middle)}) {
    if (!commit_groups(half)) isolate_damage(half);
  }
}

// A store that is too full for readings has reserved space for everything else.
bool GroupCommit::commit_without_readings(WriteGroups groups, const std::vector<Command>& commands,
                                          const std::vector<CancelRequest>& cancels) {
  std::set<WriteGroup> omitted_groups;
  for (const InboxMessage& message : batch_.messages) {
    if (message.kind != MessageKind::kValve)
      omitted_groups.insert({WriteGroup::Kind::kControllerRows, message.source});
  }
  if (omitted_groups.empty()) return false;
  omitted_groups.insert({WriteGroup::Kind::kTableVersion});
  std::vector<WriteGroup> other_groups;
  std::ranges::set_difference(groups, omitted_groups, std::back_inserter(other_groups));
  if (other_groups.empty() && commands.empty() && cancels.empty()) return false;
  if (commit_groups(other_groups, commands, cancels)) return true;
  isolate_damage(other_groups);
  return false;
}

PumpBatch GroupCommit::make_batch(WriteGroups groups) const {
  using enum WriteGroup::Kind;
  const auto has_rows = [groups](NodeId id) { return contains_group(groups, kControllerRows, id); };
  PumpBatch batch;
  std::ranges::copy_if(batch_.messages, std::back_inserter(batch.messages), has_rows,
                       &InboxMessage::source);
  std::uint64_t cursor = to_underlying(store_.get_last_inbox_cursor());
  for (InboxMessage& message : batch.messages) message.cursor = InboxCursor{++cursor};
  std::ranges::copy_if(batch_.ranges, std::back_inserter(batch.ranges), has_rows,
                       &ReadingRange::source);
  std::ranges::copy_if(batch_.refilling_ids,
                       std::inserter(batch.refilling_ids, batch.refilling_ids.end()), has_rows);
  for (const auto& [id, record] : controllers_) {
    if (has_rows(id)) batch.controllers.push_back(encode_controller_row(id, *record));
  }
  for (const auto& [key, update] : command_updates_) {
    if (contains_group(groups, kCommandUpdates, key.first))
      batch.commands.push_back(update.command);
  }
  // No record may be stored before the movement that its count includes.
  for (const auto& [id, time] : foreign_movement_times_) {
    if (has_rows(id) || contains_group(groups, kCommandUpdates, id))
      batch.foreign_movement_ages[id] = context_.clock.get_time() - time;
  }
  if (contains_group(groups, kAssignedIds)) batch.assigned_ids = batch_.assigned_ids;
  if (contains_group(groups, kHeardDevices)) batch.heard_devices = batch_.heard_devices;
  // A record that stays staged may have the valve doubt that the table has caused.
  if (contains_group(groups, kTableVersion) && batch.controllers.size() == controllers_.size())
    batch.table_version = batch_.table_version;
  return batch;
}

bool GroupCommit::commit_groups(WriteGroups groups, const std::vector<Command>& commands,
                                const std::vector<CancelRequest>& cancels) {
  PumpBatch batch = make_batch(groups);
  batch.commands.insert(batch.commands.begin(), commands.begin(), commands.end());
  batch.cancels = cancels;
  if (!store_.commit_batch(batch)) return false;
  notify_observer(groups, batch);
  remove_committed_writes(groups, batch);
  return true;
}

void GroupCommit::remove_committed_writes(WriteGroups groups, const PumpBatch& batch) {
  using enum WriteGroup::Kind;
  const auto has_rows = [groups](NodeId id) { return contains_group(groups, kControllerRows, id); };
  const auto has_source = [&](const auto& row) { return has_rows(row.source); };
  std::erase_if(batch_.messages, has_source);
  std::erase_if(batch_.ranges, has_source);
  std::erase_if(batch_.refilling_ids, has_rows);
  std::erase_if(controllers_, [&](const auto& entry) { return has_rows(entry.first); });
  std::erase_if(command_updates_, [groups](const auto& entry) {
    return contains_group(groups, kCommandUpdates, entry.first.first);
  });
  for (const auto& [id, age] : batch.foreign_movement_ages) foreign_movement_times_.erase(id);
  if (batch.assigned_ids) batch_.assigned_ids.reset();
  if (!batch.heard_devices.empty()) batch_.heard_devices.clear();
  if (batch.table_version) batch_.table_version.reset();
}

void GroupCommit::notify_observer(WriteGroups groups, const PumpBatch& batch) const {
  if (!batch.messages.empty()) context_.observer.on_inbox_changed();
  for (const auto& [key, update] : command_updates_) {
    if (!contains_group(groups, WriteGroup::Kind::kCommandUpdates, key.first)) continue;
    const Command& command = update.command;
    if (update.is_completed) {
      context_.observer.on_message_completed(command.destination, command.id, command.state);
    }
    if (update.is_reported) context_.observer.on_valve_reported(command.destination, command.id);
  }
}

bool GroupCommit::contains_group(WriteGroups groups, WriteGroup::Kind kind, NodeId controller) {
  return std::ranges::binary_search(groups, WriteGroup{kind, controller});
}

}  // namespace fieldmesh
