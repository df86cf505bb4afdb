// Decides which programs a backup or a restored directory gets.
#pragma once

#include <map>

#include "station/pump_directory.h"

namespace fieldmesh::station {

/// By name. A definition that cannot be parsed is nullopt.
using ProgramDefinitions = std::map<std::string, std::optional<std::string>>;

/// Returns nullopt if programs.db is missing or has an unknown schema, or its table of programs is
/// damaged. Throws DatabaseError if it is inaccessible. It reads no run, and so delays no pause.
std::optional<ProgramDefinitions> read_program_definitions(const PumpDirectory& directory);

/// Reads all of programs.db, if it exists.
bool has_damaged_programs(const PumpDirectory& directory);

/// Copies the programs of `source` if they are readable, and otherwise logs a warning. Throws if
/// the copy fails.
void copy_readable_programs(const PumpDirectory& source, const PumpDirectory& target);

struct RestoredPrograms {
  bool is_from_previous = false;
  /// All programs of the restored directory.
  std::vector<std::string> names;
  /// The previous definition was damaged, so it is the backup's.
  std::vector<std::string> repaired_names;
  /// The backup has a later change of their definition or pause, so they are the backup's.
  std::vector<std::string> updated_names;
  /// The backup has a later deletion of them.
  std::vector<std::string> deleted_names;
  /// Only the backup has them.
  std::vector<std::string> omitted_names;
};

/// `staging` is a copy of a backup. It gets the programs of `previous`, which may have been paused
/// or changed since, unless those are unreadable or `previous` has never had any.
RestoredPrograms restore_programs(const PumpDirectory& previous, const PumpDirectory& staging);

}  // namespace fieldmesh::station
