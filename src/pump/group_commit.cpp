#include "pump/group_commit.h"

#include "pump/pump_limits.h"
#include "pump/valve_position.h"

namespace fieldmesh {

GroupCommit::GroupCommit(const TransportContext& context, PumpStore& store, WallClock& wall_clock)
    : context_(context),
      store_(store),
      wall_clock_(wall_clock),
      last_cursor_(store.get_last_inbox_cursor()) {}

bool GroupCommit::has_message_capacity() const {
  return batch_.messages.size() < kMaxUncommittedMessageCount;
}

void GroupCommit::stage_message(InboxMessage message) {
  message.cursor = last_cursor_ = InboxCursor{to_underlying(last_cursor_) + 1};
  batch_.messages.push_back(message);
  if (message.kind == MessageKind::kValve) stage_valve_report(message);
  schedule_commit();
}

void GroupCommit::stage_range(const ReadingRange& range) {
  batch_.ranges.push_back(range);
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
  assign_cursors();
  return discarded_ids;
}

void GroupCommit::assign_cursors() {
  std::uint64_t cursor = to_underlying(store_.get_last_inbox_cursor());
  for (InboxMessage& message : batch_.messages) message.cursor = InboxCursor{++cursor};
  last_cursor_ = InboxCursor{cursor};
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
  WallTime logged_at = wall_clock_.get_wall_time();
  if (const auto sent_at = to_wall_time(message.sent_at); sent_at && message.sent_error.count() > 0)
    logged_at = std::min<WallTime>(logged_at, *sent_at + message.sent_error);
  valve_reports_[message.source].push_back({*report, logged_at});
}

std::vector<DatedValveReport> GroupCommit::take_valve_reports(NodeId controller) {
  auto entry = valve_reports_.extract(controller);
  return entry ? std::move(entry.mapped()) : std::vector<DatedValveReport>{};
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

ValveCommandStatus GroupCommit::get_staged_status(const Command& stored) const {
  const auto update = command_updates_.find({stored.destination, stored.id});
  return make_valve_status(update == command_updates_.end() ? stored : update->second.command);
}

void GroupCommit::schedule_commit() {
  if (deadline_ == kNever) deadline_ = context_.clock.get_time() + kGroupCommitDelay;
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
  // An order that is verified but not stored may revoke the source of a staged message.
  if (context_.revocations.has_lost_orders() && !batch_.messages.empty()) return false;
  has_failed_ = !commit_except({}, commands, cancels);
  if (!has_failed_) {
    deadline_ = kNever;
    return true;
  }
  // A store that is too full for readings has reserved space for everything else.
  std::set<NodeId> held_ids;
  for (const InboxMessage& message : batch_.messages) {
    if (message.kind != MessageKind::kValve) held_ids.insert(message.source);
  }
  const bool has_other_writes = !commands.empty() || !cancels.empty() ||
                                !command_updates_.empty() || batch_.assigned_ids ||
                                controllers_.size() > held_ids.size();
  if (!held_ids.empty() && has_other_writes && commit_except(held_ids, commands, cancels))
    return true;
  // A damaged page of another table must not stop the readings.
  if (store_.find_damage() && !controllers_.empty()) commit_controller_rows();
  return false;
}

void GroupCommit::commit_controller_rows() {
  auto command_updates = std::exchange(command_updates_, {});
  auto assigned_ids = std::exchange(batch_.assigned_ids, std::nullopt);
  const auto table_version = std::exchange(batch_.table_version, std::nullopt);
  auto heard_devices = std::exchange(batch_.heard_devices, {});
  std::ignore = commit_except({}, {}, {});
  command_updates_ = std::move(command_updates);
  batch_.assigned_ids = std::move(assigned_ids);
  batch_.table_version = table_version;
  batch_.heard_devices = std::move(heard_devices);
}

bool GroupCommit::commit_except(const std::set<NodeId>& held_ids,
                                const std::vector<Command>& commands,
                                const std::vector<CancelRequest>& cancels) {
  std::optional<PumpBatch> whole_batch;
  if (!held_ids.empty()) whole_batch = batch_;
  PumpBatch held_rows = take_rows(held_ids);
  // A held record may have the valve doubt that the table has caused.
  if (!held_ids.empty())
    held_rows.table_version = std::exchange(batch_.table_version, std::nullopt);
  assign_cursors();
  batch_.commands = commands;
  batch_.cancels = cancels;
  for (const auto& [key, update] : command_updates_) batch_.commands.push_back(update.command);
  batch_.controllers.clear();
  for (const auto& [id, record] : controllers_) {
    if (!held_ids.contains(id)) batch_.controllers.push_back(encode_controller_row(id, *record));
  }
  const bool is_stored = store_.commit_batch(batch_);
  if (is_stored) {
    notify_observer();
    batch_ = std::move(held_rows);
    std::erase_if(controllers_, [&](const auto& entry) { return !held_ids.contains(entry.first); });
    command_updates_.clear();
  } else if (whole_batch) {
    batch_ = std::move(*whole_batch);
  }
  assign_cursors();
  return is_stored;
}

PumpBatch GroupCommit::take_rows(const std::set<NodeId>& sources) {
  PumpBatch taken;
  const auto move_rows = [&](auto& rows, auto& taken_rows) {
    const auto has_source = [&](const auto& row) { return sources.contains(row.source); };
    std::ranges::copy_if(rows, std::back_inserter(taken_rows), has_source);
    std::erase_if(rows, has_source);
  };
  move_rows(batch_.messages, taken.messages);
  move_rows(batch_.ranges, taken.ranges);
  return taken;
}

void GroupCommit::notify_observer() const {
  if (!batch_.messages.empty()) context_.observer.on_inbox_changed();
  for (const auto& [key, update] : command_updates_) {
    const Command& command = update.command;
    if (update.is_completed) {
      context_.observer.on_message_completed(command.destination, command.id, command.state);
    }
    if (update.is_reported) context_.observer.on_valve_reported(command.destination, command.id);
  }
}

}  // namespace fieldmesh
