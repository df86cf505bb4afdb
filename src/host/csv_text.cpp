#include "host/csv_text.h"

namespace fieldmesh {

std::string quote_csv_text(std::string_view text) {
  std::string field = "\"";
  bool is_cell_start = true;
  for (const char character : text) {
    if (is_cell_start && std::string_view("=+-@").find(character) != std::string_view::npos) {
      field += '\'';
    }
    if (character == '"') field += '"';
    field += character;
    // Where the list separator is a semicolon, Excel starts a cell there despite the quotes.
    const bool is_separator = character == ';' || static_cast<unsigned char>(character) < ' ';
    is_cell_start = is_separator || (is_cell_start && (character == ' ' || character == '"'));
  }
  field += '"';
  return field;
}

}  // namespace fieldmesh
