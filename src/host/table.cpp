#include "host/table.h"

#include <csv.h>
#include <iconv.h>

#include <algorithm>
#include <cctype>
#include <optional>

#include "core/limits.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

constexpr std::string_view kByteOrderMark = "\uFEFF";
/// The header is searched for in this many leading bytes.
constexpr std::size_t kHeaderSearchBytes = 65536;
constexpr std::size_t kMaxColumnCount = 256;
/// Twice the largest network.
constexpr std::size_t kMaxRowCount = 2 * kMaxDeviceCount;

using Record = std::vector<std::string>;
/// For each requested column, the index of its field in a record.
using FieldIndices = std::vector<std::optional<std::size_t>>;

/// Takes a row that is not empty, and its number. An error ends the parsing.
using RecordHandler = std::function<Result<>(const Record&, std::size_t)>;

/// Passes libcsv's output on one spreadsheet row at a time, so that memory use stays bounded.
struct RecordSplitter {
  const RecordHandler& handle_record;
  Record record;
  std::size_t field_count = 0;
  std::size_t row_number = 1;
  int previous_terminator = 0;
  Result<> result;

  static void append_field(void* data, std::size_t size, void* context) {
    RecordSplitter& splitter = *static_cast<RecordSplitter*>(context);
    ++splitter.field_count;
    const std::string_view field = trim_whitespace({static_cast<const char*>(data), size});
    if (field.empty() || !splitter.result) return;
    if (splitter.field_count > kMaxColumnCount) {
      splitter.result =
          make_input_error("row {} has more than {} columns", splitter.row_number, kMaxColumnCount);
      return;
    }
    splitter.record.resize(splitter.field_count);
    splitter.record.back() = field;
  }

  static void finish_record(int terminator, void* context) {
    RecordSplitter& splitter = *static_cast<RecordSplitter*>(context);
    const bool follows_cr = std::exchange(splitter.previous_terminator, terminator) == '\r';
    const bool is_blank = std::exchange(splitter.field_count, 0) == 0;
    if (follows_cr && terminator == '\n' && is_blank) return;  // The LF of a CRLF.
    if (splitter.result && !splitter.record.empty()) {
      splitter.result = splitter.handle_record(splitter.record, splitter.row_number);
    }
    splitter.record.clear();
    ++splitter.row_number;
  }
};

/// Replaces the double quote in an unquoted 52°37'48"N, which is not valid CSV, with two
/// apostrophes.
std::string replace_second_marks(std::string_view text) {
  std::string result;
  result.reserve(text.size());
  bool is_quoted = false;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '"') {
      const std::size_t mark = text.substr(0, index).find_last_not_of("0123456789. ");
      if (!is_quoted && mark != text.npos && text[mark] == '\'') {
        result += "''";
        continue;
      }
      is_quoted = !is_quoted;
    }
    result += text[index];
  }
  return result;
}

/// Stops at the first misplaced quote, because lenient parsing could merge rows silently.
Result<> split_records(std::string_view text, char delimiter, const RecordHandler& handle_record) {
  RecordSplitter splitter{handle_record};
  csv_parser parser;
  csv_init(&parser, CSV_REPALL_NL | CSV_STRICT | CSV_STRICT_FINI);
  csv_set_delim(&parser, static_cast<unsigned char>(delimiter));
  csv_set_space_func(&parser, [](unsigned char character) { return character == ' ' ? 1 : 0; });
  const bool has_quote_error =
      csv_parse(&parser, text.data(), text.size(), RecordSplitter::append_field,
                RecordSplitter::finish_record, &splitter) != text.size() ||
      csv_fini(&parser, RecordSplitter::append_field, RecordSplitter::finish_record, &splitter) !=
          0;
  csv_free(&parser);
  if (!has_quote_error || !splitter.result) return splitter.result;
  return make_input_error(
      "row {}: unbalanced double quote; quote the whole cell and double each quote inside it",
      splitter.row_number);
}

std::string normalize_header(std::string_view header) {
  std::string result = to_lower_case(header);
  std::erase_if(result, [](unsigned char character) { return std::isalnum(character) == 0; });
  return result;
}

/// An earlier name of the column takes precedence over a later one.
std::optional<std::size_t> find_field_index(const Record& header, const TableColumn& column) {
  for (const std::string_view name : column.names) {
    const auto field = std::ranges::find(header, normalize_header(name), normalize_header);
    if (field != header.end()) return field - header.begin();
  }
  return std::nullopt;
}

struct HeaderRow {
  char delimiter;
  std::size_t row_number;
  Record fields;
};

std::optional<HeaderRow> find_header(std::string_view text, std::span<const TableColumn> columns) {
  std::optional<HeaderRow> header;
  for (const char delimiter : {',', ';', '\t'}) {
    const auto check_record = [&](const Record& record, std::size_t row_number) -> Result<> {
      const auto is_satisfied = [&](const TableColumn& column) {
        return !column.is_required || find_field_index(record, column);
      };
      if (!header && std::ranges::all_of(columns, is_satisfied))
        header = {delimiter, row_number, record};
      return {};
    };
    // An error may be due to the wrong delimiter. Otherwise build_table() reports it.
    std::ignore = split_records(text.substr(0, kHeaderSearchBytes), delimiter, check_record);
  }
  return header;
}

Result<FieldIndices> map_columns(const Record& header, std::span<const TableColumn> columns) {
  FieldIndices indices;
  for (const TableColumn& column : columns) {
    const auto index = indices.emplace_back(find_field_index(header, column));
    if (index &&
        std::ranges::count(header, normalize_header(header[*index]), normalize_header) > 1) {
      return make_input_error("the header has more than one column {:?}", header[*index]);
    }
    if (!index || !column.is_exclusive) continue;
    Record other_headers = header;
    other_headers[*index].clear();
    if (const auto other = find_field_index(other_headers, column)) {
      return make_input_error("columns {:?} and {:?} could both hold the {}; rename one",
                              header[*index], header[*other], column.names.front());
    }
  }
  return indices;
}

Result<Table> build_table(std::string_view text, const HeaderRow& header_row,
                          std::span<const TableColumn> columns) {
  const Record& header = header_row.fields;
  const char delimiter = header_row.delimiter;
  FIELDMESH_TRY_ASSIGN(const FieldIndices field_indices, map_columns(header, columns));

  Table table;
  for (const auto index : field_indices) table.headers.push_back(index ? header[*index] : "");
  for (std::size_t index = 0; index < header.size(); ++index) {
    if (!header[index].empty() &&
        std::count(field_indices.begin(), field_indices.end(), index) == 0) {
      table.ignored_headers.push_back(header[index]);
    }
  }
  const auto append_row = [&](const Record& record, std::size_t row_number) -> Result<> {
    if (record == header) return {};
    const bool is_title = row_number < header_row.row_number;
    if (table.rows.size() == kMaxRowCount) {
      return make_input_error("the table has more than {} rows", kMaxRowCount);
    }
    if (!is_title && record.size() > header.size()) {
      return make_input_error(
          "row {}: cell {:?} has no header; name its column, or quote the cell that contains {:?}",
          row_number, record.back(), delimiter);
    }
    TableRow& row =
        (is_title ? table.title_rows : table.rows).emplace_back(TableRow{.row_number = row_number});
    row.cells.reserve(field_indices.size());
    for (const std::optional<std::size_t> field_index : field_indices) {
      row.cells.push_back(field_index && *field_index < record.size() ? record[*field_index] : "");
    }
    return {};
  };
  FIELDMESH_TRY(split_records(text, delimiter, append_row));
  return table;
}

Result<std::string> convert_to_utf8(std::string_view bytes, const std::string& encoding) {
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<std::intptr_t>(converter) == -1) {
    return make_input_error("unknown encoding {:?}; `iconv --list` prints the names", encoding);
  }
  std::string text(bytes.size() * 4, '\0');
  char* input = const_cast<char*>(bytes.data());  // iconv does not write through it.
  char* output = text.data();
  std::size_t input_size = bytes.size();
  std::size_t output_size = text.size();
  iconv(converter, &input, &input_size, &output, &output_size);
  iconv_close(converter);
  text.resize(text.size() - output_size);

  if (const std::size_t nul_offset = text.find('\0'); input_size > 0 || nul_offset != text.npos) {
    return make_input_error("line {} is not {} text; save the file as \"CSV UTF-8\"",
                            std::ranges::count(text.substr(0, nul_offset), '\n') + 1, encoding);
  }
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text;
}

/// Recognizes the containers of .xlsx and .ods (ZIP) and of .xls (OLE).
bool is_workbook(std::string_view bytes) {
  return bytes.starts_with("PK\x03\x04") || bytes.starts_with("\xD0\xCF\x11\xE0");
}

}  // namespace

Result<std::string> decode_text(std::string_view bytes, const std::string& encoding,
                                const NoteHandler& on_note) {
  if (is_workbook(bytes))
    return make_input_error("this is a workbook; save its sheet as \"CSV UTF-8\"");
  if (bytes.starts_with(kByteOrderMark)) return convert_to_utf8(bytes, "UTF-8");
  if (bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF")) {
    return convert_to_utf8(bytes, "UTF-16");
  }
  if (!encoding.empty()) return convert_to_utf8(bytes, encoding);
  if (Result<std::string> text = convert_to_utf8(bytes, "UTF-8")) return text;
  if (on_note) {
    on_note(
        "the file is not UTF-8, and is read as windows-1252 (Western European); for another code "
        "page, pass --encoding");
  }
  return convert_to_utf8(bytes, "windows-1252");
}

std::optional<NodeId> parse_id_cell(std::string_view cell) {
  for (const std::string_view suffix : {".0", ".00", ",0", ",00"}) {
    if (cell.ends_with(suffix)) return parse_node_id(cell.substr(0, cell.size() - suffix.size()));
  }
  return parse_node_id(cell);
}

tl::unexpected<Error> make_misplaced_row_error(std::size_t row_number) {
  return make_input_error(
      "row {} names a device, but is above the header; move the header to the top", row_number);
}

bool has_table_header(std::string_view text, std::span<const TableColumn> columns) {
  return find_header(text, columns).has_value();
}

Result<Table> parse_table(std::string_view text, std::span<const TableColumn> columns) {
  if (const std::optional<HeaderRow> header = find_header(text, columns)) {
    return build_table(replace_second_marks(text), *header, columns);
  }
  std::vector<std::string_view> required_names;
  for (const TableColumn& column : columns) {
    if (column.is_required) required_names.push_back(column.names.front());
  }
  return make_input_error(
      "no header row has the required columns ({}), separated by commas, semicolons or tabs",
      fmt::join(required_names, ", "));
}

}  // namespace fieldmesh
