#include "station/program_copy.h"

#include <spdlog/spdlog.h>

#include "host/text.h"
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

/// A file without programs proves their deletion only if it has a run, or continues the backup.
/// Version 0.4.0 also created one for a query.
bool has_deleted_programs(const PumpDirectory& previous, const PumpDirectory& backup) {
  if (Database(previous.get_program_path(), Database::Access::kReadOnly)
          .query_integer<bool>("SELECT 1 FROM runs")) {
    return true;
  }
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
    for (const char* table : {"programs", "runs"}) database.verify_table(table);
    for (Query row = database.start_query("SELECT name, definition FROM programs");
         row.fetch_row();) {
      definitions.emplace(to_string_view(row.get_blob(0)),
                          validate_definition(to_string_view(row.get_blob(1))));
    }
    if (Query row = database.start_query("PRAGMA quick_check(1)");
        !row.fetch_row() || to_string_view(row.get_blob(0)) != "ok") {
      return std::nullopt;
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

void copy_readable_programs(const PumpDirectory& source, const PumpDirectory& target) {
  if (!fs::exists(source.get_program_path())) return;
  bool is_readable = false;
  try_store_access([&] { is_readable = read_program_definitions(source).has_value(); });
  if (is_readable) return ProgramStore(source).copy_to(target);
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

  fs::remove(staging.get_program_path());
  ProgramStore(previous).copy_to(staging);
  Database database(staging.get_program_path(), Database::Access::kReadWrite);
  for (const auto& [name, definition] : saved) {
    if (!current->contains(name)) {
      result.omitted_names.push_back(name);
    } else if (definition && !current->at(name)) {
      database.execute_statement("UPDATE programs SET definition = ? WHERE name = ?",
                                 to_bytes(*definition), to_bytes(name));
      result.repaired_names.push_back(name);
    }
  }
  return result;
}

}  // namespace fieldmesh::station
