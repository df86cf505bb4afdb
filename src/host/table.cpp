#include "host/table.h"

#include <csv.h>
#include <iconv.h>

#include <algorithm>
#include <cctype>
#include <optional>

#include "host/text.h"

namespace fieldmesh {
namespace {

constexpr std::string_view kByteOrderMark = "\uFEFF";
/// The header is searched for in this many leading bytes.
constexpr std::size_t kHeaderSearchBytes = 65536;

using Record = std::vector<std::string>;
/// For each requested column, the index of its field in a record.
using FieldIndices = std::vector<std::optional<std::size_t>>;

/// Collects libcsv's output, with one record per spreadsheet row, empty rows included.
struct RecordList {
  std::vector<Record> records;
  Record current_record;
  int previous_terminator = 0;
  bool has_quote_error = false;

  static void append_field(void* data, std::size_t size, void* context) {
    static_cast<RecordList*>(context)->current_record.emplace_back(
        trim_whitespace({static_cast<const char*>(data), size}));
  }

  static void finish_record(int terminator, void* context) {
    RecordList& list = *static_cast<RecordList*>(context);
    Record record = std::exchange(list.current_record, {});
    const bool follows_cr = std::exchange(list.previous_terminator, terminator) == '\r';
    if (follows_cr && terminator == '\n' && record.empty()) return;  // The LF of a CRLF.
    while (!record.empty() && record.back().empty()) record.pop_back();
    list.records.push_back(std::move(record));
  }
};

/// Stops at the first misplaced quote, because lenient parsing could merge rows silently.
RecordList split_records(std::string_view text, char delimiter) {
  RecordList list;
  csv_parser parser;
  csv_init(&parser, CSV_REPALL_NL | CSV_STRICT | CSV_STRICT_FINI);
  csv_set_delim(&parser, static_cast<unsigned char>(delimiter));
  csv_set_space_func(&parser, [](unsigned char character) { return character == ' ' ? 1 : 0; });
  list.has_quote_error =
      csv_parse(&parser, text.data(), text.size(), RecordList::append_field,
                RecordList::finish_record, &list) != text.size() ||
      csv_fini(&parser, RecordList::append_field, RecordList::finish_record, &list) != 0;
  csv_free(&parser);
  return list;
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

struct HeaderLocation {
  char delimiter;
  std::size_t record_index;
};

std::optional<HeaderLocation> find_header(std::string_view text,
                                          std::span<const TableColumn> columns) {
  for (const char delimiter : {',', ';', '\t'}) {
    const auto records = split_records(text.substr(0, kHeaderSearchBytes), delimiter).records;
    for (std::size_t index = 0; index < records.size(); ++index) {
      const auto is_satisfied = [&](const TableColumn& column) {
        return !column.is_required || find_field_index(records[index], column);
      };
      if (std::ranges::all_of(columns, is_satisfied)) return HeaderLocation{delimiter, index};
    }
  }
  return std::nullopt;
}

Result<FieldIndices> map_columns(const Record& header, std::span<const TableColumn> columns) {
  FieldIndices indices;
  for (const TableColumn& column : columns) {
    const auto index = indices.emplace_back(find_field_index(header, column));
    if (index &&
        std::ranges::count(header, normalize_header(header[*index]), normalize_header) > 1) {
      return make_input_error("the header has more than one column {:?}", header[*index]);
    }
  }
  return indices;
}

Result<Table> build_table(std::string_view text, char delimiter, std::size_t header_index,
                          std::span<const TableColumn> columns) {
  const RecordList list = split_records(text, delimiter);
  if (list.has_quote_error) {
    return make_input_error(
        "row {}: unbalanced double quote; quote the whole cell and double each quote inside it",
        list.records.size() + 1);
  }
  const Record& header = list.records[header_index];
  FIELDMESH_TRY_ASSIGN(const FieldIndices field_indices, map_columns(header, columns));

  Table table{.delimiter = delimiter};
  for (const auto index : field_indices) table.headers.push_back(index ? header[*index] : "");
  for (std::size_t index = 0; index < header.size(); ++index) {
    if (!header[index].empty() &&
        std::count(field_indices.begin(), field_indices.end(), index) == 0) {
      table.ignored_headers.push_back(header[index]);
    }
  }
  for (std::size_t index = header_index + 1; index < list.records.size(); ++index) {
    const Record& record = list.records[index];
    if (record.empty() || record == header) continue;
    if (record.size() > header.size()) {
      return make_input_error(
          "row {}: cell {:?} has no header; name its column, or quote the cell that contains {:?}",
          index + 1, record.back(), delimiter);
    }
    TableRow& row = table.rows.emplace_back(TableRow{.row_number = index + 1});
    for (const std::optional<std::size_t> field_index : field_indices) {
      row.cells.push_back(field_index && *field_index < record.size() ? record[*field_index] : "");
    }
  }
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

bool has_table_header(std::string_view text, std::span<const TableColumn> columns) {
  return find_header(text, columns).has_value();
}

Result<Table> parse_table(std::string_view text, std::span<const TableColumn> columns) {
  if (const std::optional<HeaderLocation> header = find_header(text, columns)) {
    return build_table(text, header->delimiter, header->record_index, columns);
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
