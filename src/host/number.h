// Numbers as spreadsheet programs format them in different locales.
#pragma once

#include <optional>
#include <string_view>

namespace fieldmesh {

/// Returns '.' or ',' if `text` can be read in only one way: "12,5" and "1.234,5" give ',', but
/// "1,234" and "12" give nullopt.
std::optional<char> infer_decimal_separator(std::string_view text);

/// Parses a finite number, whose integer digits may be grouped in threes.
[[nodiscard]] std::optional<double> parse_decimal(std::string_view text, char decimal_separator);

}  // namespace fieldmesh
