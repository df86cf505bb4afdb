#include "pump_store/sqlite_pump_store.h"

#include "host/text.h"
#include "pump/controller_record.h"
#include "pump/valve_status.h"
#include "pump_store/clock_runs.h"
#include "pump_store/clock_spans.h"
#include "pump_store/database_files.h"
#include "pump_store/inbox_checks.h"
#include "pump_store/inbox_pruning.h"
#include "pump_store/inbox_query.h"
#include "pump_store/range_table.h"
#include "pump_store/reading_cursor.h"
#include "pump_store/schema.h"
#include "pump_store/valve_changes.h"

namespace fieldmesh {
namespace {

constexpr const char* kCommandColumns =
    "destination, stream, sequence, kind, payload, created_at_ms, state, valve_outcome, "
    "updated_at_ms, request_id";
constexpr int kCommandChecksumColumn = 11;
constexpr int kSettingsChecksumColumn = 5;

bool is_reading(const InboxMessage& message) { return message.kind != MessageKind::kValve; }

/// True if a refusal of `batch` tells a client that its request has had no effect.
bool has_refusable_request(const PumpBatch& batch) {
  return batch.has_settings_request || !batch.cancels.empty() ||
         std::ranges::any_of(batch.commands, [](const Command& command) {
           return command.accepted_at != Instant{} &&
                  (command.kind != MessageKind::kValve ||
                   make_valve_status(command).command.action != ValveAction::kClose);
         });
}

template <typename... Values>
Query start_command_query(const Database& database, std::string_view clauses,
                          const Values&... values) {
  return database.start_query(
      fmt::format("SELECT {0}, (SELECT requester {1}), (SELECT checksum {1}) FROM commands {2}",
                  kCommandColumns,
                  "FROM command_details AS details WHERE details.position = commands.position",
                  clauses),
      values...);
}

template <typename... Values>
std::vector<Command> query_commands(const Database& database, std::string_view clauses,
                                    const Values&... values) {
  Query row = start_command_query(database, clauses, values...);
  std::vector<Command> commands;
  while (row.fetch_row()) {
    row.verify_checksum(kCommandChecksumColumn, "commands");
    commands.push_back({.destination = row.get_integer<NodeId>(0),
                        .id = {row.get_integer<StreamId>(1), row.get_integer<SequenceNumber>(2)},
                        .kind = row.get_integer<MessageKind>(3),
                        .payload = Payload(row.get_blob(4, kMaxPayloadBytes)),
                        .created_at = row.get_time(5),
                        .request_id = std::string(to_string_view(row.get_blob(9))),
                        .requester = std::string(to_string_view(row.get_blob(10))),
                        .state = row.get_integer<MessageState>(6),
                        .valve_outcome = row.get_integer<ValveOutcome>(7),
                        .updated_at = row.get_time(8)});
  }
  return commands;
}

template <typename... Values>
std::vector<Command> select_commands(const Database& database, std::string_view clauses,
                                     const Values&... values) {
  try {
    return query_commands(database, clauses, values...);
  } catch (const CorruptDatabaseError&) {
    // If the damage is in an index, the table still has the answer.
    return query_commands(database, fmt::format("NOT INDEXED {}", clauses), values...);
  }
}

}  // namespace

SqlitePumpStore::SqlitePumpStore(Database database, WallClock& clock, std::uintmax_t reserved_bytes)
    : database_(std::move(database)),
      clock_(clock),
      reserved_bytes_(reserved_bytes),
      last_cursor_(database_.query_integer<InboxCursor>(
          "SELECT coalesce((SELECT max(cursor) FROM inbox), "
          "(SELECT last_pruned_cursor FROM inbox_pruning))")) {}

bool SqlitePumpStore::commit_batch(const PumpBatch& batch) {
  std::optional<CommandMark> next_mark;
  if (const auto mark = std::exchange(command_mark_, std::nullopt))
    try_store_access([&] { next_mark = add_batch_counts(database_, *mark, batch); });
  if (!batch.refilling_ids.empty()) try_store_access([&] { renumber_reused_cursors(batch); });
  // Outside the transaction, so that a damaged table stops no command.
  bool is_span_due = false;
  // After a boot of the host, an open counts as running until a span proves its end.
  try_store_access([&] {
    is_span_due = is_clock_span_due(database_, clock_.get_wall_time(), !batch.commands.empty());
  });
  try_store_access(
      [&] { disk_loss_log_.read_clock_spans(database_, batch, clock_.get_wall_time()); });
  const bool includes_range = !is_range_table_damaged_ || !batch.messages.empty();
  std::optional<std::size_t> uncertain_count_before;
  try {
    if (std::ranges::any_of(batch.messages, is_reading)) check_available_space();
    if (has_refusable_request(batch)) {
      // A disk that is already failing refuses this, before it has been given the request.
      database_.run_transaction([this] { rewrite_header(); });
      uncertain_count_before = database_.get_uncertain_commit_count();
    }
    database_.run_transaction([&] {
      // Only a transaction that writes a page shows that the disk has recovered.
      if (has_failed_) rewrite_header();
      if (includes_range) write_cursor_range();
      if (is_span_due) record_clock_span(database_, clock_.get_wall_time());
      write_rows(batch);
    });
  } catch (const std::runtime_error& error) {
    commit_error_ = error.what();
    has_failed_ = true;
    has_failed_on_damage_ = dynamic_cast<const CorruptDatabaseError*>(&error) != nullptr;
    if (uncertain_count_before && uncertain_count_before != database_.get_uncertain_commit_count())
      ++uncertain_batch_count_;
    return false;
  }
  has_failed_ = has_failed_on_damage_ = false;
  lacks_valve_events_ = false;
  disk_loss_log_.handle_commit();
  if (includes_range) pending_range_.reset();
  command_mark_ = next_mark;
  has_command_change_ |= !batch.commands.empty();
  for (const ControllerRow& row : batch.controllers)
    has_command_change_ |= written_controller_ids_.insert(row.id).second;
  if (!batch.messages.empty()) last_cursor_ = batch.messages.back().cursor;
  return true;
}

void SqlitePumpStore::write_rows(const PumpBatch& batch) {
  ControllerRowWriter controllers(database_, batch);
  if (!batch.messages.empty()) insert_messages(batch.messages, controllers);
  disk_loss_log_.write_batch(database_, batch, clock_.get_wall_time());
  write_ranges(database_, batch.ranges);
  for (const ControllerRow& row : batch.controllers) controllers.write_row(row);

  if (!has_lost_valve_events_) write_valve_events(batch);
  record_valve_changes(database_, batch, last_cursor_);
  for (const Command& command : batch.commands) upsert_command(command);
  for (const auto& [destination, request_id, counts_as_close] : batch.cancels) {
    if (request_id.empty()) continue;
    database_.execute_statement("REPLACE INTO cancel_requests VALUES (?, ?)", to_bytes(request_id),
                                destination);
  }
  for (const auto& [id, reporter] : batch.heard_devices) {
    if (has_lost_heard_devices_) break;
    database_.execute_statement(
        "INSERT OR REPLACE INTO heard_devices VALUES (?1, ?2, row_checksum(?1, ?1, ?2))", id,
        reporter);
  }
  for (const auto& [id, row] : batch.settings) {
    database_.execute_statement(
        "REPLACE INTO settings VALUES (?1, ?2, ?3, iif(?4, ?5, NULL), ?6, "
        "row_checksum(?1, ?2, ?3, iif(?4, ?5, NULL), ?6))",
        id, row.desired, row.reported ? *row.reported : ByteView(), row.reported.has_value(),
        row.reported_at, row.has_dropped_values);
  }
  if (batch.table_version && !has_lost_table_version_) {
    database_.execute_statement(
        "REPLACE INTO assignment_table (rowid, version, checksum) VALUES (1, ?1, row_checksum(1, "
        "?1))",
        *batch.table_version);
  }
  if (batch.assigned_ids && !has_lost_assigned_ids_) {
    database_.execute_statement("DELETE FROM borrowed_ids");
    for (const NodeId id : *batch.assigned_ids)
      database_.execute_statement("INSERT INTO borrowed_ids VALUES (?1, row_checksum(?1, ?1))", id);
  }
}

void SqlitePumpStore::write_valve_events(const PumpBatch& batch) {
  std::vector<ValveEvent> events =
      list_valve_events(batch, read_host_clocks(clock_.get_wall_time()));
  if (!batch.refilling_ids.empty() || disk_loss_log_.has_unstored_replacement() ||
      lacks_valve_events_) {
    events.push_back({kNoNode, ValveEventKind::kDataLoss, opened_at_});
  }
  try {
    for (const ValveEvent& event : events) write_valve_event(database_, event);
  } catch (const CorruptDatabaseError&) {
    has_lost_valve_events_ = true;  // Only the programs depend on them.
    throw;
  }
}

CommandMark SqlitePumpStore::query_command_mark() {
  command_mark_ = command_mark_ ? update_newest_command(database_, *command_mark_)
                                : fieldmesh::query_command_mark(database_);
  return *command_mark_;
}

void SqlitePumpStore::rewrite_header() {
  database_.execute_script(fmt::format("PRAGMA user_version = {}", kSchemaVersion));
}

void SqlitePumpStore::start_cursor_range() {
  try_store_access([this] {
    lacks_valve_events_ = database_.query_integer<bool>(
        "SELECT NOT EXISTS (SELECT 1 FROM valve_events) AND EXISTS (SELECT 1 FROM controllers "
        "JOIN commands INDEXED BY commands_by_kind ON destination = id AND kind = ?)",
        MessageKind::kValve);
  });
  is_range_due_ = true;
  try_store_access([this] { choose_due_range(); });
  std::ignore = commit_batch({});
}

void SqlitePumpStore::choose_due_range() {
  if (!is_range_due_) return;
  pending_range_ =
      choose_cursor_range(load_cursor_ranges(database_), last_cursor_, clock_.get_wall_time());
  is_range_due_ = false;
}

void SqlitePumpStore::write_cursor_range() try {
  choose_due_range();
  if (pending_range_) insert_cursor_range(database_, *pending_range_);
  is_range_table_damaged_ = false;
} catch (const CorruptDatabaseError&) {
  is_range_table_damaged_ = true;
  throw;
}

void SqlitePumpStore::renumber_reused_cursors(const PumpBatch& batch) {
  const std::set<NodeId> refilling_ids =
      disk_loss_log_.has_known_loss(database_)
          ? list_earlier_losses(database_, batch.refilling_ids, batch.ranges)
          : batch.refilling_ids;
  if (refilling_ids.empty()) return;
  choose_due_range();
  if (const auto range = choose_renumbering_range(database_, list_cursor_ranges(), refilling_ids,
                                                  last_cursor_, clock_.get_wall_time())) {
    pending_range_ = range;
  }
}

client::CursorRanges SqlitePumpStore::list_cursor_ranges() const {
  client::CursorRanges ranges = load_cursor_ranges(database_);
  if (pending_range_) append_cursor_range(ranges, *pending_range_);
  return ranges;
}

void SqlitePumpStore::check_available_space() {
  const char* path = sqlite3_db_filename(database_.get_handle(), "main");
  std::uintmax_t available_bytes = std::filesystem::space(path).available;
  check_log_size(available_bytes);
  if (available_bytes >= reserved_bytes_) return;
  // A log that has grown under a reader may hold the missing space.
  if (database_.measure_log_bytes() > kReservedLogBytes && database_.get_files().empty_log())
    available_bytes = std::filesystem::space(path).available;
  available_bytes += database_.query_integer<std::uintmax_t>(
      "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size");
  if (available_bytes >= reserved_bytes_) return;
  throw DatabaseError(
      fmt::format("{}: the disk is full, with less than the reserve of {} bytes available", path,
                  reserved_bytes_));
}

void SqlitePumpStore::check_log_size(std::uintmax_t available_bytes) {
  const std::uintmax_t log_bytes = database_.measure_log_bytes();
  if (log_bytes <= std::clamp(available_bytes, kMaxNormalLogBytes, kMaxLogBytes)) return;
  if (database_.get_files().empty_log()) return;
  throw DatabaseError(fmt::format(
      "the write-ahead log has reached {} MB; end the program that holds a read transaction",
      log_bytes / 1'000'000));
}

void SqlitePumpStore::insert_messages(const std::vector<InboxMessage>& messages,
                                      ControllerRowWriter& controllers) {
  const WallTime now = clock_.get_wall_time();
  record_clock_run(database_, messages.front().cursor, now);
  database_.execute_statement(
      "INSERT INTO inbox_minutes SELECT ?1, ?2 "
      "WHERE ?2 IS NOT (SELECT minute_ms FROM inbox_minutes ORDER BY first_cursor DESC LIMIT 1)",
      messages.front().cursor, WallTime{std::chrono::floor<std::chrono::minutes>(now)});
  for (const InboxMessage& message : messages) {
    database_.execute_statement("INSERT INTO inbox VALUES (?, ?, ?, ?, ?, ?, ?, nullif(?, 0))",
                                message.cursor, message.source, message.id.stream,
                                message.id.sequence, message.kind, now, message.payload,
                                to_column_time(message.sent_at));
    const std::uint64_t previous = to_underlying(controllers.record_message(message));
    database_.execute_statement(
        "REPLACE INTO inbox_details VALUES "
        "(?1, ?9, ?10, row_checksum(?1, ?2, ?3, ?4, ?5, ?6, ?7, nullif(?8, 0), ?9, ?10))",
        message.cursor, message.source, message.id.stream, message.id.sequence, message.kind,
        message.payload, now, to_column_time(message.sent_at), message.sent_error.count(),
        previous == 0 ? 0 : to_underlying(message.cursor) - previous);
  }
}

void SqlitePumpStore::upsert_command(const Command& command) {
  database_.execute_statement(
      "INSERT INTO commands VALUES (NULL, ?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, nullif(?10, x'')) "
      "ON CONFLICT DO UPDATE SET state = ?7, valve_outcome = ?8, updated_at_ms = ?9",
      command.destination, command.id.stream, command.id.sequence, command.kind, command.payload,
      command.created_at, command.state, command.valve_outcome, command.updated_at,
      to_bytes(command.request_id));
  database_.execute_statement(
      fmt::format("REPLACE INTO command_details SELECT position, nullif(?4, x''), "
                  "row_checksum({}, nullif(?4, x'')) FROM commands "
                  "WHERE destination = ?1 AND stream = ?2 AND sequence = ?3",
                  kCommandColumns),
      command.destination, command.id.stream, command.id.sequence, to_bytes(command.requester));
}

std::vector<ControllerRow> SqlitePumpStore::load_controllers() const {
  return load_controller_rows(database_);
}

HeardDeviceMap SqlitePumpStore::load_heard_devices() const {
  HeardDeviceMap devices;
  has_lost_heard_devices_ = !try_store_access([&] {
    for (Query row = database_.start_query("SELECT rowid, * FROM heard_devices");
         row.fetch_row();) {
      row.verify_checksum(3, "heard_devices");
      devices.emplace(row.get_integer<NodeId>(1), row.get_integer<NodeId>(2));
    }
  });
  return devices;
}

SettingsRow SqlitePumpStore::load_settings(NodeId controller) const {
  Query query = database_.start_query("SELECT * FROM settings WHERE controller = ?", controller);
  if (!query.fetch_row()) return {};
  if (!try_store_access([&] { query.verify_checksum(kSettingsChecksumColumn, "settings"); }))
    return {.has_dropped_values = true};
  const ByteView desired = query.get_blob(1);
  SettingsRow row{.desired = {desired.begin(), desired.end()},
                  .has_dropped_values = query.get_integer<bool>(4)};
  if (query.is_null(3)) return row;
  const ByteView reported = query.get_blob(2);
  row.reported.emplace(reported.begin(), reported.end());
  row.reported_at = query.get_time(3);
  return row;
}

std::set<NodeId> SqlitePumpStore::load_assigned_ids() const {
  std::set<NodeId> ids;
  has_lost_assigned_ids_ = !try_store_access([&] {
    for (Query row = database_.start_query("SELECT rowid, * FROM borrowed_ids"); row.fetch_row();) {
      const bool is_intact = try_store_access([&] { row.verify_checksum(2, "borrowed_ids"); });
      ids.insert(is_intact ? row.get_integer<NodeId>(1) : kNoNode);
    }
  });
  // It stands for an assignment of unknown ids.
  if (has_lost_assigned_ids_) ids.insert(kNoNode);
  return ids;
}

std::optional<std::uint16_t> SqlitePumpStore::load_table_version() const {
  std::optional<std::uint16_t> version;
  has_lost_table_version_ = !try_store_access([&] {
    Query row = database_.start_query("SELECT rowid, * FROM assignment_table");
    if (row.fetch_row() && try_store_access([&] { row.verify_checksum(2, "assignment_table"); }))
      version = row.get_integer<std::uint16_t>(1);
  });
  return version;
}

std::vector<Command> SqlitePumpStore::load_queued_commands() const {
  return select_commands(database_, "WHERE state = ? ORDER BY position", MessageState::kQueued);
}

void SqlitePumpStore::verify_commands() const {
  for (Query row = start_command_query(database_, ""); row.fetch_row();)
    row.verify_checksum(kCommandChecksumColumn, "commands");
}

void SqlitePumpStore::verify_settings() const {
  for (Query row = database_.start_query("SELECT * FROM settings"); row.fetch_row();)
    row.verify_checksum(kSettingsChecksumColumn, "settings");
}

std::vector<ReadingRange> SqlitePumpStore::load_ranges(NodeId source) const {
  return fieldmesh::load_ranges(database_, source);
}

std::optional<ControllerRow> SqlitePumpStore::find_controller(NodeId id) const {
  return find_controller_row(database_, id);
}

std::optional<Command> SqlitePumpStore::find_command(NodeId destination, MessageId id) const {
  const auto commands =
      select_commands(database_, "WHERE destination = ? AND stream = ? AND sequence = ?",
                      destination, id.stream, id.sequence);
  if (commands.empty()) return std::nullopt;
  return commands.front();
}

std::optional<Command> SqlitePumpStore::find_request(std::string_view request_id) const {
  const auto commands = select_commands(
      database_,
      "WHERE request_id IN (?1, (SELECT request_id FROM request_aliases WHERE alias = ?1))",
      to_bytes(request_id));
  if (commands.empty()) return std::nullopt;
  return commands.front();
}

std::vector<Command> SqlitePumpStore::list_valve_commands(NodeId destination,
                                                          std::size_t max_count) const {
  return select_commands(database_,
                         "WHERE destination = ? AND kind = ? ORDER BY position DESC LIMIT ?",
                         destination, MessageKind::kValve, max_count);
}

std::vector<Command> SqlitePumpStore::list_unreported_commands(NodeId destination) const {
  static_assert(to_underlying(ValveOutcome::kUncertain) == 10, "see the index unreported_commands");
  return select_commands(database_,
                         "INDEXED BY unreported_commands "
                         "WHERE destination = ? AND kind = 1 AND valve_outcome IN (0, 10)",
                         destination);
}

std::optional<NodeId> SqlitePumpStore::find_cancel(std::string_view request_id) const {
  Query query = database_.start_query(
      "SELECT destination FROM cancel_requests "
      "WHERE request_id IN (?1, (SELECT request_id FROM request_aliases WHERE alias = ?1))",
      to_bytes(request_id));
  if (!query.fetch_row()) return std::nullopt;
  return query.get_integer<NodeId>(0);
}

std::optional<InboxMessage> SqlitePumpStore::read_inbox(InboxCursor cursor) const {
  const auto messages = query_inbox(database_, {.after = cursor, .max_count = 1});
  if (messages.empty()) return std::nullopt;
  return messages.front().message;
}

WallTime::duration SqlitePumpStore::compute_min_age(WallTime time) const {
  const WallTime now = clock_.get_wall_time();
  WallTime::duration age{};
  try_store_access(
      [&] { age = fieldmesh::compute_min_age(database_, time, read_host_boot(now), now); });
  return age;
}

WallTime SqlitePumpStore::find_steady_clock_begin() const {
  WallTime begin = WallTime::max();
  try_store_access(
      [&] { begin = fieldmesh::find_steady_clock_begin(database_, clock_.get_wall_time()); });
  return begin;
}

std::size_t SqlitePumpStore::prune_commands(const CommandPage& page) {
  std::size_t deleted_count = 0;
  database_.run_transaction([&] { deleted_count = delete_commands(database_, page); });
  return deleted_count;
}

Result<std::size_t> SqlitePumpStore::prune_inbox(InboxCursor last, std::uint32_t max_count) {
  std::size_t deleted_count = 0;
  try {
    check_inbox_start(database_);
    // On a full disk, the migration of an older schema needs the pages that this frees.
    database_.run_before_deferred_script([&] {
      deleted_count = delete_oldest_messages(database_, std::min(last, last_cursor_), max_count);
    });
  } catch (const DatabaseError& error) {
    return make_failure("cannot prune {}", error.what());
  }
  return deleted_count;
}

}  // namespace fieldmesh
