#pragma once

#include "station/program_copy.h"
#include "station/program_schema.h"

namespace fieldmesh::station {

/// Compares what two copies of one pump hold. Messages, commands and valve changes are only ever
/// appended, so a copy that has another's last row also has, or has pruned, all earlier ones. It
/// reads few pages, and so does not show that a copy is undamaged.
class PumpContents {
 public:
  /// The last key of each of those tables.
  using Position = std::vector<std::int64_t>;

  /// Throws if the database is unreadable. It keeps no file open.
  explicit PumpContents(const PumpDirectory& directory);

  const Position& get_position() const { return position_; }

  /// True if `later` is shown to hold all of this copy, except for what has been pruned or deleted
  /// on request. False if `later` is unreadable.
  bool is_held_by(const PumpDirectory& later) const;

 private:
  bool are_rows_held_by(const Database& later, bool is_same_history) const;
  bool are_programs_held_by(const PumpDirectory& later, bool is_same_history) const;

  Position position_;
  /// Parallel to `position_`. Empty for a table without rows.
  std::vector<std::string> last_rows_;
  std::string history_;
  std::vector<std::string> settings_;
  ProgramDefinitions programs_;
  ProgramFileId program_file_id_ = 0;
};

}  // namespace fieldmesh::station
