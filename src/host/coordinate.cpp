#include "host/coordinate.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "host/number.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kMaxPositionBytes = 100;
constexpr std::string_view kDigits = "0123456789";

struct AxisSyntax {
  std::string_view positive_name;
  std::string_view negative_name;
  double max_degrees;
  /// NMEA writes this many digits of degrees, and then the minutes.
  std::size_t degree_digit_count;
};

constexpr AxisSyntax kLatitudeSyntax{"north", "south", 90, 2};
constexpr AxisSyntax kLongitudeSyntax{"east", "west", 180, 3};

/// Removes the first of `tokens` that `text` starts with, and the whitespace after it.
bool consume_token(std::string_view& text, std::initializer_list<std::string_view> tokens) {
  const auto* token = std::ranges::find_if(
      tokens, [text](std::string_view name) { return text.starts_with(name); });
  if (token == tokens.end()) return false;
  text = trim_whitespace(text.substr(token->size()));
  return true;
}

/// Removes `name` or its initial from either end of `text`.
bool consume_hemisphere(std::string_view& text, std::string_view name) {
  for (const std::string_view token : {name, name.substr(0, 1)}) {
    if (consume_token(text, {token})) return true;
    if (!text.ends_with(token)) continue;
    text = trim_whitespace(text.substr(0, text.size() - token.size()));
    return true;
  }
  return false;
}

/// `part_index` is 0 for degrees, 1 for minutes and 2 for seconds.
void consume_unit(std::string_view& text, std::size_t part_index) {
  if (part_index == 0) consume_token(text, {"°", "º", "˚", "degrees", "deg", "d", ":"});
  if (part_index == 1) consume_token(text, {"'", "′", "’", "´", "min", ":"});
  if (part_index == 2) consume_token(text, {"\"", "″", "”", "''", "′′", "’’", "sec"});
}

/// An angle is below 1,000, so a comma can only be the decimal separator.
std::optional<double> parse_angle_number(std::string_view text) {
  const bool has_comma = text.find(',') != text.npos;
  if (has_comma && text.find('.') != text.npos) return std::nullopt;
  return parse_decimal(text, has_comma ? ',' : '.');
}

/// Parses unsigned degrees, minutes and seconds. Only the last part given may have a fraction.
std::optional<double> parse_sexagesimal(std::string_view text) {
  constexpr std::array kPartsPerDegree{1, 60, 3600};
  double degrees = 0;
  for (std::size_t index = 0; index < kPartsPerDegree.size(); ++index) {
    const std::string_view number = text.substr(0, text.find_first_not_of("0123456789.,"));
    const std::optional<double> value = parse_angle_number(number);
    if (!value || (index > 0 && *value >= 60)) return std::nullopt;
    degrees += *value / kPartsPerDegree[index];
    text = trim_whitespace(text.substr(number.size()));
    consume_unit(text, index);
    if (text.empty()) return degrees;
    if (number.find_first_not_of(kDigits) != number.npos) return std::nullopt;
  }
  return std::nullopt;
}

std::optional<GeoPosition> parse_pair(std::string_view latitude_text,
                                      std::string_view longitude_text) {
  const auto latitude = parse_coordinate(latitude_text, Axis::kLatitude);
  const auto longitude = parse_coordinate(longitude_text, Axis::kLongitude);
  if (!latitude || !longitude) return std::nullopt;
  return GeoPosition{*latitude, *longitude};
}

/// `text` follows the word "point". An altitude is ignored.
std::optional<GeoPosition> parse_well_known_point(std::string_view text) {
  consume_token(text, {"z"});
  if (!consume_token(text, {"("}) || !text.ends_with(')')) return std::nullopt;
  const std::string_view longitude = text.substr(0, text.find(' '));
  consume_token(text, {longitude});
  return parse_pair(text.substr(0, text.find_first_of(" )")), longitude);
}

}  // namespace

std::optional<double> parse_coordinate(std::string_view text, Axis axis) {
  const AxisSyntax& syntax = axis == Axis::kLatitude ? kLatitudeSyntax : kLongitudeSyntax;
  const std::string lower_case = to_lower_case(trim_whitespace(text));
  text = lower_case;
  const bool has_negative_name = consume_hemisphere(text, syntax.negative_name);
  const bool has_name = has_negative_name || consume_hemisphere(text, syntax.positive_name);
  const bool has_minus = consume_token(text, {"-", "−", "–"});
  if (!has_minus) consume_token(text, {"+"});
  if (has_minus && has_name && !has_negative_name) return std::nullopt;

  std::string angle(text);
  if (has_name && angle.find_first_not_of(kDigits) == syntax.degree_digit_count + 2) {
    angle.insert(syntax.degree_digit_count, 1, ' ');
  }
  const bool has_exponent = angle.find("e+") != angle.npos || angle.find("e-") != angle.npos;
  const auto degrees = has_exponent ? parse_angle_number(angle) : parse_sexagesimal(angle);
  if (!degrees || *degrees < 0 || *degrees > syntax.max_degrees) return std::nullopt;
  return has_negative_name || has_minus ? -*degrees : *degrees;
}

std::optional<GeoPosition> parse_geo_position(std::string_view text) {
  if (text.size() > kMaxPositionBytes) return std::nullopt;
  const std::string lower_case = to_lower_case(text);
  text = lower_case;
  if (consume_token(text, {"point"})) return parse_well_known_point(text);
  if (text.ends_with(')') && consume_token(text, {"("})) text.remove_suffix(1);

  std::optional<GeoPosition> result;
  constexpr std::string_view kSeparators = " ,;/";
  for (std::size_t index = text.find_first_of(kSeparators); index != text.npos;
       index = text.find_first_of(kSeparators, index + 1)) {
    const auto position = parse_pair(text.substr(0, index), text.substr(index + 1));
    if (position && result && position != result) return std::nullopt;
    if (position) result = position;
  }
  return result;
}

}  // namespace fieldmesh
