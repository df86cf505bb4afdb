#pragma once

#include <utility>

#include "host/result.h"
#include "pump/pump_store.h"
#include "pump_store/command_mark.h"
#include "pump_store/command_pruning.h"
#include "pump_store/controller_rows.h"
#include "pump_store/disk_loss_log.h"
#include "pump_store/reading_cursor.h"
#include "pump_store/stored_coverage.h"
#include "pump_store/valve_events.h"

namespace fieldmesh {

/// The PumpStore of fieldmeshd, and the database's only writer. A failed read throws DatabaseError.
class SqlitePumpStore final : public PumpStore {
 public:
  /// Readings leave this much space for commands, and for the other programs of the host.
  static constexpr std::uintmax_t kDefaultReservedBytes = std::uintmax_t{32} << 20U;

  /// Nothing can evict another program's read transaction, during which the write-ahead log grows.
  /// It may take half of the free space, up to this size: 3.7 hours of a pump's readings.
  static constexpr std::uintmax_t kMaxLogBytes = std::uintmax_t{8} << 30U;
  /// Four times the size to which SQLite truncates a log that no reader holds.
  static constexpr std::uintmax_t kMaxNormalLogBytes = std::uintmax_t{64} << 20U;

  /// `database` comes from open_station_database(), and `clock` gives the receive times. Batches
  /// with readings are refused while less than `reserved_bytes` of space is available.
  SqlitePumpStore(Database database, WallClock& clock,
                  std::uintmax_t reserved_bytes = kDefaultReservedBytes);

  bool commit_batch(const PumpBatch& batch) override;
  std::vector<ControllerRow> load_controllers() const override;
  std::vector<Command> load_queued_commands() const override;
  std::set<NodeId> load_assigned_ids() const override;
  std::optional<std::uint16_t> load_table_version() const override;
  HeardDeviceMap load_heard_devices() const override;
  SettingsRow load_settings(NodeId controller) const override;
  std::vector<ReadingRange> load_ranges(NodeId source) const override;
  std::optional<ControllerRow> find_controller(NodeId id) const override;
  std::optional<Command> find_command(NodeId destination, MessageId id) const override;
  std::vector<Command> list_valve_commands(NodeId destination,
                                           std::size_t max_count) const override;
  std::vector<Command> list_unreported_commands(NodeId destination) const override;
  std::optional<InboxMessage> read_inbox(InboxCursor cursor) const override;
  WallTime find_steady_clock_begin() const override;
  InboxCursor get_last_inbox_cursor() const override { return last_cursor_; }

  /// Deletes the oldest messages up to and including `last`, but at most `max_count`, which bounds
  /// the time that the node waits. Returns the number deleted. Later messages reuse the space.
  [[nodiscard]] Result<std::size_t> prune_inbox(InboxCursor last, std::uint32_t max_count);
  /// Returns the number that delete_commands() has deleted.
  std::size_t prune_commands(const CommandPage& page);

  /// Call it once, before the first message: another database may have used the next cursors. Until
  /// the disk accepts the new range, each batch with messages tries again, and fails with it.
  void start_cursor_range();
  /// Whether this boot has committed its range, and a controller's row.
  bool has_cursor_range() const { return !is_range_due_ && !pending_range_; }
  bool has_written_controllers() const { return !written_controller_ids_.empty(); }
  /// Counts the rows only at first, and after a failure.
  CommandMark query_command_mark();
  bool contains_command_mark(const CommandMark& mark) const {
    return fieldmesh::contains_command_mark(database_, mark);
  }
  /// True at first, and if query_command_mark() may have changed since the last call.
  [[nodiscard]] bool take_command_change() { return std::exchange(has_command_change_, false); }
  client::CursorRanges list_cursor_ranges() const;

  std::map<NodeId, std::size_t> count_pending_messages() const {
    return fieldmesh::count_pending_messages(database_);
  }
  DiskLossLog& get_disk_loss_log() { return disk_loss_log_; }

  std::vector<ValveEvent> load_valve_events() const {
    return fieldmesh::load_valve_events(database_);
  }
  /// As fieldmesh::compute_min_age(), for the present.
  WallTime::duration compute_min_age(WallTime time) const;
  /// True once a write of an event has met a damaged page. The table is then no longer written.
  bool has_lost_valve_events() const { return has_lost_valve_events_; }

  /// The reason for the latest failure of commit_batch().
  const std::string& get_commit_error() const { return commit_error_; }

  /// The failed batches with a new command or cancel that a power loss could have completed.
  std::size_t get_uncertain_batch_count() const { return uncertain_batch_count_; }
  /// True if load_heard_devices() has met a damaged page. The table is then no longer written.
  bool has_lost_heard_devices() const { return has_lost_heard_devices_; }

  bool has_failed_on_damage() const override { return has_failed_on_damage_; }
  /// Set once any access has found damage.
  std::optional<std::string> find_damage() const { return database_.find_damage(); }

  /// Reads every command, and throws CorruptDatabaseError if one is damaged.
  void verify_commands() const;
  void verify_settings() const;

  /// Returns the command with this Command::request_id, or nullopt if that is empty or unknown.
  std::optional<Command> find_request(std::string_view request_id) const;
  /// Returns the destination of the cancel with this CancelRequest::request_id, if there is one.
  /// The id of a pruned command gives kNoNode.
  std::optional<NodeId> find_cancel(std::string_view request_id) const;

 private:
  /// Dirties one page, without changing it.
  void rewrite_header();
  /// See choose_renumbering_range(). It does nothing if a known loss explains the batch's refills.
  void renumber_reused_cursors(const PumpBatch& batch);
  void write_valve_events(const PumpBatch& batch);
  void check_available_space();
  void check_log_size(std::uintmax_t available_bytes);
  void choose_due_range();
  void write_cursor_range();
  void write_rows(const PumpBatch& batch);
  void insert_messages(const std::vector<InboxMessage>& messages, ControllerRowWriter& controllers);
  void upsert_command(const Command& command);

  Database database_;
  WallClock& clock_;
  std::uintmax_t reserved_bytes_;
  InboxCursor last_cursor_;
  DiskLossLog disk_loss_log_{clock_.get_wall_time(), last_cursor_};
  const HostClocks opened_at_ = read_host_clocks(clock_.get_wall_time());
  bool has_lost_valve_events_ = false;
  /// The database has valve commands of an earlier schema, and no event yet.
  bool lacks_valve_events_ = false;
  /// The earlier ranges were unreadable, so this boot has yet to choose its own.
  bool is_range_due_ = false;
  /// Batches without messages then leave the range out.
  bool is_range_table_damaged_ = false;
  /// The range of this boot, until it is committed.
  std::optional<client::CursorRange> pending_range_;
  bool has_command_change_ = true;
  /// Each commit keeps its counts current.
  std::optional<CommandMark> command_mark_;
  std::set<NodeId> written_controller_ids_;
  std::string commit_error_;
  bool has_failed_ = false;
  bool has_failed_on_damage_ = false;
  std::size_t uncertain_batch_count_ = 0;
  mutable bool has_lost_heard_devices_ = false;
  mutable bool has_lost_assigned_ids_ = false;
  mutable bool has_lost_table_version_ = false;
};

}  // namespace fieldmesh
