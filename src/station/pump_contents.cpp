#include "station/pump_contents.h"

#include "host/text.h"
#include "pump_store/reading_cursor.h"

namespace fieldmesh::station {
namespace {

struct AppendedTable {
  std::string_view name;
  std::string_view key;
  /// These never change. A refill or a repeated command gets another time.
  std::string_view columns;
};

constexpr std::array kAppendedTables{
    AppendedTable{"inbox", "cursor", "source, stream, sequence, received_at_ms"},
    AppendedTable{"commands", "position", "destination, stream, sequence, created_at_ms"},
    AppendedTable{"valve_changes", "serial", "destination, stream, sequence, after_cursor"}};

bool has_table(const Database& database, std::string_view name) {
  return database.query_integer<bool>(
      "SELECT 1 FROM main.sqlite_schema WHERE name = CAST(? AS TEXT)", to_bytes(name));
}

/// Returns each row as text, in ascending order. An older schema may lack the table.
std::vector<std::string> query_rows(const Database& database, std::string_view table,
                                    std::string_view columns, std::string_view condition = "1") {
  std::vector<std::string> rows;
  if (!has_table(database, table)) return rows;
  for (Query row = database.start_query(fmt::format(
           "SELECT json_array({}) FROM {} WHERE {} ORDER BY 1", columns, table, condition));
       row.fetch_row();) {
    rows.emplace_back(to_string_view(row.get_blob(0)));
  }
  return rows;
}

std::string query_row(const Database& database, const AppendedTable& table, std::int64_t key) {
  const auto rows =
      query_rows(database, table.name, table.columns, fmt::format("{} = {}", table.key, key));
  return rows.empty() ? "" : rows.front();
}

/// Pruning keeps the last row of every table but the inbox.
std::int64_t query_last_key(const Database& database, const AppendedTable& table) {
  if (!has_table(database, table.name)) return 0;
  const auto key = database.query_integer<std::int64_t>(
      fmt::format("SELECT max({}) FROM {}", table.key, table.name));
  if (key != 0 || table.name != "inbox") return key;
  return database.query_integer<std::int64_t>("SELECT last_pruned_cursor FROM inbox_pruning");
}

/// Differs between two copies if a disk loss or a restore has separated them before `cursor`, or
/// if only one of them has recorded such an event.
std::string describe_history(const Database& database, std::int64_t cursor) {
  return fmt::format(
      "{} {}", to_underlying(to_reading_cursor(database, static_cast<InboxCursor>(cursor))),
      fmt::join(query_rows(database, "disk_loss", "started_at_ms, last_kept_cursor"), ""));
}

std::vector<std::string> query_settings(const Database& database) {
  return query_rows(database, "settings", "controller, hex(desired)");
}

}  // namespace

PumpContents::PumpContents(const PumpDirectory& directory)
    : programs_(read_program_definitions(directory).value_or(ProgramDefinitions{})) {
  const Database database = directory.open_readings();
  const ReadSnapshot snapshot(database);
  for (const AppendedTable& table : kAppendedTables) {
    position_.push_back(query_last_key(database, table));
    last_rows_.push_back(query_row(database, table, position_.back()));
  }
  history_ = describe_history(database, position_.front());
  settings_ = query_settings(database);
  if (!programs_.empty()) program_file_id_ = read_program_file_id(open_program_database(directory));
}

bool PumpContents::is_held_by(const PumpDirectory& later) const {
  bool is_held = false;
  try_store_access([&] {
    const Database database = later.open_readings();
    const ReadSnapshot snapshot(database);
    const bool is_same_history = describe_history(database, position_.front()) == history_;
    is_held =
        are_rows_held_by(database, is_same_history) && are_programs_held_by(later, is_same_history);
  });
  return is_held;
}

bool PumpContents::are_rows_held_by(const Database& later, bool is_same_history) const {
  for (std::size_t index = 0; index < kAppendedTables.size(); ++index) {
    if (last_rows_[index].empty()) continue;
    const AppendedTable& table = kAppendedTables[index];
    const std::string row = query_row(later, table, position_[index]);
    // Another history may have pruned another row with the same key.
    const bool is_pruned =
        row.empty() && is_same_history && position_[index] <= query_last_key(later, table);
    if (row != last_rows_[index] && !is_pruned) return false;
  }
  return is_same_history || std::ranges::includes(query_settings(later), settings_);
}

bool PumpContents::are_programs_held_by(const PumpDirectory& later, bool is_same_history) const {
  if (programs_.empty()) return true;
  const std::optional<ProgramDefinitions> later_programs = read_program_definitions(later);
  if (!later_programs) return false;
  // Only a file that has had a program can have changed or deleted it on request.
  const bool is_same_file =
      is_same_history && read_program_file_id(open_program_database(later)) == program_file_id_;
  return std::ranges::all_of(programs_, [&](const auto& program) {
    const auto& [name, definition] = program;
    if (!definition) return true;
    const auto match = later_programs->find(name);
    if (match == later_programs->end()) return is_same_file;
    return is_same_file ? match->second.has_value() : match->second == definition;
  });
}

}  // namespace fieldmesh::station
