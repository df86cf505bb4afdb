#pragma once

#include <deque>
#include <functional>
#include <map>
#include <utility>

#include "pump/pump_store.h"

namespace fieldmesh {

/// A PumpStore for the simulator and tests. A copy is a snapshot of the disk. Uncommitted writes
/// are in the PumpNode, so destroying the node is a power loss.
class MemoryPumpStore : public PumpStore {
 public:
  virtual ~MemoryPumpStore() = default;

  /// While set, commit_batch() fails.
  void set_disk_full(bool is_disk_full) { is_disk_full_ = is_disk_full; }
  /// `observer` gets each batch that is committed.
  void set_commit_observer(std::function<void(const PumpBatch&)> observer) {
    commit_observer_ = std::move(observer);
  }

  bool commit_batch(const PumpBatch& batch) override;
  std::vector<ControllerRow> load_controllers() const override;
  std::vector<Command> load_queued_commands() const override;
  std::set<NodeId> load_assigned_ids() const override { return assigned_ids_; }
  std::optional<std::uint16_t> load_table_version() const override { return table_version_; }
  HeardDeviceMap load_heard_devices() const override;
  SettingsRow load_settings(NodeId controller) const override {
    return settings_.contains(controller) ? settings_.at(controller) : SettingsRow{};
  }
  std::vector<ReadingRange> load_ranges(NodeId source) const override;
  std::optional<ControllerRow> find_controller(NodeId id) const override;
  std::optional<Command> find_command(NodeId destination, MessageId id) const override;
  std::vector<Command> list_valve_commands(NodeId destination,
                                           std::size_t max_count) const override;
  std::vector<Command> list_unreported_commands(NodeId destination) const override;
  std::optional<InboxMessage> read_inbox(InboxCursor cursor) const override;
  InboxCursor get_last_inbox_cursor() const override;

 private:
  bool is_disk_full_ = false;
  std::function<void(const PumpBatch&)> commit_observer_;
  std::deque<InboxMessage> messages_;  // The message at index i has cursor i + 1.
  std::map<NodeId, ControllerRow> controllers_;
  std::map<std::pair<NodeId, MessageId>, ReadingRange> ranges_;
  std::set<NodeId> assigned_ids_;
  std::optional<std::uint16_t> table_version_;
  PumpTable heard_devices_;
  std::map<NodeId, SettingsRow> settings_;
  std::deque<Command> commands_;  // In insertion order.
  std::map<std::pair<NodeId, MessageId>, std::size_t> command_indexes_;
};

}  // namespace fieldmesh
