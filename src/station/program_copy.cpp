#include "station/program_copy.h"

#include <spdlog/spdlog.h>

#include "host/text.h"
#include "station/program_checksums.h"
#include "station/program_schema.h"
#include "station/program_store.h"

namespace fieldmesh::station {
namespace {

namespace fs = std::filesystem;

std::optional<std::string> validate_definition(std::string_view definition) {
  try {
    parse_program(definition);
    return std::string(definition);
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

/// Returns the SQL condition that a row of `table` is not known to be damaged.
std::string make_row_filter(const Database& database, ProgramTable table) {
  return has_program_checksums(database) ? make_intact_condition(table) : "1";
}

/// Returns the SQL expression of a program's definition, which is empty if its row is damaged.
std::string make_definition_column(const Database& database) {
  return fmt::format("iif({}, definition, x'')",
                     make_row_filter(database, ProgramTable::kPrograms));
}

struct ProgramState {
  std::string definition;
  bool is_paused = false;
  WallTime effective_at;
  WallTime changed_at;
};

/// By name. It does not migrate the file.
std::map<std::string, ProgramState> load_program_states(const PumpDirectory& directory) {
  const Database database(directory.get_program_path(), Database::Access::kReadOnly);
  const bool has_change_times = database.query_integer<int>("PRAGMA user_version") >= 2;
  std::map<std::string, ProgramState> states;
  for (Query row = database.start_query(
           fmt::format("SELECT name, {}, is_paused, effective_at_ms, {} FROM programs",
                       make_definition_column(database), has_change_times ? "changed_at_ms" : "0"));
       row.fetch_row();) {
    states.emplace(to_string_view(row.get_blob(0)),
                   ProgramState{std::string(to_string_view(row.get_blob(1))),
                                row.get_integer<bool>(2), row.get_time(3), row.get_time(4)});
  }
  return states;
}

using DeletionTimes = std::map<std::string, WallTime>;

/// By name. Schema version 1 has none.
DeletionTimes load_deletion_times(const PumpDirectory& directory) {
  const Database database(directory.get_program_path(), Database::Access::kReadOnly);
  DeletionTimes times;
  if (database.query_integer<int>("PRAGMA user_version") < 2) return times;
  try {
    for (Query row = database.start_query("SELECT name, changed_at_ms FROM deletions WHERE " +
                                          make_intact_condition(ProgramTable::kDeletions));
         row.fetch_row();)
      times.emplace(to_string_view(row.get_blob(0)), row.get_time(1));
  } catch (const CorruptDatabaseError& error) {
    spdlog::warn("cannot read all deletions of programs: {}", error.what());
  }
  return times;
}

void write_restored_program(Database& database, const std::string& name,
                            const ProgramState& state) {
  database.execute_statement(
      "REPLACE INTO programs "
      "(name, definition, is_paused, effective_at_ms, changed_at_ms, is_restored) "
      "VALUES (?, ?, ?, ?, ?, 1)",
      to_bytes(name), to_bytes(state.definition), state.is_paused, state.effective_at,
      state.changed_at);
  database.execute_statement("DELETE FROM timetables WHERE program = ?", to_bytes(name));
  database.execute_statement("DELETE FROM deletions WHERE name = ?", to_bytes(name));
}

/// Requires readable definitions. If another page is damaged, the copy has no runs.
void copy_programs(const PumpDirectory& source, const PumpDirectory& target) {
  try {
    return ProgramStore(source).copy_to(target);
  } catch (const CorruptDatabaseError& error) {
    spdlog::warn("the copy has the programs without their runs: {}", error.what());
  }
  fs::remove(target.get_program_path());
  ProgramStore::create_file(target);
  Database copy = open_program_database(target);
  const Database database(source.get_program_path(), Database::Access::kReadOnly);
  copy.run_transaction([&] {
    write_program_file_id(copy, read_program_file_id(database));
    for (const auto& [name, state] : load_program_states(source))
      write_restored_program(copy, name, state);
    for (const auto& [name, time] : load_deletion_times(source)) delete_program(copy, name, time);
  });
}

/// A file without programs proves their deletion only if it records one, has a run, or continues
/// the backup. Version 0.4.0 recorded none, and also created the file for a query.
bool has_deleted_programs(const PumpDirectory& previous, const PumpDirectory& backup) {
  if (!load_deletion_times(previous).empty()) return true;
  bool has_run = false;
  try_store_access([&] {
    has_run = Database(previous.get_program_path(), Database::Access::kReadOnly)
                  .query_integer<bool>("SELECT 1 FROM runs");
  });
  if (has_run) return true;
  const client::BootHistory boots = previous.read_boots().value_or(client::BootHistory{});
  const client::BootHistory backup_boots = backup.read_boots().value_or(client::BootHistory{});
  return !backup_boots.empty() &&
         std::ranges::count(boots, backup_boots.back().id, &client::BootRecord::id) > 0;
}

struct ProgramHistory {
  ProgramFileId file_id{};
  std::map<std::string, ProgramState> states;
  DeletionTimes deletion_times;

  /// The epoch if `name` has no recorded change.
  WallTime get_change_time(const std::string& name) const {
    if (states.contains(name)) return states.at(name).changed_at;
    return deletion_times.contains(name) ? deletion_times.at(name) : WallTime{};
  }
};

ProgramHistory load_program_history(const PumpDirectory& directory) {
  return {read_program_file_id(open_program_database(directory)), load_program_states(directory),
          load_deletion_times(directory)};
}

/// `database` is a copy of `current`. It gets each later change of `backup`.
void merge_programs(const ProgramHistory& current, const ProgramHistory& backup, Database& database,
                    RestoredPrograms& result) {
  std::size_t program_count = current.states.size();
  for (const auto& [name, time] : backup.deletion_times) {
    if (time <= current.get_change_time(name)) continue;
    migrate_program_database(database);
    delete_program(database, name, time);
    if (!current.states.contains(name)) continue;
    result.deleted_names.push_back(name);
    --program_count;
  }
  for (const auto& [name, state] : backup.states) {
    const bool is_valid = validate_definition(state.definition).has_value();
    const bool is_later = is_valid && state.changed_at > current.get_change_time(name);
    if (!current.states.contains(name)) {
      // In another file, the operator may have set the same program under another name.
      if (!is_later || backup.file_id != current.file_id || program_count >= kMaxProgramCount) {
        result.omitted_names.push_back(name);
        continue;
      }
      ++program_count;
    } else if (is_valid && !validate_definition(current.states.at(name).definition)) {
      // The damage may have removed a pause.
      database.execute_statement(
          fmt::format(
              "UPDATE programs SET definition = ?, is_paused = is_paused OR (? AND NOT "
              "{}){} WHERE name = ?",
              make_row_filter(database, ProgramTable::kPrograms),
              has_program_checksums(database) ? fmt::format(", checksum = {}", kNoChecksum) : ""),
          to_bytes(state.definition), state.is_paused, to_bytes(name));
      result.repaired_names.push_back(name);
    }
    if (!is_later) continue;
    migrate_program_database(database);
    write_restored_program(database, name, state);
    result.updated_names.push_back(name);
  }
}

}  // namespace

std::optional<ProgramDefinitions> read_program_definitions(const PumpDirectory& directory) {
  if (!fs::exists(directory.get_program_path())) return std::nullopt;
  // Only a writer rolls back the journal of an interrupted transaction.
  const Database database(directory.get_program_path(), Database::Access::kReadWrite);
  ProgramDefinitions definitions;
  try {
    database.verify_table("programs");
    for (Query row = database.start_query(
             fmt::format("SELECT name, {} FROM programs", make_definition_column(database)));
         row.fetch_row();) {
      definitions.emplace(to_string_view(row.get_blob(0)),
                          validate_definition(to_string_view(row.get_blob(1))));
    }
  } catch (const CorruptDatabaseError&) {
    return std::nullopt;
  } catch (const DatabaseError&) {
    if (sqlite3_errcode(database.get_handle()) != SQLITE_ERROR) throw;
    return std::nullopt;  // A table or a column is missing.
  }
  if (!try_store_access([&] { const ProgramStore store(directory); })) return std::nullopt;
  return definitions;
}

bool has_damaged_programs(const PumpDirectory& directory) {
  if (!fs::exists(directory.get_program_path())) return false;
  try {
    const Database database(directory.get_program_path(), Database::Access::kReadOnly);
    Query row = database.start_query("PRAGMA integrity_check(1)");
    return !row.fetch_row() || to_string_view(row.get_blob(0)) != "ok" ||
           database.query_integer<bool>("SELECT 1 FROM programs WHERE NOT " +
                                        make_row_filter(database, ProgramTable::kPrograms));
  } catch (const CorruptDatabaseError&) {
    return true;
  }
}

void copy_readable_programs(const PumpDirectory& source, const PumpDirectory& target) {
  if (!fs::exists(source.get_program_path())) return;
  bool is_readable = false;
  try_store_access([&] { is_readable = read_program_definitions(source).has_value(); });
  if (is_readable) return copy_programs(source, target);
  spdlog::warn("the copy has no programs: {} is unreadable", source.get_program_path().native());
}

RestoredPrograms restore_programs(const PumpDirectory& previous, const PumpDirectory& staging) {
  const std::optional<ProgramDefinitions> saved = read_program_definitions(staging);
  const std::optional<ProgramDefinitions> current = read_program_definitions(previous);
  RestoredPrograms result;
  result.is_from_previous =
      current && (!current->empty() || has_deleted_programs(previous, staging));
  if (result.is_from_previous) {
    const ProgramHistory backup = saved ? load_program_history(staging) : ProgramHistory{};
    fs::remove(staging.get_program_path());
    copy_programs(previous, staging);
    Database database = open_program_database(staging);
    merge_programs(load_program_history(previous), backup, database, result);
  }
  for (const auto& [name, definition] :
       read_program_definitions(staging).value_or(ProgramDefinitions{}))
    result.names.push_back(name);
  return result;
}

}  // namespace fieldmesh::station
