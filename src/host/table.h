// Reads a table as spreadsheet programs save it: separated by commas, semicolons or tabs, with
// any line ending, title rows above the header, empty rows and extra columns.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/base/types.h"
#include "host/result.h"

namespace fieldmesh {

struct TableColumn {
  /// Accepted headers; the first is used in messages. Case, spaces and punctuation are ignored.
  std::vector<std::string_view> names;
  bool is_required = false;
  /// If set, a table with two of the accepted headers is ambiguous. Otherwise the first one counts.
  bool is_exclusive = false;
};

struct TableRow {
  /// As a spreadsheet program counts it, from 1.
  std::size_t row_number = 0;
  /// One trimmed cell per requested column; empty if the table lacks that column.
  std::vector<std::string> cells;
};

struct Table {
  /// The header of each requested column; empty if the table lacks that column.
  std::vector<std::string> headers;
  std::vector<TableRow> rows;
  /// The rows above the header. They are data if the sheet was sorted together with its header.
  std::vector<TableRow> title_rows;
  /// The headers that match no requested column.
  std::vector<std::string> ignored_headers;
};

/// Receives a remark about the input that is not an error.
using NoteHandler = std::function<void(const std::string&)>;

/// Converts `bytes` to valid UTF-8 with no byte order mark. The source encoding is that of the byte
/// order mark, else the iconv name `encoding`, else UTF-8 if that is valid, else windows-1252.
[[nodiscard]] Result<std::string> decode_text(std::string_view bytes,
                                              const std::string& encoding = {},
                                              const NoteHandler& on_note = {});

/// Also accepts "17.0" and "17.00", as written for a column with a decimal number format.
std::optional<NodeId> parse_id_cell(std::string_view cell);

/// The error for a row of `title_rows` that holds data.
tl::unexpected<Error> make_misplaced_row_error(std::size_t row_number);

/// True if a row of `text` names every required column.
bool has_table_header(std::string_view text, std::span<const TableColumn> columns);

/// The header is the first row of `text` that names every required column.
[[nodiscard]] Result<Table> parse_table(std::string_view text,
                                        std::span<const TableColumn> columns);

}  // namespace fieldmesh
