#include "station/program_checksums.h"

#include <fmt/format.h>

#include <array>

namespace fieldmesh::station {
namespace {

struct ChecksummedTable {
  const char* name;
  /// Each has the prefix `{0}`.
  const char* columns;

  std::string list_columns(std::string_view prefix) const {
    return fmt::format(fmt::runtime(columns), prefix);
  }
};

/// In the order of ProgramTable.
constexpr std::array<ChecksummedTable, 4> kChecksummedTables{{
    {"programs",
     "{0}name, {0}definition, {0}is_paused, {0}effective_at_ms, {0}is_restored, {0}min_clock_ms, "
     "{0}changed_at_ms"},
    {"runs",
     "{0}program, {0}local_time, {0}time_zone, {0}start_ms, {0}missed_at_ms, {0}is_stopped, "
     "{0}is_finished, {0}document, {0}stopped_after_ms, {0}clock_epoch"},
    {"timetables", "{0}program, {0}duration_s, {0}document"},
    {"deletions", "{0}name, {0}changed_at_ms"},
}};

}  // namespace

std::string make_checksum_schema() {
  std::string script;
  for (const ChecksummedTable& table : kChecksummedTables) {
    script += fmt::format(
        "ALTER TABLE {0} ADD COLUMN checksum INTEGER;"
        "CREATE TRIGGER {0}_edited AFTER UPDATE OF {1} ON {0} BEGIN "
        "UPDATE {0} SET checksum = {2} WHERE rowid = NEW.rowid; END;",
        table.name, table.list_columns(""), kNoChecksum);
  }
  return script;
}

void install_checksum_triggers(Database& database) {
  // It disables only the stored triggers.
  sqlite3_db_config(database.get_handle(), SQLITE_DBCONFIG_ENABLE_TRIGGER, 0, nullptr);
  database.execute_script("PRAGMA temp_store = MEMORY");
  for (const ChecksummedTable& table : kChecksummedTables) {
    const std::string action =
        fmt::format("BEGIN UPDATE {} SET checksum = row_checksum({}) WHERE rowid = NEW.rowid; END;",
                    table.name, table.list_columns(""));
    database.execute_script(fmt::format(
        "CREATE TEMP TRIGGER IF NOT EXISTS {0}_inserted AFTER INSERT ON main.{0} {1}"
        "CREATE TEMP TRIGGER IF NOT EXISTS {0}_updated AFTER UPDATE OF {2} ON main.{0} "
        "WHEN NEW.checksum = {4} OR OLD.checksum = row_checksum({3}) {1}",
        table.name, action, table.list_columns(""), table.list_columns("OLD."), kNoChecksum));
  }
}

void write_all_checksums(Database& database) {
  for (const ChecksummedTable& table : kChecksummedTables) {
    database.execute_script(fmt::format("UPDATE {} SET checksum = row_checksum({})", table.name,
                                        table.list_columns("")));
  }
}

std::string make_intact_condition(ProgramTable table) {
  const ChecksummedTable& entry = kChecksummedTables.at(static_cast<std::size_t>(table));
  return fmt::format("coalesce({}.checksum IN ({}, row_checksum({})), 0)", entry.name, kNoChecksum,
                     entry.list_columns(fmt::format("{}.", entry.name)));
}

}  // namespace fieldmesh::station
