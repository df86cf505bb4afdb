// A pump's durable inbox, outbox and sessions.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/valve/valve_message.h"
#include "pump/heard_devices.h"
#include "pump/reading_range.h"
#include "pump/wall_clock.h"

namespace fieldmesh {

/// The transport's state for one controller. `bytes` is versioned, opaque to the store, and
/// contains a session key.
struct ControllerRow {
  NodeId id{};
  std::vector<std::uint8_t> bytes;
};

/// A message from the pump to a controller.
struct Command {
  NodeId destination{};
  MessageId id;
  MessageKind kind{};
  Payload payload;
  WallTime created_at{};
  /// The client's idempotency key, or empty.
  std::string request_id;
  /// Who has issued a valve command. Empty for the pump itself, and if version 0.4.0 has stored it.
  std::string requester;
  // Only these fields change after the first commit.
  MessageState state = MessageState::kQueued;
  ValveOutcome valve_outcome = ValveOutcome::kNone;
  WallTime updated_at{};
  /// `created_at` on the boot clock. It is not stored.
  Instant accepted_at{};
  /// How long before `accepted_at` its client has issued it. It is not stored.
  Duration wait_time{};
  // As in OpenOrigin. They are not stored.
  std::optional<WallTime> no_other_pump_since;
  std::optional<Instant> run_start;
  /// A program's run or the pump itself has issued it. Only its ValveEvent stores that.
  bool is_automatic = false;
};

/// A client's request to withdraw the valve commands for `destination`.
struct CancelRequest {
  NodeId destination{};
  /// As in Command.
  std::string request_id;
  /// It covers all commands, or an open of a program's run. No open of that run may follow.
  bool counts_as_close = false;
};

/// The settings of one controller, each as from encode_settings().
struct SettingsRow {
  std::vector<std::uint8_t> desired;
  std::optional<std::vector<std::uint8_t>> reported;
  WallTime reported_at{};
  /// See MergedSettings and PumpStore::load_settings(). The next change clears it.
  bool has_dropped_values = false;
};

/// The writes of one transaction.
struct PumpBatch {
  /// Appended. The cursors continue from get_last_inbox_cursor().
  std::vector<InboxMessage> messages;
  /// Inserted or replaced by `id`.
  std::vector<ControllerRow> controllers;
  /// Inserted, or updated by (destination, id) without changing the insertion order.
  std::vector<Command> commands;
  /// Those with a request id are inserted.
  std::vector<CancelRequest> cancels;
  /// How long ago, at least, each of these valves had a ValveEventKind::kForeignMovement.
  std::map<NodeId, Duration> foreign_movement_ages;
  /// If set, it replaces the stored ids. See AssignmentTracker.
  std::optional<std::set<NodeId>> assigned_ids;
  /// If set, it replaces the stored version. See AssignmentTracker::store_table_version().
  std::optional<std::uint16_t> table_version;
  /// Inserted or replaced by id.
  HeardDeviceMap heard_devices;
  /// These controllers have shown that the store lacks messages that this pump has acknowledged.
  std::set<NodeId> refilling_ids;
  /// Applied in this order. Each is inserted or replaced by (source, first); an empty one deletes.
  std::vector<ReadingRange> ranges;
  /// Inserted or replaced by controller.
  std::map<NodeId, SettingsRow> settings;
  /// A client waits to hear whether `settings` are stored.
  bool has_settings_request = false;
};

/// PumpNode groups its writes in memory, so a store holds only committed state. A read that fails
/// must throw or end the process: reporting a row as absent could cause a duplicate delivery.
class PumpStore {
 public:
  /// Applies `batch` atomically and durably. Returns false, with nothing applied, on an I/O error
  /// or a full disk; the caller retries later.
  [[nodiscard]] virtual bool commit_batch(const PumpBatch& batch) = 0;

  virtual std::vector<ControllerRow> load_controllers() const = 0;
  /// Returns the commands in state kQueued, in insertion order.
  virtual std::vector<Command> load_queued_commands() const = 0;
  virtual std::set<NodeId> load_assigned_ids() const = 0;
  virtual std::optional<std::uint16_t> load_table_version() const = 0;
  virtual HeardDeviceMap load_heard_devices() const = 0;
  /// Returns an empty row if there is none, and for a damaged one sets `has_dropped_values`.
  virtual SettingsRow load_settings(NodeId /*controller*/) const { return {}; }

  /// Returns them in any order, without ControllerRecord::open_range applied.
  virtual std::vector<ReadingRange> load_ranges(NodeId /*source*/) const { return {}; }

  virtual std::optional<ControllerRow> find_controller(NodeId id) const = 0;
  virtual std::optional<Command> find_command(NodeId destination, MessageId id) const = 0;
  /// Returns the last `max_count` commands of kind kValve for `destination`, newest first.
  virtual std::vector<Command> list_valve_commands(NodeId destination,
                                                   std::size_t max_count) const = 0;
  /// Returns the commands of kind kValve for `destination` for which is_outcome_pending().
  virtual std::vector<Command> list_unreported_commands(NodeId destination) const = 0;

  /// Returns the first message after `cursor`.
  virtual std::optional<InboxMessage> read_inbox(InboxCursor cursor) const = 0;
  /// The highest cursor ever committed, even if that message has since been deleted.
  virtual InboxCursor get_last_inbox_cursor() const = 0;
  /// Returns a time from which on every stored time is proven to be of the present wall clock,
  /// with no step since.
  virtual WallTime find_steady_clock_begin() const { return WallTime::max(); }
  /// True if the latest commit_batch() has failed because it needs damaged data. A part of its
  /// batch may then succeed.
  virtual bool has_failed_on_damage() const { return false; }

 protected:
  ~PumpStore() = default;
};

}  // namespace fieldmesh
