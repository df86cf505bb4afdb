#pragma once

#include <string>

namespace fieldmesh {

/// Returns a quoted CSV field, in which a spreadsheet program finds no formula.
std::string quote_csv_text(std::string_view text);

}  // namespace fieldmesh
