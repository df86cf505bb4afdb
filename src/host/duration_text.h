// Durations as an operator types them.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace fieldmesh {

/// Returns the whole seconds in a sequence of numbers with units, such as "1h30m" or "1.5h".
[[nodiscard]] std::optional<std::int64_t> parse_duration(std::string_view text);

}  // namespace fieldmesh
