// The roster: the spreadsheet of devices that provisioning and scenarios read.
#pragma once

#include <filesystem>
#include <span>

#include "host/result.h"
#include "host/site.h"
#include "host/table.h"

namespace fieldmesh {

struct RosterEntry : Site {
  /// As a spreadsheet program counts it, from 1.
  std::size_t row_number = 0;
  /// False if the pump cell is empty, and pump_id is therefore the nearest pump.
  bool has_explicit_pump = false;
  bool is_position_projected = false;
  /// If the roster has such a column, an empty cell means "none" and not "unchanged".
  bool has_block_column = false;
  bool has_solar_column = false;
  bool has_spare_column = false;
  bool has_service_column = false;
};

/// In file order. Ids are unique, and each controller's pump_id names a pump of the roster.
using Roster = std::vector<RosterEntry>;

struct RosterOptions {
  /// If true, the result is the field: it omits the spares, and every entry has a position.
  bool require_positions = true;
  /// An iconv name. If it is empty, decode_text() selects the encoding.
  std::string encoding;
  /// Optional. Reports an assumed encoding, and each column that is not part of a roster.
  NoteHandler on_note;
};

/// The accepted headers of the id column and of the site name column.
std::vector<std::string_view> get_id_headers();
std::vector<std::string_view> get_site_headers();

/// `pumps` is not empty.
[[nodiscard]] Result<NodeId> find_nearest_pump(const Site& site,
                                               std::span<const Site* const> pumps);

/// An error names the row and the value of each of the first few invalid cells.
[[nodiscard]] Result<Roster> parse_roster(std::string_view bytes,
                                          const RosterOptions& options = {});
[[nodiscard]] Result<Roster> read_roster(const std::filesystem::path& path,
                                         const RosterOptions& options = {});

}  // namespace fieldmesh
