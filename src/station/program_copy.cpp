#include "station/program_copy.h"

#include <spdlog/spdlog.h>

#include "host/text.h"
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
           fmt::format("SELECT name, definition, is_paused, effective_at_ms, {} FROM programs",
                       has_change_times ? "changed_at_ms" : "0"));
       row.fetch_row();) {
    states.emplace(to_string_view(row.get_blob(0)),
                   ProgramState{std::string(to_string_view(row.get_blob(1))),
                                row.get_integer<bool>(2), row.get_time(3), row.get_time(4)});
  }
  return states;
}

void write_restored_program(Database& database, const std::string& name,
                            const ProgramState& state) {
  database.execute_statement(
      "REPLACE INTO programs "
      "(name, definition, is_paused, effective_at_ms, changed_at_ms, is_restored) "
      "VALUES (?, ?, ?, ?, ?, 1)",
      to_bytes(name), to_bytes(state.definition), state.is_paused, state.effective_at,
      state.changed_at);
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
  Database copy(target.get_program_path(), Database::Access::kReadWrite);
  const Database database(source.get_program_path(), Database::Access::kReadOnly);
  copy.run_transaction([&] {
    write_program_file_id(copy, read_program_file_id(database));
    for (const auto& [name, state] : load_program_states(source))
      write_restored_program(copy, name, state);
  });
}

/// A file without programs proves their deletion only if it has a run, or continues the backup.
/// Version 0.4.0 also created one for a query.
bool has_deleted_programs(const PumpDirectory& previous, const PumpDirectory& backup) {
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

}  // namespace

std::optional<ProgramDefinitions> read_program_definitions(const PumpDirectory& directory) {
  if (!fs::exists(directory.get_program_path())) return std::nullopt;
  // Only a writer rolls back the journal of an interrupted transaction.
  const Database database(directory.get_program_path(), Database::Access::kReadWrite);
  ProgramDefinitions definitions;
  try {
    database.verify_table("programs");
    for (Query row = database.start_query("SELECT name, definition FROM programs");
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
    return !row.fetch_row() || to_string_view(row.get_blob(0)) != "ok";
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
  const ProgramDefinitions saved = read_program_definitions(staging).value_or(ProgramDefinitions{});
  const std::optional<ProgramDefinitions> current = read_program_definitions(previous);
  RestoredPrograms result;
  result.is_from_previous =
      current && (!current->empty() || has_deleted_programs(previous, staging));
  for (const auto& [name, definition] : result.is_from_previous ? *current : saved)
    result.names.push_back(name);
  if (!result.is_from_previous) return result;

  const auto current_states = load_program_states(previous);
  const auto saved_states =
      saved.empty() ? decltype(current_states){} : load_program_states(staging);
  fs::remove(staging.get_program_path());
  copy_programs(previous, staging);
  Database database(staging.get_program_path(), Database::Access::kReadWrite);
  for (const auto& [name, definition] : saved) {
    if (!current->contains(name)) {
      result.omitted_names.push_back(name);
    } else if (definition && !current->at(name)) {
      database.execute_statement("UPDATE programs SET definition = ? WHERE name = ?",
                                 to_bytes(*definition), to_bytes(name));
      result.repaired_names.push_back(name);
    }
    if (!definition || !current->contains(name) ||
        saved_states.at(name).changed_at <= current_states.at(name).changed_at) {
      continue;
    }
    migrate_program_database(database);
    write_restored_program(database, name, saved_states.at(name));
    database.execute_statement("DELETE FROM timetables WHERE program = ?", to_bytes(name));
    result.updated_names.push_back(name);
  }
  return result;
}

}  // namespace fieldmesh::station
