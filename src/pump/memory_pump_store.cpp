#include "pump/memory_pump_store.h"

#include <algorithm>
#include <iterator>

#include "pump/valve_status.h"

namespace fieldmesh {

bool MemoryPumpStore::commit_batch(const PumpBatch& batch) {
  if (is_disk_full_) return false;
  if (commit_observer_) commit_observer_(batch);
  messages_.insert(messages_.end(), batch.messages.begin(), batch.messages.end());
  for (const ReadingRange& range : batch.ranges) {
    ranges_[{range.source, range.first}] = range;
    if (range.get_count() == 0) ranges_.erase({range.source, range.first});
  }
  if (batch.assigned_ids) assigned_ids_ = *batch.assigned_ids;
  if (batch.table_version) table_version_ = batch.table_version;
  for (const auto& [id, reporter] : batch.heard_devices) heard_devices_.set_pump(id, reporter);
  for (const auto& [id, row] : batch.settings) settings_[id] = row;
  for (const ControllerRow& row : batch.controllers) controllers_[row.id] = row;
  for (const Command& command : batch.commands) {
    const auto [entry, is_new] =
        command_indexes_.try_emplace({command.destination, command.id}, commands_.size());
    if (is_new) commands_.emplace_back();
    commands_[entry->second] = command;
  }
  return true;
}

std::vector<ControllerRow> MemoryPumpStore::load_controllers() const {
  std::vector<ControllerRow> rows;
  rows.reserve(controllers_.size());
  for (const auto& [id, row] : controllers_) rows.push_back(row);
  return rows;
}

std::vector<Command> MemoryPumpStore::load_queued_commands() const {
  std::vector<Command> queued;
  std::copy_if(commands_.begin(), commands_.end(), std::back_inserter(queued),
               [](const Command& command) { return command.state == MessageState::kQueued; });
  return queued;
}

std::vector<ReadingRange> MemoryPumpStore::load_ranges(NodeId source) const {
  std::vector<ReadingRange> ranges;
  for (auto entry = ranges_.lower_bound({source, {}});
       entry != ranges_.end() && entry->first.first == source; ++entry) {
    ranges.push_back(entry->second);
  }
  return ranges;
}

std::optional<ControllerRow> MemoryPumpStore::find_controller(NodeId id) const {
  const auto entry = controllers_.find(id);
  if (entry == controllers_.end()) return std::nullopt;
  return entry->second;
}

std::optional<Command> MemoryPumpStore::find_command(NodeId destination, MessageId id) const {
  const auto entry = command_indexes_.find({destination, id});
  if (entry == command_indexes_.end()) return std::nullopt;
  return commands_[entry->second];
}

std::vector<Command> MemoryPumpStore::list_valve_commands(NodeId destination,
                                                          std::size_t max_count) const {
  std::vector<Command> matches;
  for (auto command = commands_.rbegin(); command != commands_.rend() && matches.size() < max_count;
       ++command) {
    if (command->destination == destination && command->kind == MessageKind::kValve) {
      matches.push_back(*command);
    }
  }
  return matches;
}

std::vector<Command> MemoryPumpStore::list_unreported_commands(NodeId destination) const {
  std::vector<Command> matches;
  for (auto entry = command_indexes_.lower_bound({destination, {}});
       entry != command_indexes_.end() && entry->first.first == destination; ++entry) {
    const Command& command = commands_[entry->second];
    if (command.kind == MessageKind::kValve && is_outcome_pending(command.valve_outcome))
      matches.push_back(command);
  }
  return matches;
}

std::optional<InboxMessage> MemoryPumpStore::read_inbox(InboxCursor cursor) const {
  if (cursor >= get_last_inbox_cursor()) return std::nullopt;
  return messages_[to_underlying(cursor)];
}

InboxCursor MemoryPumpStore::get_last_inbox_cursor() const { return InboxCursor{messages_.size()}; }

HeardDeviceMap MemoryPumpStore::load_heard_devices() const {
  HeardDeviceMap devices;
  heard_devices_.visit_entries(kNoNode, [&devices](NodeId id, NodeId reporter) {
    devices.emplace_hint(devices.end(), id, reporter);
    return true;
  });
  return devices;
}

}  // namespace fieldmesh
