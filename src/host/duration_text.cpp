#include "host/duration_text.h"

#include <charconv>
#include <cmath>
#include <map>

#include "host/text.h"

namespace fieldmesh {

std::optional<std::int64_t> parse_duration(std::string_view text) {
  const std::map<std::string, double> units{{"s", 1}, {"m", 60}, {"min", 60}, {"h", 3600}};
  constexpr double kMaxRoundingError = 1e-6;
  double seconds = 0;
  do {
    double count = 0;
    const auto [end, error] =
        std::from_chars(text.data(), text.data() + text.size(), count, std::chars_format::fixed);
    text.remove_prefix(end - text.data());
    const std::string_view suffix = text.substr(0, text.find_first_of("0123456789"));
    const auto unit = units.find(to_lower_case(trim_whitespace(suffix)));
    const bool is_in_range = !std::signbit(count) && count <= UINT32_MAX;
    if (error != std::errc{} || !is_in_range || unit == units.end()) return std::nullopt;
    seconds += count * unit->second;
    text.remove_prefix(suffix.size());
  } while (!text.empty());
  if (std::abs(seconds - std::round(seconds)) > kMaxRoundingError) return std::nullopt;
  return std::llround(seconds);
}

}  // namespace fieldmesh
